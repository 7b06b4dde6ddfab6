"""The protocol between a site and the coordinator.

The site sends every request, with its bearer token, which alone determines the site's name. Bodies are
MessagePack. Every request is idempotent. Any replica serves a GET; a follower answers the rest with 503.

    GET  LEADER_PATH?known_url=URL           -> LeaderReport
    GET  STUDY_PATH                          -> Study
    PUT  OFFER_PATH    OrderedOffer          -> 204 once committed, or 409
    GET  CONSENT_PATH                        -> Consent (a linearizable read)
    GET  HISTORY_PATH?known_digest=DIGEST    -> HistoryPage (a linearizable read), or 404 before format 7
    PUT  HISTORY_PATH  HistoryUpdate         -> 204 once committed, or 409
    GET  LEDGER_PATH?after=SEQUENCE_NUMBER   -> LedgerPage (a linearizable read)
    POST LEDGER_PATH   SignedLedgerEntry     -> 204 once committed, or 409
    POST WORK_PATH     WorkPoll              -> WorkUpdate
    POST ANSWERS_PATH  Submission            -> 204 once the answers are committed
    POST PAID_ANSWER_PATH  PaidAnswerRequest -> PaidAnswer

A large body is sent in chunks, each to the usual path with an UploadChunk as its query string. The response
is 202 with an UploadReceipt until the leader has the whole body, and then the usual one.
"""

from datetime import date
from functools import lru_cache
from typing import Annotated, Literal, TypeVar, cast

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from fedcausal.api.query_expansion import check_query_expansion
from fedcausal.protocol.answers import SignedAnswer, _RawAnswer
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import check_format_version, compute_digest, encode_canonical
from fedcausal.protocol.epochs import Price, Purpose
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.extraction import find_study_mismatch
from fedcausal.protocol.population import MAX_APPROVED_POPULATION_COUNT, Population
from fedcausal.protocol.queries import Query
from fedcausal.protocol.roster import ANSWER_CODE_VERSION, Cohort
from fedcausal.transport.credentials import verify_signature

LEADER_PATH = "/v1/site/leader"
STUDY_PATH = "/v1/site/study"
OFFER_PATH = "/v1/site/offer"
CONSENT_PATH = "/v1/site/consent"
HISTORY_PATH = "/v1/site/history"
LEDGER_PATH = "/v1/site/ledger"
WORK_PATH = "/v1/site/work"
ANSWERS_PATH = "/v1/site/answers"
PAID_ANSWER_PATH = "/v1/site/paid-answer"
CONTENT_TYPE = "application/msgpack"

# Versions 1 and 2 precede epochs: their charges have only a rho. Releases without epochs refuse this one.
ENTRY_FORMAT_VERSION = 3

# Limits on request bodies.
MAX_OFFER_BYTES = 32 << 20
# It holds a dictionary of 16 MiB that does not compress, and must fit in a response that a site accepts.
MAX_HISTORY_BYTES = 23 << 20
MAX_LEDGER_ENTRY_BYTES = 4 << 20
MAX_POLL_BYTES = 1 << 20
MAX_SUBMISSION_BYTES = 512 << 20
# A ledger page, and a submission, end with the first item that takes them past this size.
TARGET_PAGE_BYTES = 8 << 20

# Of one export. A cohort of additions grows it by a sixteenth, or ends an epoch, so 401 is out of reach.
MAX_COHORT_COUNT = 401
MAX_BATCH_QUERY_COUNT = 16_384
MAX_ENTRY_CHARGE_COUNT = 16_384
MAX_REFUSAL_DETAIL_LENGTH = 1000
# The most batches that a site holds at once. The coordinator keeps the rest for later polls.
MAX_HELD_BATCH_COUNT = 4096
# Of one encoded batch. An update ends with the first batch that takes it past this size.
MAX_BATCH_BYTES = 8 << 20

