"""Operator tasks that combine local files with API calls."""

import re
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup
from fedcausal.protocol.errors import AuthorizationError, InputError, NotFoundError, UnavailableError
from fedcausal.protocol.files import sync_directory
from fedcausal.protocol.roles import Role
from fedcausal.transport.connection import Connection, read_credential, write_credential
from fedcausal.transport.tokens import create_token, hash_token

DEFAULT_API_PORT = 7443
_ADDRESS = re.compile(
    r"(?:\[(?P<ipv6>[0-9a-fA-F:.]+)\]|(?P<host>[A-Za-z0-9._-]+))(?::(?P<api>\d{1,5})(?::(?P<peer>\d{1,5}))?)?"
)


def parse_replica_address(text: str) -> setup.ReplicaAddress:
    """Parse HOST[:API_PORT[:PEER_PORT]]. The peer port defaults to the API port plus 1."""
    match = _ADDRESS.fullmatch(text)
    if match:
        api_port = int(match["api"] or DEFAULT_API_PORT)
        peer_port = int(match["peer"] or api_port + 1)
        if 0 < api_port < 65536 and 0 < peer_port < 65536:
            return setup.ReplicaAddress(match["ipv6"] or match["host"], api_port, peer_port)
    raise InputError(f"replica address {text!r} is not HOST[:API_PORT[:PEER_PORT]] with ports in 1..65535")


def invite_identity(
    connection: Connection, name: str, role: Role, output_path: Path, lifetime: float = 0.0
) -> None:
    def register_token(token_hash: str) -> None:
        api.INVITE_IDENTITY.call(connection, api.InviteRequest(token_hash, role, lifetime), name=name)

    if output_path.exists():
        raise InputError(f"{output_path} already exists; it was not changed")
    _issue_credential(connection, name, role, output_path, register_token)


def rotate_token(connection: Connection, name: str, output_path: Path, lifetime: float | None = None) -> None:
    def register_token(token_hash: str) -> None:
        api.ROTATE_TOKEN.call(connection, api.RotationRequest(token_hash, lifetime), name=name)

    roles = {identity.name: identity.role for identity in api.LIST_IDENTITIES.call(connection)}
    if name not in roles:
        raise NotFoundError(f"identity {name!r} does not exist")
    if output_path.exists() and not _is_credential_of(output_path, name, connection.credential.cluster_id):
        raise InputError(f"{output_path} exists and is not a credential of {name!r}; it was not changed")
    _issue_credential(connection, name, roles[name], output_path, register_token)


def _is_credential_of(path: Path, name: str, cluster_id: str) -> bool:
    try:
        credential = read_credential(path)
    except InputError:
        return False
    return (credential.name, credential.cluster_id) == (name, cluster_id)


def _fetch_confirmed_status(connection: Connection) -> api.ClusterStatus:
    # Moves the connection to a replica with a quorum, whose status lists every confirmed removal.
    api.LIST_IDENTITIES.call(connection)
    return api.GET_CLUSTER.call(connection)


def record_removed_replicas(connection: Connection, credential_path: Path) -> None:
    """Make the connection's credential file refuse the keys of all removed replicas, and list all members."""
    status = _fetch_confirmed_status(connection)
    urls = [*connection.credential.urls, *(member.url for member in status.members if member.url)]
    credential = replace(
        connection.credential,
        urls=tuple(dict.fromkeys(urls)),
        generation=status.generation,
        removed_replicas=status.removed_replicas,
    )
    write_credential(credential_path.resolve(), credential)


def _issue_credential(
    connection: Connection, name: str, role: Role, output_path: Path, register_token: Callable[[str], None]
) -> None:
    """The token is on disk before the cluster accepts it, so no failure can lose a valid token."""
    if not output_path.parent.is_dir():
        raise InputError(f"the directory of {output_path} does not exist")
    status = _fetch_confirmed_status(connection)
    urls = tuple(member.url for member in status.members if member.url)
    credential = replace(
        connection.credential,
        name=name,
        role=role,
        # A replica of an earlier release would not recognize a token with a key.
        token=create_token(has_key=status.accepts_token_proofs),
        urls=urls or connection.credential.urls,
        generation=status.generation,
        removed_replicas=status.removed_replicas,
    )
    token_hash = hash_token(credential.token)
    pending_path = output_path.with_name(f"{output_path.name}.{token_hash[:8]}.pending")
    write_credential(pending_path, credential)
    try:
        register_token(token_hash)
    except (UnavailableError, AuthorizationError) as error:
        # When an admin rotates its own token, the retry of a request that succeeded is refused.
        raise type(error)(
            f"{error}. If the change took effect, the credential is in {pending_path}"
        ) from error
    except (InputError, NotFoundError):
        pending_path.unlink()
        raise
    pending_path.replace(output_path)
    sync_directory(output_path.absolute().parent)


def create_joining_replica(
    connection: Connection, cluster_directory: Path, replica_id: str, address: setup.ReplicaAddress
) -> Path:
    """Write the directory of a replica that will join the running cluster."""
    authority = setup.read_authority(cluster_directory)
    status = api.GET_CLUSTER.call(connection)
    if authority.cluster_id != status.cluster_id:
        raise InputError(f"{cluster_directory} is of cluster {authority.cluster_id}, not {status.cluster_id}")
    directory = setup.get_replica_directory(cluster_directory, replica_id)
    peer_addresses = {member.replica_id: member.peer_address for member in status.members}
    if directory.exists() or replica_id in (*peer_addresses, *status.removed_replicas):
        raise InputError(f"replica id {replica_id!r} has been used; choose a new one")
    peer_addresses[replica_id] = address.peer_address
    authority = replace(authority, generation=status.generation)
    setup.record_replica_urls(cluster_directory, [address.url])
    setup.write_replica_directory(cluster_directory, authority, replica_id, address, peer_addresses)
    return directory
