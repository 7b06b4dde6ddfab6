"""The request with which a follower has the leader compute a graph's explanations."""

import msgspec

from fedcausal.api.endpoints import Endpoint
from fedcausal.protocol.study_names import DEFAULT_STUDY


class ExplanationsRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    study_name: str = DEFAULT_STUDY
    search_id: str = ""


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
