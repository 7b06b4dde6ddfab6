"""`describe --by` against the rows, for each type of variable."""

from functools import cache

import numpy as np
import pytest

from fedcausal.evidence.description.results import DescriptionRequest
from fedcausal.evidence.description.summaries import describe_variables
from fedcausal.evidence.description.wording import list_caveats
from fedcausal.protocol.dictionary import FollowUp
from fedcausal.protocol.errors import InputError
from tests.support.effect_studies import create_study

ROW_COUNT, SITE_COUNT = 150_000, 4


def draw_columns(rng):
    drug, rare_drug = rng.random(ROW_COUNT) < 0.35, rng.random(ROW_COUNT) < 0.01
    days = np.ceil(rng.uniform(30, np.where(drug, 500, 1825)))
    event_days = np.ceil(rng.exponential(8000 / 1.5**drug))
    ldl = rng.normal(150 - 10 * drug - 50 * rare_drug, 25)
    return {
        "drug": drug,
        "rare_drug": rare_drug,
        "level": rng.binomial(3, 0.3 + 0.2 * drug),
        "smoker": rng.random(ROW_COUNT) < 0.2 + 0.15 * drug,
        "age": rng.normal(60 + 5 * drug, 11),
        "cost": rng.lognormal(7 + 0.3 * drug, 0.7),
        "prescriptions": rng.poisson(3 + 2 * drug).astype(float),
        "admitted_on": np.round(rng.uniform(18_000, 19_000 + 200 * drug)),
        "panel": np.ma.array(rng.normal(5 + drug, 2), mask=rng.random(ROW_COUNT) < 0.2 + 0.3 * drug),
        "ldl": np.ma.array(ldl, mask=rare_drug & (rng.random(ROW_COUNT) < 0.15)),
        "stroke": event_days <= days,
        "stroke_days": np.minimum(event_days, days),
        "visits": rng.poisson(days / 90 * 1.5**drug).astype(float),
        "visit_days": days,
    }


@cache
def get_study(discrete_type):
    follow_ups = FollowUp("stroke", "stroke_days", 1825), FollowUp("visits", "visit_days", 1825)
    types = {"follow_ups": follow_ups, "counts": ("prescriptions", "visits"), "dates": ("admitted_on",)}
    return create_study(draw_columns, discrete_type=discrete_type, site_count=SITE_COUNT, **types)


@cache
def get_rows():
    sites = [draw_columns(np.random.default_rng([1, site])) for site in range(SITE_COUNT)]
    return {name: np.ma.concatenate([site[name] for site in sites]) for name in sites[0]}


def describe_groups(by, discrete_type="categorical"):
    study = get_study(discrete_type)
    return describe_variables(study.roster, study.sites, (), DescriptionRequest(by=by))


@pytest.mark.parametrize("discrete_type", ["categorical", "ordinal"])
@pytest.mark.parametrize("by", ["drug", "rare_drug", "level"])
def test_every_figure_agrees_with_the_rows(by, discrete_type):
    rows, description, errors = get_rows(), describe_groups(by, discrete_type), {}
    for summary in (item for item in description.summaries if item.group):
        values = rows[summary.variable][rows[by] == int(summary.group)]
        for statistic, level, estimate in summary.iterate_statistics():
            expected = {
                "count": values.count(),
                "missing_share": 1 - values.count() / len(values),
                "mean": values.mean(),
                "level_share": (values == int(level or 0)).mean(),
            }[statistic]
            excess = abs(estimate.value - expected) - estimate.max_suppressed
            errors[summary.variable, summary.group, statistic, level] = excess / estimate.noise
    assert {name for name, *_ in errors} == rows.keys() - {
        by,
        "stroke",
        "stroke_days",
        "visits",
        "visit_days",
    }
    assert not {key: error for key, error in errors.items() if error > 4}


@pytest.mark.parametrize(("by", "name"), [("severity", "drug"), ("drug", "severity")])
def test_noise_allows_for_the_suppressed_level_of_an_ordinal_variable(by, name):
    def draw_severities(rng):
        severity = rng.choice(4, ROW_COUNT, p=[0.7, 0.2912, 0.007, 0.0018])
        return {"severity": severity, "drug": rng.random(ROW_COUNT) < np.where(severity == 3, 0.9, 0.04)}

    study = create_study(draw_severities, discrete_type="ordinal", site_count=8)
    summaries = describe_variables(study.roster, study.sites, (), DescriptionRequest(by=by)).summaries
    group, level, expected = ("2", "1", 0.04) if by == "severity" else ("1", "2", 0.0067)
    [estimate] = [
        item.level_shares[level] for item in summaries if (item.variable, item.group) == (name, group)
    ]
    assert abs(estimate.value - expected) < 3 * estimate.noise


def test_variable_with_a_follow_up_time_gets_no_figure_from_its_residual():
    description = describe_groups("drug")
    summaries = [item for item in description.summaries if item.variable in ("stroke", "visits")]
    assert [list(item.iterate_statistics()) for item in summaries] == [[], []]
    assert "follow-up time: stroke and visits" in " ".join(list_caveats(description))
    with pytest.raises(InputError, match="without a follow-up time, and 'stroke' has one"):
        describe_groups("stroke")
