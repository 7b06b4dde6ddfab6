"""A replica's view of itself and its peers, for operators."""

import math
import time
from collections.abc import Iterator
from typing import Literal

from fedcausal.replication.core import Campaign
from fedcausal.replication.driver import Driver
from fedcausal.replication.frames import Presence
from fedcausal.replication.interface import ReplicaStatus
from fedcausal.replication.leader import Leader

_SLOW_LAG_SECONDS = 3.0
# A running replica dials each of its peers at least every second.
_DIAL_WINDOW_SECONDS = 5.0


def is_removed(driver: Driver) -> bool:
    core = driver.core
    # A replica that has a leader is a member of a working majority, whatever a minority was forced to do.
    is_refused = any(reply.is_removed for reply in driver.transport.refusals.values())
    return core.is_refused(core.replica_id) or (is_refused and core.get_leader_id() is None)


def _get_role(driver: Driver) -> Literal["recovering", "follower", "candidate", "leader", "removed"]:
    core = driver.core
    if is_removed(driver):
        return "removed"
    if not core.is_voter or driver.storage_error is not None:
        return "recovering"
    if isinstance(core.role, Leader):
        return "leader"
    return "candidate" if isinstance(core.role, Campaign) else "follower"


def _list_faults(driver: Driver, peer_ids: list[str]) -> Iterator[str]:
    core = driver.core
    if driver.storage_error is not None:
        yield driver.storage_error
    elif not core.list_members():
        yield "the log is empty: waiting for a leader to send it"
    elif core.gate_slot is None:
        yield "catching up: this needs a majority of other voters, or every member"
    elif not core.is_voter:
        yield "this replica votes once it holds every segment"
    elif core.get_leader_id() is None:
        yield "no leader"
    if core.log.has_lost_data and core.list_members():
        yield "this replica's disk was empty or damaged"
    if driver.transfer.write_error is not None:
        yield f"cannot store segments: {driver.transfer.write_error}"
    if driver.missing_segment_count:
        yield f"{driver.missing_segment_count} segments await repair"
    if driver.cold_segments.error is not None:
        yield f"the object store of {core.replica_id} is unavailable: {driver.cold_segments.error}"
    if driver.transport.certificates.error is not None:
        yield f"{core.replica_id} keeps its previous certificate: {driver.transport.certificates.error}"
    for replica_id in core.log.get_membership(core.log.chosen_slot).forced:
        if (
            time.monotonic() - driver.transport.removed_dial_times.get(replica_id, -math.inf)
            < _DIAL_WINDOW_SECONDS
        ):
            yield f"{replica_id} was removed by force but is running, and may hold confirmed writes"
    for peer_id in peer_ids:
        presence = driver.peers.get_presence(peer_id)
        if peer_id in driver.transport.refusals:
            yield f"{peer_id} refuses this replica: {driver.transport.refusals[peer_id].refusal}"
        elif presence is None:
            yield f"{peer_id} is unreachable"
        else:
            if not presence.is_voter:
                yield f"{peer_id} does not vote"
            if presence.missing_segment_count:
                yield f"{peer_id} lacks {presence.missing_segment_count} segments"
            if presence.object_store_error is not None:
                yield f"the object store of {peer_id} is unavailable: {presence.object_store_error}"
            if presence.certificate_error is not None:
                yield f"{peer_id} keeps its previous certificate: {presence.certificate_error}"


def _list_slow_parts(driver: Driver, reports: dict[str, Presence]) -> Iterator[tuple[str, str]]:
    """Yield the id of the replica at fault, and a description."""
    for member, report in reports.items():
        if report.disk_seconds:
            yield member, f"the disk of {member} is slow (an fsync takes {report.disk_seconds:.1f} s)"
        elif report.is_voter and (lag := driver.core.get_lag(member)) >= _SLOW_LAG_SECONDS:
            yield member, f"{member} is slow ({lag:.0f} s behind the majority)"
        for link in report.slow_links:
            yield link.peer_id, f"the link from {link.peer_id} to {member} is slow ({link.measurement})"


def build_status(driver: Driver, *, is_stopped: bool) -> ReplicaStatus:
    core = driver.core
    membership = core.log.get_membership(core.log.chosen_slot)
    peer_ids = [member for member in core.list_members() if member != core.replica_id]
    reports = {core.replica_id: driver.build_presence()}
    reports |= {peer_id: report for peer_id in peer_ids if (report := driver.peers.get_presence(peer_id))}
    slow_parts = list(_list_slow_parts(driver, reports))
    detail = "; ".join([*_list_faults(driver, peer_ids), *(description for _, description in slow_parts)])
    return ReplicaStatus(
        replica_id=core.replica_id,
        role="stopped" if is_stopped else _get_role(driver),
        is_voter=core.is_voter and driver.storage_error is None,
        leader_id=core.get_leader_id(),
        applied_slot=driver.applied_slot,
        members=dict(membership.addresses),
        removed_members=membership.removed,
        forced_removals=membership.forced,
        unreachable_members=tuple(peer_id for peer_id in peer_ids if peer_id not in reports),
        state_format_versions={member: report.state_format_version for member, report in reports.items()},
        slow_members=tuple(sorted({member for member, _ in slow_parts})),
        missing_segment_count=driver.missing_segment_count,
        is_degraded=bool(detail),
        detail=detail,
    )
