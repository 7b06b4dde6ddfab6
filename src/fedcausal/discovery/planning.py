"""Derives one round of the query plan: a function of a roster's dictionary and stored answers."""

from collections import defaultdict
from dataclasses import replace
from itertools import chain, compress
from typing import Literal

import numpy as np
from msgspec import structs

from fedcausal.discovery.inputs import SearchInputs, load_evidence, read_inputs
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.pinning import pin_orders
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.families import (
    build_family,
    find_strong_pairs,
    list_responses,
    list_shared_pairs,
)
from fedcausal.discovery.skeleton.parent_selection import Parents
from fedcausal.discovery.skeleton.round_plan import plan_round
from fedcausal.discovery.skeleton.table_plan import plan_tables
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.family.design import PinnedOrders, Regression, RoundDesign, encode_design
from fedcausal.independence.family.statistic import FamilyFit
from fedcausal.independence.family.terms import IndexedFamily
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.epochs import Round
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import (
    FamilyQuery,
    FamilyRound,
    Feature,
    QuerySizeError,
    Table,
    build_family_query,
    validate_family,
    validate_family_query,
)
from fedcausal.protocol.plans import RoundContent, StoredInputs, choose_max_record_count
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import Knowledge, Thresholds
from fedcausal.runtime.garbage_collection import reduce_collection_frequency

_ROUND_NAMES: tuple[Literal["families", "follow_up"], ...] = ("families", "follow_up")
# About the squared sensitivity that one family of weight 1 adds to a round.
_SQUARED_NORM_PER_FAMILY = 70.0
_MAX_TABLE_SHARE = 0.8


@reduce_collection_frequency()
def derive_plan_round(
    roster: Roster, source: StoredInputs, thread_count: int | None = None, cache: EngineCache | None = None
) -> RoundContent:
    """Return the round that follows those of `roster.plan`. No setting of a search has any effect on it."""
    engine = (cache or EngineCache()).load_engine(roster, source, thread_count)
    inputs = read_inputs(engine, engine.compute_planned_records)
    if (evidence := load_plan_evidence(inputs)) is None:
        return RoundContent(None, encode_design(RoundDesign([], [], None)))
    round_index, variables = len(inputs.designs), evidence.tester.variables.tolist()
    indices = dict(enumerate(variables))
    planned, challenges = plan_round(evidence, is_repair=round_index > 0)
    planned += [replace(item, is_challenge=True) for item in challenges]
    tables = plan_tables(evidence)
    if round_index:
        # The first round keeps its families, from which effects are estimated.
        covered = {
            (item.child, x)
            for item in (*evidence.tester.regressions.values(), *tables)
            if item.is_table
            for x in item.tested
        }
        planned = [item for item in planned if not all((item.child, x) in covered for x in item.tested)]
    planned += tables
    regressions = [converted for item in planned if (converted := item.convert_indices(indices))]
    content = build_round(
        engine,
        regressions,
        None if round_index else pin_orders(evidence.orders, variables),
        _list_likely_causes(evidence),
    )
    if isinstance(content.query, FamilyQuery) and (max_count := _get_max_record_count(roster, source)):
        return RoundContent(structs.replace(content.query, max_record_count=max_count), content.details)
    return content


def _list_likely_causes(evidence: Evidence) -> Parents:
    """Return the parents, and those of most sampled graphs, with the dictionary's indices."""
    variables, is_sampled = evidence.tester.variables.tolist(), evidence.orders.edge_shares > 0.5
    positions = np.argsort(evidence.order, kind="stable")
    is_sampled &= positions[:, None] > positions
    return {
        variables[y]: frozenset(variables[x] for x in own.union(np.flatnonzero(is_sampled[y]).tolist()))
        for y, own in evidence.parents.items()
    }


def load_plan_evidence(inputs: SearchInputs) -> Evidence | None:
    """Return None if fewer than two variables have data."""
    dictionary, variables = inputs.summary.dictionary, np.flatnonzero(inputs.is_usable).tolist()
    if len(variables) < 2:
        return None
    rule = VerdictRule(len(dictionary.names), inputs.get_records, Thresholds())
    return load_evidence(inputs, rule, IndexedKnowledge(Knowledge(), dictionary), variables)


