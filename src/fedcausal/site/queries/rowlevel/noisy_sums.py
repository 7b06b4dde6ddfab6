"""Adds noise to the stages of one query, each with its share of the query's rho."""

import math
from collections.abc import Collection, Mapping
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
def _get_triangle_indices(size: int) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the flat indices of the upper triangle, and for each cell its index in that triangle."""
    rows, columns = np.triu_indices(size)
    positions = np.empty((size, size), np.intp)
    positions[rows, columns] = positions[columns, rows] = np.arange(len(rows))
    return rows * size + columns, positions


@dataclass(frozen=True)
class StageNoise:
    mechanism: Mechanism
    # For each stage that the query can run, its relative share of rho.
    rho_weights: Mapping[str, float]

    def split_stages(self, labels: Collection[str], step_count: int) -> "StageNoise":
        """Replace each of `labels` with the stages "{label} {step}", which share its weight equally."""
        rho_weights: dict[str, float] = {}
        for label, weight in self.rho_weights.items():
            if label in labels:
                rho_weights |= {f"{label} {step}": weight / step_count for step in range(step_count)}
            else:
                rho_weights[label] = weight
        return StageNoise(self.mechanism, rho_weights)

    def add_noise(self, label: str, sums: Sums, squared_sensitivity: int, unit: int) -> NoisySums:
        """`unit` is the integer that represents 1 in `sums`."""
        noisy_sums, deviation = self.mechanism.add_noise(
            label,
            np.ascontiguousarray(sums),
            l2_sensitivity=math.isqrt(squared_sensitivity - 1) + 1,
            rho_share=self.rho_weights[label] / math.fsum(self.rho_weights.values()),
            count_unit=unit,
        )
        return NoisySums(noisy_sums / unit, deviation / unit)

    def add_symmetric_noise(self, label: str, sums: Sums, squared_sensitivity: int, unit: int) -> NoisySums:
        """Return symmetric matrices from the upper triangles in the last two axes of `sums`."""
        flat_indices, positions = _get_triangle_indices(sums.shape[-1])
        triangles = sums.reshape(*sums.shape[:-2], -1).take(flat_indices, axis=-1)
        values, deviation = self.add_noise(label, triangles, squared_sensitivity, unit)
        return NoisySums(values.take(positions, axis=-1), deviation)
