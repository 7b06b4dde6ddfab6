"""What a query executor may do with exact sums."""

from typing import Protocol

import numpy as np
from numpy.typing import NDArray


class Mechanism(Protocol):
    """The noise for one query on one cohort. The `rho_share` of all calls may sum to at most 1.

    Neighbouring cohorts differ by adding or removing one record. `label` names the stage within
    the query, and no label is used twice.
    """

    @property
    def rho(self) -> float: ...

    @property
    def floor_share(self) -> float: ...

    @property
    def min_record_count(self) -> int: ...

    def add_noise(
        self,
        label: str,
        exact_sums: NDArray[np.int64],
        *,
        l2_sensitivity: float,
        rho_share: float,
        count_unit: float = 1.0,
    ) -> tuple[NDArray[np.int64], float]:
        """Return the sums with discrete Gaussian noise, and the noise's standard deviation.

        `count_unit` bounds the L2 norm by which the sums move when any count of records rises by 1. The
        deviation is at least `min_record_count * max(1, count_unit / sqrt(floor_share))`. If n stages of a
        query depend on one count, each passes sqrt(n) times its unit. A stage whose sums stay at the site
        passes 0.
        """

    def apply_count_gate(
        self, exact_counts: NDArray[np.int64], noisy_counts: NDArray[np.int64], noise_deviation: float
    ) -> NDArray[np.bool_]:
        """Return which counts cover enough records for the sums over them to be released.

        The noisy counts, from `add_noise`, must pass a threshold with a margin. The exact gate then
        differs from that result only with a probability that the ledger accounts as delta.
        """
