import json

import numba
import numpy as np
import pytest

from fedcausal.numerics.kernel_list import (
    ListedKernel,
    compile_listed_kernel,
    decode_type,
    encode_type,
    read_kernel_list,
)
from fedcausal.queries.family.kernel import MODEL_DTYPE
from fedcausal.queries.moment.norm_bound import NormBound

READ_ONLY = np.frombuffer(bytes(8), np.float32)


@pytest.mark.parametrize(
    "value",
    [True, np.float32(1), READ_ONLY, np.eye(3).T, np.zeros(1, MODEL_DTYPE), (1, READ_ONLY), NormBound(1, 2)],
)
def test_type_survives_json(value):
    assert decode_type(json.loads(json.dumps(encode_type(numba.typeof(value))))) == numba.typeof(value)


def test_every_listed_kernel_of_a_site_compiles():
    """If this fails, run `python -m benchmarks.list_kernels`."""
    kernels = read_kernel_list("fedcausal.queries.")

    assert "fedcausal.queries.family.kernel:add_block" in [kernel.name for kernel in kernels]
    assert [kernel.name for kernel in kernels if not compile_listed_kernel(kernel)] == []


@pytest.mark.parametrize(
    "name", ["fedcausal.removed:kernel", "fedcausal.numerics.products:list_gram_indices"]
)
def test_outdated_entry_is_skipped(name):
    assert not compile_listed_kernel(ListedKernel(name, ["int64", "int64"]))
