"""The requests with which replicas have one another compute a graph's explanations."""

import msgspec

from fedcausal.api.endpoints import Endpoint
from fedcausal.protocol.study_names import DEFAULT_STUDY


class ExplanationsRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    study_name: str = DEFAULT_STUDY
    search_id: str = ""


class ExplanationPartRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    study_name: str = DEFAULT_STUDY
    search_id: str = ""
    # Of the leader's release, graph and withheld sites.
    input_digest: str = ""
    part_index: int = 0
    part_count: int = 1


class ExplanationsStatus(msgspec.Struct, frozen=True):
    # True if they are stored, or are being computed.
    is_available: bool


REQUEST_EXPLANATIONS: Endpoint[ExplanationsRequest, ExplanationsStatus] = Endpoint(
    "GET",
    "/v1/replica/explanations",
    "Have the leader store a graph's explanations, for another replica, which signs the request",
    ExplanationsRequest,
    ExplanationsStatus,
    None,
)
EXPLAIN_PART: Endpoint[ExplanationPartRequest, bytes] = Endpoint(
    "GET",
    "/v1/replica/explanation-part",
    "Compute a part of a graph's explanations, for the leader, which signs the request",
    ExplanationPartRequest,
    bytes,
    None,
)
