"""The options that the operator's commands share, and the credentials that they name."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

if TYPE_CHECKING:
    from fedcausal.coordinator.setup import Authority
    from fedcausal.transport.connection import Connection


def _declare_credential(help_text: str) -> Any:
    return typer.Option("--credential", "-c", envvar="FEDCAUSAL_CREDENTIAL", help=help_text)


AdminCredential = Annotated[Path, _declare_credential("An admin's credential file.")]
AuditorCredential = Annotated[Path, _declare_credential("An auditor's or admin's credential file.")]
MonitorCredential = Annotated[
    Path, _declare_credential("The credential file of a monitor or any other user.")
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
EXPIRES_HELP = "The token's lifetime, such as 90d or 12h, or `never`."
ADDRESS_HELP = "HOST[:API_PORT[:PEER_PORT]]. The ports default to 7443 and the API port plus 1."
ReplicaAddresses = Annotated[
    list[str], typer.Option("--replica", help=f"Once for each of 3 or 5 replicas: {ADDRESS_HELP}")
]


def connect_as_admin(credential_path: Path) -> "Connection":
    from fedcausal.transport.connection import open_connection

    return open_connection(credential_path)


def load_authority(cluster_directory: Path | None, credential_path: Path, action: str) -> "Authority":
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
