"""Creates a cluster's directories: its certificate authority, its replicas and its first credentials."""

import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec.structs import replace

from fedcausal.api.endpoints import check_name
from fedcausal.coordinator.state.commands.administration import InviteIdentity
from fedcausal.coordinator.state.machine import encode_state
from fedcausal.coordinator.state.records import STATE_FORMAT_VERSION, State
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import check_format_version, compute_digest, encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input, write_atomically, write_output
from fedcausal.protocol.roles import Role
from fedcausal.replication.administration import initialize_replica
from fedcausal.replication.interface import ReplicaConfig
from fedcausal.transport import credentials
from fedcausal.transport.connection import Credential, read_credential, write_credential
from fedcausal.transport.credentials import KeyPair
from fedcausal.transport.tokens import create_token, hash_token

CONFIGURATION_FORMAT_VERSION = 1
ADMIN_NAME = "admin"
AUTHORITY_FILE_NAME = "authority.json"
SETTINGS_FILE_NAME = "replica.json"
_URLS_FILE_NAME = "replica-urls.txt"
_REPLICA_COUNTS = (1, 3, 5)
# The limit of a certificate's common name.
_MAX_REPLICA_ID_BYTES = 64


class ReplicaAddress(msgspec.Struct, frozen=True):
    host: str
    api_port: int
    peer_port: int

    @property
    def url(self) -> str:
        return f"https://{join_address(self.host, self.api_port)}"

    @property
    def peer_address(self) -> str:
        return join_address(self.host, self.peer_port)


class Authority(msgspec.Struct, frozen=True):
    """Stays with the operator. It creates replicas, renews their certificates and signs forced removals."""

    cluster_id: str
    key_pair: KeyPair
    format_version: int = CONFIGURATION_FORMAT_VERSION
    # Of the replicas that it creates. See `ReplicaName`.
    generation: int = 0


class ReplicaSettings(msgspec.Struct, frozen=True):
    replica_id: str
    cluster_id: str
    address: ReplicaAddress
    # Replica id to "host:port". They are used until the log provides the current members.
    peer_addresses: dict[str, str]
    format_version: int = CONFIGURATION_FORMAT_VERSION
    # For searches that set none. With it, no brief outage changes the sources of a query plan.
    site_timeout: Annotated[float, msgspec.Meta(gt=0)] | msgspec.UnsetType = msgspec.UNSET

    def build_log_config(self, directory: Path, bind_host: str | None = None) -> ReplicaConfig:
        return ReplicaConfig(
            replica_id=self.replica_id,
            cluster_id=self.cluster_id,
            data_directory=directory / "data",
            addresses=self.peer_addresses,
            bind_address=join_address(bind_host or self.address.host, self.address.peer_port),
            authority_path=directory / "authority.pem",
            certificate_path=directory / "certificate.pem",
            key_path=directory / "key.pem",
            state_format_version=STATE_FORMAT_VERSION,
            object_store_path=directory / "object-store.json",
        )


@dataclass(frozen=True)
class ClusterLayout:
    directory: Path
    replica_urls: dict[str, str]

    @property
    def replica_directories(self) -> dict[str, Path]:
        return {
            replica_id: get_replica_directory(self.directory, replica_id) for replica_id in self.replica_urls
        }

    def get_credential_path(self, name: str) -> Path:
        return get_credential_path(self.directory, name)


_Configuration = TypeVar("_Configuration", Authority, ReplicaSettings)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def get_replica_directory(cluster_directory: Path, replica_id: str) -> Path:
    return cluster_directory / "replicas" / check_name(replica_id)


def get_credential_path(cluster_directory: Path, name: str) -> Path:
    return cluster_directory / "credentials" / f"{check_name(name)}.json"


def read_authority(cluster_directory: Path) -> Authority:
    return _read_configuration(cluster_directory / AUTHORITY_FILE_NAME, Authority)


def read_replica_settings(replica_directory: Path) -> ReplicaSettings:
    return _read_configuration(replica_directory / SETTINGS_FILE_NAME, ReplicaSettings)


