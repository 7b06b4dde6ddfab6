"""Commands about identities, the dictionary, replicas and storage."""

from collections import defaultdict
from typing import ClassVar

from msgspec import UNSET
from msgspec.structs import replace

from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.commands.webhooks import collect_ended_search_keys
from fedcausal.coordinator.state.official_settings import adopt_format_1_settings
from fedcausal.coordinator.state.records import Identity, State
from fedcausal.coordinator.state.site_records import SiteState
from fedcausal.coordinator.state.write_order import record_refusal
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.roles import Role
from fedcausal.protocol.study_names import DEFAULT_STUDY

_FORMAT_8_SITE_TIMEOUT = 300.0


class InviteIdentity(Command, frozen=True):
    name: str
    role: Role
    token_hash: str
    # Seconds, or 0 if the token never expires.
    lifetime: float = 0.0
    # A user belongs to this study alone. A site also belongs to the default study.
    study_name: str = DEFAULT_STUDY

    def apply(self, state: State) -> None:
        study = state.select_study(self.study_name)
        if existing := state.identities.get(self.name):
            fields = existing.role, existing.token_hash, existing.lifetime, existing.is_suspended
            if fields == (self.role, self.token_hash, self.lifetime, False):
                return
            raise InputError(f"identity {self.name!r} already exists; rotate its token instead")
        _check_token_is_unused(state, self.token_hash)
        state.identities[self.name] = identity = Identity(self.role, self.token_hash)
        identity.set_lifetime(self.lifetime, state.clock)
        if self.role == "site":
            state.sites[self.name], study.sites[self.name] = SiteState(), SiteState()
        state.memberships.pop(self.name, None)
        if self.study_name != DEFAULT_STUDY:
            state.memberships[self.name] = (*[DEFAULT_STUDY] * (self.role == "site"), self.study_name)


class SetToken(Command, frozen=True):
    name: str
    # None revokes the identity.
    token_hash: str | None
    # Seconds, or 0 if the token never expires. None repeats the lifetime of the previous token.
    lifetime: float | None = None

    def apply(self, state: State) -> None:
        if self.name not in state.identities:
            raise NotFoundError(f"identity {self.name!r} does not exist")
        identity = state.identities[self.name]
        if identity.token_hash == self.token_hash:
            return
        admins = [
            name
            for name, other in state.identities.items()
            if other.role == "admin" and other.token_hash and not (other.is_suspended or other.lifetime)
        ]
        if admins == [self.name] and (self.token_hash is None or self.lifetime):
            raise InputError(
                f"identity {self.name!r} is the last admin whose token never expires; invite another first"
            )
        if self.token_hash is not None:
            _check_token_is_unused(state, self.token_hash)
            identity.set_lifetime(identity.lifetime if self.lifetime is None else self.lifetime, state.clock)
        if state.format_version >= 9:
            identity.previous_token_hash = identity.token_hash or identity.previous_token_hash
        if state.format_version >= 11 and self.token_hash is not None:
            # An offer of any study pins the site's key again, which must not confirm the others' offers.
            views = map(state.select_study, state.list_study_names())
            sites = [view.sites[self.name] for view in views if self.name in view.sites]
            for site in sites if identity.token_hash is None or len(sites) > 1 else ():
                site.distrust_offer(keeps_consent=identity.token_hash is not None)
        identity.token_hash, identity.is_suspended = self.token_hash, False
        if identity.role == "site":
            state.sites[self.name].public_key = None
            if state.format_version >= 7:
                for study_name in state.list_study_names():
                    clear_vacant_baselines(state.select_study(study_name))


def clear_vacant_baselines(state: State) -> None:
    """Once none of a search's submitted sites counts, the first one to be readmitted must not be a quorum.

    The quorum of a search without a baseline is measured against the official graph's roster.
    """
    for search in state.iterate_active_searches():
        if not any(offer or state.counts_in_quorum(name) for name, offer in search.baseline.items()):
            search.baseline = {}


class ReinstateIdentity(Command, frozen=True):
    name: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if self.name not in state.identities:
            raise NotFoundError(
                f"identity {self.name!r} does not exist; invite it if it is newer than the backup"
            )
        if state.is_revoked(self.name):
            raise InputError(f"identity {self.name!r} is revoked; rotate its token to readmit it")
        state.identities[self.name].is_suspended = False


class ConfirmConsent(Command, frozen=True):
    """An admin states that a site has neither rejoined nor withheld its evidence since the backup."""

    site: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        site = state.get_site(self.site)
        if not state.has_left(self.site):
            raise InputError(
                f"site {self.site!r} has neither withdrawn nor been revoked, so it confirms its own consent "
                "when it connects; revoke it first if it has left"
            )
        site.is_consent_confirmed_by_admin, site.may_have_rejoined = True, False


def _check_token_is_unused(state: State, token_hash: str) -> None:
    if any(identity.token_hash == token_hash for identity in state.identities.values()):
        raise InputError("token_hash belongs to another identity")


class SetDictionary(Command, frozen=True):
    digest: str

    def apply(self, state: State) -> None:
        state.dictionary_digest = self.digest


