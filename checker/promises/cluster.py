"""P1 for the replicas: confirmed writes and replacements hold, and a voter has the data."""

from collections.abc import Iterator

from checker.history import Exchange
from checker.observations import Observations
from checker.probes import DELAYED_NAME, MAX_WRITE_GAP, REVOKED_NAME
from checker.promises.slow_parts import measure_write_gap
from checker.workload import AUDITOR_NAME
from fedcausal.api import site_messages as messages


def check_cluster(observations: Observations) -> Iterator[str]:
    yield from _check_full_disks(observations)
    yield from _check_probe_writes(observations)
    yield from _check_overrides(observations)
    for exchange in observations.history.exchanges:
        if exchange.actor == REVOKED_NAME and exchange.is_success:
            yield f"{exchange} was served after the revocation of its token was confirmed"
        if exchange.actor == DELAYED_NAME and exchange.is_success:
            yield f"{exchange} is a delayed copy of a write, and undid a later one"
    for report in observations.history.reports:
        if report.kind == "absent_segments" and (digests := report.content.split()):
            yield f"{report.node} voted at {report.end:.3f} without {len(digests)} live segments"
    members = list_final_members(observations)
    for exchange, _, cluster in observations.find_responses(r"/v1/(cluster)"):
        actual = {member["replica_id"]: member["url"] for member in cluster["members"]}
        if exchange.actor == AUDITOR_NAME and actual != members:
            yield f"{exchange} has members {sorted(actual)} instead of the confirmed {sorted(members)}"


def list_final_members(observations: Observations) -> dict[str, str]:
    """Return the URL of each member, by replica id, after every confirmed replacement and removal."""
    members = dict(observations.plan.replica_urls)
    for exchange, replica_id in observations.find_exchanges(r"/v1/cluster/members/([^/]+)"):
        if exchange.is_success:
            request = observations.decode_json(exchange.request)
            members.pop(request["replaces"], None)
            members[replica_id] = request["url"]
    for report in observations.history.reports:
        if report.kind == "forced_removal":
            del members[report.node]
    return members


def _check_overrides(observations: Observations) -> Iterator[str]:
    """A token alone forces no removal, and a healthy majority ignores one that a minority has accepted."""
    for exchange, _ in observations.find_exchanges(r"/v1/cluster/(forced-removals)"):
        if exchange.is_success and not observations.decode_json(exchange.request).get("signature"):
            yield f"{exchange} forced a removal without the authority's signature"
    for condition in observations.history.conditions:
        if condition.kind != "minority_override":
            continue
        if (gap := measure_write_gap(observations, condition)) > MAX_WRITE_GAP:
            yield f"the majority confirmed no write for {gap:.1f} s during {condition}"
        minority_url = observations.plan.all_replica_urls[condition.node]
        for exchange, _, cluster in observations.find_responses(r"/v1/(cluster)"):
            has_obeyed = cluster["role"] == "removed" or cluster.get("forced_removals")
            if has_obeyed and exchange.replica_url != minority_url:
                yield f"{exchange} shows that the majority obeyed the override of {condition.node}"


def _check_probe_writes(observations: Observations) -> Iterator[str]:
    writes = [item for item in observations.find_exchanges(r"/v1/identities/([^/]+)") if item[0].is_success]
    for exchange, _, identities in observations.find_responses(r"/v1/(identities)"):
        names = {identity["name"] for identity in identities}
        if lost := [write for write, name in writes if write.end < exchange.start and name not in names]:
            yield f"{len(lost)} confirmed writes are not in {exchange}, such as {lost[0]}"


def _check_full_disks(observations: Observations) -> Iterator[str]:
    """A write that is first sent while a majority's disks are full cannot be durable before one is freed."""
    full_disks = [
        condition
        for condition in observations.history.conditions
        if condition.kind == "full_disk" and condition.node in observations.plan.all_replica_urls
    ]
    first_attempts: dict[tuple[str, bytes], Exchange] = {}
    for exchange in observations.history.exchanges:
        is_submission = exchange.method == "PUT" and exchange.path.startswith("/v1/searches/")
        if is_submission or (exchange.method, exchange.path) == ("POST", messages.LEDGER_PATH):
            start = first_attempts.setdefault((exchange.path, exchange.request), exchange).start
            names = sorted(item.node for item in full_disks if item.start < start and exchange.end < item.end)
            if exchange.is_success and 2 * len(names) > len(observations.plan.replica_urls):
                yield f"{exchange} confirmed a write while the disks of {names} were full"
