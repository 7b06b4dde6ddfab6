"""The endpoints that configure the webhook, and the body that it receives."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedcausal.api.endpoints import Endpoint
from fedcausal.protocol.study_names import DEFAULT_STUDY

DEFAULT_STALE_AFTER = 2 * 86400.0

EventName = Literal[
    "webhook_set",
    "search_published",
    "search_paused",
    "search_failed",
    "approval_needed",
    "graph_stale",
    "budget_low",
]


class Notification(msgspec.Struct, frozen=True):
    """It holds only names, so that a chat or mail service may read it."""

    # Equal in every delivery of one notification.
    id: str
    event: EventName
    # A search id, or a site's name.
    subject: str
    cluster_id: str
    created_at: float
    text: str
    study: str = DEFAULT_STUDY


class WebhookRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    url: Annotated[str, Meta(max_length=4096)]
    # The age, in seconds, from which the official graph is stale. 0 for never.
    stale_after: Annotated[float, Meta(ge=0, le=1e10)] = DEFAULT_STALE_AFTER


class WebhookStatus(msgspec.Struct, frozen=True):
    # The rest of the URL can hold the receiver's token.
    host: str
    stale_after: float
    pending_count: int
    # Of the leader's last attempt. Empty if it succeeded.
    last_error: str


SET_WEBHOOK: Endpoint[WebhookRequest, None] = Endpoint(
    "PUT", "/v1/webhook", "Set the webhook", WebhookRequest, None, "admin"
)
GET_WEBHOOK: Endpoint[None, WebhookStatus] = Endpoint(
    "GET", "/v1/webhook", "Get the state of the webhook's deliveries", None, WebhookStatus, "admin"
)
DELETE_WEBHOOK: Endpoint[None, None] = Endpoint(
    "DELETE", "/v1/webhook", "Remove the webhook", None, None, "admin"
)
