"""Commands that create a study and change its members. They apply to the state of the default study."""

from fedcausal.api.sign_in import USER_PREFIX
from fedcausal.coordinator.state.commands.administration import clear_vacant_baselines
from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import State, StudyState
from fedcausal.coordinator.state.site_records import SiteState
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.study_names import (
    DEFAULT_STUDY,
    MAX_FURTHER_STUDY_COUNT,
    compute_study_number,
    split_search_id,
)


class CreateStudy(Command, frozen=True):
    needs_upgrade = True

    name: str
    dictionary_digest: str

    def apply(self, state: State) -> None:
        if self.name in state.list_study_names():
            if state.select_study(self.name).dictionary_digest == self.dictionary_digest:
                return
            raise InputError(
                f"study {self.name!r} already exists; `fedcausal cluster set-dictionary --study {self.name}` "
                "replaces its dictionary"
            )
        if len(state.studies) >= MAX_FURTHER_STUDY_COUNT:
            raise InputError(f"the cluster already has {MAX_FURTHER_STUDY_COUNT} further studies")
        for other in state.studies if state.format_version >= 12 else ():
            if compute_study_number(other) == compute_study_number(self.name):
                raise InputError(
                    f"study name {self.name!r} has the same checksum as {other!r}, so the sites' ledgers "
                    "could not hold both; choose another name"
                )
        lost_ids = [key for name, key in map(split_search_id, state.retired_search_ids) if name == self.name]
        state.studies[self.name] = StudyState(self.dictionary_digest, retired_search_ids=lost_ids)


class SetMembership(Command, frozen=True):
    """A removed site counts as revoked in that study. Its stored answers stay, for the published graphs."""

    needs_upgrade = True

    study_name: str
    # Of an identity, or of a user of the sign-in provider.
    member_name: str
    is_member: bool

    def apply(self, state: State) -> None:
        name, view = self.member_name, state.select_study(self.study_name)
        if not (name in state.identities or name.startswith(USER_PREFIX)):
            raise NotFoundError(
                f"identity {name!r} does not exist; invite it first, or write {USER_PREFIX}NAME for a user "
                "of single sign-on"
            )
        if name in state.sites and self.study_name == DEFAULT_STUDY and not self.is_member:
            raise InputError(f"site {name!r} keeps its budget in the default study; revoke it instead")
        was_removed = name in view.sites and view.is_revoked(name)
        names = set(state.get_memberships(name)) - {self.study_name}
        state.memberships[name] = tuple(sorted(names | {self.study_name} if self.is_member else names))
        if name in state.sites and self.is_member:
            view.sites.setdefault(name, SiteState())
        if name in view.sites and state.format_version >= 11:
            if was_removed and self.is_member:
                view.sites[name].distrust_offer()
            clear_vacant_baselines(view)
