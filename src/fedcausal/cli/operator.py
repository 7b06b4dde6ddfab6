"""The commands that create, run and administer a cluster."""

import datetime
import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_options import JsonOption
from fedcausal.cli.analyst_output import print_json, print_line, print_table, print_warning
from fedcausal.cli.durations import format_utc_time, parse_lifetime
from fedcausal.protocol.roles import Role

if TYPE_CHECKING:
    from fedcausal.api.endpoints import IdentityStatus
    from fedcausal.coordinator.setup import Authority
    from fedcausal.transport.connection import Connection

cluster_app = typer.Typer(
    help="Create and administer a cluster of coordinator replicas.", no_args_is_help=True
)
coordinator_app = typer.Typer(help="Run a coordinator replica.", no_args_is_help=True)

AdminCredential = Annotated[
    Path,
    typer.Option("--credential", "-c", envvar="FEDCAUSAL_CREDENTIAL", help="An admin's credential file."),
]
ClusterDirectory = Annotated[Path, typer.Argument(help="The directory that `cluster init` wrote.")]
IdentityName = Annotated[str, typer.Argument(help="The name of a site or user.")]
CredentialOutput = Annotated[Path, typer.Option("--output", "-o", help="The credential file to write.")]
AuthorityDirectory = Annotated[
    Path | None,
    typer.Option(
        help="The directory with authority.json, whose key signs the request.",
        show_default="the one above the credential's",
    ),
]
_EXPIRES_HELP = "The token's lifetime, such as 90d or 12h, or `never`."
_ADDRESS_HELP = "HOST[:API_PORT[:PEER_PORT]]. The ports default to 7443 and the API port plus 1."
ReplicaAddresses = Annotated[
    list[str], typer.Option("--replica", help=f"Once for each of 3 or 5 replicas: {_ADDRESS_HELP}")
]


def _connect(credential_path: Path) -> "Connection":
    from fedcausal.transport.connection import open_connection

    return open_connection(credential_path)


def _read_authority(cluster_directory: Path | None, credential_path: Path, action: str) -> "Authority":
    from fedcausal.coordinator.setup import read_authority
    from fedcausal.protocol.errors import InputError
    from fedcausal.transport.connection import read_credential

    try:
        authority = read_authority(cluster_directory or credential_path.absolute().parent.parent)
    except InputError as error:
        raise InputError(f"{action} needs the authority's key; pass --cluster-directory: {error}") from error
    if authority.cluster_id != (cluster_id := read_credential(credential_path).cluster_id):
        raise InputError(f"authority.json is of cluster {authority.cluster_id}, not {cluster_id}")
    return authority


@coordinator_app.command("serve")
def serve_command(
    replica_directory: Annotated[Path, typer.Argument(help="One of the directories in CLUSTER/replicas.")],
    threads: Annotated[
        int | None, typer.Option(min=1, help="The threads of a search.", show_default="all cores")
    ] = None,
    bind_host: Annotated[
        str | None, typer.Option(help="The address to listen on.", show_default="the replica's own host")
    ] = None,
    web_url: Annotated[
        str | None,
        typer.Option(help="Also serve browsers at this https://HOST:PORT, with --web-certificate."),
    ] = None,
    web_certificate: Annotated[
        Path | None, typer.Option(help="The institution's certificate for --web-url, and its chain, in PEM.")
    ] = None,
    web_key: Annotated[Path | None, typer.Option(help="The key of --web-certificate, in PEM.")] = None,
) -> None:
    """Run one replica until SIGTERM or Ctrl-C. Logs are JSON lines on standard error."""
    import asyncio
    import gc
    import os

    # The replica does no linear algebra, and BLAS threads would slow its start. Workers set their own count.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"

    from fedcausal.coordinator.server import serve_replica
    from fedcausal.coordinator.web_listener import WebListener
    from fedcausal.protocol.errors import InputError
    from fedcausal.runtime.cores import count_usable_cores
    from fedcausal.runtime.json_logging import configure_json_logging
    from fedcausal.runtime.stack_dumps import enable_stack_dumps

    web_listener = None
    if web_url and web_certificate and web_key:
        web_listener = WebListener(web_url, web_certificate, web_key)
    elif web_url or web_certificate or web_key:
        raise InputError("--web-url, --web-certificate and --web-key must be given together")
    # Later collections skip the imported modules, which would stall the event loop for 40 ms each time.
    gc.freeze()
    configure_json_logging()
    enable_stack_dumps()
    asyncio.run(serve_replica(replica_directory, threads or count_usable_cores(), bind_host, web_listener))


