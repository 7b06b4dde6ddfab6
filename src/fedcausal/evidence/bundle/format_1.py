"""search_inputs.json, which bundles of format 1 hold.

A cluster does not store the member. It writes it for a graph of test code version 1, because the release that
recomputes that graph requires it. The constants belong to the format, and never change.
"""

from collections.abc import Mapping

import msgspec
import numpy as np

from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import Arrays, decode_arrays
from fedcausal.protocol.queries import MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Cohort, Roster

SEARCH_INPUTS_NAME = "search_inputs.json"

_MIN_MISSING_SHARE = 0.1
_MIN_COUNT_TO_NOISE, _MIN_VARIANCE_TO_NOISE = 4.0, 40 / 7
_MISSING_MASK, _OBSERVED_MASK = 1, 2


def encode_search_inputs(roster: Roster, bodies: Mapping[AnswerKey, bytes]) -> bytes:
    """List which sites hold usable data on which variables, and which variables are often missing."""
    names = roster.dictionary.names
    site_variables = np.zeros((len(roster.sites), len(names)), bool)
    missing_counts, observed_counts = np.zeros((2, len(names)), np.int64)
    for row, site in zip(site_variables, roster.sites, strict=True):
        for cohort in site.cohorts:
            keys = [
                AnswerKey(site.name, cohort.cohort_id, query) for query in (MarginalQuery(), MomentQuery())
            ]
            if all(key in bodies for key in keys):
                marginals, moments = (decode_arrays(bodies[key]) for key in keys)
                indices = list(map(roster.dictionary.get_index, cohort.variable_names))
                row[indices] |= np.array(_find_usable_variables(roster, cohort, moments), bool)
                missing_counts[indices] += marginals["missing_counts"]
                observed_counts[indices] += marginals["observed_counts"]
    is_incomplete = missing_counts > _MIN_MISSING_SHARE * (missing_counts + observed_counts)
    return msgspec.json.encode(
        {"site_variables": site_variables.tolist(), "is_incomplete": is_incomplete.tolist()}
    )


def _find_usable_variables(roster: Roster, cohort: Cohort, answer: Arrays) -> list[bool]:
    """A variable is usable if its count, and the variance of a primary feature, stand out from the noise."""
    gram, deviation = answer["gram"], float(answer["noise_deviation"][0])
    min_count = max(cohort.noise_plan.min_record_count, _MIN_COUNT_TO_NOISE * deviation)
    flags, start = [], 1
    for name, size, mask_kind in zip(
        cohort.variable_names, answer["feature_counts"].tolist(), answer["mask_kinds"].tolist(), strict=True
    ):
        is_categorical = roster.dictionary.get_variable(name).type == "categorical"
        rows = np.arange(start, start + (size if is_categorical else min(size, 1)))
        start += size + bool(mask_kind)
        total, masked = float(gram[0]), float(gram[(start - 1) * start // 2])
        count = {_MISSING_MASK: total - masked, _OBSERVED_MASK: masked}.get(mask_kind, total)
        offsets = rows * (rows + 1) // 2
        means, squares = (
            gram[indices].astype(float) / max(count, 1) for indices in (offsets, offsets + rows)
        )
        min_variances = _MIN_VARIANCE_TO_NOISE * deviation * (1 + means**2) / max(count, 1) + 1e-6 * means**2
        flags.append(
            count >= min_count and bool((squares - means**2 > np.maximum(min_variances, 1e-12)).any())
        )
    return flags