def set_default_site_timeout(layout: ClusterLayout, site_timeout: float) -> None:
    for directory in layout.replica_directories.values():
        settings = replace(read_replica_settings(directory), site_timeout=site_timeout)
        write_atomically(directory / SETTINGS_FILE_NAME, msgspec.json.format(msgspec.json.encode(settings)))


def record_replica_urls(cluster_directory: Path, urls: Iterable[str]) -> None:
    """Make every later restore from `cluster_directory` check that no replica runs at `urls`."""
    lines = sorted(_read_urls_file(cluster_directory).union(urls))
    write_atomically(cluster_directory / _URLS_FILE_NAME, "".join(f"{url}\n" for url in lines).encode())


def _read_urls_file(cluster_directory: Path) -> set[str]:
    path = cluster_directory / _URLS_FILE_NAME
    return set(read_input(path).decode(errors="replace").split()) if path.exists() else set()


def list_recorded_urls(cluster_directory: Path) -> set[str]:
    """Add the URLs in readable replica settings and credentials to those of `record_replica_urls`."""
    urls = _read_urls_file(cluster_directory)
    for path in cluster_directory.glob("replicas/*"):
        with suppress(InputError):
            urls.add(read_replica_settings(path).address.url)
    for path in cluster_directory.glob("credentials/*.json"):
        with suppress(InputError):
            urls.update(read_credential(path).urls)
    return urls


def init_cluster(
    directory: Path,
    dictionary: Dictionary,
    replicas: Sequence[ReplicaAddress],
    site_names: Sequence[str],
    analyst_names: Sequence[str] = ("analyst",),
) -> ClusterLayout:
    """Write a new cluster to `directory`. No token or signing key of a site is stored on a replica."""
    roles: list[tuple[str, Role]] = [(ADMIN_NAME, "admin")]
    roles += [(name, "analyst") for name in analyst_names]
    roles += [(name, "site") for name in site_names]
    # Each name becomes a file name, and some file systems ignore case.
    folded_names = [check_name(name).casefold() for name, _ in roles]
    if repeated := [name for name in folded_names if folded_names.count(name) > 1]:
        raise InputError(
            f"the name {repeated[0]!r} is used twice among the sites, the analysts and the admin"
        )

    cluster_id = secrets.token_hex(8)
    authority = Authority(cluster_id, credentials.create_authority(cluster_id))
    dictionary_segment = encode_canonical(dictionary)
    state = State(compute_digest(dictionary_segment), identities={}, sites={}, replica_urls={})
    tokens = {name: create_token() for name, _ in roles}
    for name, role in roles:
        InviteIdentity(name, role, hash_token(tokens[name])).apply(state)
    layout = create_replicas(directory, authority, replicas, state, lambda: [dictionary_segment])

    for name, role in roles:
        write_first_credential(layout, authority, name, role, tokens[name])
    return layout


def write_first_credential(
    layout: ClusterLayout, authority: Authority, name: str, role: Role, token: str
) -> None:
    """Write the credential of an identity in the initial state of `layout`."""
    (layout.directory / "credentials").mkdir(mode=0o700, exist_ok=True)
    urls, authority_pem = tuple(layout.replica_urls.values()), authority.key_pair.certificate_pem
    credential = Credential(
        name, role, token, authority.cluster_id, urls, authority_pem, generation=authority.generation
    )
    write_credential(layout.get_credential_path(name), credential)


