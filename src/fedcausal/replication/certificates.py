"""A replica's certificate files, which can be replaced while it runs."""

import logging
import ssl
import time
from collections.abc import Callable, Collection

from fedcausal.protocol.errors import InputError
from fedcausal.replication.interface import ReplicaConfig
from fedcausal.transport import credentials

REFRESH_SECONDS = 1.0
# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, which `ssl.VerifyFlags` does not name.
_NO_CHECK_TIME_FLAG = 0x200000

_logger = logging.getLogger(__name__)


class CertificateFiles:
    """Keeps TLS contexts current. Use an instance and its contexts on one thread only."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.error: str | None = None
        """Why the files on disk are not the ones in use."""
        self.expiry_times: dict[str, float] = {}
        """Unix times, for the "replica" and "authority" certificates in use."""
        self.generation = 0
        """Of the certificate in use. See `ReplicaName`."""
        self._config = config
        self._paths = (config.authority_path, config.certificate_path, config.key_path)
        self._contexts: list[ssl.SSLContext] = []
        self._refresh_time = time.monotonic()
        self._versions = self._get_versions()

    def create_peer_context(
        self, protocol: ssl._SSLMethod, list_removed: Callable[[], Collection[str]] = tuple
    ) -> ssl.SSLContext:
        """Return a context for mutual TLS between replicas.

        Validity dates are not checked, so that no wall clock can disconnect a replica. A replica's
        certificate is revoked by removing its id from the membership, or by a restore.
        """
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        context.verify_flags |= _NO_CHECK_TIME_FLAG
        self.add_context(context)
        credentials.restrict_replicas(
            context, lambda name: name.generation == self.generation and name.replica_id not in list_removed()
        )
        return context

    def add_context(self, context: ssl.SSLContext) -> None:
        self.expiry_times = self._load_files(context)
        self.generation = credentials.get_replica_name(self._config.certificate_path.read_text()).generation
        self._contexts.append(context)

    def refresh_contexts(self) -> None:
        """Use changed files for new connections. Unusable files leave the contexts as they are."""
        if time.monotonic() - self._refresh_time < REFRESH_SECONDS:
            return
        self._refresh_time = time.monotonic()
        if (versions := self._get_versions()) == self._versions:
            return
        self._versions = versions
        try:
            # A failed load leaves a context without a key, so a temporary context comes first.
            self._load_files(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
            self._check_identity()
            for context in self._contexts:
                self.expiry_times = self._load_files(context)
            self.error = None
        except InputError as error:
            self.error = str(error)
            _logger.error("the previous certificate stays in use: %s", error)

    def _get_versions(self) -> list[tuple[int, int, int]]:
        try:
            return [(s.st_ino, s.st_size, s.st_ctime_ns) for s in (path.stat() for path in self._paths)]
        except OSError:
            return []

    def _check_identity(self) -> None:
        config = self._config
        try:
            replica_id = credentials.verify_replica_certificate(
                config.authority_path.read_text(), config.certificate_path.read_text()
            )
        except (OSError, ValueError) as error:
            raise InputError(f"cannot use {config.certificate_path}: {error}") from error
        if replica_id != config.replica_id:
            raise InputError(f"{config.certificate_path} is of {replica_id!r}, not {config.replica_id!r}")

    def _load_files(self, context: ssl.SSLContext) -> dict[str, float]:
        authority_path, certificate_path, key_path = self._paths
        try:
            context.load_verify_locations(authority_path)
            context.load_cert_chain(certificate_path, key_path)
            return {
                "replica": credentials.get_expiry_time(certificate_path.read_text()),
                "authority": credentials.get_expiry_time(authority_path.read_text()),
            }
        except (OSError, ValueError) as error:
            paths = f"{authority_path}, {certificate_path} and {key_path}"
            raise InputError(f"cannot load the replica's credentials from {paths}: {error}") from error
