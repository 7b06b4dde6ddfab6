"""Findings about a roster's variables that a reader of the graph needs."""

import math
from collections.abc import Sequence

import numpy as np

from fedcausal.independence.moment.moments import ABSENT, Moments
from fedcausal.independence.parameters import CREDIBLE_Z, MIN_PROPOSED_EFFECT
from fedcausal.protocol.roster import Roster


def collect_notes(roster: Roster, strata: Sequence[Moments]) -> tuple[str, ...]:
    names = roster.dictionary.names
    held_names = {name for site in roster.sites for name in site.variable_names}
    usable_names = {names[index] for item in strata for index in np.flatnonzero(item.positions != ABSENT)}
    notes = [
        f"No evidence on {', '.join(map(repr, sorted(group)))}: {cause}."
        for group, cause in (
            (set(names) - held_names, "not held by any site of the roster"),
            (held_names - usable_names, "constant, missing, or too rare for the privacy noise at every site"),
        )
        if group
    ]
    return (*notes, *_describe_noise([item for item in strata if len(item.matrix) and item.record_count > 0]))


def _describe_noise(strata: Sequence[Moments]) -> list[str]:
    if not strata:
        return ["No variable has usable data at this privacy budget, so the graph says nothing."]
    counts = np.array([moments.record_count for moments in strata])
    noise = np.array([moments.noise_deviation for moments in strata]) / counts
    limit, sampling_limit = (
        CREDIBLE_Z / math.sqrt(math.fsum(1 / variances))
        for variances in (1 / counts + noise * noise, 1 / counts)
    )
    if limit < MIN_PROPOSED_EFFECT or limit * limit < 2 * sampling_limit * sampling_limit:
        return []
    return [
        f"Privacy noise exceeds the sampling error: partial correlations below about {limit:.2f} "
        f"({sampling_limit:.2f} without noise) can be missed, and larger ones for rare levels. "
        "More records, fewer variables or a larger search_rho lower this limit."
    ]
