"""P12: an old site directory undoes none of the steward's decisions.

These checks cover the site's offers. P2 ties each graph to an offer, and P4 covers answers and spending.
"""

from collections.abc import Iterator

from checker.exports import Exports
from checker.observations import Observations
from checker.wire import Json
from fedcausal.api.site_messages import Offer


def check_decisions(observations: Observations, exports: Exports) -> Iterator[str]:
    """An offer from before the restore may have been built before the decisions, so it is not checked."""
    history = observations.history
    for report in (item for item in history.reports if item.kind == "decisions"):
        site, decisions = report.node, observations.decode_json(report.content)
        restore_times = [
            item.time
            for item in history.faults
            if (item.kind, item.node) == ("old_directory", site) and item.time > report.end
        ]
        withdrawals = [item for item in history.conditions if (item.kind, item.node) == ("withdrawn", site)]
        for exchange, offer in observations.offers:
            is_restored = exchange.actor == site and any(time < exchange.start for time in restore_times)
            if is_restored and offer.status == "approved":
                undone = list(_list_undone_decisions(exports, offer, decisions))
                undone += ["withdrawal" for item in withdrawals if item.start < exchange.start < item.end]
                yield from (f"an old directory undid the {name} in {exchange}" for name in undone)


def _list_undone_decisions(exports: Exports, offer: Offer, decisions: Json) -> Iterator[str]:
    cohorts = offer.cohorts
    if offer.lifetime_rho > decisions["lifetime_rho"]:
        yield "lower budget"
    if offer.allows_evidence_bundles and not decisions["allows_evidence_bundles"]:
        yield "withholding of evidence"
    if any(name in cohort.variable_names for cohort in cohorts for name in decisions["excluded_names"]):
        yield "exclusion of a variable"
    export_names = {path.name for cohort in cohorts for path in exports.paths.get(cohort.cohort_id, ())}
    if export_names != set(decisions["export_names"]):
        yield f"refresh or addition ({sorted(export_names)} instead of {decisions['export_names']})"
