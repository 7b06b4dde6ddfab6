from fedcausal.coordinator.workers.warm_up import run_warm_up_search


def test_warm_up_reaches_conditional_tests_and_orientation():
    edges = [(edge.source, edge.target, edge.target_mark) for edge in run_warm_up_search().edges]
    assert edges == [("a", "c", "arrow"), ("b", "c", "arrow"), ("c", "d", "arrow")]
