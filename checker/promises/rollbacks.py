"""P11: lost writes stop the cluster, nothing else does, and a lost graph's id is not used again."""

import math
import re
from collections.abc import Iterator

from checker.history import Condition, Exchange, History
from checker.observations import CLOCK_TOLERANCE, Observations
from checker.replica_rollback import ALARM_TEXT, DETECTION_TIMEOUT

# What a stopped cluster must not serve: writes, searches, decided tests, and the sites' work and ledgers.
_CURRENT_STATE_PATH = re.compile(
    r"/v1/(identities/|searches|rosters/\w+/tests|site/(offer|history|ledger|work|answers))"
)
# In seconds: a follower's own status may lag the acceptance.
_STATUS_DELAY = 2.0


def check_alarms(observations: Observations) -> Iterator[str]:
    history = observations.history
    losses = [item for item in history.conditions if item.kind == "lost_writes"]
    alarms = [item for item in history.exchanges if ALARM_TEXT.encode() in item.response]
    sightings = [(item.start, item.end, f"{item} {item.response[:300]!r}") for item in alarms]
    sightings += [(item.start, item.end, str(item)) for item in history.reports if ALARM_TEXT in item.content]
    intervals = [(loss.start, _find_acceptance_time(history, loss) + _STATUS_DELAY) for loss in losses]
    for start, end, description in sightings:
        if not any(loss_start < end and start < loss_end for loss_start, loss_end in intervals):
            yield f"false rollback alarm: {description}"
    for loss in losses:
        alarm_time = min((item.end for item in alarms if item.end > loss.start), default=math.inf)
        if alarm_time > min(loss.end, loss.start + DETECTION_TIMEOUT):
            yield f"no replica reported the lost writes within {DETECTION_TIMEOUT:g} s during {loss}"
        for exchange in history.exchanges:
            is_stopped = alarm_time + CLOCK_TOLERANCE < exchange.start and exchange.end < loss.end
            if is_stopped and _is_served_as_current(observations, exchange):
                yield f"{exchange} was served as current after the rollback alarm"
    for report in history.reports:
        if report.kind == "rollback_status" and ALARM_TEXT not in report.content:
            yield f"`cluster status` does not name the lost writes: {report.content[:300]}"


def check_lost_search_ids(observations: Observations) -> Iterator[str]:
    """Running sites witness every search. The analysts repeat no submission across a rollback."""
    if (rollback := observations.rollback) is None:
        return
    earlier_graphs = observations.timelines[0].graphs
    for exchange, search_id in observations.find_exchanges(r"/v1/searches/([^/]+)"):
        is_submission = exchange.method == "PUT" and exchange.is_success
        if is_submission and exchange.start > rollback.end and search_id in earlier_graphs:
            yield f"{exchange} reused the id of a graph from before the rollback"


def _find_acceptance_time(history: History, loss: Condition) -> float:
    """Without an acceptance, the newest disks were put back at the end of `loss`."""
    reports = (item for item in history.reports if item.kind == "rollback_acceptance")
    return next((item.end for item in reports if item.start == loss.end), loss.end)


def _is_served_as_current(observations: Observations, exchange: Exchange) -> bool:
    if exchange.is_success and exchange.path == "/v1/graphs/latest":
        return not observations.decode_json(exchange.response)["possibly_not_latest"]
    return exchange.is_success and bool(_CURRENT_STATE_PATH.match(exchange.path))
