"""Read access to the frozen records of one cohort."""

from collections.abc import Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

# The code of a missing discrete value. A missing continuous value is NaN.
MISSING_CODE = 255

# float32 for a continuous variable (finite or NaN), uint8 level codes for a discrete one.
Column = NDArray[np.float32] | NDArray[np.uint8]


class CohortTable(Protocol):
    """Records in blocks of bounded size. `read_block` may be called from several threads at once."""

    @property
    def variable_names(self) -> tuple[str, ...]:
        """The dictionary variables that the cohort has a column for, in ascending order."""

    @property
    def row_count(self) -> int: ...

    @property
    def block_count(self) -> int: ...

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        """Return one contiguous, read-only array for each name, all of the same length."""
