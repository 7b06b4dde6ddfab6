"""A site's directory: its secret, credential, history, checkpoint, frozen cohorts and state."""

import fcntl
import os
import secrets
import shutil
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedcausal.ingest.frozen.cohort import FrozenTable, open_cohort
from fedcausal.privacy.keys import SECRET_BYTE_COUNT, SiteKeys
from fedcausal.privacy.ledger import LedgerError, read_entries
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.protocol.files import read_input, sync_directory, write_atomically
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.site.lifecycle.commands import Command, Withdraw
from fedcausal.site.lifecycle.history import History
from fedcausal.site.lifecycle.recovery import merge_histories
from fedcausal.site.lifecycle.state import CohortEntry, SiteConfig, Snapshot
from fedcausal.site.storage import earlier_formats
from fedcausal.site.storage.checkpoint import Checkpoint, read_checkpoint, write_checkpoint
from fedcausal.site.storage.sealed_history import (
    VersionedFile,
    decode_history,
    encode_history,
    seal_history,
    unseal_history,
)
from fedcausal.site.storage.systemd_credential import locate_credential
from fedcausal.transport.connection import Credential, read_credential
from fedcausal.transport.credentials import compute_authority_fingerprint, get_public_key

IDENTIFIERS_FILE_NAME = "identifiers.bin"
# Such a file is a Withdraw command that a full disk kept out of site.json. Its name is the entry id.
_WITHDRAWAL_PREFIX = "withdrawn-"
_STUDIES_DIRECTORY_NAME = "further-studies"
# The locks of the one service, and of its ledger.
_SITE_LOCKS = ("serve", "ledger")


class DamagedConfigError(InputError):
    """site.json is of no known format version, or is not valid in it."""


class LockedError(InputError):
    """Another process holds the lock."""


def append_command(history: History, command: Command) -> History:
    """Return `history` with `command` under a random id and the current time."""
    return history.append_command(command, secrets.token_hex(8), int(time.time()))


