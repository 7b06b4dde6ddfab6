"""Checks on the arrays of an answer, for `QueryKind.check_answer`."""

from collections.abc import Mapping

import numpy as np

from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError

# No count or sum of a real cohort reaches this.
MAX_MAGNITUDE = 1e15


def check_layout(arrays: Arrays, layout: Mapping[str, tuple[type, tuple[int, ...] | None]]) -> None:
    """Check the names, dtypes and shapes of `arrays`. A shape of None accepts any vector."""
    if arrays.keys() != layout.keys():
        raise InputError(f"the answer has the arrays {sorted(arrays)[:20]}, expected {sorted(layout)}")
    for name, (dtype, shape) in layout.items():
        array, expected_shape = arrays[name], (arrays[name].size,) if shape is None else shape
        if array.dtype != dtype or array.shape != expected_shape:
            raise InputError(
                f"array {name!r} of the answer is {array.dtype} of shape {array.shape}, "
                f"expected {np.dtype(dtype)} of shape {expected_shape}"
            )


def check_range(arrays: Arrays, name: str, lower: float, upper: float) -> None:
    array = arrays[name]
    if array.size and not (lower <= array.min() and array.max() <= upper):
        raise InputError(f"array {name!r} of the answer has a value outside {lower:g} to {upper:g}")
