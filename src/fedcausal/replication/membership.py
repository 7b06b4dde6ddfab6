"""Membership changes, with the checks that keep an operator from stopping the cluster."""

import asyncio
import logging
from collections.abc import Sequence

from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.replication.driver import Driver
from fedcausal.replication.interface import MembershipStep, NotLeaderError
from fedcausal.replication.quorum import is_quorum
from fedcausal.replication.records import Membership, Standing
from fedcausal.replication.transport import parse_address

MAX_MEMBER_COUNT = 9
_CONTACT_TIMEOUT_SECONDS = 5.0

_logger = logging.getLogger(__name__)


def _check_leadership(driver: Driver) -> None:
    if driver.get_term() is None:
        raise NotLeaderError(
            f"replica {driver.core.replica_id!r} is not the leader", driver.core.get_leader_id()
        )


def _get_current_membership(driver: Driver) -> Membership:
    _check_leadership(driver)
    core = driver.core
    if not core.can_change_membership():
        raise UnavailableError("another membership change is in progress")
    return core.log.get_membership(core.log.last_slot)


def _build_membership(
    current: Membership, removed_id: str | None, addition: tuple[str, str] | None
) -> Membership:
    """A change that has already taken effect is skipped, so that a request can be repeated."""
    changed = current
    if removed_id is not None and addition is not None:
        is_added = addition in current.addresses.items()
        if is_added and removed_id in current.addresses:
            raise InputError(
                f"replica {addition[0]!r} is already a member, so it cannot replace {removed_id!r}"
            )
        if not is_added and removed_id in current.removed:
            raise InputError(
                f"replica {removed_id!r} was already removed; add {addition[0]!r} instead of replacing"
            )
    if removed_id is not None:
        if removed_id not in current.addresses and removed_id not in current.removed:
            raise InputError(f"replica {removed_id!r} is not among the members {sorted(current.addresses)}")
        changed = changed.remove_members(frozenset([removed_id]))
    if addition is not None and addition not in changed.addresses.items():
        replica_id, address = addition
        if replica_id in changed.addresses or replica_id in changed.removed:
            raise InputError(f"replica id {replica_id!r} has been used in this cluster; choose a new id")
        if parse_address(address) in map(parse_address, changed.addresses.values()):
            raise InputError(f"address {address!r} belongs to another member")
        changed = changed.add_member(replica_id, address)
    if not 1 <= len(changed.addresses) <= MAX_MEMBER_COUNT:
        raise InputError(
            f"the change leaves {len(changed.addresses)} members; the range is 1 to {MAX_MEMBER_COUNT}"
        )
    return changed


async def _contact_replica(driver: Driver, replica_id: str, address: str) -> None:
    driver.joining_addresses[replica_id] = address
    try:
        async with asyncio.timeout(_CONTACT_TIMEOUT_SECONDS):
            await driver.wait_until(lambda: driver.peers.get_presence(replica_id))
    except TimeoutError:
        raise InputError(
            f"replica {replica_id!r} does not answer at {address}: start it with an empty data directory, "
            "this cluster's id and its own certificate"
        ) from None
    finally:
        driver.joining_addresses.pop(replica_id, None)


def _check_quorum(driver: Driver, current: Membership, changed: Membership) -> None:
    """A member that is catching up counts for nothing: it needs a leader, so no leader may need it."""
    standings = {driver.core.replica_id: driver.core.get_standing()}
    for member in changed.addresses:
        is_new = member not in current.addresses
        if (presence := driver.peers.get_presence(member)) is not None and (presence.is_voter or is_new):
            standings[member] = Standing(0, presence.is_voter, has_lost_data=is_new)
    if not is_quorum(changed.addresses, standings, frozenset()):
        voters = sorted(
            member for member in changed.addresses if member in standings and standings[member].is_voter
        )
        raise InputError(
            f"the members {sorted(changed.addresses)} would have no quorum: only {voters} vote now. "
            "Wait until every member has caught up, or replace the unreachable member first"
        )


async def change_membership(
    driver: Driver,
    removed_id: str | None,
    addition: tuple[str, str] | None,
    before_proposal: Sequence[MembershipStep] = (),
) -> None:
    def check_change() -> Membership | None:
        current = _get_current_membership(driver)
        if (changed := _build_membership(current, removed_id, addition)) == current:
            return None
        _check_quorum(driver, current, changed)
        return changed

    current = _get_current_membership(driver)
    if removed_id == driver.core.replica_id:
        raise InputError(f"replica {removed_id!r} is the leader: stop it, then repeat the request")
    _build_membership(current, removed_id, addition)
    if addition is not None and addition[0] not in current.addresses:
        await _contact_replica(driver, *addition)
    for run_step in before_proposal:
        check_change()
        await run_step()
    if changed := check_change():
        await _wait_for_slot(driver, driver.core.propose_membership(changed))
    # Until a majority has stored that the change is chosen, a restart still needs the old members.
    _check_leadership(driver)
    await _wait_for_slot(driver, driver.core.propose(None))


async def _wait_for_slot(driver: Driver, slot: int) -> None:
    result = asyncio.get_running_loop().create_future()
    driver.await_proposal(slot, result)
    await result


async def force_remove_members(driver: Driver, replica_ids: frozenset[str]) -> None:
    def list_remaining() -> frozenset[str]:
        return replica_ids.intersection(driver.core.list_members())

    core = driver.core
    known_ids = {*core.list_members(), *core.log.get_membership(core.log.last_slot).removed}
    if core.replica_id in replica_ids:
        raise InputError(f"replica {core.replica_id!r} cannot declare itself gone")
    if not replica_ids or not replica_ids <= known_ids:
        raise InputError(f"replica_ids {sorted(replica_ids)} are not among the members {core.list_members()}")
    if not list_remaining():
        return
    # Gives a replica that has just started time to hear from the peers that are running.
    await driver.wait_until(driver.peers.has_observed_peers)
    if reachable_ids := sorted(filter(driver.peers.get_presence, list_remaining() - driver.core.abandoned)):
        raise InputError(
            f"replicas {reachable_ids} are running; stop them for good before forcing their removal"
        )
    if driver.core.get_leader_id() is not None:
        raise InputError("the cluster has a leader, so no override is needed; remove the member through it")
    _logger.warning("operator override: replicas %s are declared gone for good", sorted(replica_ids))
    driver.core.abandon_members(replica_ids)
    await driver.wait_until(lambda: not list_remaining() or not replica_ids <= driver.core.abandoned)
    if list_remaining():
        raise InputError(
            f"the override is withdrawn: one of the replicas {sorted(replica_ids)} is running again"
        )
