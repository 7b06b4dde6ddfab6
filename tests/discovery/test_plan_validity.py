"""The planner must never build a query that the sites refuse, because that would fail every search."""

from dataclasses import replace

import numpy as np
import pytest

from fedcausal.discovery.planning import build_round
from fedcausal.discovery.skeleton.families import build_family
from fedcausal.independence.engine import TestEngine as Engine
from fedcausal.independence.family.design import Regression, decode_design
from fedcausal.independence.family.terms import FeatureId
from fedcausal.protocol.dictionary import FollowUp, Subgroup
from fedcausal.protocol.family_queries import validate_family
from fedcausal.simulation.reference import PooledSites
from testbed.accuracy_harness import Case, build_study

NAMES = ("age", "cells", "pack_years", "smoker")
AGE, CELLS, PACK_YEARS, SMOKER = range(4)


def generate_columns(rng, row_count, site_index):
    age, smoker = rng.normal(size=row_count), rng.integers(0, 2, row_count)
    days = rng.uniform(100, 365, row_count)
    return {
        "age": age,
        "cells": rng.poisson(0.01 * days * np.exp(0.3 * age)).astype(float),
        "days": days,
        "pack_years": np.where(smoker, 0.5 * age + rng.normal(size=row_count), np.nan),
        "smoker": np.where(rng.random(row_count) < 0.5, np.nan, smoker),
    }


@pytest.fixture(scope="module")
def engine():
    case = Case(
        generate_columns,
        "",
        level_counts={"smoker": ("binary", 2)},
        subgroups=(Subgroup("pack_years", "smoker", ("1",)),),
        follow_ups=(FollowUp("cells", "days", 365.0),),
    )
    sites = PooledSites(*build_study(case, (20_000,), 1), 1, thread_count=1)
    assert sites.dictionary.names == NAMES
    return Engine(sites.build_summary_roster(), sites, thread_count=1)


def create_regression(child, members):
    return Regression(child, frozenset(members), frozenset({AGE}), frozenset(), 0.01)


def build_query(summary, regression):
    return build_family(summary, regression, FeatureId(regression.child, 0), [], set(), 1.0).query


def test_binary_selector_with_a_low_noisy_pair_count_gets_no_mask_in_its_own_subgroup(engine):
    pair_counts = engine.summary.pair_counts.copy()
    pair_counts[:, [PACK_YEARS, SMOKER], [SMOKER, PACK_YEARS]] = 0.9 * pair_counts[:, PACK_YEARS, PACK_YEARS]

    query = build_query(
        replace(engine.summary, pair_counts=pair_counts), create_regression(PACK_YEARS, {AGE, SMOKER})
    )

    validate_family(engine.roster.dictionary, query)
    assert {feature.variable for term in query.terms for feature in term} == {"age"}


def test_count_beyond_the_magnitude_limit_of_a_query_has_a_valid_family(engine):
    bases = list(engine.summary.bases)
    bases[CELLS] = bases[CELLS]._replace(max_outcome=2e6)

    query = build_query(replace(engine.summary, bases=bases), create_regression(CELLS, {AGE}))

    validate_family(engine.roster.dictionary, query)
    assert query.link == "log"


def test_round_omits_only_the_regression_whose_family_is_invalid(engine):
    valid, invalid = create_regression(PACK_YEARS, {AGE}), create_regression(AGE, {AGE})

    content = build_round(engine, [invalid, valid], None)

    assert decode_design(content, range(len(NAMES))).regressions == [valid]
