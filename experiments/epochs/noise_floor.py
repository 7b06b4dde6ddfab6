"""The mechanism that keeps one release within its share of the cumulative noise floor."""

import math

import numpy as np
from numpy.typing import NDArray

from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.epochs import Price


class FlooredMechanism(DiscreteGaussianMechanism):
    """Gives any count a precision of at most `price.floor_share / min_record_count**2`.

    If raising a count by 1 moves the sums by `count_unit` in L2 norm, noise of scale s has the Fisher
    information (count_unit / s)**2 about it. Information adds up across releases, so releases whose shares
    sum to 1 leave every unbiased estimate a standard deviation of `min_record_count` (Cramer-Rao).

    `count_unit` must cover all sums of the query: if n stages depend on one count, each stage passes
    sqrt(n) times its own unit.
    """

    def __init__(self, noise_key: bytes, price: Price, min_record_count: int) -> None:
        if not 0 < price.floor_share <= 1:
            raise ValueError(f"floor_share must be above 0 and at most 1, not {price.floor_share}")
        super().__init__(noise_key, Price(price.rho, 1.0), min_record_count)
        self.floor_share = price.floor_share

    def add_noise(
        self,
        label: str,
        exact_sums: NDArray[np.int64],
        *,
        l2_sensitivity: float,
        rho_share: float,
        count_unit: float = 1.0,
    ) -> tuple[NDArray[np.int64], float]:
        """Pass a `count_unit` of 0 for a cohort's total, which `get_round_price` covers by a limit on rho."""
        count_unit /= math.sqrt(self.floor_share)
        return super().add_noise(
            label, exact_sums, l2_sensitivity=l2_sensitivity, rho_share=rho_share, count_unit=count_unit
        )