# The coordinator answers a poll within this many seconds, so a site detects a paused leader quickly.
POLL_DURATION = 1.0
# The leader of many sites asks for longer polls, up to this. See `WorkUpdate.poll_duration`.
MAX_POLL_DURATION = 2.5
# A site that is asked for longer polls doubles each timeout that expires, up to this many seconds.
MAX_EXTENDED_TIMEOUT = 30.0
# A replica holds a request for LEADER_PATH for at most this many seconds.
LEADER_WATCH_DURATION = 20.0

# "no_export" is an approved site whose export waits for its period, or was retracted.
OfferStatus = Literal["approved", "not_approved", "withdrawn", "no_export"]
RefusalReason = Literal[
    "too_few_records",
    "over_budget",
    "withdrawn",
    "not_approved",
    "no_export",
    "unknown_cohort",
    "invalid_query",
    "site_error",
    # The site repeats paid answers, but charges nothing until its steward confirms what it has spent.
    "spending_unconfirmed",
]
# Why a site whose steward has approved the study releases nothing.
RecoveryReason = Literal["missing_records", "conflict", "spending_unconfirmed"]
RECOVERY_DETAILS: dict[RecoveryReason, str] = {
    "missing_records": "the site's directory lacks records that its steward has frozen, as after the restore "
    "of a backup; the steward runs `fedcausal site recover`",
    "conflict": "a command in an outdated copy of the site's directory conflicts with one that the copy "
    "lacked; the steward runs `fedcausal site recover`",
    "spending_unconfirmed": "the site was restored without its checkpoint, so it cannot prove what it has "
    "spent; the steward runs `fedcausal site confirm-spending`",
}

_Identifier = Annotated[str, Meta(min_length=1, max_length=128)]
_Bytes32 = Annotated[bytes, Meta(min_length=32, max_length=32)]
_Cost = Annotated[float, Meta(ge=0, le=1e9)]
_Epoch = Annotated[int, Meta(ge=0, lt=40_000)]
_SnapshotIndex = Annotated[int, Meta(ge=0, le=1 << 53)]


class LeaderWatch(msgspec.Struct, frozen=True):
    # The `url` of this replica's previous report.
    known_url: str = ""


class LeaderReport(msgspec.Struct, frozen=True):
    """Returned as soon as `url` differs from `known_url`, or else after LEADER_WATCH_DURATION."""

    # The leader's base URL as far as the replica knows, or "".
    url: Annotated[str, Meta(max_length=300)]


class UploadChunk(msgspec.Struct, frozen=True):
    # Both describe the whole body.
    digest: Annotated[str, Meta(max_length=64)]
    size: Annotated[int, Meta(ge=1)]
    # Of the chunk's first byte.
    offset: Annotated[int, Meta(ge=0)]


class UploadReceipt(msgspec.Struct, frozen=True):
    # The next chunk starts here. It can be past the last chunk after a retry, or 0 at a new leader.
    received_byte_count: Annotated[int, Meta(ge=0)]


class Study(msgspec.Struct, frozen=True):
    dictionary: Dictionary
    # Every defined population, for the steward to choose from.
    populations: tuple[Population, ...] = ()
    # The official graph has other definitions, which searches use until a quorum has exports for these.
    has_earlier_dictionary: bool = False


class OfferedExport(msgspec.Struct, frozen=True):
    # Mutually disjoint, with the full export first. Each noise plan has the price of its cohort.
    cohorts: Annotated[tuple[Cohort, ...], Meta(min_length=1, max_length=MAX_COHORT_COUNT)]
    # `select_definitions` of the cohorts' variables: all of the dictionary that their answers depend on.
    definitions: Dictionary
    # Of the newest cohort. No record that was added later counts yet.
    sealed_on: date

    @property
    def first_cohort_id(self) -> str:
        return self.cohorts[0].cohort_id

    @property
    def variables(self) -> tuple[Variable, ...]:
        return self.definitions.variables

    def is_defined_by(self, dictionary: Dictionary) -> bool:
        if any(find_study_mismatch(dictionary.study_digest, item.extraction) for item in self.cohorts):
            return False
        return _has_definitions(dictionary, self.definitions)


