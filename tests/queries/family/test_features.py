"""Seasons, follow-up time and the moments' jump."""

import numpy as np
from msgspec.structs import replace

from experiments.family_queries.measurements.feature_designs import (
    measure_moment_noise,
)
from fedcausal.ingest.table import MISSING_CODE
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.dictionary import FollowUp, Subgroup, build_dictionary
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.family_queries import Curve, Family, Levels
from fedcausal.queries.family.person_time import build_rate_family
from fedcausal.queries.family.shapes import DAYS_PER_YEAR, list_season_features
from fedcausal.queries.follow_up import truncate_follow_up
from fedcausal.queries.subgroups import SubgroupTable, find_selectors
from tests.queries.family.cohorts import RHO, Site, compute_sums, create_binary_dictionary, create_table


def compute_z_scores(sums):
    inverse = np.linalg.inv(sums.information)
    return (
        inverse
        @ sums.scores
        / np.sqrt(inverse.diagonal() * sums.residual_square_sum / sums.information[0, 0])
    )


def test_season_features_remove_a_shared_season_of_20_years():
    generator = np.random.default_rng(0)
    days = generator.integers(12_400, 19_700, 100_000).astype(float)
    season = 0.5 * np.cos(2 * np.pi * days / DAYS_PER_YEAR - 1)
    site = Site({"days": days} | {name: generator.normal(season) for name in ("lab", "age")})
    curves = [Curve("days", (0.0,) * index + (1.0,)) for index in range(8)]
    with_curves, with_seasons = site.compute_exact_sums(
        *(
            Family(Curve("lab"), tuple((item,) for item in (Curve("age"), *features)))
            for features in (curves, list_season_features("days"))
        )
    )
    assert compute_z_scores(with_curves)[1] > 20 and abs(compute_z_scores(with_seasons)[1]) < 3


def test_noise_on_the_moments_of_common_variables_falls_with_the_root_of_rho():
    generator = np.random.default_rng(0)
    columns = {
        f"v{index:02}": generator.random(100_000) < share
        for index, share in enumerate(np.geomspace(0.01, 0.5, 30))
    }
    dictionary, table = create_binary_dictionary(columns), create_table(columns)

    low, high = (measure_moment_noise(dictionary, table, rho)[0] for rho in (0.03125, 0.125))
    assert low / high > 1.8


def test_shorter_follow_up_does_not_make_a_drug_protective():
    generator, row_count = np.random.default_rng(0), 200_000
    drug = generator.random(row_count) < 0.3
    event_days, censoring_days = (
        generator.exponential(20_000, row_count),
        generator.uniform(0, np.where(drug, 1500, 3000)),
    )
    days = np.minimum(event_days, censoring_days).astype(np.float32)
    events = truncate_follow_up((event_days < censoring_days).astype(np.uint8), days, 1825.0)
    terms = ((Levels("drug"),),)
    by_risk, by_rate = Site({"drug": drug, "stroke": events, "days": days}).compute_exact_sums(
        Family(Levels("stroke"), terms, "logit"), build_rate_family(FollowUp("stroke", "days", 1825.0), terms)
    )
    assert compute_z_scores(by_risk)[1] < -15 and abs(compute_z_scores(by_rate)[1]) < 3


def test_horizon_far_beyond_a_sites_follow_up_adds_no_noise_and_no_bias():
    generator = np.random.default_rng(0)
    drug = generator.random(200_000) < 0.3
    event_years, censoring_years = generator.exponential(10 / (1 + drug)), generator.exponential(0.3, 200_000)
    columns = {
        "drug": drug,
        "stroke": event_years < censoring_years,
        "years": np.minimum(event_years, censoring_years),
    }
    results = []
    for horizon in (2.5, 50.0):
        follow_up = FollowUp("stroke", "years", horizon)
        dictionary = build_dictionary(
            create_binary_dictionary(["drug", "stroke"]).variables, follow_ups=[follow_up]
        )
        site = Site(columns, dictionary, 1)
        family = replace(build_rate_family(follow_up, ((Levels("drug"),),)), coefficients=(-0.06, np.log(2)))
        mechanism = DiscreteGaussianMechanism(bytes(32), Price(RHO, 1.0), 10)
        [sums] = compute_sums(site.table, site.build_design([family]), mechanism)
        assert abs(np.linalg.solve(sums.information, sums.scores)[1]) < 0.1
        results.append(sums.score_deviations[1] / sums.information[1, 1])
    assert results[1] < 1.1 * results[0]


def test_truncation_censors_late_events_and_keeps_the_rate_of_a_count():
    times = np.array([50, 200, np.nan, -1, 50], np.float32)
    events = truncate_follow_up(np.array([1, 1, 1, 1, MISSING_CODE], np.uint8), times, 100.0)
    counts = truncate_follow_up(np.array([4, 4, 4, 4, np.nan], np.float32), times, 100.0)
    assert events.tolist() == [1, 0, *[MISSING_CODE] * 3]
    np.testing.assert_array_equal(counts, [4, 2, *[np.nan] * 3])
    assert (events.dtype, counts.dtype) == (np.uint8, np.float32)


def test_nested_subgroup_applies_the_outer_selector_too():
    variables = create_binary_dictionary(["female", "pill", "pregnant"]).variables
    dictionary = build_dictionary(
        variables, subgroups=[Subgroup("pregnant", "female", ("1",)), Subgroup("pill", "pregnant", ("0",))]
    )
    table = create_table(
        {
            "female": np.array([0, 1, 1, MISSING_CODE]),
            "pregnant": np.array([0, 0, 1, 0]),
            "pill": np.array([0, 1, 0, 0]),
        }
    )
    [pill] = SubgroupTable(table, find_selectors(dictionary, dictionary.names)).read_block(0, ["pill"])
    assert pill.tolist() == [MISSING_CODE, 1, MISSING_CODE, MISSING_CODE]
    assert not find_selectors(dictionary, ("female", "pill"))
