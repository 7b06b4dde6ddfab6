"""The count gate for many groups of records, to each of which a record adds 0 or 1.

A noisy count for each group has a sensitivity that grows with their number, and would need thousands of
records to pass. The least count of a set of groups has sensitivity 1. So noisy estimates only select a few
nested sets, and each set whose least count passes is released. No count leaves the site.
See journal/pair-gate.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedcausal.privacy.interface import Mechanism

# A set holds the groups whose estimate exceeds the gate's threshold by this many of its deviations.
_SET_MARGINS = (-math.inf, 0.0, 1.5, 3.0, 5.0, 9.0)
# About the margin of `Mechanism.apply_count_gate`, in deviations. It affects only which sets are tested.
_GATE_MARGIN = 7.5


def apply_group_gate(
    label: str, exact_counts: NDArray[np.int64], mechanism: Mechanism, rho_share: float
) -> NDArray[np.bool_]:
    """Return which groups pass. Half of `rho_share` buys the estimates, and half tests the sets."""
    estimates, deviation = mechanism.add_noise(
        f"{label} counts",
        exact_counts,
        l2_sensitivity=math.sqrt(len(exact_counts)) * (1 + 1e-9),
        rho_share=rho_share / 2,
        count_unit=0,
    )
    return gate_nested_sets(label, exact_counts, estimates, deviation, mechanism, rho_share / 2)


def predict_gate_rho(record_count: float, min_record_count: int) -> float:
    """Return about the least rho for `apply_group_gate` at which a group of `record_count` records passes."""
    deviation = (record_count - min_record_count) / _GATE_MARGIN
    return len(_SET_MARGINS) / (deviation * deviation) if deviation > min_record_count else math.inf


def gate_nested_sets(
    label: str,
    exact_counts: NDArray[np.int64],
    estimates: NDArray[np.int64] | NDArray[np.float64],
    deviations: NDArray[np.float64] | float,
    mechanism: Mechanism,
    rho_share: float,
) -> NDArray[np.bool_]:
    """Return which groups are in a set whose least count passes. `estimates` have noise of `deviations`."""
    if not np.any(deviations):
        # The reference's mechanism adds no noise.
        return mechanism.apply_count_gate(exact_counts, exact_counts, 0.0)
    sensitivity = math.sqrt(len(_SET_MARGINS)) * (1 + 1e-9)
    gate_deviation = max(sensitivity / math.sqrt(2 * rho_share * mechanism.rho), mechanism.min_record_count)
    threshold = mechanism.min_record_count + _GATE_MARGIN * gate_deviation
    sets = (estimates - threshold) / (deviations + gate_deviation) >= np.array(_SET_MARGINS)[:, None]
    least_counts = np.array([exact_counts[groups].min() if groups.any() else 0 for groups in sets], np.int64)
    noisy_counts, deviation = mechanism.add_noise(
        f"least {label} counts", least_counts, l2_sensitivity=sensitivity, rho_share=rho_share, count_unit=0
    )
    return np.asarray(sets[mechanism.apply_count_gate(least_counts, noisy_counts, deviation)].any(axis=0))
