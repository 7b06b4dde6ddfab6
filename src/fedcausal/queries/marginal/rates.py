"""The mean outcome and the mean follow-up time of each event and count.

Sensitivity: a record adds an integer from 0 to `_UNIT` to each sum. An event's mean follows from its levels,
so it has only the sum of times. Each sum covers the records that have the outcome, whose count is gated.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import CohortTable
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import FollowUp
from fedcausal.queries.encoder import GROUP_BYTES
from fedcausal.queries.follow_up import clip_outcomes, get_max_outcome
from fedcausal.queries.marginal.answer import Marginal
from fedcausal.queries.passes import sum_over_blocks

# Of the query's floor. The histograms of the outcomes and their times, which have the same counts, get the
# rest.
RATE_FLOOR_SHARE = 0.2
# The integer that stands for the horizon, and for the largest outcome.
_UNIT = 1 << 16


def add_rates(
    table: CohortTable,
    follow_ups: Sequence[FollowUp],
    marginals: Sequence[Marginal],
    mechanism: Mechanism,
    rho_share: float,
    thread_count: int,
) -> list[Marginal]:
    """Return `marginals`, which are those of `follow_ups`, with their means."""

    def sum_blocks(block_indices: Iterator[int]) -> NDArray[np.int64]:
        sums = np.zeros((len(follow_ups), 2), np.int64)
        for block_index in block_indices:
            for own_sums, follow_up, marginal in zip(sums, follow_ups, marginals, strict=True):
                outcomes, times = table.read_block(block_index, [follow_up.name, follow_up.time])
                limit = get_max_outcome(marginal)
                shares = np.array([clip_outcomes(outcomes, limit) / limit, times / follow_up.horizon])
                shares[0] *= not marginal.variable.is_discrete
                integers = np.rint(shares[:, ~np.isnan(shares).any(axis=0)].clip(0, 1) * _UNIT)
                own_sums += integers.astype(np.int64).sum(axis=1)
        return sums

    sum_count = sum(2 - marginal.variable.is_discrete for marginal in marginals)
    sensitivity = _UNIT * math.sqrt(sum_count) * (1 + 1e-9)
    noisy_sums, deviation = mechanism.add_noise(
        "rates",
        sum_over_blocks(table, sum_blocks, thread_count, GROUP_BYTES),
        l2_sensitivity=sensitivity,
        rho_share=rho_share,
        count_unit=sensitivity / math.sqrt(RATE_FLOOR_SHARE),
    )
    # A sum that the noise hides is taken as one deviation, so that every rate is positive and finite.
    totals = np.maximum(noisy_sums, max(deviation, 1.0)) / _UNIT
    return list(map(_set_means, follow_ups, marginals, totals.tolist()))


def _set_means(follow_up: FollowUp, marginal: Marginal, totals: Sequence[float]) -> Marginal:
    is_event, record_count = marginal.variable.is_discrete, marginal.observed_count
    if not record_count or (is_event and not marginal.level_counts.all()):
        return marginal
    outcome_share = (int(marginal.level_counts[1]) if is_event else totals[0]) / record_count
    return replace(
        marginal,
        outcome_mean=min(outcome_share, 1.0) * get_max_outcome(marginal),
        time_mean=min(totals[1] / record_count, 1.0) * follow_up.horizon,
    )