# A search checks every site's exports at each of its steps.
@lru_cache(2048)
def _has_definitions(dictionary: Dictionary, definitions: Dictionary) -> bool:
    names = definitions.names
    return set(names).issubset(dictionary.names) and dictionary.select_definitions(names) == definitions


class OfferedPopulation(msgspec.Struct, frozen=True):
    # Its `definitions` have the population. It has one cohort for each of the export in service.
    export: OfferedExport
    # Why the site would refuse its first query as "over_budget". Empty if the budget has room.
    exceeded_limit: str = ""

    @property
    def name(self) -> str:
        population = self.export.definitions.population
        return population.name if population else ""


class Offer(msgspec.Struct, frozen=True):
    """Replaces the site's previous offer. Only an "approved" offer has cohorts.

    It says nothing about additions that are not sealed yet.
    """

    # Pinned by the first offer under each token: another key gets 403 until a new invitation is issued.
    # Cohort ids depend on the same secret as the key, so each cohort's answers have one key.
    public_key: _Bytes32
    status: OfferStatus
    # Of the export in service, as in OfferedExport.
    # A cohort that is refused as too_few_records is left out, and the rest are used.
    cohorts: Annotated[tuple[Cohort, ...], Meta(max_length=MAX_COHORT_COUNT)]
    # `compute_dictionary_digest` of the dictionary that the cohorts were frozen and approved under.
    dictionary_digest: str
    allows_evidence_bundles: bool
    # The remaining budget is this value minus `spent_rho` of the last ledger entry.
    lifetime_rho: _Cost
    # The site's ANSWER_CODE_VERSION. The default is that of the release which did not send it.
    answer_code_version: int = 1
    # By cohort id: `sign_cohort` of each answerable cohort. Empty from an earlier release.
    cohort_signatures: Annotated[
        dict[_Identifier, Annotated[bytes, Meta(max_length=64)]],
        Meta(max_length=(2 + MAX_APPROVED_POPULATION_COUNT) * MAX_COHORT_COUNT),
    ] = {}
    # Of `cohorts`, by the noisy counts of the schedule round. 0 if it is below their gate.
    # The quorum needs it if the site fails before it answers a new cohort's CountQuery.
    noisy_record_count: Annotated[int, Meta(ge=0, le=10**11)] = 0
    # Only with the status "not_approved". A process with "missing_records" does not poll. The leader ignores
    # its offer while another process of the site does, because that one has the records.
    recovery_reason: RecoveryReason | None = None
    # Of the export in service, as in OfferedExport. `sealed_on` is None in an offer from before epochs.
    definitions: Dictionary = Dictionary(())
    sealed_on: date | None = None
    # It repeats its paid answers, and gives no others. A roster has at most one of a site's exports.
    previous_export: OfferedExport | None = None
    # `compute_dictionary_digest` of each dictionary whose definitions the steward has approved.
    dictionary_digests: Annotated[tuple[_Identifier, ...], Meta(max_length=10_000)] = ()
    # From this epoch the calendar includes a refresh. None if it has no further period.
    refresh_epoch: _Epoch | None = None
    # A newer full export is frozen, and not yet in service.
    has_waiting_refresh: bool = False
    # The site serves one run of local files, whose graph states no date.
    is_one_off: bool = False
    # For all fits on the exports of one year, and the most that further fits on `cohorts` may cost.
    fit_allowance: Price = Price(0.0, 0.0)
    fit_remaining: Price = Price(0.0, 0.0)
    # Those that the steward has approved, and whose variables the export in service has.
    populations: Annotated[tuple[OfferedPopulation, ...], Meta(max_length=MAX_APPROVED_POPULATION_COUNT)] = ()
    # The site's release accepts `FamilyQuery.max_record_count`.
    can_sample: bool = False
    # Only with the status "not_approved": a steward's command sent this for a site that has an approval.
    awaits_service: bool = False

    @property
    def exports(self) -> tuple[OfferedExport, ...]:
        """The export in service, and then the previous one."""
        if not self.cohorts or self.sealed_on is None:
            return ()
        current = OfferedExport(self.cohorts, self.definitions, self.sealed_on)
        return (current, self.previous_export) if self.previous_export else (current,)

    @property
    def release_mismatch(self) -> str:
        """Why only another release of the coordinator could use this offer, or the empty string."""
        if self.answer_code_version != ANSWER_CODE_VERSION:
            return describe_version_mismatch(self.answer_code_version, ANSWER_CODE_VERSION)
        if self.status == "approved" and not self.exports:
            return "the site made its offer before all replicas were upgraded, and has yet to repeat it"
        return ""

    @property
    def cohorts_in_service(self) -> tuple[Cohort, ...]:
        """Those of the export in service, and of its populations."""
        return (*self.cohorts, *(cohort for item in self.populations for cohort in item.export.cohorts))

    @property
    def answerable_cohorts(self) -> tuple[Cohort, ...]:
        return (*self.cohorts_in_service, *(self.previous_export.cohorts if self.previous_export else ()))

    @property
    def answerable_ids(self) -> tuple[str, ...]:
        return tuple(cohort.cohort_id for cohort in self.answerable_cohorts)

    def select_population(self, name: str) -> "Offer":
        """Return the offer as if the population were the site's only export.

        The empty name selects all records. A population that is not offered has no cohorts.
        """
        if not name:
            return self
        selected = tuple(item for item in self.populations if item.name == name)[:1]
        return replace(
            self,
            cohorts=selected[0].export.cohorts if selected else (),
            definitions=selected[0].export.definitions if selected else Dictionary(()),
            noisy_record_count=0,
            previous_export=None,
            refresh_epoch=None,
            populations=(),
        )


