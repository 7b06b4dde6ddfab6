"""P1 for the replicas: a full disk confirms no write, and a confirmed replacement holds."""

from collections.abc import Iterator

from checker.history import Exchange
from checker.observations import Observations
from checker.workload import AUDITOR_NAME
from fedcausal.protocol import site_messages as messages


def check_cluster(observations: Observations) -> Iterator[str]:
    yield from _check_full_disks(observations)
    members = list_final_members(observations)
    for exchange, _, cluster in observations.find_responses(r"/v1/(cluster)"):
        actual = {member["replica_id"]: member["url"] for member in cluster["members"]}
        if exchange.actor == AUDITOR_NAME and actual != members:
            yield f"{exchange} has members {sorted(actual)} instead of the confirmed {sorted(members)}"


def list_final_members(observations: Observations) -> dict[str, str]:
    """Return the URL of each member, by replica id, after every confirmed replacement."""
    members = dict(observations.plan.replica_urls)
    for exchange, replica_id in observations.find_exchanges(r"/v1/cluster/members/([^/]+)"):
        if exchange.is_success:
            request = observations.decode_json(exchange.request)
            members.pop(request["replaces"], None)
            members[replica_id] = request["url"]
    return members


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
