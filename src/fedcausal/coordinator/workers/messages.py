"""The protocol between a replica and its worker.

The replica sends a task. The worker sends calls, each of which gets one reply, and then an outcome.
A frame is HEADER, a MessagePack message and an attachment of raw bytes.
"""

import struct
from typing import Literal

import msgspec

from fedcausal.api.endpoints import PairRequest, TestPageRequest, TestRequest
from fedcausal.api.graph_parts import SeparationRequest
from fedcausal.effects.fit_messages import EffectRequest, FitRequest
from fedcausal.effects.fit_records import FitBudget
from fedcausal.evidence.bundle.archive import CohortKey, Signing
from fedcausal.evidence.description.results import DescriptionRequest
from fedcausal.protocol.errors import FedcausalError, InputError, NotFoundError, UnavailableError
from fedcausal.protocol.roster import ExcludedSite, Roster, WaitingRecords
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.web.endpoints import AdjustmentRequest, ExportRequest

# The sizes of the message and of the attachment.
HEADER = struct.Struct("<QQ")


class WorkerCrashedError(UnavailableError):
    """The worker exited or raised an unexpected exception. The cause, such as low memory, may pass."""


class WorkerStarvedError(WorkerCrashedError):
    """The worker ran out of memory, stalled or was killed. That is the machine's fault, not the task's."""


OTHER_RELEASE_DESCRIPTION = "is of another release than its replica; restart the replica"

# The errors that keep their type when they cross the process boundary.
ERROR_TYPES = {
    error.__name__: error
    for error in (InputError, NotFoundError, UnavailableError, WorkerCrashedError, WorkerStarvedError)
}


class InvalidAnswerError(FedcausalError):
    def __init__(self, message: str, site: str, cohort_id: str) -> None:
        super().__init__(message)
        self.site, self.cohort_id = site, cohort_id


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class RosterView(msgspec.Struct, frozen=True):
    digest: str
    test_segments: tuple[str, ...]
    # A read conceals the statistics of every pair that one of these sites holds. A contributor to the plan
    # that is not in the roster conceals only the plan.
    withheld_sites: tuple[str, ...] = ()
    # Of the roster's graphs. A concealed pair has verdicts under these, and under the standard ones.
    published_thresholds: tuple[Thresholds, ...] = ()


class GraphReference(msgspec.Struct, frozen=True):
    search_id: str
    published_at: float
    possibly_not_latest: bool
    digest: str
    roster_version: str
    roster: RosterView
    fit_digests: tuple[str, ...] = ()
    # As in the manifest.
    verifier: tuple[tuple[str, str], ...] = ()
    # Of its `PublishedExplanations`. Set for a report, a bundle, and any graph of an earlier release.
    explanations_digest: str = ""


class DeriveRound(Message, frozen=True):
    """The result is the encoded `RoundContent` of the next round of `sources.plan`."""

    sources: Roster


class LoadEngine(Message, frozen=True):
    """The worker keeps the pooled summaries of `roster` for a later task. The result is empty.

    It then precomputes the next stage of a search with `settings`, until its next task arrives.
    """

    roster: Roster
    # None if further sites will join `roster`. The worker then only converts the summaries of each cohort.
    settings: SearchSettings | None = None


class RunSearch(Message, frozen=True):
    """The result is the graph, or empty if a concurrent task has decided one of its tests differently."""

    roster: RosterView
    excluded_sites: tuple[ExcludedSite, ...]
    settings: SearchSettings
    waiting: dict[str, WaitingRecords] = {}
    # Wait for tests with FollowTests instead of computing them, until its reply is empty.
    is_following: bool = False


class FindTests(Message, frozen=True):
    roster: RosterView
    request: TestRequest


class ListTests(Message, frozen=True):
    roster: RosterView
    request: TestPageRequest


class ComputeTests(Message, frozen=True):
    """Commits the tests of `request` that are undecided."""

    roster: RosterView
    request: TestRequest


class DescribeVariables(Message, frozen=True):
    graph: GraphReference
    request: DescriptionRequest


class ExplainPair(Message, frozen=True):
    graph: GraphReference
    request: PairRequest


class FindAdjustment(Message, frozen=True):
    graph: GraphReference
    request: AdjustmentRequest


class EstimateEffects(Message, frozen=True):
    graph: GraphReference
    request: EffectRequest


class PlanFits(Message, frozen=True):
    """The result lists each `Fit` that answers the request: one of `graph.fit_digests`, or a new one."""

    graph: GraphReference
    request: FitRequest
    budgets: dict[str, FitBudget]
    # As in `plan_fits`.
    refreshed_sites: tuple[str, ...] = ()


