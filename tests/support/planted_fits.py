"""Planted violations of the promises about fits and new exports. Importing this module registers them."""

from checker.history import Report
from tests.support.planted_violations import register_violation

QUESTION = {"exposure": "linked_value_0", "outcome": "linked_value_1"}
STATUS = {
    "fit_id": "planted",
    "question": QUESTION,
    "state": "finished",
    "round_count": 3,
    "rho": 0.001,
    "detail": "",
}


def append_effect(editor, estimate):
    interval = {"estimate": estimate, "lower": estimate - 0.01, "upper": estimate + 0.01}
    effect = QUESTION | {"source": "fit", "measure": "difference", "combined": interval}
    editor.append_read(f"/v1/graphs/{editor.search_id}/effects", [effect], request=QUESTION)


def append_true_effect(editor):
    editor.append_read("/v1/fits", [STATUS])
    append_effect(editor, 0.5)


@register_violation("P1", "confirmed fits ['planted'] are not in")
def lose_fit(editor):
    editor.append_read("/v1/fits/planted", STATUS)
    editor.append_read("/v1/fits", [])


@register_violation("P1", "confirmed fit planted is not found")
def deny_fit(editor):
    editor.append_read("/v1/fits", [STATUS])
    editor.append_read("/v1/fits/planted", {}, status=404)


@register_violation("P1", "fit planted was")
def resume_finished_fit(editor):
    editor.append_read("/v1/fits", [STATUS])
    editor.append_read("/v1/fits/planted", STATUS | {"state": "running"})


@register_violation("P1", "fit planted was")
def resume_failed_fit_without_a_request(editor):
    detail = "over a fifth of the sites cannot answer; the same request continues the fit"
    # A recorded submission without a response could still arrive, so none may have this question.
    status = STATUS | {"question": QUESTION | {"outcome": "planted_outcome"}}
    editor.append_read("/v1/fits", [status | {"state": "failed", "detail": detail}])
    editor.append_read("/v1/fits/planted", status)


@register_violation("P5", "fit planted is failed")
def exhaust_retries_of_fit(editor):
    editor.append_read(
        "/v1/fits", [STATUS | {"state": "failed", "detail": "round 3 failed 10 times in a row"}]
    )


@register_violation("P4", "of price 0.0")
def pay_for_a_fit_without_a_price(editor):
    editor.append_entry(query_id="new", purpose="fit", rho=1e-6)


@register_violation("P4", "paid rho 0.021 for the fits of year")
def exceed_allowance_for_fits(editor):
    editor.append_entry(query_id="new", purpose="fit", rho=0.021)


@register_violation("P5", "fit planted is waiting")
def leave_fit_unfinished(editor):
    editor.append_read("/v1/fits", [STATUS | {"state": "waiting"}])


@register_violation("P7", "but it is 0.5")
def bias_fitted_effect(editor):
    editor.append_read("/v1/fits", [STATUS])
    append_effect(editor, 0.54)


@register_violation("P7", "more values of the effect")
def change_fitted_effect(editor):
    append_true_effect(editor)
    append_effect(editor, 0.501)


@register_violation("P10", "last year's export")
def ignore_next_exports(editor):
    editor.history.reports += [Report("next_export", site, 0, 0, "") for site in editor.plan.eligible_sites]
