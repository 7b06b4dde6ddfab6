"""The endpoints that configure the webhook."""

import httpx

from fedcausal.api import webhooks as api
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.notifications.conditions import Condition
from fedcausal.coordinator.notifications.notifier import check_url, create_notification
from fedcausal.coordinator.state.commands.webhooks import DeleteWebhook, SetWebhook
from fedcausal.protocol.errors import NotFoundError

router = Router()


@router.serve(api.SET_WEBHOOK, Consistency.LEADER)
async def set_webhook(context: Context, request: api.WebhookRequest) -> None:
    check_url(request.url)
    confirmation = create_notification(Condition("webhook_set", ""), context.node.settings.cluster_id)
    await context.commit(SetWebhook(request.url, request.stale_after, confirmation))


@router.serve(api.GET_WEBHOOK, Consistency.LEADER)
async def get_webhook(context: Context) -> api.WebhookStatus:
    await context.confirm_quorum()
    if not (webhook := context.state.webhook):
        raise NotFoundError("no webhook is set; run `fedcausal cluster set-webhook`")
    last_error = context.node.get_leader().notifier.last_error if webhook.pending else ""
    return api.WebhookStatus(
        httpx.URL(webhook.url).host, webhook.stale_after, len(webhook.pending), last_error
    )


@router.serve(api.DELETE_WEBHOOK, Consistency.LEADER)
async def delete_webhook(context: Context) -> None:
    await context.commit(DeleteWebhook())
