"""Converts each cohort's summaries to what an engine reads of them. No result depends on another cohort."""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.moments import ABSENT, Moments, build_moments, read_covariances
from fedcausal.independence.moment.omitted_shares import measure_omitted_shares
from fedcausal.independence.moment.polynomials import PolynomialCells, select_polynomial_cells
from fedcausal.independence.strata import Stratum, select_strata
from fedcausal.protocol.answers import AnswerKey, AnswerSource
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.queries import MarginalQuery, MomentQuery, ProfileQuery
from fedcausal.protocol.roster import Roster, RosterCohort
from fedcausal.queries.marginal.answer import (
    LOWER_INDEX,
    MEDIAN_INDEX,
    UPPER_INDEX,
    Marginal,
    decode_marginals,
)
from fedcausal.runtime.forked_processes import ForkedMap

# A process converts at least this many variables over all its strata, which takes about 50 ms.
_MIN_VARIABLES_PER_PROCESS = 600
# Of the Gram matrices that are converted at once. A conversion takes about 40 bytes for each entry.
_MAX_CONVERTED_ENTRY_COUNT = 60_000_000
# Of the Gram matrices of one fork. Their results take about 8 bytes of temporary files for each entry.
_MAX_BATCH_ENTRY_COUNT = 150_000_000


class LoadedStratum(NamedTuple):
    moments: Moments
    marginal_answer: Arrays
    profile_answer: Arrays
    polynomials: tuple[PolynomialCells, ...]
    # By variable of the dictionary, and 0 without usable data: its `Basis.omitted_share`, and its levels
    # above the count gate, of which a continuous variable has 1.
    omitted_shares: Floats
    released_level_counts: Indices
    # The records at each level of each variable of the dictionary in turn, or 0 without usable data.
    level_counts: Indices
    # By usable variable with person-time.
    timed_marginals: dict[int, Marginal]
    # By usable continuous or ordinal variable of a subgroup: see `_measure_zero_distance`.
    zero_distances: dict[int, float]


class StratumCache:
    """Keeps the strata of the latest roster. All sources must give the same answer to the same key."""

    def __init__(self) -> None:
        self._key: object = None
        self._strata: dict[tuple[str, RosterCohort], LoadedStratum] = {}

    def load_strata(self, roster: Roster, source: AnswerSource, process_count: int) -> list[LoadedStratum]:
        """Return one item for each of `select_strata(roster)`."""
        strata = {
            (item.site_name, replace(item.cohort, query_ids=())): item for item in select_strata(roster)
        }
        key = roster.test_code_version, roster.dictionary
        kept = self._strata if key == self._key else {}
        self._key, self._strata = key, {name: kept[name] for name in strata if name in kept}
        del kept
        missing = [name for name in strata if name not in self._strata]
        converted = _convert_strata(
            roster.dictionary, [strata[name] for name in missing], source, process_count
        )
        for name, item in zip(missing, converted, strict=True):
            self._strata[name] = item
        return [self._strata[name] for name in strata]


def _convert_strata(
    dictionary: Dictionary, strata: Sequence[Stratum], source: AnswerSource, process_count: int
) -> Iterator[LoadedStratum]:
    """Most of a conversion holds the interpreter lock, so threads would gain little."""
    keys = [
        AnswerKey(stratum.site_name, stratum.cohort.cohort_id, query)
        for stratum in strata
        for query in (MarginalQuery(), MomentQuery(), ProfileQuery())
    ]
    answers = source.get_answers(keys) if keys else []
    # Each Gram matrix is freed once its batch is converted.
    pending = list(zip((item.cohort for item in strata), answers[::3], answers[1::3], strict=True))
    profile_answers = iter(answers[2::3])
    del answers
    entry_count = max((len(moment_answer["gram"]) for _, _, moment_answer in pending), default=1)
    process_count = min(process_count, 1 + _MAX_CONVERTED_ENTRY_COUNT // entry_count)
    batch_size = max(_MAX_BATCH_ENTRY_COUNT // entry_count, process_count)
    while pending:
        batch, pending = pending[:batch_size], pending[batch_size:]
        variable_count = sum(len(cohort.variable_names) for cohort, _, _ in batch)
        child_count = min(process_count, variable_count // _MIN_VARIABLES_PER_PROCESS)
        with ForkedMap(partial(_convert_stratum, dictionary), batch, child_count) as converting:
            results = converting.collect_results()
        for result, (_, marginal_answer, _) in zip(results, batch, strict=True):
            yield result._replace(marginal_answer=marginal_answer, profile_answer=next(profile_answers))


def _convert_stratum(dictionary: Dictionary, inputs: tuple[RosterCohort, Arrays, Arrays]) -> LoadedStratum:
    """The result lacks the answers, which the caller has."""
    cohort, marginal_answer, moment_answer = inputs
    indices = list(map(dictionary.get_index, cohort.variable_names))
    marginals = decode_marginals([dictionary.variables[index] for index in indices], marginal_answer)
    covariances = read_covariances(dictionary, cohort, moment_answer)
    moments = build_moments(dictionary, cohort, marginals, marginal_answer, moment_answer, covariances)
    usable = {
        index: item
        for index, item in zip(indices, marginals, strict=True)
        if moments.positions[index] != ABSENT
    }
    starts = np.cumsum([0, *(len(item.levels) for item in dictionary.variables)]).tolist()
    level_counts, released_counts = np.zeros(starts[-1], np.int64), np.zeros(len(starts) - 1, np.int64)
    for index, item in usable.items():
        level_counts[starts[index] : starts[index + 1]] = item.level_counts
        released_counts[index] = np.count_nonzero(item.level_counts) or 1
    return LoadedStratum(
        moments,
        {},
        {},
        select_polynomial_cells(dictionary, cohort, covariances),
        measure_omitted_shares(dictionary, moments, marginals, marginal_answer),
        released_counts,
        level_counts,
        {index: item for index, item in usable.items() if item.time_mean},
        {
            index: _measure_zero_distance(usable[index])
            for index in (dictionary.get_index(subgroup.name) for subgroup in dictionary.subgroups)
            if index in usable and usable[index].variable.type in ("continuous", "ordinal")
        },
    )


def _measure_zero_distance(marginal: Marginal) -> float:
    """Return by how many deviations the variable's center exceeds 0. Ordinal levels count from 1."""
    if marginal.variable.is_discrete:
        counts, values = np.array(marginal.level_counts), np.arange(1.0, len(marginal.level_counts) + 1)
        mean, square = (math.fsum(counts * item) / max(counts.sum(), 1) for item in (values, values * values))
        return float(mean / math.sqrt(square - mean * mean)) if np.count_nonzero(counts) > 1 else 0.0
    lower, median, upper = marginal.quantiles[[LOWER_INDEX, MEDIAN_INDEX, UPPER_INDEX]].tolist()
    return median / (upper - lower) * 2 if upper > lower and not marginal.zero_count else 0.0
