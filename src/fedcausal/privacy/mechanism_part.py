"""Divides one query's price between two independent releases."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedcausal.privacy.interface import Mechanism


@dataclass(frozen=True)
class MechanismPart:
    """A `Mechanism` with `share` of the rho and of the floor share of `whole`.

    Rho and Fisher information both add up, so parts whose shares sum to 1 together keep the query's price.
    """

    whole: Mechanism
    share: float
    # Distinguishes the stages of this part from those of another.
    label_prefix: str

    @property
    def rho(self) -> float:
        return self.share * self.whole.rho

    @property
    def floor_share(self) -> float:
        return self.share * self.whole.floor_share

    @property
    def min_record_count(self) -> int:
        return self.whole.min_record_count

    def add_noise(
        self,
        label: str,
        exact_sums: NDArray[np.int64],
        *,
        l2_sensitivity: float,
        rho_share: float,
        count_unit: float = 1.0,
    ) -> tuple[NDArray[np.int64], float]:
        return self.whole.add_noise(
            self.label_prefix + label,
            exact_sums,
            l2_sensitivity=l2_sensitivity,
            rho_share=self.share * rho_share,
            count_unit=count_unit / math.sqrt(self.share),
        )

    def apply_count_gate(
        self, exact_counts: NDArray[np.int64], noisy_counts: NDArray[np.int64], noise_deviation: float
    ) -> NDArray[np.bool_]:
        return self.whole.apply_count_gate(exact_counts, noisy_counts, noise_deviation)
