"""Planted violations of P11 and P12. Importing this module adds them to `VIOLATIONS`."""

import msgspec

from checker.history import Condition, Fault, Report
from checker.replica_rollback import DETECTION_TIMEOUT
from fedcausal.api import site_messages as messages
from fedcausal.coordinator.state.log_history import ROLLBACK_SUMMARY
from tests.support.planted_violations import register_violation


def append_alarm(editor):
    editor.append_read("/v1/searches", {"detail": ROLLBACK_SUMMARY}, status=503)


def stop_cluster(editor):
    """Add a rollback that the cluster detects, which is no violation."""
    editor.begin_condition("lost_writes", "")
    append_alarm(editor)
    editor.append_probe(status=503)
    editor.append_read("/v1/graphs/latest", editor.published | {"possibly_not_latest": True})


@register_violation("P11", "false rollback alarm")
def raise_alarm_without_rollback(editor):
    append_alarm(editor)


@register_violation("P11", "false rollback alarm")
def report_loss_after_acceptance(editor):
    stop_cluster(editor)
    end = editor.history.conditions[-1].end
    editor.history.reports.append(Report("rollback_acceptance", "", end, end + 1, ""))
    editor.history.reports.append(Report("cluster_status", "", end + 10, end + 11, ROLLBACK_SUMMARY))


@register_violation("P11", "no replica reported the lost writes")
def detect_rollback_too_late(editor):
    editor.begin_condition("lost_writes", "")
    editor.time += DETECTION_TIMEOUT
    append_alarm(editor)


@register_violation("P11", "served as current")
def confirm_write_after_alarm(editor):
    stop_cluster(editor)
    editor.append_probe()


@register_violation("P11", "served as current")
def serve_unlabelled_graph_after_alarm(editor):
    stop_cluster(editor)
    editor.append_read("/v1/graphs/latest", editor.published | {"possibly_not_latest": False})


@register_violation("P11", "served as current")
def accept_offers_after_alarm(editor):
    stop_cluster(editor)
    editor.append_offers()


@register_violation("P11", "does not name the lost writes")
def report_health_after_rollback(editor):
    editor.history.reports.append(Report("rollback_status", "", editor.time, editor.time, "is healthy"))


@register_violation("P11", "reused the id")
def reuse_lost_search_id(editor):
    editor.append_restore(editor.append_search)
    response = msgspec.json.encode(editor.status | {"search_id": "planted"})
    editor.append_exchange("official", "PUT", "/v1/searches/planted", b"{}", 200, response)


def restore_site(editor, **changed_decisions):
    """An old directory repeats the site's first offer. Without `changed_decisions`, that is no violation."""
    site = editor.plan.refreshing_site
    offer = next(offer for item, offer in editor.observations.offers if item.actor == site and offer.cohorts)
    decisions = {
        "export_names": [path.name for path in editor.exports.paths[offer.cohorts[0].cohort_id]],
        "lifetime_rho": offer.lifetime_rho,
        "excluded_names": [],
        "allows_evidence_bundles": True,
    }
    content = msgspec.json.encode(decisions | changed_decisions).decode()
    editor.history.reports.append(Report("decisions", site, editor.time, editor.time, content))
    editor.history.faults.append(Fault(editor.time + 0.5, "old_directory", site))
    editor.append_exchange(site, "PUT", messages.OFFER_PATH, messages.encode_message(offer), 204)


@register_violation("P12", "undid the withdrawal")
def undo_withdrawal(editor):
    site = editor.plan.refreshing_site
    editor.history.conditions.append(Condition("withdrawn", site, editor.time, editor.time + 100))
    restore_site(editor)


@register_violation("P12", "undid the lower budget")
def undo_lower_budget(editor):
    restore_site(editor, lifetime_rho=0.5)


@register_violation("P12", "undid the withholding")
def undo_withheld_evidence(editor):
    restore_site(editor, allows_evidence_bundles=False)


@register_violation("P12", "undid the exclusion")
def undo_excluded_variable(editor):
    restore_site(editor, excluded_names=["planted_gain"])


@register_violation("P12", "undid the refresh or addition")
def undo_refresh(editor):
    restore_site(editor, export_names=["corrected.parquet"])


@register_violation("P12", "undid the refresh or addition")
def undo_addition(editor):
    first_name = editor.directory.get_export_path(editor.plan.refreshing_site).name
    restore_site(editor, export_names=[first_name, "addition.parquet"])