@cluster_app.command("init")
def init_command(
    directory: Annotated[Path, typer.Argument(help="The cluster directory to create.")],
    dictionary_path: Annotated[Path, typer.Option("--dictionary", help="A variables.csv or study file.")],
    replicas: ReplicaAddresses,
    sites: Annotated[list[str] | None, typer.Option("--site", help="A site to invite; repeatable.")] = None,
    analysts: Annotated[
        list[str] | None,
        typer.Option("--analyst", help="An analyst to invite; repeatable.", show_default="analyst"),
    ] = None,
) -> None:
    """Create a cluster: its certificate authority, a directory for each replica, and credentials."""
    from fedcausal.coordinator.operations import parse_replica_address
    from fedcausal.coordinator.setup import init_cluster
    from fedcausal.ingest.omop.study_dictionary import load_dictionary

    addresses = [parse_replica_address(text) for text in replicas]
    layout = init_cluster(
        directory, load_dictionary(dictionary_path), addresses, sites or [], analysts or ["analyst"]
    )
    rows = [(path, layout.replica_urls[name]) for name, path in layout.replica_directories.items()]
    print_table(["Replica directory", "URL"], rows)
    print_line("Move each directory to its host and run `fedcausal coordinator serve DIRECTORY` there.")
    print_line(
        f"Give each file in {directory}/credentials to its owner. Keep {directory}/authority.json secret."
    )


@cluster_app.command("status")
def status_command(credential: AdminCredential, as_json: JsonOption = False) -> None:
    """Show the replicas and the sites. The exit code is 1 if the cluster is degraded."""
    from fedcausal.coordinator.cluster_report import inspect_cluster

    connection = _connect(credential)
    report = inspect_cluster(connection.credential, connection.witness)
    status = report.status
    if as_json:
        print_json({"cluster": status, "sites": report.list_sites(), "worker_faults": report.worker_faults})
    else:
        print_line(
            f"Cluster {status.cluster_id} is "
            + (f"degraded: {status.detail}" if status.is_degraded else "healthy")
        )
        for fault in report.worker_faults:
            print_line(fault)
        states = {
            member.replica_id: "reachable" if member.is_reachable else "unreachable"
            for member in status.members
        }
        states[status.replica_id] = status.role
        for replica_id in states.keys() & status.slow_replicas:
            states[replica_id] += ", slow"
        print_table(
            ["Replica", "URL", "State"], [(m.replica_id, m.url, states[m.replica_id]) for m in status.members]
        )
        if status.compute_slots:
            print_table(["Compute machine", "Slots"], sorted(status.compute_slots.items()))
        sites = report.list_sites()
        rows = [
            (
                site.name,
                site.state,
                site.noisy_record_count or "",
                f"{site.spent_rho:.4g}",
                site.lifetime_rho or "",
            )
            for site in sites
        ]
        if rows:
            print_table(["Site", "State", "Records (noisy)", "Spent rho", "Lifetime rho"], rows)
        for site in sites:
            if site.detail:
                print_line(f"At {site.name}, {site.detail}.")
    raise typer.Exit(int(status.is_degraded))


@cluster_app.command("identities")
def identities_command(credential: AdminCredential, as_json: JsonOption = False) -> None:
    """List the sites, the users and the OpenID Connect sessions, with the state of their tokens."""
    from fedcausal.api import endpoints as api
    from fedcausal.api.sign_in import LIST_SESSIONS
    from fedcausal.protocol.errors import NotFoundError

    identities = api.LIST_IDENTITIES.call(connection := _connect(credential))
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


@cluster_app.command("invite")
def invite_command(
    name: IdentityName,
    output: CredentialOutput,
    credential: AdminCredential,
    role: Annotated[Role, typer.Option(help="The identity's role.")] = "site",
    expires: Annotated[str, typer.Option(help=_EXPIRES_HELP)] = "never",
) -> None:
    """Create an identity and write its invitation file."""
    from fedcausal.coordinator.operations import invite_identity

    invite_identity(_connect(credential), name, role, output, parse_lifetime(expires))
    print_line(f"Wrote {output}. It is a secret: send it to {name} over a secure channel.")


