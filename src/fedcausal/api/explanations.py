"""The request with which a follower has the leader compute a graph's explanations."""

import msgspec

from fedcausal.api.endpoints import Endpoint, Name


class ExplanationsRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    study_name: str
    search_id: Name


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
