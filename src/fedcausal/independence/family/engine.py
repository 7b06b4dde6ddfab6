"""Computes family tests from the answers that a roster names.

A test's regression is one of the roster's plan. A cohort that answered another plan contributes the latest of
its own regressions that has the same child and the test's variables, and is otherwise absent from the test.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import count
from typing import NamedTuple

import numpy as np

from fedcausal.independence.added_cohorts import find_export_strata
from fedcausal.independence.description import INTERVAL_Z, SiteEffect, TestDescription
from fedcausal.independence.family import parameters
from fedcausal.independence.family.design import PinnedOrders, Regression, RoundDesign, decode_design
from fedcausal.independence.family.site_estimates import (
    build_record,
    group_by_site,
    is_contradicted_by_exports,
    merge_estimates,
    omit_site,
)
from fedcausal.independence.family.statistic import Estimate, FamilyFit
from fedcausal.independence.family.table_statistic import TableFit
from fedcausal.independence.family.terms import FeatureId, IndexedFamily, Term
from fedcausal.independence.family.verdicts import (
    Test,
    TestKey,
    compute_notable_effect,
    judge_estimate,
    select_deciding_test,
)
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
from fedcausal.queries.family.answer import FamilySums, decode_family_answer
from fedcausal.queries.family.contingency_answer import TableCounts, decode_table_answer


@dataclass(frozen=True)
class FittedRegression:
    regression: Regression
    # One for each response.
    fits: list[FamilyFit]
    table: TableFit | None = None


class _Feature(NamedTuple):
    """The estimate of one feature of the tested variable on one response."""

    # None for a table.
    family: IndexedFamily | None
    response_position: int
    estimate: Estimate
    # Only groups of additions show its effect.
    is_contradicted: bool = False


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
    def __init__(self, roster: Roster, source: StoredInputs, summary: Summary) -> None:
        self._roster, self._source, self._summary = roster, source, summary
        self._strata = select_strata(roster)
        self._site_indices = np.array([stratum.site_index for stratum in self._strata], np.int64)
        self._is_export = find_export_strata(self._strata)
        own_rounds = roster.plan.rounds if roster.plan else ()
        self.designs = [load_design(roster.dictionary, item, source) for item in own_rounds]
        # All rounds of the roster's plan. A test key has an index in this list.
        self.regressions = [
            item
            for plan_round, design in zip(own_rounds, self.designs, strict=True)
            for item in self._fit_round(plan_round, design)
        ]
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
                design = load_design(roster.dictionary, plan_round, source)
                for item in self._fit_round(plan_round, design, indices):
                    by_child[item.regression.child].append(item)
            self._other_plans.append(dict(by_child))

    def find_regression(self, x: int, y: int, given: frozenset[int]) -> int | None:
        """Return the latest regression that has the pair and `given`, and no other member."""
        matches = [
            index
            for index, item in enumerate(self.regressions)
            if (item.fits or item.table)
            and (child := item.regression.child) in (x, y)
            and x + y - child in item.regression.tested
            and item.regression.members <= given | {x, y} - {child} <= item.regression.variables
        ]
        return max(matches, default=None)

    def get_term_effects(self, regression_index: int) -> dict[Term, float]:
        fits = self.regressions[regression_index].fits
        return fits[0].term_effects if fits else {}

    def compute_records(self, batch: TestBatch) -> Records:
        records = np.zeros(len(batch), RECORD_DTYPE)
        for row, key in enumerate(self._list_keys(batch)):
            if key and (feature := self._estimate_deciding_feature(key)):
                records[row : row + 1] = self._build_record(key, feature)
        return records

    def describe_batch(
        self, batch: TestBatch, named_keys: Sequence[graph_document.TestKey]
    ) -> list[TestDescription]:
        descriptions = []
        for named_key, key in zip(named_keys, self._list_keys(batch), strict=True):
            feature = self._estimate_deciding_feature(key) if key else None
            rows = range(len(feature.estimate.strata) if feature else 0)
            sites, records = [], np.zeros(len(rows), RECORD_DTYPE)
            for row in rows:
                assert key and feature
                others = omit_site(feature.estimate, row)
                sites.append(self._describe_site(feature.estimate, row, others))
                if others:
                    records[row : row + 1] = self._build_record(key, feature._replace(estimate=others))
            descriptions.append(TestDescription(named_key, tuple(sites), records))
        return descriptions

    def _fit_round(
        self, plan_round: PlanRound, design: RoundDesign, indices: Sequence[int] | None = None
    ) -> Iterator[FittedRegression]:
        """Fit the answers of the strata at `indices`, by default all that answered the round."""
        query = self._source.get_round_content(plan_round).query
        if not isinstance(query, FamilyQuery):
            return
        if indices is None:
            indices = [
                i for i, item in enumerate(self._strata) if plan_round.query_id in item.cohort.query_ids
            ]
        keys = [
            AnswerKey(self._strata[i].site_name, self._strata[i].cohort.cohort_id, query) for i in indices
        ]
        columns: list[list[FamilySums | None]] = [[None] * len(query.families)] * len(self._strata)
        tables: list[list[TableCounts | None]] = [[None] * len(query.tables)] * len(self._strata)
        for index, arrays in zip(indices, self._source.get_answers(keys), strict=True):
            columns[index] = decode_family_answer(query, arrays) if query.families else []
            tables[index] = decode_table_answer(query.tables, arrays) if query.tables else []
        table_indices = {frozenset(table.variables): index for index, table in enumerate(query.tables)}
        positions, variable_count = count(), len(self._summary.bases)
        for regression, families in zip(design.regressions, design.families, strict=True):
            answers = [
                [column[position] for column in columns]
                for _, position in zip(families, positions, strict=False)
            ]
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
            pairs = zip(families, answers, strict=True) if is_current else ()
            yield FittedRegression(regression, [FamilyFit(self._summary, *pair) for pair in pairs])

    def _list_keys(self, batch: TestBatch) -> Iterator[TestKey | None]:
        """Yield keys whose `y` is the child, and None for a test that its regression does not have."""
        for x, y, z, [index] in zip(*(column.tolist() for column in batch.get_columns()), strict=True):
            regression = self.regressions[index].regression if 0 <= index < len(self.regressions) else None
            if regression is None or regression.child not in (x, y):
                yield None
                continue
            key = TestKey(x + y - regression.child, regression.child, frozenset(z) - {NO_VARIABLE}, index)
            yield key if key.given | {key.x} <= regression.variables else None

    def _estimate_deciding_feature(self, key: TestKey) -> _Feature | None:
        assert key.regression is not None
        own = self.regressions[key.regression]
        groups: list[list[_Feature]] = []
        for item in (own, *self._find_substitutes(key, own.regression)):
            features = [
                _Feature(fit.family, fit.family.response.position, estimate)
                for fit in item.fits
                for estimate in fit.estimate_effects(key.x, key.given)
            ]
            if item.table:
                features = [
                    _Feature(None, *pair) for pair in item.table.estimate_effects(key.x, key.y, key.given)
                ]
            if not groups:
                groups = [[feature] for feature in features]
                continue
            for group in groups:
                group += [other for other in features if self._is_same_feature(key.x, group[0], other)]
        features, notable_effect = [], compute_notable_effect(self._summary, key.x, key.y)
        for group in groups:
            estimate = merge_estimates([item.estimate for item in group])
            is_contradicted = is_contradicted_by_exports(
                estimate, self._site_indices, self._is_export, notable_effect
            )
            features.append(
                group[0]._replace(
                    estimate=group_by_site(estimate, self._site_indices), is_contradicted=is_contradicted
                )
            )
        tests = [
            Test(
                key,
                judge_estimate(item, notable_effect),
                item.effect,
                item.error,
                item.noise_error,
                item.lack_of_fit,
                (index, 0),
            )
            for index, (_, _, item, _) in enumerate(features)
        ]
        return features[select_deciding_test(tests).positions[0]] if tests else None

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

    def _is_same_feature(self, x: int, first: _Feature, second: _Feature) -> bool:
        """The polynomials of an ordered variable depend a little on its level shares, and count as equal."""

        def identify_feature(family: IndexedFamily, feature_id: FeatureId) -> object:
            feature = family.bases[feature_id.variable].features[feature_id.position]
            is_ordered = isinstance(feature, Levels) and not self._summary.is_categorical(feature_id.variable)
            return feature_id.position if is_ordered else feature

        if not first.family or not second.family:
            return (first.response_position, first.estimate.position) == (
                second.response_position,
                second.estimate.position,
            )
        identities = [
            (
                identify_feature(family, FeatureId(x, item.position)),
                identify_feature(family, family.response),
                family.query.link,
            )
            for family, item in ((first.family, first.estimate), (second.family, second.estimate))
        ]
        return identities[0] == identities[1]

    def _build_record(self, key: TestKey, feature: _Feature) -> Records:
        record = build_record(feature.estimate, compute_notable_effect(self._summary, key.x, key.y))
        if self._summary.is_truncated(key.x, key.y):
            record["limitations"] |= CANNOT_SEPARATE
        if feature.is_contradicted:
            record["limitations"] |= CANNOT_CONFIRM
            record["sign_free_effect"] = np.minimum(record["sign_free_effect"], parameters.MIN_EFFECT / 2)
        positions = feature.estimate.position, feature.response_position
        record["x_position"], record["y_position"] = positions if key.x < key.y else positions[::-1]
        return record

    def _describe_site(self, estimate: Estimate, row: int, others: Estimate | None) -> SiteEffect:
        effect, misfit = float(estimate.site_effects[row]), estimate.lack_of_fit
        margin = INTERVAL_Z * float(estimate.site_errors[row]) + misfit
        other_effect, other_margin = (
            (abs(others.effect), INTERVAL_Z * others.error + misfit) if others else (0.0, 1.0)
        )
        return SiteEffect(
            site=self._roster.sites[estimate.strata[row]].name,
            effect=min(max(effect, -1.0), 1.0),
            effect_lower=min(max(effect - margin, -1.0), 1.0),
            effect_upper=min(max(effect + margin, -1.0), 1.0),
            misfit=misfit,
            record_count=float(max(round(estimate.record_counts[row]), 0)),
            effect_without_site=other_effect,
            effect_lower_without_site=max(other_effect - other_margin, 0.0),
            effect_upper_without_site=min(other_effect + other_margin, 1.0),
        )