@cluster_app.command("rotate")
def rotate_command(
    name: IdentityName,
    output: CredentialOutput,
    credential: AdminCredential,
    expires: Annotated[
        str | None, typer.Option(help=_EXPIRES_HELP, show_default="that of the previous token")
    ] = None,
) -> None:
    """Give an identity a new token, also after a revocation. The old token stops working at once."""
    from fedcausal.coordinator.operations import rotate_token

    rotate_token(_connect(credential), name, output, None if expires is None else parse_lifetime(expires))
    print_line(f"Wrote {output}. It is a secret: send it to {name} over a secure channel.")


@cluster_app.command("revoke")
def revoke_command(name: IdentityName, credential: AdminCredential) -> None:
    """Revoke an identity's token. A revoked site is left out of unfinished and later searches.

    For oidc/USER, it ends the user's sessions.
    """
    from fedcausal.api import endpoints as api
    from fedcausal.api import sign_in

    if name.startswith(sign_in.USER_PREFIX):
        sign_in.REVOKE_SESSIONS.call(_connect(credential), sign_in.SessionRevocation(name))
        return print_line(f"Ended the sessions of {name}. Only the provider can prevent a new sign-in.")
    api.REVOKE_IDENTITY.call(_connect(credential), name=name)
    print_line(f"Revoked {name}.")


@cluster_app.command("reinstate")
def reinstate_command(
    names: Annotated[
        list[str], typer.Argument(help="Identities whose token has not changed since the backup.")
    ],
    credential: AdminCredential,
) -> None:
    """Accept tokens again that `restore` or `accept-rollback` suspended."""
    from fedcausal.api import endpoints as api

    connection = _connect(credential)
    for name in names:
        api.REINSTATE_IDENTITY.call(connection, name=name)
        print_line(f"Reinstated {name}.")


@cluster_app.command("confirm-consent")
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

    connection = _connect(credential)
    for name in names:
        api.CONFIRM_CONSENT.call(connection, name=name)
        print_line(f"The evidence of {name} follows its last recorded consent.")


@cluster_app.command("set-dictionary")
def set_dictionary_command(
    dictionary_path: Annotated[Path, typer.Argument(help="The new variables.csv or study file.")],
    credential: AdminCredential,
) -> None:
    """Replace the variable dictionary. Unless only declarations change, every site repeats `site snapshot`.

    Only new and changed variables need a steward's approval. Only a change of approved ones is charged.
    """
    from fedcausal.api import endpoints as api
    from fedcausal.ingest.omop.study_dictionary import load_dictionary

    dictionary = load_dictionary(dictionary_path)
    api.SET_DICTIONARY.call(_connect(credential), dictionary)
    print_line(f"The dictionary has {len(dictionary.variables)} variables.")


@cluster_app.command("create-replica")
def create_replica_command(
    directory: ClusterDirectory,
    replica_id: Annotated[str, typer.Argument(help="An id that the cluster has never used.")],
    address: Annotated[str, typer.Argument(help=_ADDRESS_HELP)],
    credential: AdminCredential,
) -> None:
    """Write the directory of a new replica, to be started before `replace-replica` or `add-replica`."""
    from fedcausal.coordinator.operations import create_joining_replica, parse_replica_address

    path = create_joining_replica(_connect(credential), directory, replica_id, parse_replica_address(address))
    print_line(f"Copy {path} to its host and run `fedcausal coordinator serve DIRECTORY` there.")


def _add_member(directory: Path, replica_id: str, removed_id: str | None, credential: Path) -> None:
    from fedcausal.api import endpoints as api
    from fedcausal.coordinator.setup import get_replica_directory, read_replica_settings

    address = read_replica_settings(get_replica_directory(directory, replica_id)).address
    request = api.MemberRequest(address.url, address.peer_address, removed_id)
    connection = _connect(credential)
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


@cluster_app.command("replace-replica")
def replace_replica_command(
    directory: ClusterDirectory,
    old_id: Annotated[str, typer.Argument(help="The member to remove.")],
    new_id: Annotated[str, typer.Argument(help="A running replica from `create-replica`.")],
    credential: AdminCredential,
) -> None:
    """Replace a replica that is gone for good. Its certificate is refused from then on."""
    _add_member(directory, new_id, old_id, credential)


