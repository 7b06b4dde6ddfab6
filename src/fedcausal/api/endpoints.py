"""The HTTP API for analysts and administrators. The server, its OpenAPI document and clients share it.

Bodies are JSON. A GET request's struct is its query string. Times are Unix seconds. Every request is
idempotent. Any replica serves reads, and a follower forwards writes to the leader.
"""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Annotated, Any, Generic, Literal, TypeVar
from urllib.parse import quote

import msgspec
from msgspec import UNSET, Meta, UnsetType

from fedcausal.api.site_messages import LedgerPage
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import GraphDocument, TestKey, TestSummary
from fedcausal.protocol.log_position import REPORT_PATH, WitnessReport, WitnessReportOutcome
from fedcausal.protocol.progress import SearchProgress
from fedcausal.protocol.roles import Role
from fedcausal.protocol.roster import Cohort, ExcludedSite, Roster, WaitingRecords
from fedcausal.protocol.settings import SearchSettings, SettingsKind, Thresholds

if TYPE_CHECKING:
    import httpx

    from fedcausal.transport.connection import Connection
    from fedcausal.transport.transfer import Transfer

# The name of an identity, replica, search or schedule. It is used in paths and as a file name.
Name = Annotated[str, Meta(pattern=r"^(?![.\s])(?![\s\S]*[\x00-\x1f\x7f/\\]).+$", max_length=100)]
_Position = Annotated[int, Meta(ge=0, le=1 << 53)]
_Lifetime = Annotated[float, Meta(ge=0, le=100 * 366 * 86400)]
_Signature = Annotated[str, Meta(pattern=r"^([0-9a-f]{2})*$", max_length=200)]
MAX_TEST_KEY_COUNT = 10_000

# On every response to a user: the base URLs of all members, separated by commas.
REPLICAS_HEADER = "Fedcausal-Replicas"

SearchState = Literal["queued", "running", "paused", "published", "failed", "cancelled"]
FINAL_SEARCH_STATES = ("published", "failed", "cancelled")
SiteStateName = Literal[
    "invited",
    "online",
    "offline",
    "not_approved",
    "no_export",
    "withdrawn",
    "revoked",
    "other_release",
    "other_study_file",
    "unconfirmed",
    "needs_recovery",
]


