"""What a state must distrust once it is known to lack later writes: after a restore or a rollback.

`AcceptRollback` calls these functions, so a change of their effect needs a new state format.
"""

import datetime

from fedcausal.coordinator.state.commands.administration import UpgradeFormat
from fedcausal.coordinator.state.commands.searches import FailSearch
from fedcausal.coordinator.state.records import STATE_FORMAT_VERSION, Identity, State
from fedcausal.coordinator.state.schedules import choose_search_id, find_last_occurrence
from fedcausal.coordinator.state.studies import edit_study
from fedcausal.protocol.errors import InputError

_UNFINISHED_ERROR = (
    "the search was unfinished in the backup or on the old disks that this cluster was restored from, and "
    "may have been published afterwards; submit it again under a new id"
)


def mark_restored(state: State, now: float) -> None:
    """Turn a backup's state into the initial state of new replicas."""
    state.clock = now
    UpgradeFormat(STATE_FORMAT_VERSION).apply(state)
    start_generation(state)
    # The new replicas use the same ids again.
    state.log.distrusted_replicas = ()


def start_generation(state: State) -> None:
    """Record that writes up to `state.clock` may be lost, and distrust whatever they may have changed."""
    # With the time, two restores of one backup get different generations.
    state.log.generation = max(state.log.generation + 1, round(state.clock * 1000))
    state.log.rollback = None
    # The lost writes may have taken a role from a group, or ended a session.
    state.sign_in_provider, state.sessions = None, {}
    for name in state.list_study_names():
        with edit_study(state, name) as view:
            _distrust_study(view)


def _distrust_study(state: State) -> None:
    for site in state.sites.values():
        # This includes a revoked site, which the lost cluster may have readmitted.
        site.is_offer_unconfirmed = site.is_ledger_unconfirmed = True
        site.is_consent_confirmed_by_admin = site.is_online = False
        site.may_have_rejoined = site.is_withdrawn
    for search in state.iterate_active_searches():
        search_id = search.status.search_id
        FailSearch(search_id, _UNFINISHED_ERROR).apply(state)
        state.retired_search_ids.append(search_id)
    # The lost cluster may have published the searches that fell due since.
    for name, schedule in state.schedules.items():
        due = find_last_occurrence(schedule.schedule.utc_time, state.clock)
        while due.timestamp() > schedule.handled_until:
            state.retired_search_ids.append(choose_search_id(state, name, due))
            due -= datetime.timedelta(days=1)
        # Since format 11 the leader submits the last of them late, under another id.
        if state.format_version < 11:
            schedule.handled_until = max(schedule.handled_until, state.clock)


def install_admin(state: State, name: str, token_hash: str) -> None:
    if name in state.identities and state.identities[name].role != "admin":
        raise InputError(f"the cluster's identity {name!r} is not an admin")
    state.identities[name] = Identity("admin", token_hash)


def suspend_tokens(state: State, exempt_name: str) -> None:
    """The lost writes may have revoked or replaced any token."""
    for name, identity in state.identities.items():
        identity.is_suspended = identity.token_hash is not None and name != exempt_name
