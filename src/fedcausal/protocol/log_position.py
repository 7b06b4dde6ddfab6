"""What a witness keeps of the cluster's log, and reports if the cluster has lost it."""

from typing import Annotated

import msgspec

from fedcausal.protocol.endorsement import Revocations

REPORT_PATH = "/v1/witness-reports"

_Counter = Annotated[int, msgspec.Meta(ge=0, le=1 << 53)]


class LogPosition(msgspec.Struct, frozen=True, array_like=True):
    """Identifies the state after a number of applied commands."""

    # Rises with each restore and each accepted rollback.
    generation: _Counter
    # The number of commands that were applied since the state reached format 7.
    index: _Counter
    # A prefix of the hash chain over those commands.
    digest: bytes
    # Of the last command, by the leader's clock.
    time: Annotated[float, msgspec.Meta(ge=0, le=1e11)]
    # Changes with each invitation, rotation and revocation.
    identities_digest: bytes
    # For the line that a steward prints for `verify --trusted-keys`.
    revocations: Revocations = Revocations()

    def is_after(self, other: "LogPosition") -> bool:
        return (self.generation, self.index) > (other.generation, other.index)


class SearchEvent(msgspec.Struct, frozen=True, array_like=True):
    """The submission or the publication of a search."""

    # Of the first `LogPosition` that includes the event.
    index: _Counter
    search_id: str
    submitted_at: float
    # Empty for a submission.
    graph_digest: str


class SearchReceipt(msgspec.Struct, frozen=True, array_like=True):
    events: tuple[SearchEvent, ...]


class WitnessReport(msgspec.Struct, frozen=True):
    """Both fields hold the signed statements of replicas, as their response headers had them."""

    position: str
    search_receipts: tuple[str, ...] = ()


class WitnessReportOutcome(msgspec.Struct, frozen=True):
    # A recorded restore explains the position, or no trusted replica signed it. The witness discards it.
    is_position_obsolete: bool