class SetReplicaUrl(Command, frozen=True):
    replica_id: str
    url: str

    def apply(self, state: State) -> None:
        state.replica_urls[self.replica_id] = self.url


class RecordRefusal(Command, frozen=True):
    """Keeps a delayed attempt of a refused request from being applied once it has become valid."""

    request_digest: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        record_refusal(state.writes, self.request_digest)


class UpgradeFormat(Command, frozen=True):
    """Its entry has the new format, so a replica of the previous release stops instead of diverging."""

    format_version: int

    @property
    def is_allowed_after_rollback(self) -> bool:  # type: ignore[override]
        """`AcceptRollback` needs the upgrade. The refusals of earlier releases replay as they were."""
        return self.format_version >= 11

    def apply(self, state: State) -> None:
        if state.format_version == 1:
            # These times came from wall clocks, so every retention period starts again.
            state.retention_clock = 0.0
            for search in state.searches.values():
                search.used_at = None if search.is_active else 0.0
            for roster in state.rosters.values():
                roster.used_at = 0.0
            for site in state.sites.values():
                for cohort in site.cohorts.values():
                    cohort.used_at = 0.0
            adopt_format_1_settings(state)
        if state.format_version < 4 and self.format_version >= 5:
            # Earlier writes are not recorded, so a request from before this entry may be older than any.
            state.writes.last_number = state.writes.forgotten_number = 1
        if state.format_version < 9 <= self.format_version:
            for entry in state.schedules.values():
                # Earlier releases stored their default as if it had been set.
                if entry.schedule.settings.site_timeout == _FORMAT_8_SITE_TIMEOUT:
                    settings = replace(entry.schedule.settings, site_timeout=UNSET)
                    entry.schedule = replace(entry.schedule, settings=settings)
        if state.format_version < 12 <= self.format_version and state.webhook:
            # Earlier releases notified only of the default study. The others' past searches are no news.
            state.webhook.queued_keys |= collect_ended_search_keys(map(state.select_study, state.studies))
        state.format_version = self.format_version


class Seal(Command, frozen=True):
    """Records that every replica holds `segments`, and all that the searches rest on."""

    segments: tuple[str, ...]
    search_ids: tuple[str, ...]

    def apply(self, state: State) -> None:
        state.unsealed_segments.difference_update(self.segments)
        state.unsealed_searches.difference_update(self.search_ids)


class ExpireUnusedData(Command, frozen=True):
    """Deletes what no search or current offer has needed for `retention` seconds.

    Ledgers never expire. From format 4, neither does a search that had a roster, nor any of its rosters,
    because their decided tests must stay readable until an admin deletes the search.
    """

    retention: float
    # Seconds since the leader's previous such command, or since its election.
    elapsed: float = 0.0

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        self._delete_unused_data(state)
        # Afterwards, because data that was used during `elapsed` carries the earlier time.
        state.retention_clock += self.elapsed

    def _delete_unused_data(self, state: State) -> None:
        cutoff = state.retention_clock - self.retention
        for search_id, search in list(state.searches.items()):
            status = search.status
            if state.format_version >= 4 and status.finished_at is not None and status.roster_versions:
                for roster_version in state.rosters.keys() & status.roster_versions:
                    state.rosters[roster_version].used_at = state.retention_clock
            elif search.publication and status.roster_version:
                state.rosters[status.roster_version].used_at = state.retention_clock
            elif status.finished_at is None:
                for roster_version in status.roster_versions:
                    state.rosters[roster_version].used_at = state.retention_clock
                for name, offer in search.baseline.items():
                    _mark_cohorts_used(state, name, offer.cohort_ids if offer else ())
            elif (status.finished_at if search.used_at is None else search.used_at) < cutoff:
                del state.searches[search_id]
        state.rosters = {
            version: roster for version, roster in state.rosters.items() if roster.used_at >= cutoff
        }
        numbers: dict[str, set[int]] = defaultdict(set)
        all_ranges = [plans.inputs.cohort_ranges for plans in state.list_plan_states()]
        for roster in state.rosters.values():
            all_ranges += roster.cohort_ranges, roster.plan_inputs.cohort_ranges
        for ranges in all_ranges:
            for name, (first, last) in ranges.items():
                numbers[name].update(range(first, last + 1))
        for name, site in state.sites.items():
            _mark_cohorts_used(state, name, site.offer.cohort_ids if site.offer else ())
            for cohort in site.cohorts.values():
                if cohort.number in numbers[name]:
                    cohort.used_at = state.retention_clock
            site.cohorts = {key: cohort for key, cohort in site.cohorts.items() if cohort.used_at >= cutoff}
        state.fits = {
            fit_id: fit
            for fit_id, fit in state.fits.items()
            if all(state.sites[name].cohorts.keys() >= set(ids) for name, ids in fit.cohort_ids.items())
        }


def _mark_cohorts_used(state: State, site_name: str, cohort_ids: tuple[str, ...]) -> None:
    for cohort_id in cohort_ids:
        state.sites[site_name].cohorts[cohort_id].used_at = state.retention_clock