class _Request(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class SearchRequest(SearchSettings, frozen=True, omit_defaults=True):
    name: Annotated[str, Meta(pattern=r"^(?![\s\S]*[\x00-\x1f\x7f])", max_length=200)] = ""
    # Makes these the official settings. Otherwise a search with other settings runs as exploratory.
    changes_official: bool = False

    def get_settings(self) -> SearchSettings:
        return SearchSettings(**{field: getattr(self, field) for field in SearchSettings.__struct_fields__})


def build_search_request(
    settings: SearchSettings, name: str = "", changes_official: bool = False
) -> SearchRequest:
    fields = msgspec.to_builtins(settings) | {"name": name, "changes_official": changes_official}
    try:
        return msgspec.convert(fields, SearchRequest)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid search request: {error}") from error


class SearchStatus(msgspec.Struct, frozen=True, kw_only=True):
    search_id: str
    name: str = ""
    state: SearchState
    settings: SearchSettings
    submitted_by: str
    submitted_at: float
    finished_at: float | None = None
    progress: SearchProgress = SearchProgress()
    roster_version: str | None = None
    # Every roster version that the search has run under, oldest first.
    roster_versions: tuple[str, ...] = ()
    sites: tuple[str, ...] = ()
    excluded_sites: tuple[ExcludedSite, ...] = ()
    pause_reason: str = ""
    # Why the search failed.
    error: str = ""
    # Every replica holds the graph and all that it rests on.
    is_sealed: bool = False
    # The graph is, was or will be the official graph, unless that of a later search precedes it.
    replaces_official: bool = False
    # The graph is the official graph now.
    is_official: bool = False
    # An identity, or "schedule:NAME".
    cancelled_by: str = ""
    # For a scheduled search: the identity that had set the schedule, and may cancel the search.
    scheduled_by: str | UnsetType = UNSET


class OfficialSettings(msgspec.Struct, frozen=True):
    settings: SearchSettings
    # An identity, "upgrade", or the "schedule:NAME" or failed "search:ID" that undid a change.
    changed_by: str
    changed_at: float


class Quota(msgspec.Struct, frozen=True):
    remaining_rho: float
    total_rho: float


class SiteCost(msgspec.Struct, frozen=True):
    name: str
    # The most that the search charges any patient: the reserved price of the rounds that are not paid yet.
    planned_rho: float
    lifetime: Quota
    # Why a search in a population would exclude the site.
    exclusion: str = ""


class SearchEstimate(msgspec.Struct, frozen=True):
    # As the search would run.
    kind: SettingsKind
    # The fields in which the settings differ from the official ones.
    differences: tuple[str, ...]
    sites: tuple[SiteCost, ...]
    # All of the above, in sentences.
    summary: tuple[str, ...]


class CancelOutcome(SearchStatus, frozen=True, kw_only=True):
    # The search had been published or had failed.
    is_too_late: bool = False
    # The outcome as a sentence.
    detail: str = ""


class DeletionRequest(_Request, frozen=True):
    """Shows that the caller holds a complete copy. Only a published search needs it."""

    # `compute_evidence_digest` of a bundle without withheld sites.
    evidence_digest: str = ""
    # By roster version, the `total_count` of the copied tests. For each roster that no other graph keeps.
    test_counts: dict[str, int] = {}


class SearchListRequest(_Request, frozen=True, omit_defaults=True):
    # Counts the searches that match `state`.
    offset: _Position = 0
    limit: Annotated[int, Meta(ge=1, le=1000)] = 100
    state: SearchState | None = None
    # Without a quorum, list the replica's last official search and set STALE_HEADER.
    allow_stale: bool = False


class StatusRequest(_Request, frozen=True):
    # Respond as soon as the search is in a final state, or after this many seconds.
    wait: Annotated[float, Meta(ge=0, le=5)] = 0.0


class PublishedGraph(msgspec.Struct, frozen=True):
    search_id: str
    published_at: float
    # The replica could not reach a quorum, so a newer official graph may exist.
    possibly_not_latest: bool
    graph: GraphDocument


class TestRequest(_Request, frozen=True):
    keys: Annotated[tuple[TestKey, ...], Meta(max_length=MAX_TEST_KEY_COUNT)]
    thresholds: Thresholds = Thresholds()


class DecidedTest(msgspec.Struct, frozen=True):
    summary: TestSummary
    # The stored statistics, in hexadecimal. Every read of a key under a roster version gives the same.
    record: str


class TestPageRequest(_Request, frozen=True):
    offset: _Position = 0
    limit: Annotated[int, Meta(ge=1, le=MAX_TEST_KEY_COUNT)] = 1000


class TestPage(msgspec.Struct, frozen=True):
    """Tests in the order of their decision, summarized under the default thresholds."""

    total_count: int
    tests: tuple[DecidedTest, ...]


class PairRequest(_Request, frozen=True):
    x: str
    y: str


class CohortBudget(msgspec.Struct, frozen=True):
    cohort_id: str
    spent_rho: float


class SiteStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    state: SiteStateName
    # When the site last came online or went offline.
    changed_at: float | None = None
    # Of the export in service: the full export, and the sealed groups of additions.
    cohorts: tuple[Cohort, ...] = ()
    noisy_record_count: int | None = None
    waiting: WaitingRecords = WaitingRecords()
    lifetime_rho: float | None = None
    # The most that any one patient has been charged.
    spent_rho: float = 0.0
    budgets: tuple[CohortBudget, ...] = ()
    ledger_entry_count: int = 0
    # The cohorts that its offer signs, also those of the previous export. Empty before release 0.4.0.
    signed_cohort_ids: tuple[str, ...] = ()
    # Why the state is unconfirmed, other_release, other_study_file or needs_recovery, and what ends it.
    detail: str = ""


class Schedule(_Request, frozen=True):
    """Submits a search every day, with the id SCHEDULE-YYYY-MM-DD."""

    utc_time: Annotated[str, Meta(pattern=r"^([01][0-9]|2[0-3]):[0-5][0-9]$", max_length=5)]
    settings: SearchSettings = SearchSettings()


class ScheduleRequest(Schedule, frozen=True, omit_defaults=True):
    # Makes these the official settings. Otherwise an official schedule with other settings is refused.
    changes_official: bool = False


class Member(msgspec.Struct, frozen=True):
    replica_id: str
    url: str
    peer_address: str
    is_reachable: bool
    # Where it serves browsers with the institution's certificate, if it does.
    web_url: str = ""


class ClusterStatus(msgspec.Struct, frozen=True, kw_only=True):
    """As the responding replica sees it. Served without a quorum too."""

    cluster_id: str
    replica_id: str
    role: str
    leader_id: str | None
    applied_slot: int
    members: tuple[Member, ...]
    is_degraded: bool
    # The cause of `is_degraded`.
    detail: str
    unsealed_searches: tuple[str, ...]
    # Former members that were removed without a quorum.
    forced_removals: tuple[str, ...]
    # The responding replica's workers that stalled or failed in the last 15 minutes.
    worker_faults: tuple[str, ...] = ()
    # Of each compute machine that this replica can use, by its name.
    compute_slots: dict[str, int] = {}
    # Members with a slow disk or link, or that lag behind the leader. `detail` names the cause.
    slow_replicas: tuple[str, ...] = ()
    # All former members since the last restore. A new credential refuses their certificates.
    removed_replicas: tuple[str, ...] = ()
    # 0 until the first restore, and greater after each. The replicas' certificates hold it.
    generation: int = 0
    # What a rollback has lost, until the operator accepts it.
    lost_writes: str = ""
    # From state format 7.
    accepts_token_proofs: bool = False


class Health(msgspec.Struct, frozen=True):
    replica_id: str
    role: str
    has_quorum: bool
    is_degraded: bool
    # The newest format of the replicated state that the replica's release can apply.
    state_format_version: int = 1
    slow_replicas: tuple[str, ...] = ()
    # Set from the detection of a rollback until the operator accepts it.
    rollback_id: str = ""
    # See `Member`.
    web_url: str = ""


class IdentityStatus(msgspec.Struct, frozen=True):
    name: str
    role: Role
    is_revoked: bool
    # By a restore, until an admin reinstates the token.
    is_suspended: bool = False
    expires_at: float | None = None


class TokenRequest(_Request, frozen=True):
    """The caller creates the token and sends its hash, so a retry is safe and no replica sees it."""

    token_hash: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]


