"""Backups: the replicated state at one moment, with every segment that it refers to."""

import shutil
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator.audit.backup import check_audit_trail, copy_audit_trail
from fedcausal.coordinator.audit.database import AUDIT_DIRECTORY_NAME
from fedcausal.coordinator.cluster_report import fetch_health_reports
from fedcausal.coordinator.setup import (
    Authority,
    ClusterLayout,
    ReplicaAddress,
    create_replicas,
    record_replica_urls,
    write_first_credential,
)
from fedcausal.coordinator.state.machine import decode_state, encode_state
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.restoration import install_admin, mark_restored, suspend_tokens
from fedcausal.protocol.encoding import check_format_version, compute_digest
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.protocol.files import create_directory, write_atomically
from fedcausal.transport.connection import Connection, Credential
from fedcausal.transport.credentials import decrypt_as_authority, encrypt_for_authority
from fedcausal.transport.tokens import create_token, hash_token

BACKUP_FORMAT_VERSION = 1
RESTORE_ADMIN_NAME = "restore-admin"
_MANIFEST_NAME = "backup.msgpack"
_SEGMENT_DIRECTORY_NAME = "segments"
_DOWNLOAD_TIMEOUT = 120.0


class _Manifest(msgspec.Struct):
    format_version: int
    cluster_id: str
    state: bytes
    state_digest: str
    generation: int = 0


def encode_backup_state(state: State, authority_pem: str) -> bytes:
    """Encrypt the secrets that a restore needs. An earlier release restores only its own format."""
    if (webhook := state.webhook) and state.format_version >= 12:
        encrypted = encrypt_for_authority(authority_pem, webhook.url.encode())
        state = replace(state, webhook=replace(webhook, url="", encrypted_url=encrypted))
    if (key := state.bundle_key) and state.format_version >= 5:
        encrypted = encrypt_for_authority(authority_pem, key.signing_key)
        state = replace(state, bundle_key=replace(key, signing_key=b""), encrypted_signing_key=encrypted)
    # The provider has the client's secret.
    return encode_state(replace(state, sign_in_provider=None, sessions={}))


def _decrypt_secrets(state: State, authority: Authority) -> None:
    try:
        if state.bundle_key and state.encrypted_signing_key:
            signing_key = decrypt_as_authority(authority.key_pair, state.encrypted_signing_key)
            state.bundle_key = replace(state.bundle_key, signing_key=signing_key)
            state.encrypted_signing_key = b""
        if (webhook := state.webhook) and webhook.encrypted_url:
            webhook.url = decrypt_as_authority(authority.key_pair, webhook.encrypted_url).decode()
            webhook.encrypted_url = b""
    except ValueError as error:
        raise InputError(f"cannot decrypt the backup's bundle key or webhook URL: {error}") from error


def write_backup(connection: Connection, directory: Path) -> tuple[int, int]:
    """Update the backup in `directory`. Return the number of its segments, and of those downloaded.

    The manifest is written last, so an interrupted update leaves the previous backup usable.
    """
    cluster_id = connection.credential.cluster_id
    if (directory / _MANIFEST_NAME).exists() and _read_manifest(directory).cluster_id != cluster_id:
        raise InputError(f"{directory} holds a backup of another cluster; it was not changed")
    create_directory(directory, mode=0o700)
    create_directory(directory / _SEGMENT_DIRECTORY_NAME, mode=0o700)
    state = api.GET_STATE.call(connection, timeout=_DOWNLOAD_TIMEOUT)
    digests = decode_state(state).collect_live_segments()
    absent = [digest for digest in sorted(digests) if _read_segment(directory, digest) is None]
    for digest in absent:
        content = api.GET_SEGMENT.call(connection, timeout=_DOWNLOAD_TIMEOUT, digest=digest)
        if compute_digest(content) != digest:
            raise UnavailableError(f"segment {digest} arrived corrupt; run the backup again")
        write_atomically(directory / _SEGMENT_DIRECTORY_NAME / digest, content, mode=0o600)
    generation = api.GET_CLUSTER.call(connection).generation
    manifest = _Manifest(BACKUP_FORMAT_VERSION, cluster_id, state, compute_digest(state), generation)
    damaged = copy_audit_trail(connection, directory / AUDIT_DIRECTORY_NAME)
    write_atomically(directory / _MANIFEST_NAME, msgspec.msgpack.encode(manifest), mode=0o600)
    if damaged:
        raise UnavailableError(
            f"the backup lacks {len(damaged)} audit blocks, such as {damaged[0].digest}: they are damaged, "
            "and no reachable replica has an intact copy. Everything else is backed up"
        )
    return len(digests), len(absent)


