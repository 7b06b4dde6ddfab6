"""The replicated state. Large values are segments, and the state holds only their digests."""

from collections.abc import Iterator

import msgspec
from msgspec.structs import asdict, replace

from fedcausal.api.audit import AuditEntry
from fedcausal.api.endpoints import FINAL_SEARCH_STATES, OfficialSettings, Schedule, SearchStatus
from fedcausal.api.sign_in import SignInProvider
from fedcausal.api.site_messages import Requester
from fedcausal.api.webhooks import Notification
from fedcausal.coordinator.state.site_records import (
    OfferState,
    SiteState,
)
from fedcausal.effects.fit_messages import FitStatus
from fedcausal.protocol.endorsement import BundleKey, Revocations
from fedcausal.protocol.errors import NotFoundError
from fedcausal.protocol.log_position import LogPosition, SearchEvent
from fedcausal.protocol.population import Population
from fedcausal.protocol.roles import Role
from fedcausal.protocol.roster import TEST_CODE_VERSION, WaitingRecords
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.protocol.study_names import DEFAULT_STUDY

# Of snapshots and log entries. A cluster keeps its version until UpgradeFormat, and until then every
# entry must have the same effect on a replica of the previous release.
# It also rises with the version of tests or graphs, which a replica of the previous release cannot serve.
STATE_FORMAT_VERSION = 12
READABLE_FORMAT_VERSIONS = (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)


class Identity(msgspec.Struct):
    role: Role
    # None once revoked.
    token_hash: str | None
    # Set by a restore: the lost cluster may have revoked or replaced the token.
    is_suspended: bool = False
    # Since format 9. Seconds from the token's issue to `expires_at`, or 0 if it never expires.
    lifetime: float = 0.0
    expires_at: float | None = None
    # The last token that was revoked or replaced, so that the audit trail names who still uses it.
    previous_token_hash: str | None = None

    def set_lifetime(self, lifetime: float, now: float) -> None:
        self.lifetime, self.expires_at = lifetime, now + lifetime if lifetime else None


class Session(msgspec.Struct, frozen=True):
    """Of a user of the OpenID Connect provider."""

    name: str
    roles: tuple[Role, ...]
    expires_at: float


class PlanInputs(msgspec.Struct, frozen=True):
    """What the rounds of some plans keep from expiring."""

    # Of each `RoundContent`.
    content_digests: tuple[str, ...] = ()
    # Of their sources, as in `RosterState`.
    cohort_ranges: dict[str, tuple[int, int]] = {}


class PlanState(msgspec.Struct, frozen=True):
    # Names the newest plan, after the earlier ones that offered cohorts have answered. Empty for none.
    digest: str = ""
    inputs: PlanInputs = PlanInputs()


class PopulationRecord(msgspec.Struct):
    population: Population
    defined_by: str
    defined_at: float
    # Its cohorts answer plans of their own.
    plans: PlanState = PlanState()


class RosterState(msgspec.Struct):
    digest: str
    used_at: float
    # In log order. Where a key appears twice, the earliest segment wins.
    test_segments: list[str] = []
    # This many of the first test segments are packs.
    pack_count: int = 0
    # Site name to the first and last number among its cohorts in the roster. With a cohort added every
    # night, a list of ids in each nightly roster would make the state grow quadratically.
    cohort_ranges: dict[str, tuple[int, int]] = {}
    # Since format 8.
    plan_inputs: PlanInputs = PlanInputs()
    # Of its searches.
    population_name: str = ""

    def list_evidence_sites(self) -> tuple[str, ...]:
        """Return its sites and its plans' contributors."""
        return tuple(sorted({*self.cohort_ranges, *self.plan_inputs.cohort_ranges}))


class StoredExplanations(msgspec.Struct, frozen=True):
    """Names the segment with a graph's `PublishedExplanations`."""

    digest: str
    # The sites that they conceal.
    withheld_sites: tuple[str, ...]
    test_code_version: int


class Publication(msgspec.Struct, frozen=True):
    graph_digest: str
    # The graph rests on this prefix of its roster's test segments.
    test_segment_count: int
    # The sites of every graph that its baseline descends from.
    baseline_sites: tuple[str, ...] = ()
    # `State.verifier` at the publication.
    verifier: dict[str, str] = {}
    # Since format 9. See `RecordExplanations`.
    explanations: tuple[StoredExplanations, ...] = ()

    def find_explanations(self, withheld_sites: tuple[str, ...]) -> StoredExplanations | None:
        """Those of an earlier release cannot be replaced, so they may conceal further sites."""
        matches = (
            item
            for item in self.explanations
            if item.withheld_sites == withheld_sites
            or (item.test_code_version != TEST_CODE_VERSION and {*withheld_sites} <= {*item.withheld_sites})
        )
        return min(matches, key=lambda item: len(item.withheld_sites), default=None)