def create_replicas(
    directory: Path,
    authority: Authority,
    replicas: Sequence[ReplicaAddress],
    state: State,
    read_segments: Callable[[], Iterable[bytes]],
) -> ClusterLayout:
    """Write the authority and the founding replicas, which start from `state` and its segments."""
    if len(replicas) not in _REPLICA_COUNTS:
        raise InputError(
            f"a cluster has 3 or 5 replicas (or 1, without fault tolerance), not {len(replicas)}"
        )
    endpoints = [
        (replica.host, port) for replica in replicas for port in (replica.api_port, replica.peer_port)
    ]
    if len(set(endpoints)) < len(endpoints):
        raise InputError(f"the replicas' API and peer ports must all differ on one host: {endpoints}")
    if any((directory / name).exists() for name in (AUTHORITY_FILE_NAME, "replicas", "credentials")):
        raise InputError(f"directory {directory} already holds a cluster; it was not changed")
    addresses = {f"replica-{number}": replica for number, replica in enumerate(replicas, start=1)}
    peer_addresses = {replica_id: address.peer_address for replica_id, address in addresses.items()}
    state.replica_urls = {replica_id: address.url for replica_id, address in addresses.items()}
    snapshot = encode_state(state)
    directory.mkdir(parents=True, exist_ok=True)
    for replica_id, address in addresses.items():
        config = write_replica_directory(directory, authority, replica_id, address, peer_addresses)
        initialize_replica(
            config.data_directory, replica_id, authority.cluster_id, peer_addresses, snapshot, read_segments()
        )
    _write_configuration(directory / AUTHORITY_FILE_NAME, authority)
    return ClusterLayout(directory, dict(state.replica_urls))


def write_replica_directory(
    cluster_directory: Path,
    authority: Authority,
    replica_id: str,
    address: ReplicaAddress,
    peer_addresses: Mapping[str, str],
) -> ReplicaConfig:
    """Write a replica's settings and certificate, without any data."""
    directory = get_replica_directory(cluster_directory, replica_id)
    if len(replica_id.encode()) > _MAX_REPLICA_ID_BYTES:
        raise InputError(f"replica id {replica_id!r} is longer than {_MAX_REPLICA_ID_BYTES} bytes")
    settings = ReplicaSettings(replica_id, authority.cluster_id, address, dict(peer_addresses))
    config = settings.build_log_config(directory)
    key_pair = credentials.issue_replica_certificate(
        authority.key_pair, replica_id, (address.host,), authority.generation
    )
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_atomically(config.authority_path, authority.key_pair.certificate_pem.encode())
    write_atomically(config.certificate_path, key_pair.certificate_pem.encode())
    write_atomically(config.key_path, key_pair.private_key_pem.encode(), mode=0o600)
    _write_configuration(directory / SETTINGS_FILE_NAME, settings)
    return config


def renew_certificate(cluster_directory: Path, certificate_path: Path) -> float:
    """Replace a replica's certificate, write authority.pem beside it, and return the new expiry time.

    The replica's key stays, so both files are public and either can be installed first.
    """
    authority = read_authority(cluster_directory)
    key_pair = credentials.renew_authority(authority.key_pair)
    try:
        renewed = credentials.renew_replica_certificate(key_pair, read_input(certificate_path).decode())
    except (OSError, ValueError) as error:
        raise InputError(f"cannot renew the certificate {certificate_path}: {error}") from error
    if key_pair != authority.key_pair:
        _write_configuration(cluster_directory / AUTHORITY_FILE_NAME, replace(authority, key_pair=key_pair))
    write_output(certificate_path.with_name("authority.pem"), key_pair.certificate_pem.encode())
    write_output(certificate_path, renewed.encode())
    return credentials.get_expiry_time(renewed)


def renew_credential(cluster_directory: Path, credential_path: Path) -> None:
    """Put the current authority certificate in a credential file, and so in those issued with it."""
    authority, credential = read_authority(cluster_directory), read_credential(credential_path)
    if credential.cluster_id != authority.cluster_id:
        raise InputError(
            f"{credential_path} is of cluster {credential.cluster_id}, not {authority.cluster_id}"
        )
    if credential.authority_pem != authority.key_pair.certificate_pem:
        renewed = replace(credential, authority_pem=authority.key_pair.certificate_pem)
        write_credential(credential_path, renewed)


def _write_configuration(path: Path, configuration: Authority | ReplicaSettings) -> None:
    write_atomically(path, msgspec.json.format(msgspec.json.encode(configuration)), mode=0o600)


def _read_configuration(path: Path, configuration_type: type[_Configuration]) -> _Configuration:
    try:
        configuration = msgspec.json.decode(path.read_bytes(), type=configuration_type)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path}, which `fedcausal cluster init` writes: {error}") from error
    check_format_version(str(path), configuration.format_version, CONFIGURATION_FORMAT_VERSION)
    return configuration
