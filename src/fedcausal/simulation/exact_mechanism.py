"""A noise-free mechanism for the pooled reference. The `site` package cannot import this layer."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.epochs import Price


@dataclass(frozen=True)
class ExactMechanism:
    """A `Mechanism` that releases exact sums and applies only the exact count gate."""

    price: Price
    min_record_count: int

    @property
    def rho(self) -> float:
        return self.price.rho

    @property
    def floor_share(self) -> float:
        return self.price.floor_share

    def add_noise(
        self,
        label: str,
        exact_sums: NDArray[np.int64],
        *,
        l2_sensitivity: float,
        rho_share: float,
        count_unit: float = 1.0,
    ) -> tuple[NDArray[np.int64], float]:
        return exact_sums.copy(), 0.0

    def apply_count_gate(
        self, exact_counts: NDArray[np.int64], noisy_counts: NDArray[np.int64], noise_deviation: float
    ) -> NDArray[np.bool_]:
        return exact_counts >= self.min_record_count
