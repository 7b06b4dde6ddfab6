"""The operator's commands for the identities of sites and users."""

import time
from contextlib import suppress
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_options import JsonOption
from fedcausal.cli.analyst_output import print_json, print_line, print_table
from fedcausal.cli.durations import format_utc_time, parse_lifetime
from fedcausal.cli.operator_options import (
    EXPIRES_HELP,
    AdminCredential,
    AuditorCredential,
    CredentialOutput,
    IdentityName,
    connect_as_admin,
)
from fedcausal.protocol.roles import Role

if TYPE_CHECKING:
    from fedcausal.api.endpoints import IdentityStatus

commands = typer.Typer()


@commands.command("identities")
def identities_command(credential: AuditorCredential, as_json: JsonOption = False) -> None:
    """List the sites, the users and the OpenID Connect sessions, with the state of their tokens."""
    from fedcausal.api import endpoints as api
    from fedcausal.api.sign_in import LIST_SESSIONS
    from fedcausal.protocol.errors import NotFoundError

    identities = api.LIST_IDENTITIES.call(connection := connect_as_admin(credential))
    # A replica of an earlier release has no sessions.
    with suppress(NotFoundError):
        identities += LIST_SESSIONS.call(connection)
    if as_json:
        print_json(identities)
    else:
        rows = [
            (
                item.name,
                item.role,
                _describe_token(item),
                format_utc_time(item.expires_at) if item.expires_at else "never",
            )
            for item in identities
        ]
        print_table(["Name", "Role", "Token", "Expires (UTC)"], rows)


def _describe_token(identity: "IdentityStatus") -> str:
    if identity.is_revoked:
        return "revoked"
    if identity.expires_at and identity.expires_at <= time.time():
        return "expired"
    return "suspended" if identity.is_suspended else "valid"


@commands.command("invite")
def invite_command(
    name: IdentityName,
    output: CredentialOutput,
    credential: AdminCredential,
    role: Annotated[Role, typer.Option(help="The identity's role.")] = "site",
    expires: Annotated[str, typer.Option(help=EXPIRES_HELP)] = "never",
) -> None:
    """Create an identity and write its invitation file."""
    from fedcausal.coordinator.operations import invite_identity

    invite_identity(connect_as_admin(credential), name, role, output, parse_lifetime(expires))
    print_line(f"Wrote {output}. It is a secret: send it to {name} over a secure channel.")


@commands.command("rotate")
def rotate_command(
    name: IdentityName,
    output: CredentialOutput,
    credential: AdminCredential,
    expires: Annotated[
        str | None, typer.Option(help=EXPIRES_HELP, show_default="that of the previous token")
    ] = None,
) -> None:
    """Give an identity a new token, also after a revocation. The old token stops working at once."""
    from fedcausal.coordinator.operations import rotate_token

    rotate_token(
        connect_as_admin(credential), name, output, None if expires is None else parse_lifetime(expires)
    )
    print_line(f"Wrote {output}. It is a secret: send it to {name} over a secure channel.")


@commands.command("revoke")
def revoke_command(name: IdentityName, credential: AdminCredential) -> None:
    """Revoke an identity's token. A revoked site is left out of unfinished and later searches.

    For oidc/USER, it ends the user's sessions.
    """
    from fedcausal.api import endpoints as api
    from fedcausal.api import sign_in

    if name.startswith(sign_in.USER_PREFIX):
        sign_in.REVOKE_SESSIONS.call(connect_as_admin(credential), sign_in.SessionRevocation(name))
        return print_line(f"Ended the sessions of {name}. Only the provider can prevent a new sign-in.")
    api.REVOKE_IDENTITY.call(connect_as_admin(credential), name=name)
    print_line(f"Revoked {name}.")


@commands.command("reinstate")
def reinstate_command(
    names: Annotated[
        list[str], typer.Argument(help="Identities whose token has not changed since the backup.")
    ],
    credential: AdminCredential,
) -> None:
    """Accept tokens again that `restore` or `accept-rollback` suspended.

    Repeat any lost `study remove` first, because each identity keeps the studies of the restored state.
    """
    from fedcausal.api import endpoints as api

    connection = connect_as_admin(credential)
    for name in names:
        api.REINSTATE_IDENTITY.call(connection, name=name)
        print_line(f"Reinstated {name}.")


@commands.command("confirm-consent")
def confirm_consent_command(
    names: Annotated[
        list[str],
        typer.Argument(
            help="Withdrawn or revoked sites that have neither rejoined nor withheld their evidence since "
            "the backup."
        ),
    ],
    credential: AdminCredential,
) -> None:
    """After a restore, stop waiting for a site that has left, and serve the evidence that it allowed."""
    from fedcausal.api import endpoints as api

    connection = connect_as_admin(credential)
    for name in names:
        api.CONFIRM_CONSENT.call(connection, name=name)
        print_line(f"The evidence of {name} follows its last recorded consent.")
