"""Commands that record a loss of confirmed writes, and the operator's acceptance of it."""

from typing import ClassVar

from fedcausal.coordinator.state import log_history
from fedcausal.coordinator.state.commands import searches
from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import Rollback, State
from fedcausal.coordinator.state.restoration import install_admin, start_generation, suspend_tokens
from fedcausal.coordinator.state.studies import edit_study
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.log_position import LogPosition, SearchEvent
from fedcausal.protocol.study_names import DEFAULT_STUDY, qualify_search_id, split_search_id

_REUSED_ID_ERROR = "the search's id was in use before a restore or rollback; submit it again under a new id"


class RecordWitnessReport(Command, frozen=True):
    """The comparison happens here, in log order, so no lagging or deposed replica can raise an alarm."""

    # The reporting identity. Empty if its token is unknown, as one from the lost writes is.
    witness: str
    # With a verified signature. None if a recorded restore explains it.
    position: LogPosition | None
    events: tuple[SearchEvent, ...]

    needs_upgrade: ClassVar[bool] = True
    is_allowed_after_rollback: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if self.position and self.position.generation >= state.log.generation:
            self._record_position(state, self.position)
        events = log_history.select_lost_events(state, self.events)
        for qualified_id in dict.fromkeys(event.search_id for event in events):
            study_name, search_id = split_search_id(qualified_id)
            if study_name not in state.list_study_names():
                # The study is lost too. `CreateStudy` takes the id from here.
                study_name, search_id = DEFAULT_STUDY, qualified_id
            with edit_study(state, study_name) as view:
                self._retire_search_id(view, search_id)

    def _record_position(self, state: State, position: LogPosition) -> None:
        history = state.log
        if not log_history.needs_report(history, position):
            return
        rollback = history.rollback = history.rollback or Rollback(
            f"{history.head_digest.hex()}-{state.clock}", log_history.count_entries(history), position
        )
        rollback.position, rollback.witness = position, self.witness
        rollback.has_lost_tokens |= position.identities_digest != log_history.compute_identities_digest(state)

    def _retire_search_id(self, state: State, search_id: str) -> None:
        search, rollback = state.searches.get(search_id), state.log.rollback
        qualified_id = qualify_search_id(state.study_name, search_id)
        if search and search.is_active:
            searches.FailSearch(search_id, _REUSED_ID_ERROR).apply(state)
        elif search and search.publication:
            _append_once(state.log.ambiguous_search_ids.setdefault(qualified_id, []), self.witness)
        _append_once(state.retired_search_ids, search_id)
        if rollback:
            _append_once(rollback.lost_search_ids, qualified_id)


class AcceptRollback(Command, frozen=True):
    """Treats the present state as a backup that has been restored in place."""

    rollback_id: str
    # The operator's identity, which the lost writes may have created or given another token.
    admin_name: str
    admin_token_hash: str
    keeps_tokens: bool
    removed_replicas: tuple[str, ...]

    needs_upgrade: ClassVar[bool] = True
    is_allowed_after_rollback: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        history, rollback = state.log, state.log.rollback
        if history.accepted_rollback_id == self.rollback_id:
            return
        if rollback is None or rollback.rollback_id != self.rollback_id:
            raise InputError(f"rollback_id {self.rollback_id!r} is not that of the cluster's rollback")
        if self.keeps_tokens and rollback.has_lost_tokens:
            raise InputError(
                "the lost writes invited, rotated or revoked an identity, or changed a study's members, so "
                "--keep-tokens could revive a revoked token or a removed member; omit the option"
            )
        admin = state.identities.get(self.admin_name)
        is_expiring = (
            admin and admin.role == "admin" and admin.token_hash == self.admin_token_hash and admin.lifetime
        )
        if not is_expiring or state.format_version < 11:
            install_admin(state, self.admin_name, self.admin_token_hash)
        elif not self.keeps_tokens or state.identities[self.admin_name].is_suspended:
            raise InputError(
                f"the token of {self.admin_name!r} expires, and it would be the only one that is not "
                "suspended; accept the loss with an admin token that never expires"
            )
        if not self.keeps_tokens:
            suspend_tokens(state, self.admin_name)
        history.generation = max(history.generation, rollback.position.generation)
        start_generation(state)
        history.accepted_rollback_id, history.distrusted_replicas = self.rollback_id, self.removed_replicas


def _append_once(values: list[str], value: str) -> None:
    if value not in values:
        values.append(value)
