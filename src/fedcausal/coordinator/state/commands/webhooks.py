"""The webhook and its queue of notifications."""

from typing import ClassVar

from fedcausal.api.webhooks import Notification
from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import State, WebhookState

# While the receiver is down, older notifications than these are dropped.
MAX_PENDING_COUNT = 1000


class SetWebhook(Command, frozen=True):
    """A replacement keeps the queue. A first webhook gets nothing about the searches that have ended."""

    url: str
    stale_after: float
    confirmation: Notification

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        ended = (search.status for search in state.searches.values() if not search.is_active)
        webhook = state.webhook or WebhookState("", 0.0, {f"search_{s.state}:{s.search_id}" for s in ended})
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


def _append_notification(webhook: WebhookState, notification: Notification) -> None:
    webhook.pending = [*webhook.pending, notification][-MAX_PENDING_COUNT:]