class OrderedOffer(Offer, frozen=True):
    """A compare-and-swap on the stored offer, so that a delayed request cannot replace a later decision.

    A site reads `LedgerPage.offer_tag` first and the steward's decision second. The order thus needs no
    state and no clock at the site.
    """

    # None from a release without this field. Once the site has sent a tag, that can only withdraw.
    expected_tag: Annotated[str, Meta(max_length=64)] | None = None
    # No request with another offer can be in flight, so an equal stored offer may keep its tag.
    is_repeat: bool = True
    # Only from a site that knows its ledger to be complete. It confirms an equal restored copy.
    ledger_head_digest: Annotated[str, Meta(max_length=64)] | None = None
    # Of the stored history, all of whose commands the offer follows. Any other digest gets 409.
    # None from a release without a history. Once the site has stored one, that can only withdraw.
    history_digest: Annotated[str, Meta(max_length=64)] | None = None
    # The stored offer stays. A site's first approved offer follows charges, which need a pinned key.
    only_pins_key: bool = False

    def get_offer(self) -> Offer:
        return Offer(**{name: getattr(self, name) for name in Offer.__struct_fields__})


class SealedHistory(msgspec.Struct, frozen=True):
    """The steward's commands and the manifest of the site's cohorts. Only the site can decrypt them."""

    content: bytes
    public_key: _Bytes32
    # Of `encode_signed_history(content)`.
    signature: Annotated[bytes, Meta(min_length=64, max_length=64)]

    @property
    def digest(self) -> str:
        return compute_digest(encode_message(self))


class HistoryUpdate(msgspec.Struct, frozen=True):
    """A compare-and-swap on the stored history, so that a copy of the site overwrites no other's command."""

    history: SealedHistory
    expected_digest: Annotated[str, Meta(max_length=64)]


class HistoryRequest(msgspec.Struct, frozen=True):
    known_digest: Annotated[str, Meta(max_length=64)] = ""


class HistoryPage(msgspec.Struct, frozen=True):
    # Empty if the site has stored no history.
    digest: Annotated[str, Meta(max_length=64)]
    # None if `digest` is empty or the request's `known_digest`.
    history: SealedHistory | None


class Selection(msgspec.Struct, frozen=True):
    """The records of `population` in the cohorts that are charged under the snapshot index `source_index`."""

    source_index: _SnapshotIndex
    population: Population