@cluster_app.command("add-replica")
def add_replica_command(
    directory: ClusterDirectory,
    replica_id: Annotated[str, typer.Argument(help="A running replica from `create-replica`.")],
    credential: AdminCredential,
) -> None:
    """Add a replica to the cluster."""
    _add_member(directory, replica_id, None, credential)


@cluster_app.command("remove-replica")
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

    connection = _connect(credential)
    if force:
        authority = _read_authority(cluster_directory, credential, "--force")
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


@cluster_app.command("renew-certificate")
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


@cluster_app.command("backup")
def backup_command(
    backup_directory: Annotated[
        Path, typer.Argument(help="A new directory, or an earlier backup to update.")
    ],
    credential: AdminCredential,
) -> None:
    """Copy a consistent state of the running cluster. Only new segments are downloaded."""
    from fedcausal.coordinator.storage.backup import write_backup

    segment_count, downloaded_count = write_backup(_connect(credential), backup_directory)
    print_line(f"The backup in {backup_directory} has {segment_count} segments; {downloaded_count} are new.")


@cluster_app.command("restore")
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
    )
    from fedcausal.coordinator.storage.backup import RESTORE_ADMIN_NAME, restore_backup
    from fedcausal.transport.witness import open_witness

    addresses = [parse_replica_address(text) for text in replicas]
    authority = read_authority(directory)
    layout = restore_backup(backup_directory, authority, addresses, output, list_recorded_urls(directory))
    # The new admin then reports the ids of the searches that the operator has seen since the backup.
    open_witness(get_credential_path(directory, ADMIN_NAME), authority.cluster_id).copy_to(
        open_witness(layout.get_credential_path(RESTORE_ADMIN_NAME), authority.cluster_id)
    )
    rows = [(path, layout.replica_urls[name]) for name, path in layout.replica_directories.items()]
    print_table(["Replica directory", "URL"], rows)
    print_line(
        f"Start every replica. Only {layout.get_credential_path(RESTORE_ADMIN_NAME)} works at first. "
        "With it, repeat any `cluster set-dictionary` that followed the backup. Then `cluster reinstate` "
        "each identity whose token was not revoked or rotated after the backup."
    )
    print_line("A site takes part again once it has connected. Searches that were unfinished have failed.")
    print_line(
        "Until `cluster confirm-consent`, the evidence of a site that has left is concealed, and a withdrawn "
        "site that does not connect counts in the quorum."
    )


@cluster_app.command("accept-rollback")
def accept_rollback_command(
    credential: AdminCredential,
    keeps_tokens: Annotated[
        bool,
        typer.Option(
            "--keep-tokens", help="Suspend no token, because the lost writes revoked or rotated none."
        ),
    ] = False,
    cluster_directory: AuthorityDirectory = None,
) -> None:
    """Continue without the confirmed writes that the replicas have lost, as after a restore."""
    import shlex

    from fedcausal.api import endpoints as api
    from fedcausal.coordinator.rollback_acceptance import accept_rollback

    connection = _connect(credential)
    authority = _read_authority(cluster_directory, credential, "accept-rollback")
    print_line(f"Accepted that {accept_rollback(connection, authority, keeps_tokens)}.")
    print_line(
        "Searches that were unfinished have failed. Repeat any lost `cluster set-dictionary`, `invite`, "
        "`rotate`, `revoke` and `remove-replica`, and any lost change of a schedule."
    )
    if names := [item.name for item in api.LIST_IDENTITIES.call(connection) if item.is_suspended]:
        print_line("Then reinstate the other tokens. Omit each one that was revoked or rotated:")
        # `print_line` would wrap the command in a terminal.
        typer.echo(f"fedcausal cluster reinstate {shlex.join(names)}")


@cluster_app.command("archive")
def archive_command(
    output_directory: Annotated[Path, typer.Argument(help="Receives one directory for each search.")],
    before: Annotated[datetime.datetime, typer.Option(formats=["%Y-%m-%d"], help="A UTC date.")],
    credential: AdminCredential,
) -> None:
    """Move the searches published before a date out of the cluster, as graph.json and evidence.zip."""
    from fedcausal.coordinator.archive import archive_searches

    search_ids = archive_searches(
        _connect(credential), before.replace(tzinfo=datetime.UTC).timestamp(), output_directory
    )
    print_line(f"Moved {len(search_ids)} searches to {output_directory}.")
