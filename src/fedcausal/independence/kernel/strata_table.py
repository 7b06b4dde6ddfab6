"""The arrays of all strata by their addresses, so that one call of a kernel can read them.

With a call for each stratum, 32 threads were slower than 4: they waited for the interpreter lock.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.moments import Moments
from fedcausal.numerics.columns import convert_address
from fedcausal.numerics.compilation import compile_subroutine

# Of the arrays of `Moments`, which precede its scalars.
_DTYPES = (np.int64, np.int64, np.float32, np.int64, *[np.float64] * 3, *[np.float32] * 4)


class StrataTable(NamedTuple):
    # Shape (stratum, array, 2): the address and the length of each array. Every matrix is square.
    layouts: NDArray[np.intp]
    # Shape (stratum, scalar).
    scalars: Floats


def build_strata_table(strata: Sequence[Moments]) -> tuple[StrataTable, object]:
    """Also return the owner of the arrays, which the caller must keep while it uses the table."""
    arrays = [list(map(np.ascontiguousarray, moments, _DTYPES)) for moments in strata]
    layouts = np.array([[(item.ctypes.data, len(item)) for item in own] for own in arrays], np.intp)
    scalars = np.array([moments[len(_DTYPES) :] for moments in strata], np.float64)
    return StrataTable(layouts.reshape(-1, len(_DTYPES), 2), scalars.reshape(-1, 2)), arrays


@compile_subroutine
def read_stratum(table: StrataTable, stratum: int) -> Moments:
    layouts = table.layouts[stratum]
    return Moments(
        _read_vector(layouts[0], np.int64),
        _read_vector(layouts[1], np.int64),
        _read_matrix(layouts[2]),
        _read_vector(layouts[3], np.int64),
        _read_vector(layouts[4], np.float64),
        _read_vector(layouts[5], np.float64),
        _read_vector(layouts[6], np.float64),
        _read_matrix(layouts[7]),
        _read_matrix(layouts[8]),
        _read_matrix(layouts[9]),
        _read_matrix(layouts[10]),
        table.scalars[stratum, 0],
        table.scalars[stratum, 1],
    )


@compile_subroutine
def _read_vector(layout: NDArray[np.intp], dtype: type[np.generic]) -> object:
    return numba.carray(convert_address(layout[0]), layout[1], dtype)


@compile_subroutine
def _read_matrix(layout: NDArray[np.intp]) -> object:
    return numba.carray(convert_address(layout[0]), (layout[1], layout[1]), np.float32)
