"""The operator's commands for backups, restores and archives."""

import datetime
from pathlib import Path
from typing import Annotated

import typer

from fedcausal.cli.analyst_output import print_line, print_table, print_warning
from fedcausal.cli.operator_options import (
    AdminCredential,
    AuthorityDirectory,
    ClusterDirectory,
    ReplicaAddresses,
    connect_as_admin,
    load_authority,
)

commands = typer.Typer()

# A restore and an accepted rollback both undo these. A reinstated token has the memberships of the old state.
_LOST_CHANGES = (
    "`cluster set-dictionary`, `invite`, `rotate`, `revoke`, `set-webhook` and `delete-webhook`; "
    "`study create`, `study add` and `study remove`; and change of a schedule"
)
_SIGN_IN_STEP = (
    "Single sign-on is off. Repeat `cluster set-oidc` only after the lost `study remove` commands."
)


@commands.command("backup")
def backup_command(
    backup_directory: Annotated[
        Path, typer.Argument(help="A new directory, or an earlier backup to update.")
    ],
    credential: AdminCredential,
) -> None:
    """Copy a consistent state of the running cluster. Only new segments are downloaded."""
    from fedcausal.coordinator.storage.backup import write_backup

    segment_count, downloaded_count = write_backup(connect_as_admin(credential), backup_directory)
    print_line(f"The backup in {backup_directory} has {segment_count} segments; {downloaded_count} are new.")


@commands.command("restore")
def restore_command(
    backup_directory: Annotated[Path, typer.Argument(help="The directory that `cluster backup` wrote.")],
    directory: ClusterDirectory,
    output: Annotated[Path, typer.Option("--output", "-o", help="The new cluster directory.")],
    replicas: ReplicaAddresses,
) -> None:
    """Write new replica directories from a backup. Every replica must be stopped or lost."""
    from fedcausal.coordinator.operations import parse_replica_address
    from fedcausal.coordinator.setup import (
        ADMIN_NAME,
        get_credential_path,
        list_recorded_urls,
        read_authority,
        record_replica_urls,
    )
    from fedcausal.coordinator.storage.backup import RESTORE_ADMIN_NAME, restore_backup
    from fedcausal.transport.witness import open_witness

    addresses = [parse_replica_address(text) for text in replicas]
    authority = read_authority(directory)
    layout = restore_backup(backup_directory, authority, addresses, output, list_recorded_urls(directory))
    try:
        record_replica_urls(directory, layout.replica_urls.values())
    except OSError as error:
        print_warning(f"use {output} for any later restore, since {directory} lacks the new URLs: {error}")
    # The new admin then reports the ids of the searches that the operator has seen since the backup.
    open_witness(get_credential_path(directory, ADMIN_NAME), authority.cluster_id).copy_to(
        open_witness(layout.get_credential_path(RESTORE_ADMIN_NAME), authority.cluster_id)
    )
    rows = [(path, layout.replica_urls[name]) for name, path in layout.replica_directories.items()]
    print_table(["Replica directory", "URL"], rows)
    print_line(
        f"Start every replica. Only {layout.get_credential_path(RESTORE_ADMIN_NAME)} works at first. "
        f"With it, repeat each of these that followed the backup: {_LOST_CHANGES}. Only then "
        "`cluster reinstate` each identity whose token was not revoked or rotated after the backup."
    )
    print_line(_SIGN_IN_STEP)
    print_line("A site takes part again once it has connected. Searches that were unfinished have failed.")
    print_line(
        "Until `cluster confirm-consent`, the evidence of a site that has left is concealed, and a withdrawn "
        "site that does not connect counts in the quorum."
    )


@commands.command("accept-rollback")
def accept_rollback_command(
    credential: AdminCredential,
    keeps_tokens: Annotated[
        bool,
        typer.Option(
            "--keep-tokens",
            help="Suspend no token, because the lost writes changed no token and no study's members.",
        ),
    ] = False,
    cluster_directory: AuthorityDirectory = None,
) -> None:
    """Continue without the confirmed writes that the replicas have lost, as after a restore."""
    import shlex

    from fedcausal.api import endpoints as api
    from fedcausal.coordinator.rollback_acceptance import accept_rollback

    connection = connect_as_admin(credential)
    authority = load_authority(cluster_directory, credential, "accept-rollback")
    print_line(f"Accepted that {accept_rollback(connection, authority, keeps_tokens)}.")
    print_line(
        f"Searches that were unfinished have failed. Repeat each lost {_LOST_CHANGES}. "
        "Repeat a lost `cluster remove-replica` too."
    )
    print_line(_SIGN_IN_STEP)
    if names := [item.name for item in api.LIST_IDENTITIES.call(connection) if item.is_suspended]:
        print_line("Then reinstate the other tokens. Omit each one that was revoked or rotated:")
        # `print_line` would wrap the command in a terminal.
        typer.echo(f"fedcausal cluster reinstate {shlex.join(names)}")


@commands.command("archive")
def archive_command(
    output_directory: Annotated[Path, typer.Argument(help="Receives one directory for each search.")],
    before: Annotated[datetime.datetime, typer.Option(formats=["%Y-%m-%d"], help="A UTC date.")],
    credential: AdminCredential,
) -> None:
    """Move the searches published before a date out of the cluster, with their bundles and verifiers."""
    from fedcausal.coordinator.archive import archive_searches

    search_ids = archive_searches(
        connect_as_admin(credential), before.replace(tzinfo=datetime.UTC).timestamp(), output_directory
    )
    print_line(f"Moved {len(search_ids)} searches to {output_directory}.")