def _get_max_record_count(roster: Roster, source: StoredInputs) -> int:
    """The second round has the sample of the first, which an earlier release may have derived."""
    assert roster.plan
    if roster.plan.rounds:
        query = source.get_round_content(roster.plan.rounds[0]).query
        return query.max_record_count if isinstance(query, FamilyQuery) else 0
    counts = [cohort.noisy_record_count for site in roster.sites for cohort in site.cohorts]
    return 0 if roster.plan.uses_all_records else choose_max_record_count(roster.dictionary, counts)


def build_round(
    engine: TestEngine,
    regressions: list[Regression],
    orders: PinnedOrders | None,
    parents: Parents | None = None,
) -> RoundContent:
    """Return the next round of the engine's plan, with the families of `regressions`.

    `parents` has the dictionary's indices. It adds the products of each edge's common causes.
    """
    round_name = _ROUND_NAMES[len(engine.families.designs)]
    tabulated = [item for item in regressions if item.is_table]
    regressions = [item for item in regressions if not item.is_table]
    families, tables = (
        _build_families(engine, regressions, round_name, parents or {}),
        _build_tables(engine.roster.dictionary, tabulated),
    )
    # One invalid family would fail every search. Moment tests decide the pairs of an omitted regression.
    valid_features: dict[int, Feature] = {}
    is_valid = [_are_valid(engine.roster.dictionary, group, valid_features) for group in families]
    regressions, families = list(compress(regressions, is_valid)), list(compress(families, is_valid))
    query, count = _build_query(engine.roster, families, tables, round_name)
    design = RoundDesign(regressions[:count] + tabulated, families[:count] + [[] for _ in tabulated], orders)
    return RoundContent(query, encode_design(design))


def _build_tables(dictionary: Dictionary, regressions: list[Regression]) -> list[Table]:
    """Regressions with the same variables share one table."""
    groups = (
        [dictionary.variables[index] for index in sorted({item.child, *item.variables})]
        for item in regressions
    )
    tables = (
        Table(tuple(item.name for item in group), tuple(len(item.levels) for item in group))
        for group in groups
    )
    return list(dict.fromkeys(tables))


def _build_families(
    engine: TestEngine, regressions: list[Regression], round_name: Round, parents: Parents
) -> list[list[IndexedFamily]]:
    noise_plans = [stratum.cohort.noise_plan for stratum in engine.strata]
    rhos = [get_round_price(item.price, round_name, item.min_record_count).rho for item in noise_plans]
    variance = _SQUARED_NORM_PER_FAMILY * (len(regressions) + 5) * np.mean(0.5 / np.array(rhos))
    summary, families = engine.summary, []
    strong_pairs = find_strong_pairs(fit for item in engine.families.regressions for fit in item.fits)
    fits_by_child = defaultdict[int, list[FamilyFit]](list)
    for item in engine.families.regressions:
        fits_by_child[item.regression.child] += item.fits
    for regression in regressions:
        fits, shared_pairs = fits_by_child[regression.child], list_shared_pairs(summary, regression, parents)
        families.append(
            [
                build_family(
                    summary,
                    regression,
                    response,
                    [fit for fit in fits if fit.family.response == response],
                    strong_pairs,
                    float(np.sqrt(variance)),
                    shared_pairs,
                )
                for response in list_responses(summary, regression.child)
            ]
        )
    return families


def _are_valid(
    dictionary: Dictionary, families: list[IndexedFamily], valid_features: dict[int, Feature]
) -> bool:
    try:
        for family in families:
            validate_family(dictionary, family.query, valid_features)
    except InputError:
        return False
    return True


def _build_query(
    roster: Roster, families: list[list[IndexedFamily]], tables: list[Table], round_name: FamilyRound
) -> tuple[FamilyQuery | None, int]:
    """Return the query of as many leading regressions as its size limits allow, and their number."""
    count = len(families)
    while count or tables:
        table_share = min(round(len(tables) / (len(tables) + count), 2), _MAX_TABLE_SHARE) if count else 1.0
        try:
            query = build_family_query(
                [item.query for item in chain(*families[:count])],
                round_name,
                None,
                tables,
                max(table_share, 0.01) if tables else 0.0,
            )
            validate_family_query(roster.dictionary, query)
        except QuerySizeError:
            if not count:
                raise
            count = count * 9 // 10
        else:
            return query, count
    return None, 0