class RotationRequest(TokenRequest, frozen=True, omit_defaults=True):
    # Seconds until the token expires, or 0 for never. None repeats the lifetime of the previous token.
    lifetime: _Lifetime | None = None


class InviteRequest(TokenRequest, frozen=True, omit_defaults=True):
    role: Role
    # Seconds until the token expires, or 0 for never.
    lifetime: _Lifetime = 0.0


class MemberRequest(_Request, frozen=True):
    url: Annotated[str, Meta(pattern=r"^(?![\s\S]*\s)https://[!-.0-~]+$", max_length=300)]
    peer_address: Annotated[str, Meta(max_length=300)]
    # The member to remove in the same step.
    replaces: Name | None = None


class ForcedRemovalRequest(_Request, frozen=True):
    replica_ids: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=4)]
    # From the cluster status of the replica that receives the request. It is refused once the log advances.
    applied_slot: _Position = 0
    # By the cluster's authority, in hexadecimal. Without a quorum, a token may be revoked unnoticed.
    signature: _Signature = ""

    def encode_statement(self, replica_id: str) -> bytes:
        """Return what the authority signs for the receiving replica `replica_id`."""
        return msgspec.json.encode(["forced removal", replica_id, self.applied_slot, self.replica_ids])


class RollbackAcceptance(TokenRequest, frozen=True):
    # This admin is valid afterwards, with `token_hash`.
    admin_name: Name
    # From `Health`.
    rollback_id: Annotated[str, Meta(min_length=1, max_length=100)]
    # Otherwise every other token is suspended, as by a restore.
    keeps_tokens: bool = False
    # By the cluster's authority, in hexadecimal.
    signature: _Signature = ""

    def encode_statement(self) -> bytes:
        """Return what the authority signs."""
        fields = self.rollback_id, self.admin_name, self.token_hash, self.keeps_tokens
        return msgspec.json.encode(["accepted rollback", *fields])