def restore_backup(
    backup_directory: Path,
    authority: Authority,
    replicas: Sequence[ReplicaAddress],
    output_directory: Path,
    recorded_urls: Iterable[str] = (),
) -> ClusterLayout:
    """Write new replicas that start from the backup, and the credential of `RESTORE_ADMIN_NAME`.

    Every other token is suspended, and every earlier replica's certificate is refused.
    `recorded_urls` can name replicas that joined after the backup. They must be stopped too.
    """
    manifest = _read_manifest(backup_directory)
    if manifest.cluster_id != authority.cluster_id:
        raise InputError(f"the backup is of cluster {manifest.cluster_id}, not {authority.cluster_id}")
    state = decode_state(manifest.state)
    _decrypt_secrets(state, authority)
    urls = {*state.replica_urls.values(), *recorded_urls, *(item.url for item in replicas)}
    _check_cluster_is_stopped(authority, urls)
    now, token = time.time(), create_token()
    mark_restored(state, now)
    install_admin(state, RESTORE_ADMIN_NAME, hash_token(token))
    suspend_tokens(state, RESTORE_ADMIN_NAME)
    # With the time, two restores of one backup get different generations.
    generation = max(manifest.generation + 1, authority.generation + 1, round(now * 1000))
    authority = replace(authority, generation=generation)
    digests = state.collect_live_segments()

    def read_segments() -> Iterator[bytes]:
        for digest in digests:
            if (content := _read_segment(backup_directory, digest)) is None:
                raise InputError(
                    f"segment {digest} of the backup in {backup_directory} is missing or corrupt"
                )
            yield content

    # A damaged backup is refused before anything is written.
    for _ in read_segments():
        pass
    if (trail_directory := backup_directory / AUDIT_DIRECTORY_NAME).exists():
        check_audit_trail(trail_directory)
    layout = create_replicas(output_directory, authority, replicas, state, read_segments)
    if trail_directory.exists():
        for replica_directory in layout.replica_directories.values():
            # A backup may be read-only, so its permissions are not copied.
            create_directory(target := replica_directory / AUDIT_DIRECTORY_NAME, mode=0o700)
            for path in trail_directory.iterdir():
                shutil.copyfile(path, target / path.name)
    record_replica_urls(output_directory, urls)
    write_first_credential(layout, authority, RESTORE_ADMIN_NAME, "admin", token)
    return layout


def _check_cluster_is_stopped(authority: Authority, urls: set[str]) -> None:
    """A replica that still runs has later data than the backup, and clients would trust both clusters."""
    # The health endpoint ignores the token.
    credential = Credential("", "admin", "none", authority.cluster_id, (), authority.key_pair.certificate_pem)
    reports = fetch_health_reports(credential, urls)
    if running_urls := sorted(url for url, health in reports.items() if health.role != "removed"):
        raise InputError(
            f"replicas of this cluster are running at {', '.join(running_urls)}; nothing was written. "
            "To keep their data, use `replace-replica` or `remove-replica --force`. To discard it, stop them"
        )


def _read_segment(directory: Path, digest: str) -> bytes | None:
    path = directory / _SEGMENT_DIRECTORY_NAME / digest
    content = path.read_bytes() if path.exists() else None
    return content if content is not None and compute_digest(content) == digest else None


def _read_manifest(directory: Path) -> _Manifest:
    path = directory / _MANIFEST_NAME
    try:
        manifest = msgspec.msgpack.decode(path.read_bytes(), type=_Manifest)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read backup manifest {path}: {error}") from error
    check_format_version(str(path), manifest.format_version, BACKUP_FORMAT_VERSION)
    if compute_digest(manifest.state) != manifest.state_digest:
        raise InputError(f"backup manifest {path} is corrupt")
    return manifest
