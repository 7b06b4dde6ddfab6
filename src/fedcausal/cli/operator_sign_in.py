"""The commands that connect the web app to an OpenID Connect provider."""

from pathlib import Path
from typing import Annotated

import typer

from fedcausal.cli.analyst_output import print_line
from fedcausal.cli.durations import parse_duration
from fedcausal.cli.operator_options import AdminCredential
from fedcausal.protocol.errors import InputError


def set_oidc_command(
    credential: AdminCredential,
    issuer: Annotated[str, typer.Option(help="The provider's issuer URL.")],
    client_id: Annotated[str, typer.Option(help="The client that is registered for the web app.")],
    groups: Annotated[
        list[str], typer.Option("--group", help="GROUP=ROLE, such as epidemiology=analyst; repeatable.")
    ],
    client_secret_file: Annotated[
        Path | None, typer.Option(help="A file with the client's secret. Omit it for a public client.")
    ] = None,
    scopes: Annotated[
        list[str] | None,
        typer.Option("--scope", help="A scope beside openid; repeatable.", show_default="email and profile"),
    ] = None,
    username_claim: Annotated[str, typer.Option(help="The ID token's claim that names the user.")] = "email",
    groups_claim: Annotated[str, typer.Option(help="The ID token's claim that lists the groups.")] = "groups",
    session_lifetime: Annotated[str, typer.Option(help="From a sign-in to the next, at most 30d.")] = "8h",
    ca_file: Annotated[
        Path | None,
        typer.Option(
            help="The certificate authority of the provider's TLS, in PEM.", show_default="the system's"
        ),
    ] = None,
) -> None:
    """Let users sign in to the web app through OpenID Connect. A change ends all sessions."""
    import msgspec

    from fedcausal.api import endpoints as api
    from fedcausal.api.sign_in import SET_SIGN_IN, SignInSettings
    from fedcausal.transport.connection import open_connection

    fields = {
        "issuer": issuer,
        "client_id": client_id,
        "roles_by_group": _parse_groups(groups),
        "client_secret": _read_text(client_secret_file),
        "username_claim": username_claim,
        "groups_claim": groups_claim,
        "session_lifetime": parse_duration(session_lifetime, "--session-lifetime"),
        "authority_pem": _read_text(ca_file),
    }
    try:
        settings = msgspec.convert(fields | ({"scopes": scopes} if scopes else {}), SignInSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid sign-in settings: {error}") from error
    SET_SIGN_IN.call(connection := open_connection(credential), settings)
    print_line(f"Users sign in through {issuer}. Register these redirect URIs for the client {client_id}:")
    for member in api.GET_CLUSTER.call(connection).members:
        print_line(f"{(member.web_url or member.url).removesuffix(':443')}/")


def unset_oidc_command(credential: AdminCredential) -> None:
    """Stop the sign-in through OpenID Connect, and end all sessions."""
    from fedcausal.api.sign_in import DELETE_SIGN_IN
    from fedcausal.transport.connection import open_connection

    DELETE_SIGN_IN.call(open_connection(credential))
    print_line("Users sign in only with credential files.")


def _parse_groups(texts: list[str]) -> dict[str, str]:
    from typing import get_args

    from fedcausal.api.sign_in import UserRole

    roles_by_group: dict[str, str] = {}
    for text in texts:
        # An LDAP group's name has equals signs.
        group, _, role = text.rpartition("=")
        if not group or role not in get_args(UserRole):
            raise InputError(
                f"--group {text!r} must be GROUP=ROLE, with one of {', '.join(get_args(UserRole))}"
            )
        if roles_by_group.setdefault(group, role) != role:
            raise InputError(f"--group gives {group!r} two roles, {roles_by_group[group]} and {role}")
    return roles_by_group


def _read_text(path: Path | None) -> str:
    from fedcausal.protocol.files import read_input

    try:
        text = read_input(path).decode().strip() if path else ""
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    if path and not text:
        raise InputError(f"{path} is empty")
    return text