class LedgerRequest(_Request, frozen=True):
    # The page starts with the entry after this sequence number.
    after: _Position = 0


RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")


@dataclass(frozen=True)
class Endpoint(Generic[RequestT, ResponseT]):
    method: str
    path: str
    summary: str
    request_type: Any
    # `bytes` is a download.
    response_type: Any
    # The least role that may call it: see `includes_role`. None needs no credential.
    role: Role | None

    def call(
        self, connection: "Connection", request: RequestT | None = None, timeout: float = 30.0, **path: str
    ) -> ResponseT:
        """Send the request, with the path parameters in `path`, and decode the response."""
        return self.decode_response(self.send_request(connection, request, timeout, "", None, **path))

    def send_request(
        self,
        connection: "Connection",
        request: RequestT | None,
        timeout: float,
        entity_tag: str = "",
        transfer: "Transfer | None" = None,
        **path: str,
    ) -> "httpx.Response":
        segments = {key: quote(check_name(value), safe="") for key, value in path.items()}
        is_query = self.method == "GET"
        return connection.send_request(
            self.method,
            self.path.format(**segments),
            content=None if is_query or request is None else msgspec.json.encode(request),
            params=msgspec.to_builtins(request) if is_query else None,
            response_timeout=timeout,
            entity_tag=entity_tag,
            transfer=transfer,
        )

    def decode_response(self, response: "httpx.Response") -> ResponseT:
        if self.response_type is bytes:
            return response.content  # type: ignore[return-value]
        return msgspec.json.decode(response.content or b"null", type=self.response_type)


def check_name(name: str) -> str:
    try:
        return msgspec.convert(name, Name)
    except msgspec.ValidationError:
        raise InputError(
            f"name {name[:120]!r} must have 1 to 100 characters, no slash, backslash or control character, "
            "and no leading dot or space"
        ) from None


# In a /v1/graphs path, this `search_id` selects the latest official graph.
LATEST = "latest"