class PreviousGraph(msgspec.Struct, frozen=True):
    """The graph that a search continues from. It is named by content, so it outlasts its search's id."""

    graph_digest: str
    roster_digest: str
    # Those of the graph, and of every graph that its baseline descends from.
    sites: tuple[str, ...]


class SearchRecord(msgspec.Struct):
    status: SearchStatus
    # The roster as submitted: each site, with its first approved offer since the submission.
    # Emptied when the search finishes.
    baseline: dict[str, OfferState | None]
    publication: Publication | None = None
    # By site, as of the search's roster. Emptied when the search finishes, because the graph has it.
    waiting: dict[str, WaitingRecords] = {}
    # The retention clock when the search finished.
    used_at: float | None = None
    # In format 3: the search whose graph it continues from. Empty for none.
    previous_id: str = ""
    # In format 4: as of its roster. Cleared when the search finishes.
    previous: PreviousGraph | None = None
    # For a scheduled search: the identity that had set the schedule.
    scheduled_by: str = ""
    changes_official: bool = False
    # A schedule has set the official settings since, so this search keeps no later change of them.
    precedes_scheduled_settings: bool = False

    def build_requester(self) -> Requester:
        submitted_by = self.status.submitted_by + (
            f", set by {self.scheduled_by}" if self.scheduled_by else ""
        )
        return Requester("search", self.status.search_id, submitted_by)

    @property
    def replaces_official(self) -> bool:
        return self.status.settings.kind == "official"

    @property
    def is_active(self) -> bool:
        return self.status.state not in FINAL_SEARCH_STATES


class FitRecord(msgspec.Struct, frozen=True):
    """It expires with the first of its cohorts."""

    status: FitStatus
    # Of the encoded `Fit`, and of the roster that it was planned on.
    digest: str
    roster_digest: str
    # By site.
    cohort_ids: dict[str, list[str]]
    site_timeout: float | None
    # The part of `status.share` that the ended rounds took.
    spent_share: float = 0.0

    @property
    def is_active(self) -> bool:
        return self.status.is_active


class ScheduleState(msgspec.Struct):
    schedule: Schedule
    # No search is due at or before this time.
    handled_until: float
    set_by: str = ""


class WebhookState(msgspec.Struct):
    url: str
    stale_after: float
    # The keys of the conditions that still hold, and whose notification has been queued.
    queued_keys: set[str]
    # Undelivered, oldest first.
    pending: list[Notification] = []
    # Only in a backup since format 12, in place of `url`. The authority can decrypt it.
    encrypted_url: bytes = b""


class LastWrite(msgspec.Struct, frozen=True, array_like=True):
    number: int
    request_digest: str


class WriteHistory(msgspec.Struct):
    """The recent writes of analysts and admins, numbered from 1. See `write_order`."""

    last_number: int = 0
    # By API path, oldest first.
    last_writes: dict[str, LastWrite] = {}
    # The newest write that was evicted from `last_writes`.
    forgotten_number: int = 0
    # Of applied requests, oldest first.
    request_keys: list[str] = []


class Rollback(msgspec.Struct):
    """A loss of confirmed writes that a witness has proved, and that the operator has not accepted yet."""

    rollback_id: str
    # Of this cluster's log, when the first witness reported.
    entry_count: int
    # The newest lost position that was reported, and the identity that reported it.
    position: LogPosition
    witness: str = ""
    lost_search_ids: list[str] = []
    # The identities at a lost position differ from this state's.
    has_lost_tokens: bool = False


class LogHistory(msgspec.Struct):
    """What witnessed positions are compared with, from format 7. See `log_history`."""

    # See `LogPosition`.
    generation: int = 0
    # The hash chain over the applied commands: its last value, and a prefix of each value.
    head_digest: bytes = b""
    entry_digests: bytearray = msgspec.field(default_factory=bytearray)
    # Oldest first.
    recent_events: list[SearchEvent] = []
    # While it is set, the cluster confirms no write and serves nothing as current.
    rollback: Rollback | None = None
    accepted_rollback_id: str = ""
    # Those that were removed before the last accepted rollback. Their signatures prove no further loss.
    distrusted_replicas: tuple[str, ...] = ()
    # By id that was published again before its report: the identities that know the lost search.
    ambiguous_search_ids: dict[str, list[str]] = {}


