from fedcausal.discovery.order.search import _fit_order
from fedcausal.discovery.orientation.fixpoint import _apply_rules
from fedcausal.export.layout.kernels import run_auction
from fedcausal.independence.description import _describe_sites
from fedcausal.numerics.kernel_list import compile_listed_kernel, read_kernel_list
from fedcausal.numerics.linear_algebra import _multiply_stacks
from fedcausal.simulation.warm_up import compile_search


def test_warm_up_compiles_the_signatures_of_a_search_and_reaches_the_last_kernels_of_a_report():
    # `run` ignores a warm-up that fails, so only this test would show it.
    for kernel in read_kernel_list("fedcausal."):
        compile_listed_kernel(kernel)
    compile_search()

    assert run_auction.signatures and _describe_sites.signatures
    assert [len(kernel.signatures) for kernel in (_fit_order, _apply_rules, _multiply_stacks)] == [1] * 3