# Without `omit_defaults`, a new field would change the ids of the cohorts of additions.
class Reservation(msgspec.Struct, frozen=True, omit_defaults=True):
    """The price that an export was put into service at. Each of its disjoint cohorts may use all of it."""

    snapshot_index: _SnapshotIndex
    study: _Identifier
    # Every release of the export counts against this epoch's floor, whenever it is requested.
    epoch: _Epoch
    price: Price
    # Only for a population, which has the epoch of its source.
    selection: Selection | None = None

    def __post_init__(self) -> None:
        if not (0 <= self.price.rho <= 1e9 and 0 <= self.price.floor_share <= 1):
            raise ValueError(
                f"a reservation needs 0 <= rho <= 1e9 and 0 <= floor_share <= 1, not {self.price}"
            )


# "size" is the noisy count that selects the default calendar, and "legacy" any charge before epochs.
ChargePurpose = Purpose | Literal["size", "legacy"]


class Charge(msgspec.Struct, frozen=True, array_like=True):
    cohort_id: _Identifier
    query_id: _Identifier
    rho: _Cost
    delta: _Cost
    # `compute_answer_commitment`. It reveals nothing about an answer whose charge is never committed.
    commitment: _Bytes32
    purpose: ChargePurpose = "legacy"
    floor_share: _Cost = 0.0


class Requester(msgspec.Struct, frozen=True):
    """Who first asked for a batch, as the leader states it."""

    kind: Literal["search", "fit"]
    # Of the search or fit.
    request_id: _Identifier
    # An identity, or "schedule:NAME" followed by the identity that set the schedule.
    submitted_by: Annotated[str, Meta(max_length=400)]


class LedgerEntry(msgspec.Struct, frozen=True):
    site: _Identifier
    # The first entry has number 1, and "" as `previous_digest`.
    sequence_number: Annotated[int, Meta(ge=1, le=1 << 53)]
    previous_digest: Annotated[str, Meta(max_length=64)]
    # Unix time in seconds, by the site's clock.
    created_at: Annotated[int, Meta(ge=0, le=1 << 37)]
    # Cohorts that are charged under one index are mutually disjoint.
    snapshot_index: _SnapshotIndex
    charges: Annotated[tuple[Charge, ...], Meta(max_length=MAX_ENTRY_CHARGE_COUNT)]
    # The most that any one patient has been charged, including this entry. For display only.
    spent_rho: _Cost
    format_version: int = ENTRY_FORMAT_VERSION
    # Of all `charges`. None if their purpose is "size" or "legacy".
    reservation: Reservation | None = None
    # Only in version 2, whose charged cohort is a pool: the frozen cohorts that each pay the charges.
    member_ids: Annotated[tuple[_Identifier, ...], Meta(max_length=MAX_COHORT_COUNT)] = ()
    # Unset if the site charged for its own offer, and before release 0.9.0.
    requester: Requester | msgspec.UnsetType = msgspec.UNSET


class SignedLedgerEntry(msgspec.Struct, frozen=True):
    """Appended only if it extends the chain head and `public_key` is the pinned key.

    An entry whose digest is already in the chain gets 204. Any other entry gets 409.
    """

    # `encode_message` of a LedgerEntry.
    content: bytes
    public_key: _Bytes32
    # Of `encode_signed_entry(content)`.
    signature: Annotated[bytes, Meta(min_length=64, max_length=64)]

    @property
    def digest(self) -> str:
        return compute_digest(self.content)


class EndorsedLedgerEntry(SignedLedgerEntry, frozen=True):
    """An entry under any key, which the pinned key vouches for.

    A site that replaced its secret resends its earlier entries this way.
    """

    # The pinned key's signature of `encode_endorsement(digest)`. Not needed if `public_key` is that key.
    endorsement: Annotated[bytes, Meta(max_length=64)] = b""


class Consent(msgspec.Struct, frozen=True):
    """What the site's stored offer permits."""

    variable_names: tuple[str, ...] = ()
    allows_evidence_bundles: bool = False
    population_names: tuple[str, ...] = ()
    # `Offer.answerable_ids`. None from a release before 0.11.0, as is `study_names`.
    cohort_ids: tuple[str, ...] | None = None
    # All of which the site is a member.
    study_names: tuple[str, ...] | None = None


