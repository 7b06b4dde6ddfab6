"""Follow-up times and subgroups in the summaries."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.dictionary import FollowUp, Subgroup, Variable, build_dictionary
from fedcausal.protocol.encoding import encode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.marginal.answer import decode_marginals, decode_time_marginals
from tests.queries.replay import answer_summaries, compare_stages

ROW_COUNT, HORIZON = 400_000, 5.0
DICTIONARY = build_dictionary(
    [
        *(Variable(name, "binary", ("0", "1")) for name in ("cancer", "drug", "stroke")),
        Variable("visits", "continuous"),
    ],
    follow_ups=[FollowUp(name, f"{name}_years", HORIZON) for name in ("cancer", "stroke", "visits")],
    counts=["visits"],
)


@cache
def generate_columns():
    """The drug halves the follow-up. It also doubles the hazard of a stroke, and has no other effect."""
    generator = np.random.default_rng(0)
    drug = generator.random(ROW_COUNT) < 0.4
    years = generator.uniform(0, np.where(drug, 3.0, 6.0))
    columns = {"drug": drug, "visits": 1.0 * generator.poisson(0.8 * years), "visits_years": years}
    for name, hazard in (("cancer", 0.03), ("stroke", 0.02 * (1 + drug))):
        event_years = generator.exponential(1 / hazard, ROW_COUNT)
        columns |= {name: event_years < years, f"{name}_years": np.minimum(event_years, years)}
    return {
        name: values.astype(np.uint8 if values.dtype == bool else np.float32)
        for name, values in columns.items()
    }


def correlate_with_drug(dictionary):
    table = MemoryTable({name: generate_columns()[name] for name in dictionary.names + dictionary.time_names})
    answer = answer_summaries(table, dictionary)["moments"]
    sizes = answer["feature_counts"].astype(int)
    gram = np.zeros((1 + sizes.sum(),) * 2)
    gram[np.tril_indices(len(gram))] = answer["gram"]
    gram += np.tril(gram, -1).T
    firsts = 1 + np.cumsum(sizes) - sizes
    covariances = (gram - np.outer(gram[0], gram[0]) / gram[0, 0])[np.ix_(firsts, firsts)]
    correlations = covariances / np.sqrt(np.outer(covariances.diagonal(), covariances.diagonal()))
    return dict(zip(dictionary.names, correlations[dictionary.get_index("drug")], strict=True))


def test_censoring_gives_no_correlation_in_the_moments_and_hides_none():
    correlations = correlate_with_drug(DICTIONARY)
    assert abs(correlations["cancer"]) < 0.005 and abs(correlations["visits"]) < 0.005
    assert correlations["stroke"] > 0.05
    correlations = correlate_with_drug(build_dictionary(DICTIONARY.variables))
    assert (
        correlations["cancer"] < -0.05
        and correlations["visits"] < -0.2
        and abs(correlations["stroke"]) < 0.005
    )


def test_marginals_give_the_events_and_the_person_time_up_to_the_horizon():
    columns = generate_columns()
    answer = answer_summaries(MemoryTable(columns), DICTIONARY)["marginals"]
    cancer, drug, _, visits = decode_marginals(DICTIONARY.variables, answer)
    assert cancer.time_mean == pytest.approx(columns["cancer_years"].clip(0, HORIZON).mean(), rel=0.01)
    assert cancer.outcome_mean / cancer.time_mean == pytest.approx(0.03, rel=0.02)
    assert visits.outcome_mean / visits.time_mean == pytest.approx(0.8, rel=0.02)
    assert (drug.outcome_mean, drug.time_mean) == (0, 0)
    times = decode_time_marginals(DICTIONARY, DICTIONARY.names, answer)
    assert [item.quantiles[-1] for item in times] == pytest.approx([HORIZON] * 3, rel=0.05)


@pytest.mark.parametrize("years", [0.0, HORIZON, 3e38, np.nan])
@pytest.mark.parametrize("outcome", [0, 1])
def test_one_record_changes_no_stage_by_more_than_its_sensitivity(outcome, years):
    columns = {name: values[:50_000] for name, values in generate_columns().items()}
    record = dict.fromkeys(DICTIONARY.names, outcome) | dict.fromkeys(DICTIONARY.time_names, years)
    record["visits"] *= 3e38
    neighbour = {name: np.append(values, values.dtype.type(record[name])) for name, values in columns.items()}
    changes = compare_stages(MemoryTable(columns), MemoryTable(neighbour), DICTIONARY)
    ratios = {key: np.linalg.norm(item.difference) / item.sensitivity for key, item in changes.items()}
    assert max(ratios.values()) <= 1
    if outcome and years == HORIZON:
        assert ratios["marginals", "rates"] > 0.99


def test_count_of_the_records_with_an_outcome_keeps_the_floor():
    """A record that lacks the outcomes moves their levels and the sums of their times."""
    columns, plan = (
        {name: values[:50_000].copy() for name, values in generate_columns().items()},
        NoisePlan(5.0),
    )
    for name in DICTIONARY.time_names:
        columns[name][:100] = HORIZON
    columns["cancer"][:100] = 0
    changed = columns | {
        "cancer": np.where(np.arange(50_000) < 100, np.uint8(MISSING_CODE), columns["cancer"])
    }
    changes = compare_stages(MemoryTable(columns), MemoryTable(changed), DICTIONARY, plan)
    level, rates = changes["marginals", "levels:cancer"], changes["marginals", "rates"]
    information = (
        np.square(level.difference / level.deviation).sum()
        + np.square(rates.difference / rates.deviation).sum()
    )
    assert 0.5 < information / 100**2 * 10**2 / get_round_price(plan.price, "marginals", 10).floor_share <= 1


def test_outcome_without_its_time_is_refused():
    with pytest.raises(InputError, match="has variable 'cancer', but not its time 'cancer_years'"):
        answer_summaries(MemoryTable({"cancer": generate_columns()["cancer"]}), DICTIONARY)


def test_values_outside_a_subgroup_change_no_summary():
    generator = np.random.default_rng(1)
    male = generator.choice(np.uint8([0, 1, MISSING_CODE]), 50_000, p=[0.48, 0.48, 0.04])
    values, flags = (
        generator.uniform(1, 9, 50_000).astype(np.float32),
        generator.integers(2, size=50_000, dtype=np.uint8),
    )
    dictionary = build_dictionary(
        [
            Variable("psa", "continuous"),
            *(Variable(name, "binary", ("0", "1")) for name in ("male", "pregnant")),
        ],
        subgroups=[Subgroup("psa", "male", ("1",)), Subgroup("pregnant", "male", ("0",))],
    )

    def encode_summaries(outside_value, outside_level, dictionary=dictionary):
        columns = {
            "male": male,
            "psa": np.where(male == 1, values, np.float32(outside_value)),
            "pregnant": np.where(male == 0, flags, np.uint8(outside_level)),
        }
        return list(map(encode_arrays, answer_summaries(MemoryTable(columns), dictionary).values()))

    expected = encode_summaries(np.nan, MISSING_CODE)
    assert encode_summaries(0, 0) == encode_summaries(5, 1) == expected
    assert encode_summaries(0, 0, replace(dictionary, subgroups=())) != expected
