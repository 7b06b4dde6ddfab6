"""Adds noise to the stages of one query, each with its share of the query's rho."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.privacy.interface import Mechanism
from fedcausal.site.queries.rowlevel.linear_algebra import Matrix
from fedcausal.site.queries.rowlevel.products import Sums


class NoisySums(NamedTuple):
    """In real units: a record with design values and features of 1 adds 1."""

    values: Matrix
    deviation: float


@cache
def _get_upper_indices(size: int) -> tuple[NDArray[np.intp], ...]:
    return np.triu_indices(size)


@dataclass(frozen=True)
class StageNoise:
    mechanism: Mechanism
    # For each stage that the query can run, its relative share of rho.
    rho_weights: Mapping[str, int]

    def add_noise(self, label: str, sums: Sums, squared_sensitivity: int, unit: int) -> NoisySums:
        """`unit` is the integer that represents 1 in `sums`."""
        noisy_sums, deviation = self.mechanism.add_noise(
            label,
            np.ascontiguousarray(sums),
            l2_sensitivity=math.isqrt(squared_sensitivity - 1) + 1,
            rho_share=self.rho_weights[label] / sum(self.rho_weights.values()),
            count_unit=unit,
        )
        return NoisySums(noisy_sums / unit, deviation / unit)

    def add_symmetric_noise(self, label: str, sums: Sums, squared_sensitivity: int, unit: int) -> NoisySums:
        """Return symmetric matrices from the upper triangles in the last two axes of `sums`."""
        rows, columns = _get_upper_indices(sums.shape[-1])
        values, deviation = self.add_noise(label, sums[..., rows, columns], squared_sensitivity, unit)
        matrices = np.empty(sums.shape)
        matrices[..., rows, columns] = matrices[..., columns, rows] = values
        return NoisySums(matrices, deviation)
