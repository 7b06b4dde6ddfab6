"""Computes the records of row-level tests from the answers of a roster's cohorts."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.description import TestDescription, describe_estimates
from fedcausal.independence.kernel.combination import Estimates, Shape, allocate_estimates, combine_effects
from fedcausal.independence.parameters import CREDIBLE_Z
from fedcausal.independence.records import RECORD_DTYPE, Records
from fedcausal.independence.row_level.correlations import (
    Correlations,
    Matrix,
    compute_regression_correlations,
    compute_table_correlations,
    get_strata,
    stack_answers,
)
from fedcausal.independence.strata import Stratum
from fedcausal.protocol.answers import AnswerKey, AnswerSource
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.rowlevel_queries import (
    ROW_LEVEL_RHO_SHARE,
    TABLE_COST,
    RowLevelQuery,
    get_allowance,
    get_cell_query_rho_share,
    is_table_query,
    is_within_limits,
)

# An answer estimates the leading term of its bias. This factor allows for the rest.
_MISFIT_FACTOR = 1.5
# Noise can cancel the pooled estimate, so this share of its variance is added to its square.
_MISFIT_NOISE_SHARE = 0.5


class RowLevelTest(NamedTuple):
    """`estimates` and `shape` are those of `record`."""

    record: np.void
    estimates: Estimates
    shape: Shape


@dataclass(frozen=True)
class RowLevelEngine:
    roster: Roster
    strata: Sequence[Stratum]
    # Shape (stratum, variable): which strata hold usable data on which variables.
    stratum_variables: NDArray[np.bool_]
    source: AnswerSource

    def compute_records(self, keys: Sequence[TestKey]) -> Records:
        records = np.zeros(len(keys), RECORD_DTYPE)
        for index, test in self.run_tests(keys):
            records[index] = test.record
        return records

    def describe_test(self, key: TestKey) -> TestDescription:
        [(_, test)] = self.run_tests([key])
        site_names = [site.name for site in self.roster.sites]
        return describe_estimates(key, test.estimates, test.shape, int(test.record["component"]), site_names)

    @property
    def table_precisions(self) -> Matrix:
        precisions = np.zeros(len(self.roster.sites))
        for stratum in self.strata:
            cohort = stratum.cohort
            share = ROW_LEVEL_RHO_SHARE * TABLE_COST / get_allowance(len(cohort.variable_names))
            rho = share * cohort.noise_plan.search_rho
            precisions[stratum.site_index] += 2 * rho * cohort.noisy_record_count**2
        for index, site in enumerate(self.roster.sites):
            # A pool or a merge has a part of the steward's `search_rho`, so the largest is closest to it.
            plans = [cohort.noise_plan for cohort in site.cohorts]
            precisions[index] *= min(map(get_cell_query_rho_share, plans), default=1.0)
        return precisions

    def list_answer_keys(self, key: TestKey) -> list[AnswerKey]:
        query = create_query(self.roster.dictionary, key)
        return [AnswerKey(s.site_name, s.cohort.cohort_id, query) for s in self._select_strata(query, key)]

    def run_tests(self, keys: Sequence[TestKey]) -> Iterator[tuple[int, RowLevelTest]]:
        """Yield each key's index and test. A key past the limits of a query is untestable.

        All answers are fetched in one round trip, and tests of the same table share them.
        """
        groups = defaultdict[tuple[RowLevelQuery, frozenset[str]], list[int]](list)
        for index, key in enumerate(keys):
            names = frozenset((key.x, key.y, *key.given, *key.restriction))
            groups[create_query(self.roster.dictionary, key), names].append(index)
        answer_keys = [
            item for indices in groups.values() for item in self.list_answer_keys(keys[indices[0]])
        ]
        stream = iter(self.source.get_answers(answer_keys) if answer_keys else ())
        for (query, _), indices in groups.items():
            site_indices = [stratum.site_index for stratum in self._select_strata(query, keys[indices[0]])]
            answers = list(islice(stream, len(site_indices)))
            tests = combine_answers(
                self.roster.dictionary, query, answers, site_indices, [keys[i] for i in indices]
            )
            yield from zip(indices, tests, strict=True)

    def _select_strata(self, query: RowLevelQuery, key: TestKey) -> list[Stratum]:
        if not is_within_limits(self.roster.dictionary, query):
            return []
        variables = [
            self.roster.dictionary.get_index(name) for name in (*query.variable_names, *key.restriction)
        ]
        return [
            self.strata[index]
            for index in np.flatnonzero(self.stratum_variables[:, variables].all(axis=1)).tolist()
        ]


def create_query(dictionary: Dictionary, key: TestKey) -> RowLevelQuery:
    """Return the table of all the key's variables, whatever their roles, or else the test's own query."""
    x, y, *others = sorted({key.x, key.y, *key.given, *key.restriction})
    table = RowLevelQuery(x, y, tuple(others))
    is_table = is_table_query(dictionary, table) and is_within_limits(dictionary, table)
    return table if is_table else RowLevelQuery(key.x, key.y, key.given)


def combine_answers(
    dictionary: Dictionary,
    query: RowLevelQuery,
    answers: list[Arrays],
    site_indices: Sequence[int],
    keys: Sequence[TestKey],
) -> Iterator[RowLevelTest]:
    """Yield the test of each key, from one answer to `query` for each stratum. `site_indices` ascend."""
    if not answers:
        empty = RowLevelTest(np.zeros(1, RECORD_DTYPE)[0], allocate_estimates(0, 1), Shape(0, 1, 1))
        yield from [empty] * len(keys)
    elif is_table_query(dictionary, query):
        counts, deviations = stack_answers(answers, "counts"), stack_answers(answers, "noise_deviation")[:, 0]
        for key in keys:
            axes = [query.variable_names.index(name) for name in (key.x, key.y, *key.given)]
            tables = get_strata(counts, deviations, axes)
            candidates = [
                compute_table_correlations(*tables, is_pooled=is_pooled)
                for is_pooled in ((True, False) if key.given else (True,))
            ]
            tests = [
                _combine_correlations(strata, np.zeros(strata.effects[0].size, np.int64), site_indices)
                for strata in candidates
            ]
            yield max(tests, key=lambda test: _rate_record(test.record))
    else:
        strata = compute_regression_correlations(answers)
        # The second feature of a continuous variable, its residual's magnitude, is in the nonlinear group.
        x_ranks, y_ranks = (
            np.arange(count) * (not dictionary.get_variable(name).is_discrete)
            for name, count in zip((query.x, query.y), strata.effects.shape[1:], strict=True)
        )
        yield from [
            _combine_correlations(strata, np.add.outer(x_ranks, y_ranks).ravel(), site_indices)
        ] * len(keys)


def _rate_record(record: np.void) -> float:
    if not record["site_count"]:
        return -1.0
    return float(record["effect"]) * (1 - CREDIBLE_Z / max(float(record["z_score"]), CREDIBLE_Z))


def _combine_correlations(
    strata: Correlations, cell_groups: NDArray[np.int64], site_indices: Sequence[int]
) -> RowLevelTest:
    """Combine the cells of groups 0 (main) and 1 (nonlinear). Cells of any other group are left out."""
    cells = np.concatenate([np.flatnonzero(cell_groups == group) for group in range(2)])
    main_count = int(np.count_nonzero(cell_groups == 0))
    *matrices, record_counts = strata
    effects, sampling, noise, misfits = (
        matrix.reshape(len(record_counts), -1)[:, cells] for matrix in matrices
    )
    variances = np.where(sampling > 0, sampling + noise, np.inf)
    group_misfits = [
        _pool_misfits(misfits[:, group], 1 / variances[:, group])
        for group in (slice(main_count), slice(main_count, None))
    ]
    return RowLevelTest._make(
        combine_effects(
            effects,
            variances,
            noise,
            np.tile(group_misfits, (len(record_counts), 1)),
            record_counts,
            np.array(site_indices),
            main_count,
        )
    )


def _pool_misfits(misfits: Matrix, precisions: Matrix) -> float:
    """Return the common effect of the misfits. Averaging removes most of their noise and keeps their bias."""
    totals = precisions.sum(axis=0)
    is_present = totals > 0
    if not is_present.any():
        return 0.0
    terms = misfits * precisions
    squares = terms.sum(axis=0) ** 2 + _MISFIT_NOISE_SHARE * (terms**2).sum(axis=0)
    chi_square = (squares[is_present] / totals[is_present]).sum()
    return _MISFIT_FACTOR * math.sqrt(chi_square / totals[is_present].mean())
