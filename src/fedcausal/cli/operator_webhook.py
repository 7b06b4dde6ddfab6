"""`fedcausal cluster set-webhook`, `webhook` and `delete-webhook`."""

from typing import Annotated

import typer

from fedcausal.cli.analyst_options import JsonOption
from fedcausal.cli.analyst_output import print_json, print_line, print_warning
from fedcausal.cli.durations import parse_duration
from fedcausal.cli.operator_options import AdminCredential


def set_webhook_command(
    url: Annotated[
        str,
        typer.Argument(
            envvar="FEDCAUSAL_WEBHOOK_URL",
            help="If the URL holds a token, set the environment variable instead.",
        ),
    ],
    credential: AdminCredential,
    stale_after: Annotated[str, typer.Option(help="The age of a stale official graph, or `never`.")] = "2d",
) -> None:
    """Post to a URL when a search ends or pauses, an approval is needed, or a graph or budget runs out."""
    from fedcausal.api.webhooks import SET_WEBHOOK, WebhookRequest
    from fedcausal.transport.connection import open_connection

    max_age = 0.0 if stale_after == "never" else parse_duration(stale_after, "--stale-after")
    SET_WEBHOOK.call(open_connection(credential), WebhookRequest(url, max_age))
    print_line(
        "The webhook is set, and gets a first notification. `fedcausal cluster webhook` shows any failure."
    )


def show_webhook_command(credential: AdminCredential, as_json: JsonOption = False) -> None:
    """Show the webhook's host and undelivered notifications. Exits with 1 if the last attempt failed."""
    from fedcausal.api.webhooks import GET_WEBHOOK
    from fedcausal.transport.connection import open_connection

    status = GET_WEBHOOK.call(open_connection(credential))
    if as_json:
        print_json(status)
    else:
        print_line(f"Host: {status.host}. Undelivered notifications: {status.pending_count}.")
        if status.last_error:
            print_warning(f"the last attempt failed, and is repeated: {status.last_error}")
    raise typer.Exit(int(bool(status.last_error)))


def delete_webhook_command(credential: AdminCredential) -> None:
    """Remove the webhook and its undelivered notifications."""
    from fedcausal.api.webhooks import DELETE_WEBHOOK
    from fedcausal.transport.connection import open_connection

    DELETE_WEBHOOK.call(open_connection(credential))
    print_line("No webhook is set.")
