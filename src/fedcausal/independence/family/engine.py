"""Computes family tests from the answers that a roster names.

A test's regression is one of the roster's plan. A cohort that answered another plan contributes the latest of
its own regressions that has the same child and the test's variables, and is otherwise absent from the test.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field
from functools import partial
from itertools import count, groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.added_cohorts import find_export_strata
from fedcausal.independence.description import INTERVAL_Z, SiteEffect, TestDescription
from fedcausal.independence.family import parameters
from fedcausal.independence.family.design import PinnedOrders, Regression, RoundDesign, decode_design
from fedcausal.independence.family.estimates import (
    Estimates,
    concatenate_estimates,
    merge_estimates,
    stack_estimates,
)
from fedcausal.independence.family.site_estimates import (
    build_records,
    find_contradicted_rows,
    select_deciding_rows,
)
from fedcausal.independence.family.statistic import FamilyFit, estimate_effects
from fedcausal.independence.family.table_statistic import TableFit
from fedcausal.independence.family.terms import FeatureId, IndexedFamily, Term
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.records import CANNOT_CONFIRM, CANNOT_SEPARATE, RECORD_DTYPE, Records
from fedcausal.independence.strata import select_strata
from fedcausal.protocol import graph_document
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import FamilyQuery, Levels
from fedcausal.protocol.plans import StoredInputs
from fedcausal.protocol.roster import PlanRound, Roster
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch
from fedcausal.queries.family.contingency_answer import TableCounts, decode_table_answer
from fedcausal.queries.family.stacked_answers import stack_family_answers
from fedcausal.runtime.bounded_map import map_on_few_threads

# Bounds the memory of the estimates by stratum.
_MAX_BATCH_SIZE = 2000


@dataclass(frozen=True)
class FittedRegression:
    regression: Regression
    # One for each response.
    fits: list[FamilyFit]
    table: TableFit | None = None
    # By tested variable and set: the records that no other plan contributes to.
    records: dict[tuple[int, frozenset[int]], bytes] = field(default_factory=dict)


class _Source(NamedTuple):
    """The regression and the response of some estimates."""

    # The row of the test in its batch.
    row: int
    # None for a table.
    family: IndexedFamily | None
    response_position: int
    # 0 for the test's own regression, and higher for those of other plans.
    plan_index: int


class _Decisions(NamedTuple):
    """The deciding feature of each test that has an estimate."""

    rows: Indices
    x: Indices
    y: Indices
    response_positions: Indices
    # Only groups of additions show its effect.
    is_contradicted: NDArray[np.bool_]


# By content digest, and the indices of the strata whose answers are fitted.
LoadedRounds = dict[tuple[str, tuple[int, ...]], tuple[RoundDesign, list[FittedRegression]]]


def load_design(dictionary: Dictionary, plan_round: PlanRound, source: StoredInputs) -> RoundDesign:
    """Convert to the indices of `dictionary`. A variable that it lacks or redefines gets a higher one."""
    indices, new_indices = (
        {item: index for index, item in enumerate(dictionary.variables)},
        count(len(dictionary.names)),
    )
    converted = [
        indices[item] if item in indices else next(new_indices) for item in plan_round.dictionary.variables
    ]
    design = decode_design(source.get_round_content(plan_round), converted)
    if design.orders is None:
        return design
    consensus = [converted[variable] for variable in design.orders.consensus]
    return design._replace(orders=PinnedOrders(consensus, design.orders.positions))


class FamilyEngine:
    def __init__(
        self,
        roster: Roster,
        source: StoredInputs,
        summary: Summary,
        pool: Executor,
        loaded_rounds: LoadedRounds,
    ) -> None:
        """`loaded_rounds` are from an engine with the same `summary`. They are replaced by this one's."""
        self._roster, self._source, self._summary, self._pool = roster, source, summary, pool
        self._strata = select_strata(roster)
        self._site_indices = np.array([stratum.site_index for stratum in self._strata], np.int64)
        self._is_export = find_export_strata(self._strata)
        own_rounds = roster.plan.rounds if roster.plan else ()
        earlier_rounds = loaded_rounds.copy()
        loaded_rounds.clear()

        def load_round(
            plan_round: PlanRound, indices: Sequence[int]
        ) -> tuple[RoundDesign, list[FittedRegression]]:
            key = plan_round.content_digest, tuple(indices)
            if not (loaded := earlier_rounds.get(key)):
                design = load_design(roster.dictionary, plan_round, source)
                loaded = design, list(self._fit_round(plan_round, design, indices))
            loaded_rounds[key] = loaded
            return loaded

        rounds = [
            load_round(
                item, [i for i, own in enumerate(self._strata) if item.query_id in own.cohort.query_ids]
            )
            for item in own_rounds
        ]
        self.designs = [design for design, _ in rounds]
        # All rounds of the roster's plan. A test key has an index in this list.
        self.regressions = [item for _, regressions in rounds for item in regressions]
        # For each other list of queries that cohorts answered: its regressions by child, the latest first.
        self._other_plans: list[dict[int, list[FittedRegression]]] = []
        own_ids = {item.query_id for item in own_rounds}
        groups = defaultdict[tuple[str, ...], list[int]](list)
        for index, stratum in enumerate(self._strata):
            if stratum.cohort.query_ids and own_ids.isdisjoint(stratum.cohort.query_ids):
                groups[stratum.cohort.query_ids].append(index)
        for query_ids, indices in groups.items():
            by_child = defaultdict[int, list[FittedRegression]](list)
            for plan_round in map(roster.plan_rounds.__getitem__, reversed(query_ids)):
                for item in load_round(plan_round, indices)[1]:
                    by_child[item.regression.child].append(item)
            self._other_plans.append(dict(by_child))

    def find_regression(self, x: int, y: int, given: frozenset[int]) -> int | None:
        """Return the latest regression that has the pair and `given`, and no other member.

        Some cohort must hold its required variables. Otherwise only a moment test can join several sites.
        """
        matches = [
            index
            for index, item in enumerate(self.regressions)
            if (item.fits or item.table)
            and (child := item.regression.child) in (x, y)
            and x + y - child in item.regression.tested
            and item.regression.members <= given | {x, y} - {child} <= item.regression.variables
            and self._summary.is_held[:, [x, y, *item.regression.required]].all(axis=1).any()
        ]
        return max(matches, default=None)

    def get_term_effects(self, regression_index: int) -> dict[Term, float]:
        fits = self.regressions[regression_index].fits
        return fits[0].term_effects if fits else {}

    def compute_records(self, batch: TestBatch) -> Records:
        keys = list(self._list_keys(batch))
        # The next round and the search repeat the tests of a round.
        slots = [
            (self.regressions[key.regression].records, (key.x, key.given))
            if key and key.regression is not None and not self._other_plans
            else ({}, (0, frozenset[int]()))
            for key in keys
        ]
        new_rows = [row for row, (cache, name) in enumerate(slots) if name not in cache]
        for start in range(0, len(new_rows), _MAX_BATCH_SIZE):
            rows = new_rows[start : start + _MAX_BATCH_SIZE]
            decisions, estimates = self._decide_features([keys[row] for row in rows])
            records = np.zeros(len(rows), RECORD_DTYPE)
            records[decisions.rows] = self._build_records(decisions, estimates)
            for row, record in zip(rows, records.view(f"V{RECORD_DTYPE.itemsize}").tolist(), strict=True):
                cache, name = slots[row]
                cache[name] = record
        return np.frombuffer(bytearray().join([cache[name] for cache, name in slots]), RECORD_DTYPE)

    def describe_batch(
        self, batch: TestBatch, named_keys: Sequence[graph_document.TestKey]
    ) -> list[TestDescription]:
        descriptions = [TestDescription(key, (), np.zeros(0, RECORD_DTYPE)) for key in named_keys]
        decisions, estimates = self._decide_features(list(self._list_keys(batch)))
        for index, row in enumerate(decisions.rows.tolist()):
            sites = np.flatnonzero(estimates.site_precisions[index])
            repeated, others = np.full(len(sites), index), None
            own, records = estimates.select_rows(repeated), np.zeros(len(sites), RECORD_DTYPE)
            if len(sites) > 1:
                others = own.omit_sites(sites)
                records = self._build_records(_Decisions._make(item[repeated] for item in decisions), others)
            descriptions[row] = TestDescription(
                named_keys[row], self._describe_sites(own, sites, others), records
            )
        return descriptions

    def _fit_round(
        self, plan_round: PlanRound, design: RoundDesign, indices: Sequence[int]
    ) -> Iterator[FittedRegression]:
        """Fit the answers of the strata at `indices`."""
        query = self._source.get_round_content(plan_round).query
        if not isinstance(query, FamilyQuery):
            return
        keys = [
            AnswerKey(self._strata[i].site_name, self._strata[i].cohort.cohort_id, query) for i in indices
        ]
        answers = self._source.get_answers(keys)
        strata, sums = np.array(indices, np.int64), iter(stack_family_answers(query, answers))
        tables: list[list[TableCounts | None]] = [[None] * len(query.tables)] * len(self._strata)
        for index, arrays in zip(indices, answers, strict=True):
            tables[index] = decode_table_answer(query.tables, arrays) if query.tables else []
        table_indices = {frozenset(table.variables): index for index, table in enumerate(query.tables)}
        variable_count = len(self._summary.bases)
        for regression, families in zip(design.regressions, design.families, strict=True):
            pairs = list(zip(families, sums, strict=False))
            is_current = max(regression.child, *regression.variables) < variable_count
            if regression.is_table and is_current:
                dictionary = self._roster.dictionary
                names = frozenset(
                    dictionary.names[item] for item in (regression.child, *regression.variables)
                )
                if (index := table_indices.get(names, -1)) < 0:
                    raise InputError(f"a plan round has no table of the variables {sorted(names)}")
                variables = list(map(dictionary.get_index, query.tables[index].variables))
                yield FittedRegression(
                    regression, [], TableFit(self._summary, variables, [own[index] for own in tables])
                )
                continue
            fits = [FamilyFit(self._summary, family, strata, own) for family, own in pairs if is_current]
            yield FittedRegression(regression, fits)

    def _list_keys(self, batch: TestBatch) -> Iterator[TestKey | None]:
        """Yield keys whose `y` is the child, and None for a test that its regression does not have."""
        for x, y, z, [index] in zip(*(column.tolist() for column in batch.get_columns()), strict=True):
            regression = self.regressions[index].regression if 0 <= index < len(self.regressions) else None
            if regression is None or regression.child not in (x, y):
                yield None
                continue
            key = TestKey(x + y - regression.child, regression.child, frozenset(z) - {NO_VARIABLE}, index)
            yield key if key.given | {key.x} <= regression.variables else None

    def _decide_features(self, keys: Sequence[TestKey | None]) -> tuple[_Decisions, Estimates]:
        """The estimates have one column for each site."""
        sources, estimates = self._estimate_features(keys)
        if self._other_plans:
            sources, estimates = self._merge_substitutes(keys, sources, estimates)
        columns = [
            (item.row, *key.pair, item.response_position) for item in sources if (key := keys[item.row])
        ]
        rows, x, y, response_positions = np.array(columns, np.int64).reshape(-1, 4).T
        notable_effects, by_site = (
            self._summary.notable_effects[x, y],
            estimates.group_by_site(self._site_indices),
        )
        best = select_deciding_rows(rows, by_site, notable_effects)
        is_contradicted = find_contradicted_rows(
            estimates.select_rows(best), self._site_indices, self._is_export, notable_effects[best]
        )
        decisions = _Decisions(rows[best], x[best], y[best], response_positions[best], is_contradicted)
        return decisions, by_site.select_rows(best)

    def _estimate_features(self, keys: Sequence[TestKey | None]) -> tuple[list[_Source], Estimates]:
        """Return the estimates of all tested features in the order of `keys`, with the source of each."""
        tests, test_sources, table_estimates, table_sources = [], [], [], []
        for row, key in enumerate(keys):
            if key is None or key.regression is None:
                continue
            own = self.regressions[key.regression]
            for plan_index, item in enumerate((own, *self._find_substitutes(key, own.regression))):
                for fit in item.fits:
                    if test := fit.prepare_test(key.x, key.given):
                        tests.append(test)
                        test_sources.append(
                            _Source(row, fit.family, fit.family.response.position, plan_index)
                        )
                for position, estimate in item.table.estimate_effects(*key[:3]) if item.table else ():
                    table_estimates.append(estimate)
                    table_sources.append(_Source(row, None, position, plan_index))
        owners, estimates = estimate_effects(
            tests, len(self._strata), partial(map_on_few_threads, self._pool)
        )
        sources = [test_sources[index] for index in owners.tolist()] + table_sources
        order = np.argsort([item.row for item in sources], kind="stable")
        estimates = concatenate_estimates([estimates, stack_estimates(table_estimates, len(self._strata))])
        return [sources[index] for index in order.tolist()], estimates.select_rows(order)

    def _merge_substitutes(
        self, keys: Sequence[TestKey | None], sources: Sequence[_Source], estimates: Estimates
    ) -> tuple[list[_Source], Estimates]:
        """Pool each feature of a test's own regression with the same feature of its substitutes.

        If its own has no estimate, the first substitute with one takes its role.
        """
        groups: list[list[int]] = []
        for row, items in groupby(range(len(sources)), lambda index: sources[index].row):
            indices, key = list(items), keys[row]
            assert key
            leading = [
                index for index in indices if sources[index].plan_index == sources[indices[0]].plan_index
            ]
            for first in leading:
                groups.append([first])
                groups[-1] += [
                    other
                    for other in indices[len(leading) :]
                    if self._is_same_feature(
                        key.x,
                        *((sources[index], int(estimates.positions[index])) for index in (first, other)),
                    )
                ]
        merged = estimates.select_rows(np.array([group[0] for group in groups], np.int64))
        for row, group in enumerate(groups):
            if len(group) > 1:
                merged.store_rows(np.array([row]), merge_estimates(estimates.select_rows(np.array(group))))
        return [sources[group[0]] for group in groups], merged

    def _find_substitutes(self, key: TestKey, regression: Regression) -> Iterator[FittedRegression]:
        """A member that `regression` lacks would have to be removed from the fit, however strong it is."""
        for by_child in self._other_plans:
            matches = [
                item
                for item in by_child.get(key.y, ())
                if key.given | {key.x} <= item.regression.variables
                and item.regression.members <= regression.variables
                and item.regression.is_table == regression.is_table
            ]
            # A regression that tests the variable has the complete cases that its test needs.
            yield from [item for item in matches if key.x in item.regression.tested][:1]

    def _is_same_feature(self, x: int, *features: tuple[_Source, int]) -> bool:
        """Each of two `features` has a position in the basis of `x`. The polynomials of an ordered variable
        depend a little on its level shares, and count as equal.
        """

        def identify_feature(family: IndexedFamily, feature_id: FeatureId) -> object:
            feature = family.bases[feature_id.variable].features[feature_id.position]
            is_ordered = isinstance(feature, Levels) and not self._summary.is_categorical(feature_id.variable)
            return feature_id.position if is_ordered else feature

        first, second = (
            (
                identify_feature(family, FeatureId(x, position)),
                identify_feature(family, family.response),
                family.query.link,
            )
            if family
            else (response_position, position)
            for (_, family, response_position, _), position in features
        )
        return first == second

    def _build_records(self, decisions: _Decisions, estimates: Estimates) -> Records:
        _, x, y, response_positions, is_contradicted = decisions
        records = build_records(estimates, self._summary.notable_effects[x, y])
        records["limitations"][self._summary.is_truncated[x, y]] |= CANNOT_SEPARATE
        records["limitations"][is_contradicted] |= CANNOT_CONFIRM
        limits = np.where(is_contradicted, parameters.MIN_EFFECT / 2, np.inf)
        records["sign_free_effect"] = np.minimum(records["sign_free_effect"], limits)
        records["x_position"] = np.where(x < y, estimates.positions, response_positions)
        records["y_position"] = np.where(x < y, response_positions, estimates.positions)
        return records

    def _describe_sites(
        self, own: Estimates, sites: Indices, others: Estimates | None
    ) -> tuple[SiteEffect, ...]:
        """`own` and `others` have one row for each of `sites`: with it, and without it."""
        effects, misfits = own.site_effects[0, sites], own.misfits
        margins = INTERVAL_Z / np.sqrt(own.site_precisions[0, sites]) + misfits
        other_effects = np.abs(others.effects) if others else np.zeros(len(sites))
        other_margins = INTERVAL_Z * others.errors + misfits if others else 1.0
        columns = [
            *np.clip([effects, effects - margins, effects + margins], -1, 1),
            misfits,
            np.maximum(own.record_counts[0, sites].round(), 0) + 0.0,
            other_effects,
            np.maximum(other_effects - other_margins, 0),
            np.minimum(other_effects + other_margins, 1),
        ]
        names = (self._roster.sites[index].name for index in sites.tolist())
        return tuple(
            SiteEffect(name, *row) for name, row in zip(names, np.transpose(columns).tolist(), strict=True)
        )
