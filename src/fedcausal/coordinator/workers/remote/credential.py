"""The directory that admits a machine to a compute pool.

A pool has its own certificate authority, which the cluster's authority endorses with a signature. Sites and
replicas accept every certificate of the cluster's authority as a replica's, so it must not issue a worker's.
"""

import ssl
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from fedcausal.coordinator.setup import CONFIGURATION_FORMAT_VERSION, Authority, join_address
from fedcausal.protocol.encoding import check_format_version, encode_canonical
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import write_atomically
from fedcausal.transport import credentials

# Of the copy in a replica's directory.
POOL_DIRECTORY_NAME = "compute"
_SETTINGS_NAME, _AUTHORITY_NAME = "pool.json", "authority.pem"
_CERTIFICATE_NAME, _KEY_NAME = "certificate.pem", "key.pem"


class PoolSettings(msgspec.Struct, frozen=True):
    scheduler_host: str
    scheduler_port: int
    # On which each replica accepts workers. 0 selects a free port.
    replica_port: int
    signature: bytes
    format_version: int = CONFIGURATION_FORMAT_VERSION


@dataclass(frozen=True)
class PoolCredential:
    directory: Path
    settings: PoolSettings
    authority_pem: str

    @property
    def scheduler_address(self) -> str:
        return f"tls://{join_address(self.settings.scheduler_host, self.settings.scheduler_port)}"

    def is_current(self) -> bool:
        """Return whether the directory still holds this pool."""
        try:
            return (self.directory / _AUTHORITY_NAME).read_text() == self.authority_pem
        except (OSError, ValueError):
            return False

    def check_endorsement(self, cluster_authority_pem: str, generation: int) -> None:
        statement = _encode_statement(self.authority_pem, generation)
        signature = self.settings.signature
        if not credentials.verify_authority_signature(cluster_authority_pem, signature, statement):
            raise InputError(
                f"{self.directory} is of another cluster, or precedes a restore; "
                "replace it with the output of `fedcausal compute init`"
            )

    def create_tls_context(self, protocol: ssl._SSLMethod) -> ssl.SSLContext:
        """Return a context for mutual TLS 1.3 with any member of the pool."""
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=self.authority_pem)
        context.load_cert_chain(self.directory / _CERTIFICATE_NAME, self.directory / _KEY_NAME)
        return context

    def create_dask_security(self) -> Any:
        from distributed import Security

        files = {
            f"tls_{role}_{kind}": str(self.directory / name)
            for role in ("client", "scheduler", "worker")
            for kind, name in (("cert", _CERTIFICATE_NAME), ("key", _KEY_NAME))
        }
        authority_path = str(self.directory / _AUTHORITY_NAME)
        return Security(
            require_encryption=True,
            tls_min_version=ssl.TLSVersion.TLSv1_3,
            tls_ca_file=authority_path,
            **files,
        )


def create_pool_credential(
    authority: Authority, directory: Path, scheduler_host: str, scheduler_port: int, replica_port: int
) -> None:
    """The key of the pool's authority is discarded, so a pool is revoked by creating another."""
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"output directory {directory} is not empty; it was not changed")
    pool_authority = credentials.create_authority(f"{authority.cluster_id} compute pool")
    member = credentials.issue_replica_certificate(pool_authority, "compute pool member")
    statement = _encode_statement(pool_authority.certificate_pem, authority.generation)
    signature = credentials.sign_as_authority(authority.key_pair, statement)
    settings = PoolSettings(scheduler_host, scheduler_port, replica_port, signature)
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_atomically(directory / _AUTHORITY_NAME, pool_authority.certificate_pem.encode())
    write_atomically(directory / _CERTIFICATE_NAME, member.certificate_pem.encode())
    write_atomically(directory / _KEY_NAME, member.private_key_pem.encode(), mode=0o600)
    write_atomically(directory / _SETTINGS_NAME, msgspec.json.format(msgspec.json.encode(settings)))


def read_pool_credential(directory: Path) -> PoolCredential:
    try:
        settings = msgspec.json.decode((directory / _SETTINGS_NAME).read_bytes(), type=PoolSettings)
        credential = PoolCredential(directory, settings, (directory / _AUTHORITY_NAME).read_text())
        credential.create_tls_context(ssl.PROTOCOL_TLS_CLIENT)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(
            f"cannot read {directory}, which `fedcausal compute init` writes: {error}"
        ) from error
    check_format_version(str(directory), settings.format_version, CONFIGURATION_FORMAT_VERSION)
    return credential


def _encode_statement(pool_authority_pem: str, generation: int) -> bytes:
    return encode_canonical(["compute pool", pool_authority_pem, generation])
