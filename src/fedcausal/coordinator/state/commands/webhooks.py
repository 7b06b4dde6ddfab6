"""The webhook and its queue of notifications."""

from collections.abc import Iterable
from typing import ClassVar

from fedcausal.api.webhooks import Notification
from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import State, WebhookState
from fedcausal.protocol.study_names import qualify_search_id

# While the receiver is down, older notifications than these are dropped.
MAX_PENDING_COUNT = 1000


class SetWebhook(Command, frozen=True):
    """A replacement keeps the queue. A first webhook gets nothing about the searches that have ended."""

    url: str
    stale_after: float
    confirmation: Notification

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        studies = state.iterate_studies() if state.format_version >= 12 else [state]
        webhook = state.webhook or WebhookState("", 0.0, collect_ended_search_keys(studies))
        webhook.url, webhook.stale_after = self.url, self.stale_after
        _append_notification(webhook, self.confirmation)
        state.webhook = webhook


class DeleteWebhook(Command, frozen=True):
    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        state.webhook = None


class QueueNotifications(Command, frozen=True):
    # By the key of a condition that has begun.
    notifications: dict[str, Notification]
    ended_keys: tuple[str, ...]

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if webhook := state.webhook:
            webhook.queued_keys.difference_update(self.ended_keys)
            for key, notification in self.notifications.items():
                if key not in webhook.queued_keys:
                    webhook.queued_keys.add(key)
                    _append_notification(webhook, notification)


class AcknowledgeNotification(Command, frozen=True):
    notification_id: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if webhook := state.webhook:
            webhook.pending = [item for item in webhook.pending if item.id != self.notification_id]


def collect_ended_search_keys(studies: Iterable[State]) -> set[str]:
    return {
        f"search_{search.status.state}:{qualify_search_id(study.study_name, search_id)}"
        for study in studies
        for search_id, search in study.searches.items()
        if not search.is_active
    }


def _append_notification(webhook: WebhookState, notification: Notification) -> None:
    webhook.pending = [*webhook.pending, notification][-MAX_PENDING_COUNT:]