class AdvanceFit(Message, frozen=True):
    """The result is the `Fit` after its current round, in which the cohorts `answered_indices` count."""

    roster_digest: str
    fit_digest: str
    answered_indices: tuple[int, ...]


class ExplainGraph(Message, frozen=True):
    """The result is the encoded `PublishedExplanations`."""

    graph: GraphReference


class ExplainPart(Message, frozen=True):
    """The result is that of `compute_part`, as MessagePack."""

    graph: GraphReference
    part_index: int
    part_count: int


class ListEdges(Message, frozen=True):
    graph: GraphReference


class ListSeparations(Message, frozen=True):
    graph: GraphReference
    request: SeparationRequest


class LoadGraph(Message, frozen=True):
    """The worker loads what all reads of `graph` share."""

    graph: GraphReference


class ForkReader(Message, frozen=True):
    """The worker loads what reads of `graph` share, and forks. See `fork_worker`."""

    socket_path: str
    graph: GraphReference | None
    # Of the child, relative to the replica. Only a child's own children add to its niceness.
    niceness: int = 0


class PresentGraph(Message, frozen=True):
    graph: GraphReference
    presentation: Literal["view", "stability", "report"]


class ExportGraph(Message, frozen=True):
    graph: GraphReference
    request: ExportRequest


class CompareGraphs(Message, frozen=True):
    base: GraphReference
    graph: GraphReference


class WriteBundle(Message, frozen=True):
    """The result is the `UnfinishedBundle` at `output_path`, or only its members' digests without a path."""

    graph: GraphReference
    keys: list[CohortKey]
    # Of the roster's sites and the plan's contributors.
    withheld_sites: list[str]
    answer_segments: list[str]
    output_path: str
    # None for a graph of a release that did not sign bundles.
    signing: Signing | None
    # Selects the reserve of free space.
    is_for_admin: bool = False


Task = (
    DeriveRound
    | LoadEngine
    | RunSearch
    | FindTests
    | ListTests
    | ComputeTests
    | DescribeVariables
    | ExplainPair
    | FindAdjustment
    | EstimateEffects
    | PlanFits
    | AdvanceFit
    | ExplainGraph
    | ExplainPart
    | ListEdges
    | ListSeparations
    | LoadGraph
    | ForkReader
    | PresentGraph
    | ExportGraph
    | CompareGraphs
    | WriteBundle
)


class LocateSegments(Message, frozen=True):
    """The reply lists the segments' paths."""

    digests: list[str]


class CohortQueries(msgspec.Struct, frozen=True):
    site: str
    cohort_id: str
    query_ids: list[str]


class LocateAnswers(Message, frozen=True):
    """The reply lists the digests of the segments that hold the answers, each cohort's in log order."""

    cohorts: list[CohortQueries]


class CommitTests(Message, frozen=True):
    """The attachment is a test segment. The reply can precede the commit."""

    digest: str


class FollowTests(Message, frozen=True):
    """The reply lists the digests of the roster's next test segments. It is empty once the replica leads."""


class ListConcurrentTests(Message, frozen=True):
    """The reply follows the commit of the task's tests. It lists the segments that other tasks added."""


class ShowProgress(Message, frozen=True):
    phase: str
    depth: int
    test_count: int
    edge_count: int


Call = LocateSegments | LocateAnswers | CommitTests | FollowTests | ListConcurrentTests | ShowProgress


class Reply(Message, frozen=True):
    values: list[str] = []
    # The worker must abandon its task.
    is_aborted: bool = False


class Success(Message, frozen=True):
    """The attachment is the result."""


class Failure(Message, frozen=True):
    error_type: str
    message: str
    # For InvalidAnswerError.
    site: str = ""
    cohort_id: str = ""


def encode_failure(error: Exception) -> Failure:
    if isinstance(error, InvalidAnswerError):
        return Failure(type(error).__name__, str(error), error.site, error.cohort_id)
    # The nearest base class that the replica knows determines the HTTP status.
    names = (base.__name__ for base in type(error).__mro__ if base.__name__ in ERROR_TYPES)
    return Failure(next(names, type(error).__name__), str(error))


def decode_failure(failure: Failure) -> FedcausalError:
    if failure.error_type == InvalidAnswerError.__name__:
        return InvalidAnswerError(failure.message, failure.site, failure.cohort_id)
    return ERROR_TYPES.get(failure.error_type, FedcausalError)(failure.message)


def encode_frame_head(message: Message, attachment_size: int) -> bytes:
    encoded = msgspec.msgpack.encode(message)
    return HEADER.pack(len(encoded), attachment_size) + encoded
