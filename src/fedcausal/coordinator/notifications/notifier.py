"""The leader's two webhook duties. The queue between them is replicated, so a new leader continues it."""

import asyncio
import logging
import secrets
import time

import httpx
import msgspec

from fedcausal.api.webhooks import Notification
from fedcausal.coordinator.notifications.conditions import (
    Condition,
    iterate_search_conditions,
    list_site_conditions,
)
from fedcausal.coordinator.state.commands.webhooks import AcknowledgeNotification, QueueNotifications
from fedcausal.coordinator.state.store import Writer
from fedcausal.protocol.errors import InputError
from fedcausal.transport.channels import describe_proxy_variables

logger = logging.getLogger(__name__)

_DELIVERY_TIMEOUT = 10.0
_MAX_RETRY_DELAY = 60.0
# Keeps a command under the payload limit.
_MAX_CHANGE_COUNT = 200
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


def check_url(text: str) -> None:
    """No message quotes the URL, which can hold a token."""
    try:
        url = httpx.URL(text)
    except (httpx.InvalidURL, UnicodeError):
        raise InputError("the webhook's url is malformed") from None
    if not url.host or not (url.scheme == "https" or (url.scheme == "http" and url.host in _LOOPBACK_HOSTS)):
        raise InputError(
            "the webhook's url must start with https:// and a host; http:// is only for localhost"
        )
    if not 0 < (url.port or 443) < 65536:
        raise InputError(f"the webhook's url has port {url.port}; expected 1 to 65535")


def create_notification(condition: Condition, cluster_id: str) -> Notification:
    event, subject, study_name = condition
    return Notification(
        secrets.token_hex(16), event, subject, cluster_id, time.time(), condition.text, study_name
    )


class Notifier:
    def __init__(self, writer: Writer, cluster_id: str) -> None:
        self.last_error = ""
        self._writer, self._store, self._cluster_id = writer, writer.store, cluster_id
        self._failure_count = 0

    async def queue_notifications(self) -> None:
        """Queue each condition once. It is queued again only if it has ended in between."""
        if not self._store.state.webhook:
            return
        site_conditions = await list_site_conditions(self._store)
        if not (webhook := self._store.state.webhook):
            return
        search_conditions = (
            condition
            for study in self._store.state.iterate_studies()
            for condition in iterate_search_conditions(study, webhook.stale_after, time.time())
        )
        conditions = {condition.key: condition for condition in (*site_conditions, *search_conditions)}
        new_keys = [key for key in conditions if key not in webhook.queued_keys][:_MAX_CHANGE_COUNT]
        ended_keys = tuple(webhook.queued_keys - conditions.keys())[:_MAX_CHANGE_COUNT]
        if new_keys or ended_keys:
            notifications = {key: create_notification(conditions[key], self._cluster_id) for key in new_keys}
            await self._writer.commit(QueueNotifications(notifications, ended_keys))

    async def deliver_notifications(self) -> None:
        """Deliver in order, and at least once."""
        while (
            (webhook := self._store.state.webhook) and webhook.pending and not self._store.state.log.rollback
        ):
            notification, url = webhook.pending[0], webhook.url
            self.last_error = await _post_notification(url, notification)
            if not self.last_error:
                self._failure_count = 0
                await self._writer.commit(AcknowledgeNotification(notification.id))
                continue
            logger.warning(
                "webhook failed", extra={"notification_id": notification.id, "cause": self.last_error}
            )
            self._failure_count += 1
            await self._wait_for_retry(url)

    async def _wait_for_retry(self, url: str) -> None:
        """A corrected URL ends the wait."""

        def has_other_url() -> bool:
            return (webhook := self._store.state.webhook) is None or webhook.url != url

        delay = min(2.0 ** min(self._failure_count - 1, 10), _MAX_RETRY_DELAY)
        await self._store.changes.wait_until(has_other_url, delay)


async def _post_notification(url: str, notification: Notification) -> str:
    """Return the cause of a failure, or an empty string. No redirect is followed, and no body is read."""
    headers, content = {"Content-Type": "application/json"}, msgspec.json.encode(notification)
    try:
        # Loading the system's certificates would stall the event loop.
        client = await asyncio.to_thread(
            httpx.AsyncClient, timeout=None, trust_env=httpx.URL(url).host not in _LOOPBACK_HOSTS
        )
    except (ValueError, ImportError, httpx.InvalidURL):
        # httpx's message can quote the proxy's password.
        return f"cannot use the replica's proxy settings{describe_proxy_variables()}"
    try:
        async with (
            asyncio.timeout(_DELIVERY_TIMEOUT),
            client,
            client.stream("POST", url, content=content, headers=headers) as response,
        ):
            return "" if response.is_success else f"the receiver responded with status {response.status_code}"
    except TimeoutError:
        return f"the receiver did not respond within {_DELIVERY_TIMEOUT:g} s"
    except (httpx.HTTPError, OSError) as error:
        # The message of a protocol error can quote the receiver's response.
        return f"cannot connect: {error}" if isinstance(error, httpx.ConnectError) else type(error).__name__
