"""Open bugs of the fits. Each has a file in journal/bugs/."""

import numpy as np

from fedcausal.effects.fit import run_fit
from fedcausal.effects.results import EffectRefusedError
from tests.support.effect_studies import create_study
from tests.support.open_bugs import check_promise, mark_open_bug


@mark_open_bug("the combined estimate gives the sites with larger values less weight")
def test_fitted_interval_covers_the_mean_of_sites_whose_units_differ():
    def draw_columns(rng):
        z, x_noise, y_noise = rng.normal(size=(3, 20_000))
        x = 0.5 * z + x_noise
        return {"x": x, "y": next(remaining_scales) * (0.5 * x + 0.5 * z + y_noise), "z": z}

    remaining_scales = iter(scales := [1] * 48 + [8] * 12)
    (effect,) = create_study(draw_columns, site_count=len(scales)).fit_effects("x", "y", ("z",))
    expected, interval = 0.5 * np.mean(scales), effect.combined
    check_promise(
        interval.lower < expected < interval.upper, f"{interval} excludes the mean slope {expected}"
    )


@mark_open_bug("the planning does not predict that the Newton steps will not converge")
def test_fit_of_a_nearly_separated_outcome_is_refused_before_its_charge_or_has_a_result():
    def draw_columns(rng):
        z, x = rng.normal(size=(2, 50_000))
        return {"x": x, "y": rng.logistic(size=50_000) < 30 * x + z, "z": z}

    study = create_study(draw_columns)
    try:
        (plan,) = study.plan_fits("x", "y", ("z",))
    except EffectRefusedError:
        return
    result = run_fit(plan, study.sites).result
    check_promise("did not converge" not in result.refusal, result.refusal)
    assert result.effects