class StudyState(msgspec.Struct):
    """A further study's own values of these fields of `State`."""

    dictionary_digest: str
    # Its present and former members.
    sites: dict[str, SiteState] = {}
    searches: dict[str, SearchRecord] = {}
    rosters: dict[str, RosterState] = {}
    schedules: dict[str, ScheduleState] = {}
    official_settings: list[OfficialSettings] = []
    fallback_settings: list[SearchSettings | None] = []
    first_official_thresholds: Thresholds | None = None
    retention_clock: float = 0.0
    retired_search_ids: list[str] = []
    plans: PlanState = PlanState()
    fits: dict[str, FitRecord] = {}
    populations: dict[str, PopulationRecord] = {}


class State(msgspec.Struct):
    """The cluster and its default study. `select_study` gives the same view of any other study."""

    # The newest dictionary. That of the official graph serves until a quorum has approved this one.
    dictionary_digest: str
    identities: dict[str, Identity]
    sites: dict[str, SiteState]
    # Replica id to the base URL of its API.
    replica_urls: dict[str, str]
    # In order of submission.
    searches: dict[str, SearchRecord] = {}
    rosters: dict[str, RosterState] = {}
    schedules: dict[str, ScheduleState] = {}
    # Every change, oldest first.
    official_settings: list[OfficialSettings] = []
    # What the official settings return to if the searches that changed them publish nothing, oldest first.
    fallback_settings: list[SearchSettings | None] = []
    # The result of `find_first_official_thresholds`, kept when a search is deleted.
    first_official_thresholds: Thresholds | None = None
    # The time that the leader put in the last entry.
    clock: float = 0.0
    # Advances only by durations that a leader measured on its monotonic clock, so that no error of a
    # wall clock can expire data. In format 1 it equals `clock`.
    retention_clock: float = 0.0
    # Ids that may name a graph which this state lacks: an archived one, or one from lost writes.
    retired_search_ids: list[str] = []
    # Segments and published searches that some replica may still lack. The search ids are qualified.
    unsealed_segments: set[str] = set()
    unsealed_searches: set[str] = set()
    writes: WriteHistory = msgspec.field(default_factory=WriteHistory)
    log: LogHistory = msgspec.field(default_factory=LogHistory)
    # Signs evidence bundles. Recorded before the first roster.
    bundle_key: BundleKey | None = None
    # Only in a backup, in place of `bundle_key.signing_key`. The authority can decrypt it.
    encrypted_signing_key: bytes = b""
    # Since format 8.
    plans: PlanState = PlanState()
    # By id, in order of submission.
    fits: dict[str, FitRecord] = {}
    # Since format 9: the last applied writes of users, oldest first. Each replica adds them to its trail.
    audited_writes: list[AuditEntry] = []
    # Since format 9. A backup has neither, and an accepted rollback clears both.
    sign_in_provider: SignInProvider | None = None
    # By token hash, oldest first.
    sessions: dict[str, Session] = {}
    # Since format 11. The users of the latest ended sessions, by token hash, for the audit trail.
    ended_sessions: dict[str, str] = {}
    # Since format 9.
    webhook: WebhookState | None = None
    # Since format 9. By name.
    populations: dict[str, PopulationRecord] = {}
    # The segments with the wheel and the requirements of the last leader that published, by file name.
    verifier: dict[str, str] = {}
    # Since format 9. The further studies, by name. A view of one of them has none.
    studies: dict[str, StudyState] = {}
    # By the name of an identity or of a signed-in user. Any other belongs to the default study alone.
    memberships: dict[str, tuple[str, ...]] = {}
    study_name: str = DEFAULT_STUDY
    format_version: int = STATE_FORMAT_VERSION

    @property
    def is_upgraded(self) -> bool:
        """A command must compare `format_version` instead, since its effect is the same in every release."""
        return self.format_version == STATE_FORMAT_VERSION

    def list_study_names(self) -> tuple[str, ...]:
        return (self.study_name, *sorted(self.studies))

    def iterate_studies(self) -> Iterator["State"]:
        return map(self.select_study, self.list_study_names())

    def select_study(self, name: str) -> "State":
        """Return a view that shares its containers with this state. Only `edit_study` may change it."""
        if name == self.study_name:
            return self
        if name not in self.studies:
            raise NotFoundError(f"study {name!r} does not exist")
        return replace(self, **asdict(self.studies[name]), studies={}, study_name=name)

    def get_memberships(self, name: str) -> tuple[str, ...]:
        return self.memberships.get(name, (DEFAULT_STUDY,))

    def get_revocations(self) -> Revocations:
        """Return the former replicas that the bundle key excludes."""
        return (self.bundle_key.endorsement.revocations if self.bundle_key else None) or Revocations()

    def get_search(self, search_id: str) -> SearchRecord:
        if search_id not in self.searches:
            raise NotFoundError(f"search {search_id!r} does not exist")
        return self.searches[search_id]

    def get_roster(self, roster_version: str) -> RosterState:
        if roster_version not in self.rosters:
            raise NotFoundError(f"roster version {roster_version!r} does not exist")
        return self.rosters[roster_version]

    def get_site(self, name: str) -> SiteState:
        if name not in self.sites:
            raise NotFoundError(f"site {name!r} does not exist")
        return self.sites[name]

    def get_population(self, name: str) -> PopulationRecord:
        if name not in self.populations:
            raise NotFoundError(f"population {name!r} does not exist; `fedcausal population list` shows all")
        return self.populations[name]

    def get_plan_holder(self, population_name: str) -> "State | PopulationRecord":
        """Return the record that has the population's `plans`. The empty name stands for all records."""
        return self.get_population(population_name) if population_name else self

    def list_plan_states(self) -> list[PlanState]:
        return [self.plans, *(record.plans for record in self.populations.values())]

    def is_revoked(self, name: str) -> bool:
        """A site that is removed from a further study counts as revoked there."""
        is_removed = self.study_name != DEFAULT_STUDY and self.study_name not in self.get_memberships(name)
        return is_removed or self.identities[name].token_hash is None

    def has_left(self, site_name: str) -> bool:
        """Return whether the site has withdrawn or its credential is revoked."""
        return self.is_revoked(site_name) or self.sites[site_name].is_withdrawn

    def counts_in_quorum(self, site_name: str) -> bool:
        site = self.sites[site_name]
        return not self.is_revoked(site_name) and (site.may_have_rejoined or not site.is_withdrawn)

    def iterate_active_searches(self) -> Iterator[SearchRecord]:
        return (search for search in self.searches.values() if search.is_active)

    def iterate_official_searches(self) -> Iterator[SearchRecord]:
        """Yield the published official searches, last submitted first. The first has the official graph."""
        for search in reversed(self.searches.values()):
            if search.publication and search.replaces_official:
                yield search

    def list_fit_digests(self, roster_version: str, includes_active: bool = False) -> tuple[str, ...]:
        """Return the fits whose cohorts may all be in the roster. `FitPlan.applies_to` decides that."""
        ranges = self.get_roster(roster_version).cohort_ranges
        return tuple(
            fit.digest
            for fit in self.fits.values()
            if (includes_active or not fit.is_active)
            and all(
                site in ranges
                and ranges[site][0] <= self.sites[site].cohorts[cohort_id].number <= ranges[site][1]
                for site, cohort_ids in fit.cohort_ids.items()
                for cohort_id in cohort_ids
            )
        )

    def find_pack_limit(self, roster_version: str) -> int:
        """Return the index at which the next pack must end, so that each graph keeps its exact prefix."""
        roster = self.rosters[roster_version]
        counts = (
            search.publication.test_segment_count
            for search in self.searches.values()
            if search.publication and search.status.roster_version == roster_version
        )
        return min(
            (count for count in counts if count > roster.pack_count), default=len(roster.test_segments)
        )

    def collect_live_segments(self) -> set[str]:
        digests = {self.dictionary_digest, *self.verifier.values()}
        for name in self.studies:
            digests |= self.select_study(name).collect_live_segments()
        for plans in self.list_plan_states():
            digests.update(filter(None, [plans.digest]), plans.inputs.content_digests)
        for site in self.sites.values():
            if site.offer:
                digests.add(site.offer.digest)
            if site.history:
                digests.add(site.history.digest)
            digests.update(segment.digest for segment in site.ledger_segments)
            for cohort in site.cohorts.values():
                digests.update(cohort.answer_segments)
        for roster in self.rosters.values():
            digests.add(roster.digest)
            digests.update(roster.test_segments, roster.plan_inputs.content_digests)
        for fit in self.fits.values():
            digests.update((fit.digest, fit.roster_digest) if fit.is_active else (fit.digest,))
        for search in self.searches.values():
            if search.publication:
                digests.update((search.publication.graph_digest, *search.publication.verifier.values()))
                digests.update(item.digest for item in search.publication.explanations)
            if search.previous:
                digests.update((search.previous.graph_digest, search.previous.roster_digest))
            digests.update(offer.digest for offer in search.baseline.values() if offer)
        return digests