class LedgerPage(msgspec.Struct, frozen=True):
    # Consecutive, from sequence number `after` + 1.
    entries: tuple[SignedLedgerEntry, ...]
    # 0 and "" for an empty ledger.
    head_sequence_number: int
    head_digest: str
    # The ledger is from a backup, and the site has not confirmed since that it lacks no later entry.
    may_be_incomplete: bool = False
    # Only at LEDGER_PATH. It changes with each committed offer, and at a restore.
    offer_tag: str = ""
    # Only at LEDGER_PATH: the newest that the replica accepts. Releases without epochs do not state it.
    entry_format_version: int = 0


class WorkPoll(msgspec.Struct, frozen=True):
    """Sent continuously, also during a long pass over the records."""

    held_batch_ids: Annotated[tuple[_Identifier, ...], Meta(max_length=MAX_HELD_BATCH_COUNT)]
    # Changes from one poll to the next while the site is making progress on held batches.
    progress_count: int
    # Random for each start of the site, which resets `progress_count`. Empty before release 0.5.0.
    boot_id: Annotated[str, Meta(max_length=64)] = ""
    # As in OrderedOffer. With another digest than the stored one, the poll gets `needs_offer` and no work.
    history_digest: Annotated[str, Meta(max_length=64)] | None = None
    # Shows only that the site is connected, while it is too busy to poll. The update is empty.
    is_heartbeat: bool = False
    # False before release 0.9.0. The silence of such a site does not show that it is offline.
    sends_heartbeats: bool = False
    # The leader may hold the poll for this many seconds.
    duration: Annotated[float, Meta(ge=POLL_DURATION)] = POLL_DURATION


class WorkBatch(msgspec.Struct, frozen=True):
    """Queries that the site charges for together, or refuses together."""

    # Chosen by the coordinator. A hash of the batch as first issued lets a pass survive a failover.
    batch_id: _Identifier
    cohort_id: _Identifier
    # Only those whose answers the coordinator still lacks.
    queries: Annotated[tuple[Query, ...], Meta(max_length=MAX_BATCH_QUERY_COUNT)]
    # The leader's ANSWER_CODE_VERSION. A site of another version refuses the batch without a charge.
    answer_code_version: int = 1
    # For the site's ledger.
    requester: Requester | None = None


class WorkUpdate(msgspec.Struct, frozen=True):
    """Returned as soon as either field is not empty, or else after the poll's duration."""

    # Incomplete batches that are not in `held_batch_ids`.
    batches: Annotated[tuple[WorkBatch, ...], Meta(max_length=MAX_HELD_BATCH_COUNT)] = ()
    # Held batches that are complete, refused, cancelled or unknown to this leader.
    dropped_batch_ids: tuple[str, ...] = ()
    # The stored offer is from a backup, or has another answer version: send the ledger and offer again.
    needs_offer: bool = False
    # The site's studies. It may be empty for a site that has only the default one.
    study_names: tuple[str, ...] = ()
    # For the site's next poll.
    poll_duration: float = POLL_DURATION


class ChargedAnswer(msgspec.Struct, frozen=True):
    """Accepted only if the signature is valid and the committed ledger has a matching charge."""

    answer: SignedAnswer
    salt: _Bytes32


class Refusal(msgspec.Struct, frozen=True):
    """Ends a batch. too_few_records is final for the cohort; the steward can change the other causes."""

    batch_id: _Identifier
    reason: RefusalReason
    # Never depends on records.
    detail: Annotated[str, Meta(max_length=MAX_REFUSAL_DETAIL_LENGTH)] = ""


class Submission(msgspec.Struct, frozen=True):
    """A batch's answers may span several submissions. An answer that no run waits for is still valid."""

    answers: Annotated[tuple[ChargedAnswer, ...], Meta(max_length=MAX_BATCH_QUERY_COUNT)] = ()
    refusals: Annotated[tuple[Refusal, ...], Meta(max_length=MAX_HELD_BATCH_COUNT)] = ()


