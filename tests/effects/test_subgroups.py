"""An effect of or on a variable with `applies_if` is that in its subgroup, whatever an export has outside."""

import math

import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Subgroup
from tests.support.effect_studies import ROW_COUNT, EffectStudy, check_effect, create_study, draw_binary

EXPECTED = {("steroid", "death"): -0.4, ("steroid", "days"): -0.15, ("dose", "death"): 0.3}


def create_icu_study(declared_names, fills=("empty",) * 4, selector_kind="complete", icu_log_odds=-0.85):
    """Each site exports `declared_names` outside the subgroup as in `fills`."""
    site_indices = iter(range(4))

    def draw_columns(rng):
        site, severity, admitted = next(site_indices), rng.normal(size=ROW_COUNT), draw_binary(rng, 2)
        icu = (
            admitted & draw_binary(rng, icu_log_odds)
            if selector_kind == "nested"
            else draw_binary(rng, icu_log_odds)
        )
        steroid, dose, signs = (
            draw_binary(rng, 1.2 * severity),
            rng.normal(size=ROW_COUNT),
            np.where(icu, 1, -1),
        )
        columns = {
            "steroid": steroid,
            "dose": dose,
            "days": rng.normal(4 + icu * 0.7 * severity - 0.15 * signs * steroid),
            "death": draw_binary(rng, icu * severity + signs * (0.3 * dose - 0.4 * steroid) - 1),
        }
        for name in declared_names if fills[site] != "values" else ():
            columns[name] = np.ma.array(columns[name] * icu, mask=~icu & (fills[site] == "empty"))
        is_empty = {
            "complete": False,
            "checkbox": ~icu,
            "nested": ~admitted,
            "random": draw_binary(rng, 0),
            "selective": draw_binary(rng, np.where(icu, -3, 1.5)),
            "absent_at_first_site": site == 0,
        }[selector_kind]
        columns["icu"] = np.ma.array(icu, mask=is_empty)
        return columns | {"severity": severity, "admitted": admitted}

    subgroups = [Subgroup(name, "icu", ("1",)) for name in declared_names]
    return create_study(
        draw_columns, subgroups + [Subgroup("icu", "admitted", ("1",))] * (selector_kind == "nested")
    )


def estimate_effect(study, exposure, outcome):
    given = {"severity", "dose", "steroid"} - {exposure}
    return study.estimate_effects(exposure, outcome, sorted(given))[-1]


@pytest.mark.parametrize("declared_ends", [[0], [1], [0, 1]], ids=["exposure", "outcome", "both"])
@pytest.mark.parametrize("pair", EXPECTED)
def test_adjusted_effect_is_that_in_the_subgroup(pair, declared_ends):
    study = create_icu_study([pair[end] for end in declared_ends], ("empty", "zeros", "values", "values"))
    effect = estimate_effect(study, *pair)
    assert effect.title.endswith("where icu is 1") and len(effect.sites) == 4
    check_effect(effect, EXPECTED[pair], max_error=0.04, max_margin=0.08)


@pytest.mark.parametrize("names", [["dose"], ["days"], ["dose", "days"]])
def test_unadjusted_effect_does_not_depend_on_the_values_outside(names):
    effects = [
        create_icu_study(names, [fill] * 4).estimate_effects("dose", "days")[-1]
        for fill in ("empty", "zeros", "values")
    ]
    for effect in effects:
        assert effect.title.endswith("where icu is 1")
        check_effect(effect, 0, max_error=0.01, max_margin=0.03)


@pytest.mark.parametrize("names", [["steroid"], ["death"], ["steroid", "death"]])
def test_unadjusted_odds_ratio_is_that_in_the_subgroup(names):
    def draw_columns(rng):
        icu, steroid = draw_binary(rng, 0), draw_binary(rng, -1)
        death = draw_binary(rng, np.log(np.where(icu, 0.7, 3)) * steroid - 2)
        return {"icu": icu, "steroid": steroid, "death": death}

    study = create_study(draw_columns, [Subgroup(name, "icu", ("1",)) for name in names])
    check_effect(
        study.estimate_effects("steroid", "death")[-1], math.log(0.7), max_error=0.05, max_margin=0.1
    )


@pytest.mark.parametrize("selector_kind", ["checkbox", "nested", "random", "selective"])
@pytest.mark.parametrize("name", ["steroid", "death"])
def test_records_with_an_empty_selector_are_not_used(name, selector_kind):
    effect = estimate_effect(create_icu_study([name], ["zeros"] * 4, selector_kind), "steroid", "death")
    assert "where icu is 1" in effect.title and len(effect.sites) == 4
    check_effect(effect, -0.4, max_error=0.05, max_margin=0.12)


@pytest.mark.parametrize(("icu_log_odds", "max_margin"), [(-3, 0.3), (4, 0.05)])
def test_small_subgroup_and_small_complement(icu_log_odds, max_margin):
    study = create_icu_study(["steroid"], ["values"] * 4, icu_log_odds=icu_log_odds)
    check_effect(estimate_effect(study, "steroid", "death"), -0.4, max_margin / 2, max_margin)


@pytest.mark.parametrize("given", [[], ["severity"]])
def test_site_without_the_selector_is_left_out(given):
    study = create_icu_study(["days"], ["zeros"] * 4, "absent_at_first_site")
    effect = study.estimate_effects("dose", "days", given)[-1]
    assert effect.title.endswith("where icu is 1") and [item.site for item in effect.absent_sites] == ["0"]


def test_selector_among_the_covariates_changes_nothing():
    study = create_icu_study(["steroid"])
    first, second = (
        study.plan_fits("steroid", "death", given)[0] for given in (["severity"], ["severity", "icu"])
    )
    assert first.family == second.family


def test_title_names_no_subgroup_if_no_site_has_the_selector():
    study = create_icu_study(["days"])
    tables = {
        name: MemoryTable({key: values for key, values in table.columns.items() if key != "icu"})
        for name, table in study.tables.items()
    }
    effect = estimate_effect(EffectStudy(study.roster.dictionary, tables, 1), "steroid", "days")
    assert "where" not in effect.title
    check_effect(effect, -0.15, max_error=0.03, max_margin=0.1)