@dataclass(frozen=True)
class SiteDirectory:
    """A further study's is inside the site's, whose secret, credential, ledger and service it shares."""

    path: Path

    @property
    def is_further_study(self) -> bool:
        return self.path.absolute().parent.name == _STUDIES_DIRECTORY_NAME

    @property
    def study_name(self) -> str:
        return self.path.absolute().name if self.is_further_study else DEFAULT_STUDY

    @property
    def site(self) -> "SiteDirectory":
        """The directory of the whole site, and of its default study."""
        return SiteDirectory(self.path.absolute().parent.parent) if self.is_further_study else self

    def select_study(self, name: str) -> "SiteDirectory":
        return SiteDirectory(self.path / _STUDIES_DIRECTORY_NAME / name)

    def list_study_names(self) -> list[str]:
        return sorted(path.name for path in self.path.glob(f"{_STUDIES_DIRECTORY_NAME}/*/"))

    @property
    def config_path(self) -> Path:
        return self.path / "site.json"

    @property
    def secret_path(self) -> Path:
        return self.site.path / "secret"

    @property
    def detached_secret_path(self) -> Path:
        """It holds the key fingerprint of a secret that a systemd credential supplies."""
        return self.site.path / "secret-fingerprint"

    @property
    def credential_path(self) -> Path:
        return self.site.path / "credential.json"

    @property
    def local_checkpoint_path(self) -> Path:
        return self.path / "local-checkpoint.json"

    @property
    def cohorts_directory(self) -> Path:
        return self.path / "cohorts"

    @property
    def state_directory(self) -> Path:
        """Everything in it is restored from the replicas or recomputed when it is lost."""
        return self.path / "state"

    @property
    def ledger_path(self) -> Path:
        return self.site.state_directory / "ledger.sqlite"

    @property
    def answers_path(self) -> Path:
        return self.state_directory / "answers.sqlite"

    @property
    def mismatch_directory(self) -> Path:
        """Has the empty file COHORT_ID.QUERY_ID for each paid answer that the service cannot reproduce."""
        return self.state_directory / "mismatches"

    @property
    def offer_request_path(self) -> Path:
        """The service deletes this empty file and then commits its offer, even if that is unchanged."""
        return self.path / ".offer-request"

    def get_cohort_path(self, entry: CohortEntry) -> Path:
        return self.cohorts_directory / entry.directory_name

    def get_identifier_path(self, entry: CohortEntry) -> Path:
        return self.get_cohort_path(entry) / IDENTIFIERS_FILE_NAME

    def find_identifier_copy(self, entry: CohortEntry) -> Path | None:
        """Return the copy of a retracted addition's identifier hashes beside the steward's checkpoint."""
        checkpoint_path = self.read_config().checkpoint_path
        path = _get_retraction_directory(checkpoint_path) / entry.directory_name if checkpoint_path else None
        return path if path and path.exists() else None

    def open_cohort(self, entry: CohortEntry) -> FrozenTable:
        table = open_cohort(path := self.get_cohort_path(entry))
        if table.content_digest != entry.content_digest:
            raise InputError(f"{path} is not the cohort that {self.config_path} lists")
        return table

    def list_missing_cohorts(self, entries: Iterable[CohortEntry]) -> list[CohortEntry]:
        """Return the entries whose records cannot be opened."""
        missing = []
        for entry in entries:
            try:
                self.open_cohort(entry)
            except InputError:
                missing.append(entry)
        return missing

    def delete_check_directories(self) -> None:
        """Delete the copies of records that a killed `site check` of release 0.3.0 left."""
        for path in self.path.glob(".check-*"):
            shutil.rmtree(path, ignore_errors=True)

    def read_config_content(self) -> bytes:
        try:
            return self.config_path.read_bytes()
        except FileNotFoundError as error:
            raise InputError(f"{self.path} is not a site directory; run `fedcausal site enrol`") from error
        except OSError as error:
            raise InputError(f"cannot read {self.config_path}: {error.strerror}") from error

    def read_history(self) -> History:
        """Return the merge of site.json and the checkpoints, so that an outdated file undoes no command."""
        # A concurrent write deletes the markers only after site.json has them.
        markers = self.list_withdrawal_markers()
        return self.complete_history(self._read_config_file(), markers)

    def read_config(self) -> SiteConfig:
        return self.read_history().config

    def read_newest_snapshot(self) -> Snapshot:
        snapshot = self.read_config().newest_snapshot
        if snapshot is None:
            raise InputError(f"{self.path} has no snapshot; run `fedcausal site snapshot` first")
        return snapshot

    def complete_history(self, history: History, markers: list[Path]) -> History:
        """Return `history` with the commands of the readable checkpoints and of the withdrawal `markers`."""
        history = self.merge_checkpoint(history, self.local_checkpoint_path)
        # A checkpoint that the steward has moved names its successor.
        visited_paths = set()
        while (path := history.config.checkpoint_path) and path not in visited_paths:
            visited_paths.add(path)
            history = self.merge_checkpoint(history, Path(path))
        for marker in markers:
            if all(entry.entry_id != marker.name for entry in history.entries):
                history = history.append_command(Withdraw(), marker.name, 0)
        return history

    def merge_checkpoint(self, history: History, path: Path) -> History:
        """Return `history` merged with that of the checkpoint `path`, if it and the secret are readable."""
        try:
            checkpoint, keys = read_checkpoint(path), self.read_keys()
        except FedcausalError:
            return history
        if checkpoint.history is None or checkpoint.history_head_digest == history.compute_head_digest():
            return history
        return merge_histories(history, unseal_history(checkpoint.history, keys, history.config.site_name))

    def commit_command(self, command: Command, expected: History | None = None) -> bool:
        """Append `command` to the history, unless that has gained a decision since `expected`.

        Return whether it did.
        """
        with self.hold_lock("config"):
            history = self.read_history()
            if is_current := expected is None or not history.has_decision_since(expected):
                self.write_history(append_command(history, command))
            return is_current

    def commit_withdrawal(self) -> None:
        """A full disk takes no new site.json, but a hard link needs neither a block nor an inode."""
        with self.hold_lock("config"):
            history, entry_id = self.read_history(), _WITHDRAWAL_PREFIX + secrets.token_hex(8)
            history = history.append_command(Withdraw(), entry_id, int(time.time()))
            try:
                self.write_history(history)
            except OSError:
                self._copy_to_checkpoints(history)
                os.link(self.config_path, self.path / entry_id)
                sync_directory(self.path)

    def merge_history(self, other: History | None) -> History:
        """Return the merge of `other` and the local history, and update the files that are behind it."""
        with self.hold_lock("config"):
            history = merge_histories(local := self.read_history(), other)
            try:
                self.write_history(history)
            except OSError:
                # A full disk is no failure if the files already give this history.
                if history is not local:
                    raise
            return history

    def write_history(self, history: History) -> None:
        """The caller holds the lock "config", and `history` includes the result of `read_history`."""
        content = msgspec.json.format(encode_history(history))
        if not self.config_path.exists() or content != self.read_config_content():
            write_atomically(self.config_path, content, mode=0o600)
        self._copy_to_checkpoints(history)
        for path in self.list_withdrawal_markers():
            with suppress(OSError):
                path.unlink()

    def list_withdrawal_markers(self) -> list[Path]:
        return sorted(self.path.glob(f"{_WITHDRAWAL_PREFIX}*"))

    def read_local_checkpoint(self) -> Checkpoint:
        try:
            return read_checkpoint(self.local_checkpoint_path)
        except LedgerError:
            return earlier_formats.import_checkpoint(self.path)

    def read_checkpoints(self) -> dict[Path, Checkpoint]:
        """Return the local checkpoint and the steward's. Raise LedgerError if the steward's is unreadable."""
        checkpoints = {self.local_checkpoint_path: self.read_local_checkpoint()}
        if path := self.read_config().checkpoint_path:
            try:
                checkpoints[Path(path)] = read_checkpoint(Path(path))
            except LedgerError as error:
                raise LedgerError(
                    f"{error}. Mount its disk or, if the file is lost, run `fedcausal site enrol` with "
                    "--checkpoint and a path that holds no file"
                ) from error
        return checkpoints

    def _copy_to_checkpoints(self, history: History) -> None:
        """No error fails the caller, whose command has taken effect. The next write tries again."""
        head_digest = history.compute_head_digest()

        def update_checkpoint(path: Path, checkpoint: Checkpoint) -> None:
            if checkpoint.history_head_digest != head_digest:
                sealed = seal_history(history, self.read_keys())
                write_checkpoint(path, replace(checkpoint, history=sealed, history_head_digest=head_digest))

        with suppress(OSError), self.hold_lock("checkpoint"):
            with suppress(OSError, FedcausalError):
                update_checkpoint(self.local_checkpoint_path, self.read_local_checkpoint())
                for name in earlier_formats.EARLIER_HEAD_FILES:
                    if (path := self.path / name).exists() and str(
                        path.resolve()
                    ) != history.config.checkpoint_path:
                        path.unlink()
            with suppress(OSError, FedcausalError):
                if steward_path := history.config.checkpoint_path:
                    update_checkpoint(Path(steward_path), read_checkpoint(Path(steward_path)))
                    self._copy_retracted_identifiers(history.config, _get_retraction_directory(steward_path))

    def _copy_retracted_identifiers(self, config: SiteConfig, target: Path) -> None:
        """Later additions are checked against them, and the steward need not keep a wrong export."""
        entries = config.export.list_retracted_entries() if config.export else []
        for entry in entries:
            source, copy = self.get_identifier_path(entry), target / entry.directory_name
            if source.exists() and not copy.exists():
                target.mkdir(mode=0o700, exist_ok=True)
                write_atomically(copy, source.read_bytes(), mode=0o600)
        # A directory that has yet to catch up lists none of the copies.
        for path in target.glob("*") if config.export or config.retractions else ():
            if path.name not in {entry.directory_name for entry in entries}:
                path.unlink()

    def _read_config_file(self) -> History:
        content = self.read_config_content()
        try:
            version = msgspec.json.decode(content, type=VersionedFile).format_version
            if version not in earlier_formats.EARLIER_FORMAT_VERSIONS:
                return decode_history(content, str(self.config_path))
            return self.merge_config_copies(self._import_config(content))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise DamagedConfigError(
                f"cannot read {self.config_path}: {error}; `fedcausal site enrol` restores it"
            ) from error

    def merge_config_copies(self, history: History) -> History:
        """Return the merge of `history` and the intact copies of site.json that an earlier release wrote."""
        for path in earlier_formats.list_config_copies(self.path):
            with suppress(OSError, InputError, msgspec.DecodeError, UnicodeDecodeError):
                copy = self._import_config(path.read_bytes())
                if copy.config.site_name == history.config.site_name:
                    history = merge_histories(history, copy)
        return history

    def _import_config(self, content: bytes) -> History:
        enrolment, key_fingerprint = SiteConfig(""), "unknown"
        with suppress(InputError):
            credential = read_credential(self.credential_path)
            fingerprint = compute_authority_fingerprint(credential.authority_pem)
            enrolment = SiteConfig(credential.name, fingerprint, credential.generation)
        try:
            key_fingerprint = self.read_key_fingerprint()
        except InputError:
            # The secret is lost, and the one that the steward installs next may be another.
            with suppress(LedgerError):
                for entry in read_entries(self.ledger_path):
                    key_fingerprint = compute_digest(entry.public_key)
        return earlier_formats.import_config(self.path, content, enrolment, key_fingerprint)

    def read_key_fingerprint(self) -> str:
        return _compute_key_fingerprint(self.read_keys())

    def read_keys(self) -> SiteKeys:
        if self.secret_path.exists() or not self.detached_secret_path.exists():
            return SiteKeys(read_secret(self.secret_path), self.study_name)
        secret = read_secret(path := locate_credential())
        self.check_detached_secret(secret, str(path))
        return SiteKeys(secret, self.study_name)

    def check_detached_secret(self, secret: bytes, origin: str) -> None:
        """Under another secret, the same records would get new noise, for a new charge."""
        expected = read_input(self.detached_secret_path).decode(errors="replace").strip()
        if (fingerprint := _compute_key_fingerprint(SiteKeys(secret))) != expected:
            raise InputError(
                f"{origin} is not the secret of {self.path}: its key fingerprint is {fingerprint}, "
                f"not {expected}"
            )

    def detach_secret(self) -> None:
        """Delete the secret, once the systemd credential has proved to hold it."""
        with self.hold_lock("config"):
            fingerprint, path = self.read_key_fingerprint(), locate_credential()
            if _compute_key_fingerprint(SiteKeys(read_secret(path))) != fingerprint:
                raise InputError(f"{path} holds another secret than {self.secret_path}, which is kept")
            write_atomically(self.detached_secret_path, f"{fingerprint}\n".encode())
            self.secret_path.unlink(missing_ok=True)
            sync_directory(self.path)

    def read_credential(self) -> Credential:
        """Raise InputError if it is for another cluster than the history names, as in an old backup."""
        credential = read_credential(self.credential_path)
        expected = self.site.read_config().cluster_fingerprint
        if expected not in ("", fingerprint := compute_authority_fingerprint(credential.authority_pem)):
            raise InputError(
                f"{self.credential_path} is for the cluster with fingerprint {fingerprint}, but the site "
                f"belongs to {expected}; run `fedcausal site enrol` with an invitation of that cluster"
            )
        return credential

    @contextmanager
    def hold_lock(self, purpose: str, *, should_wait: bool = True) -> Iterator[None]:
        """Exclude other processes that use the same `purpose`. The lock ends with the process."""
        if not self.path.is_dir():
            raise InputError(f"{self.path} is not a site directory; run `fedcausal site enrol`")
        path = self.site.path if purpose in _SITE_LOCKS else self.path
        with open(path / f".{purpose}.lock", "w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | (0 if should_wait else fcntl.LOCK_NB))
            except BlockingIOError as error:
                raise LockedError(f"another `fedcausal site {purpose}` is running in {path}") from error
            yield


def move_identifier_copies(earlier_path: str | None, checkpoint_path: str) -> None:
    """Move the hashes of retracted additions from beside one checkpoint to its successor."""
    source, target = map(_get_retraction_directory, (earlier_path or checkpoint_path, checkpoint_path))
    # The earlier checkpoint's disk may have failed.
    with suppress(OSError):
        if source.exists() and source.resolve() != target.resolve():
            target.mkdir(mode=0o700, exist_ok=True)
            for path in source.iterdir():
                write_atomically(target / path.name, path.read_bytes(), mode=0o600)
            shutil.rmtree(source)


def _get_retraction_directory(checkpoint_path: str) -> Path:
    return Path(f"{checkpoint_path}+retracted")


def _compute_key_fingerprint(keys: SiteKeys) -> str:
    return compute_digest(get_public_key(keys.signing_key))


def read_secret(path: Path) -> bytes:
    try:
        secret = bytes.fromhex(read_input(path).decode())
    except OSError as error:
        raise InputError(f"cannot read site secret {path}: {error.strerror}") from error
    except ValueError:
        secret = b""
    if len(secret) != SECRET_BYTE_COUNT:
        raise InputError(f"site secret {path} must hold {2 * SECRET_BYTE_COUNT} hexadecimal digits")
    return secret
