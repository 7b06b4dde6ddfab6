"""The operator's commands for the replicas' membership and certificates."""

import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_output import print_line, print_warning
from fedcausal.cli.operator_options import (
    ADDRESS_HELP,
    AdminCredential,
    AuthorityDirectory,
    ClusterDirectory,
    connect_as_admin,
    load_authority,
)

if TYPE_CHECKING:
    from fedcausal.transport.connection import Connection

commands = typer.Typer()


@commands.command("create-replica")
def create_replica_command(
    directory: ClusterDirectory,
    replica_id: Annotated[str, typer.Argument(help="An id that the cluster has never used.")],
    address: Annotated[str, typer.Argument(help=ADDRESS_HELP)],
    credential: AdminCredential,
) -> None:
    """Write the directory of a new replica, to be started before `replace-replica` or `add-replica`."""
    from fedcausal.coordinator.operations import create_joining_replica, parse_replica_address

    path = create_joining_replica(
        connect_as_admin(credential), directory, replica_id, parse_replica_address(address)
    )
    print_line(f"Copy {path} to its host and run `fedcausal coordinator serve DIRECTORY` there.")


def _add_member(directory: Path, replica_id: str, removed_id: str | None, credential: Path) -> None:
    from fedcausal.api import endpoints as api
    from fedcausal.coordinator.setup import get_replica_directory, read_replica_settings

    address = read_replica_settings(get_replica_directory(directory, replica_id)).address
    request = api.MemberRequest(address.url, address.peer_address, removed_id)
    connection = connect_as_admin(credential)
    api.ADD_MEMBER.call(connection, request, replica_id=replica_id)
    print_line(f"{replica_id} is a member. `fedcausal cluster status` shows when it has all the data.")
    if removed_id:
        _distrust_removed_keys(connection, credential)


def _distrust_removed_keys(connection: "Connection", credential: Path) -> None:
    from fedcausal.coordinator.operations import record_removed_replicas
    from fedcausal.protocol.errors import UnavailableError

    try:
        record_removed_replicas(connection, credential)
    except (OSError, UnavailableError) as error:
        # The removal has succeeded.
        print_warning(f"{credential} still trusts the removed key, because it was not updated: {error}")
    print_line(
        "If a removed key may have leaked, `cluster rotate` each identity that uses a browser or its own "
        "HTTP client, or whose token is from release 0.6.0 or earlier, and ask the stewards for new lines."
    )


@commands.command("replace-replica")
def replace_replica_command(
    directory: ClusterDirectory,
    old_id: Annotated[str, typer.Argument(help="The member to remove.")],
    new_id: Annotated[str, typer.Argument(help="A running replica from `create-replica`.")],
    credential: AdminCredential,
) -> None:
    """Replace a replica that is gone for good. Its certificate is refused from then on."""
    _add_member(directory, new_id, old_id, credential)


@commands.command("add-replica")
def add_replica_command(
    directory: ClusterDirectory,
    replica_id: Annotated[str, typer.Argument(help="A running replica from `create-replica`.")],
    credential: AdminCredential,
) -> None:
    """Add a replica to the cluster."""
    _add_member(directory, replica_id, None, credential)


@commands.command("remove-replica")
def remove_replica_command(
    replica_ids: Annotated[list[str], typer.Argument(help="The members to remove.")],
    credential: AdminCredential,
    force: Annotated[
        bool,
        typer.Option("--force", help="Remove them without a quorum. Writes that only they held are lost."),
    ] = False,
    cluster_directory: AuthorityDirectory = None,
) -> None:
    """Remove replicas from the cluster."""
    from fedcausal.api import endpoints as api
    from fedcausal.coordinator.forced_removal import force_removal

    connection = connect_as_admin(credential)
    if force:
        authority = load_authority(cluster_directory, credential, "--force")
        force_removal(connection.credential, authority, replica_ids)
    removed_ids = list(replica_ids) if force else []
    try:
        for replica_id in () if force else replica_ids:
            api.REMOVE_MEMBER.call(connection, replica_id=replica_id)
            removed_ids.append(replica_id)
    finally:
        # A refusal does not undo the removals before it.
        if removed_ids:
            print_line(f"Removed {', '.join(removed_ids)}.")
            _distrust_removed_keys(connection, credential)


@commands.command("renew-certificate")
def renew_certificate_command(
    directory: ClusterDirectory,
    certificate_path: Annotated[Path, typer.Argument(help="A copy of a replica's certificate.pem.")],
    credential: AdminCredential,
) -> None:
    """Renew a replica's certificate. The replica needs no restart, and the cluster need not run."""
    from fedcausal.coordinator.setup import renew_certificate, renew_credential

    expiry = datetime.datetime.fromtimestamp(renew_certificate(directory, certificate_path), datetime.UTC)
    renew_credential(directory, credential)
    print_line(f"{certificate_path} is valid until {expiry:%Y-%m-%d}.")
    print_line(f"Copy it and {certificate_path.with_name('authority.pem')} into the replica's directory.")