SUBMIT_SEARCH: Endpoint[SearchSettings, SearchStatus] = Endpoint(
    "PUT",
    "/v1/searches/{search_id}",
    "Submit a search under a new id",
    SearchRequest,
    SearchStatus,
    "analyst",
)
ESTIMATE_SEARCH: Endpoint[SearchSettings, SearchEstimate] = Endpoint(
    "POST",
    "/v1/search-estimates",
    "Get a search's cost and the budgets",
    SearchRequest,
    SearchEstimate,
    "analyst",
)
LIST_OFFICIAL_SETTINGS: Endpoint[None, list[OfficialSettings]] = Endpoint(
    "GET",
    "/v1/official-settings",
    "List the official settings, newest first",
    None,
    list[OfficialSettings],
    "viewer",
)
LIST_SEARCHES: Endpoint[SearchListRequest, list[SearchStatus]] = Endpoint(
    "GET", "/v1/searches", "List searches, newest first", SearchListRequest, list[SearchStatus], "viewer"
)
GET_SEARCH: Endpoint[StatusRequest, SearchStatus] = Endpoint(
    "GET", "/v1/searches/{search_id}", "Get a search's status", StatusRequest, SearchStatus, "viewer"
)
CANCEL_SEARCH: Endpoint[None, CancelOutcome] = Endpoint(
    "POST",
    "/v1/searches/{search_id}/cancel",
    "Cancel a search unless it has finished",
    None,
    CancelOutcome,
    "analyst",
)
DELETE_SEARCH: Endpoint[DeletionRequest, None] = Endpoint(
    "DELETE", "/v1/searches/{search_id}", "Delete a finished search", DeletionRequest, None, "admin"
)
GET_GRAPH: Endpoint[None, PublishedGraph] = Endpoint(
    "GET", "/v1/graphs/{search_id}", "Get a published graph, or 'latest'", None, PublishedGraph, "viewer"
)
GET_GRAPH_ROSTER: Endpoint[None, Roster] = Endpoint(
    "GET", "/v1/graphs/{search_id}/roster", "Get a published graph's roster", None, Roster, "viewer"
)
GET_EVIDENCE_BUNDLE: Endpoint[None, bytes] = Endpoint(
    "GET", "/v1/graphs/{search_id}/evidence.zip", "Download a graph's evidence bundle", None, bytes, "viewer"
)
GET_VERIFIER_FILE: Endpoint[None, bytes] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/verifier/{file_name}",
    "Download a file that the bundle's manifest names as its verifier",
    None,
    bytes,
    "viewer",
)
GET_ROSTER: Endpoint[None, Roster] = Endpoint(
    "GET", "/v1/rosters/{roster_version}", "Get a roster", None, Roster, "viewer"
)
LIST_TESTS: Endpoint[TestPageRequest, TestPage] = Endpoint(
    "GET",
    "/v1/rosters/{roster_version}/tests",
    "List a roster's decided tests",
    TestPageRequest,
    TestPage,
    "viewer",
)
FIND_TESTS: Endpoint[TestRequest, list[DecidedTest | None]] = Endpoint(
    "POST",
    "/v1/rosters/{roster_version}/tests/find",
    "Read tests by key; null means undecided",
    TestRequest,
    list[DecidedTest | None],
    "viewer",
)
DECIDE_TESTS: Endpoint[TestRequest, list[DecidedTest]] = Endpoint(
    "POST",
    "/v1/rosters/{roster_version}/tests/decide",
    "Decide ad-hoc tests from stored answers, at no cost in budget",
    TestRequest,
    list[DecidedTest],
    "analyst",
)
GET_DICTIONARY: Endpoint[None, Dictionary] = Endpoint(
    "GET", "/v1/dictionary", "Get the variable dictionary", None, Dictionary, "viewer"
)
SET_DICTIONARY: Endpoint[Dictionary, None] = Endpoint(
    "PUT", "/v1/dictionary", "Replace the dictionary for later searches", Dictionary, None, "admin"
)
LIST_SITES: Endpoint[None, list[SiteStatus]] = Endpoint(
    "GET", "/v1/sites", "List sites with health and budgets", None, list[SiteStatus], "monitor"
)
GET_SITE_LEDGER: Endpoint[LedgerRequest, LedgerPage] = Endpoint(
    "GET",
    "/v1/sites/{name}/ledger",
    "Get a page of a site's signed ledger",
    LedgerRequest,
    LedgerPage,
    "viewer",
)
LIST_SCHEDULES: Endpoint[None, dict[str, Schedule]] = Endpoint(
    "GET", "/v1/schedules", "List the daily searches", None, dict[str, Schedule], "viewer"
)
SET_SCHEDULE: Endpoint[Schedule, None] = Endpoint(
    "PUT", "/v1/schedules/{name}", "Create or replace a daily search", ScheduleRequest, None, "analyst"
)
DELETE_SCHEDULE: Endpoint[None, None] = Endpoint(
    "DELETE", "/v1/schedules/{name}", "Delete a daily search", None, None, "analyst"
)
GET_CLUSTER: Endpoint[None, ClusterStatus] = Endpoint(
    "GET", "/v1/cluster", "Get the cluster's status", None, ClusterStatus, "monitor"
)
GET_LINK_PROBE: Endpoint[None, bytes] = Endpoint(
    "GET", "/v1/cluster/link-probe", "Download filler, to time this replica's link", None, bytes, "monitor"
)
ADD_MEMBER: Endpoint[MemberRequest, None] = Endpoint(
    "PUT", "/v1/cluster/members/{replica_id}", "Add a running, empty replica", MemberRequest, None, "admin"
)
REMOVE_MEMBER: Endpoint[None, None] = Endpoint(
    "DELETE", "/v1/cluster/members/{replica_id}", "Remove a replica", None, None, "admin"
)
FORCE_REMOVAL: Endpoint[ForcedRemovalRequest, None] = Endpoint(
    "POST",
    "/v1/cluster/forced-removals",
    "Remove lost replicas without a quorum",
    ForcedRemovalRequest,
    None,
    "admin",
)
REPORT_POSITION: Endpoint[WitnessReport, WitnessReportOutcome] = Endpoint(
    "POST",
    REPORT_PATH,
    "Report a signed position that the log lacks",
    WitnessReport,
    WitnessReportOutcome,
    None,
)
ACCEPT_ROLLBACK: Endpoint[RollbackAcceptance, None] = Endpoint(
    "POST",
    "/v1/cluster/accepted-rollbacks",
    "Continue without the lost writes",
    RollbackAcceptance,
    None,
    None,
)
GET_STATE: Endpoint[None, bytes] = Endpoint(
    "GET", "/v1/cluster/state", "Download the replicated state, for a backup", None, bytes, "admin"
)
GET_SEGMENT: Endpoint[None, bytes] = Endpoint(
    "GET", "/v1/cluster/segments/{digest}", "Download a segment, for a backup", None, bytes, "admin"
)
GET_IDENTITY: Endpoint[None, IdentityStatus] = Endpoint(
    "GET", "/v1/identity", "Get the caller's identity", None, IdentityStatus, "monitor"
)
LIST_IDENTITIES: Endpoint[None, list[IdentityStatus]] = Endpoint(
    "GET", "/v1/identities", "List identities", None, list[IdentityStatus], "auditor"
)
INVITE_IDENTITY: Endpoint[InviteRequest, None] = Endpoint(
    "PUT", "/v1/identities/{name}", "Create an identity", InviteRequest, None, "admin"
)
ROTATE_TOKEN: Endpoint[TokenRequest, None] = Endpoint(
    "PUT", "/v1/identities/{name}/token", "Replace an identity's token", RotationRequest, None, "admin"
)
REVOKE_IDENTITY: Endpoint[None, None] = Endpoint(
    "DELETE", "/v1/identities/{name}/token", "Revoke an identity's token", None, None, "admin"
)
REINSTATE_IDENTITY: Endpoint[None, None] = Endpoint(
    "POST", "/v1/identities/{name}/reinstate", "Accept a token that a restore suspended", None, None, "admin"
)
CONFIRM_CONSENT: Endpoint[None, None] = Endpoint(
    "POST",
    "/v1/sites/{name}/confirm-consent",
    "After a restore, confirm the backup's consent of a site that has left",
    None,
    None,
    "admin",
)
GET_HEALTH: Endpoint[None, Health] = Endpoint(
    "GET", "/health", "Check that the replica is running", None, Health, None
)
GET_METRICS: Endpoint[None, bytes] = Endpoint(
    "GET", "/metrics", "Get Prometheus metrics", None, bytes, "monitor"
)
