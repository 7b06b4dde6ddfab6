"""The signatures of the kernels that a search needs, so that they can be compiled before their first call.

`python -m benchmarks.list_kernels` writes kernel_list.jsonl. An outdated entry costs only time: a kernel
that is not listed is compiled at its first call. See journal/cold-start.md.
"""

import json
import logging
import pkgutil
from pathlib import Path
from typing import Any, NamedTuple

import numba
import numpy as np
from numba import types

LIST_PATH = Path(__file__).with_suffix(".jsonl")

_logger = logging.getLogger(__name__)


class ListedKernel(NamedTuple):
    # Such as "fedcausal.numerics.products:list_gram_indices".
    name: str
    # The result of `encode_type` for each parameter.
    parameter_types: list[Any]


def read_kernel_list(*prefixes: str) -> list[ListedKernel]:
    """Return the kernels whose names start with one of `prefixes`, the slowest to compile first."""
    kernels = (ListedKernel(*json.loads(line)) for line in LIST_PATH.read_text().splitlines())
    return [kernel for kernel in kernels if kernel.name.startswith(prefixes)]


def compile_listed_kernel(kernel: ListedKernel) -> bool:
    """Compile `kernel`, or load it from the cache. Return False if its entry is outdated."""
    try:
        pkgutil.resolve_name(kernel.name).compile(tuple(map(decode_type, kernel.parameter_types)))
    except Exception as error:
        _logger.info("kernel_not_compiled", extra={"kernel": kernel.name, "cause": type(error).__name__})
        return False
    return True


def encode_type(value_type: Any) -> Any:
    """Return a numba type as a JSON value. Raise ValueError for one that is not made of NumPy's types."""
    if isinstance(value_type, types.Array):
        return [
            "array",
            encode_type(value_type.dtype),
            value_type.ndim,
            value_type.layout,
            value_type.mutable,
        ]
    if isinstance(value_type, types.BaseNamedTuple):
        name = f"{value_type.instance_class.__module__}:{value_type.instance_class.__qualname__}"
        return ["tuple", name, *map(encode_type, value_type)]
    if isinstance(value_type, types.BaseTuple):
        return ["tuple", None, *map(encode_type, value_type)]
    if isinstance(value_type, types.Record):
        dtype = value_type.dtype
        fields = ([name, dtype[name].base.str, dtype[name].shape] for name in dtype.names)
        return ["record", dtype.isalignedstruct, *fields]
    if isinstance(value_type, types.Number | types.Boolean) and not isinstance(value_type, types.Literal):
        return str(value_type)
    raise ValueError(f"value_type={value_type} has no JSON form")


def decode_type(encoded: Any) -> Any:
    match encoded:
        case ["array", dtype, dimension_count, layout, is_mutable]:
            return types.Array(decode_type(dtype), dimension_count, layout, readonly=not is_mutable)
        case ["tuple", name, *members]:
            tuple_class = pkgutil.resolve_name(name) if name else None
            return types.BaseTuple.from_types(list(map(decode_type, members)), tuple_class)
        case ["record", is_aligned, *fields]:
            members = [(name, base, tuple(shape)) for name, base, shape in fields]
            return numba.from_dtype(np.dtype(members, align=is_aligned))
    return numba.from_dtype(np.dtype(encoded))