class PaidAnswerRequest(msgspec.Struct, frozen=True):
    """`salt` opens the ledger's commitment, so the site's token without its secret reads no answer."""

    cohort_id: _Identifier
    query_id: _Identifier
    salt: _Bytes32


class PaidAnswer(msgspec.Struct, frozen=True):
    # None if it is not stored, if the salt is wrong, or if it exceeds MAX_HISTORY_BYTES.
    body: bytes | None = None


class _RawChargedAnswer(msgspec.Struct):
    answer: _RawAnswer
    salt: _Bytes32


class _RawSubmission(msgspec.Struct):
    """A `Submission` whose queries are still encoded."""

    answers: Annotated[tuple[_RawChargedAnswer, ...], Meta(max_length=MAX_BATCH_QUERY_COUNT)] = ()
    refusals: Annotated[tuple[Refusal, ...], Meta(max_length=MAX_HELD_BATCH_COUNT)] = ()


# The summaries' queries are shorter, and would evict a round's query from the cache of the check.
_MAX_UNCHECKED_QUERY_BYTES = 32
_Message = TypeVar("_Message")


def encode_message(message: msgspec.Struct) -> bytes:
    return msgspec.msgpack.encode(message)


def decode_message(content: bytes, message_type: type[_Message]) -> _Message:
    try:
        if message_type is Submission:
            return cast(_Message, _decode_submission(content))
        return msgspec.msgpack.decode(content, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"malformed {message_type.__name__} message: {error}") from error


def _decode_submission(content: bytes) -> Submission:
    """The answers of a `Submission` belong to one batch."""
    submission = msgspec.msgpack.decode(content, type=_RawSubmission)
    if (byte_count := sum(len(item.answer.key.query) for item in submission.answers)) > MAX_BATCH_BYTES:
        raise InputError(f"the submission's queries have {byte_count} bytes; the limit is {MAX_BATCH_BYTES}")
    for item in submission.answers:
        if len(item.answer.key.query) > _MAX_UNCHECKED_QUERY_BYTES:
            check_query_expansion(bytes(item.answer.key.query))
    answers = tuple(ChargedAnswer(item.answer.decode_query(), item.salt) for item in submission.answers)
    return Submission(answers, submission.refusals)


def compute_dictionary_digest(dictionary: Dictionary) -> str:
    """It names what a steward consents to, which does not include the declarations."""
    return compute_digest(encode_canonical(Dictionary(dictionary.variables)))


def describe_version_mismatch(site_version: int, coordinator_version: int) -> str:
    outdated = "site" if site_version < coordinator_version else "replicas"
    return (
        f"the site has answer version {site_version} and the coordinator {coordinator_version}; "
        f"upgrade the {outdated}"
    )


def compute_answer_commitment(salt: bytes, body: bytes) -> bytes:
    return bytes.fromhex(compute_digest(salt + compute_digest(body).encode()))


def encode_signed_entry(content: bytes) -> bytes:
    return encode_canonical(["fedcausal ledger entry", compute_digest(content)])


def encode_signed_history(content: bytes) -> bytes:
    return encode_canonical(["fedcausal site history", compute_digest(content)])


def encode_endorsement(entry_digest: str) -> bytes:
    return encode_canonical(["fedcausal ledger endorsement", entry_digest])


def verify_ledger_entry(signed_entry: SignedLedgerEntry) -> LedgerEntry:
    """Return the decoded entry, or raise InputError if `signed_entry.public_key` did not sign it."""
    signed_content = encode_signed_entry(signed_entry.content)
    if not verify_signature(signed_entry.public_key, signed_entry.signature, signed_content):
        raise InputError("ledger entry has an invalid signature")
    entry = decode_message(signed_entry.content, LedgerEntry)
    if entry.format_version != (2 if entry.member_ids else 1):
        check_format_version("ledger entry", entry.format_version, ENTRY_FORMAT_VERSION)
    return entry
