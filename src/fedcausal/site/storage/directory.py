"""A site's directory: its secret, credential, configuration, frozen cohorts and state."""

import fcntl
import os
import secrets
import shutil
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from fedcausal.ingest.frozen.cohort import FrozenTable, open_cohort
from fedcausal.privacy.accounting import Budget
from fedcausal.privacy.keys import SECRET_BYTE_COUNT, SiteKeys
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import check_format_version, compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input, sync_directory, write_atomically
from fedcausal.protocol.roster import NoisePlan
from fedcausal.transport.connection import Credential, read_credential
from fedcausal.transport.credentials import get_public_key

SITE_FORMAT_VERSION = 2
# A copy of site.json, in the directory of each snapshot's first cohort.
_CONFIG_COPY_NAME = "configuration.json"
# Followed by the id of a write. A file of that name means that the site has withdrawn since that write.
_WITHDRAWAL_PREFIX = "withdrawn-"
_WRITE_ID_LENGTH = 12

# A steward can raise a plan's `min_record_count`, but never lower it below this value.
MIN_RECORD_COUNT = 10


class Approval(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    variable_names: tuple[str, ...]
    budget: Budget = Budget()
    noise_plan: NoisePlan = NoisePlan()
    allows_evidence_bundles: bool = True

    def __post_init__(self) -> None:
        if not self.variable_names:
            raise InputError("an approval needs at least one variable")
        plan, lifetime_rho = self.noise_plan, self.budget.lifetime_rho
        if not MIN_RECORD_COUNT <= plan.min_record_count <= 1_000_000:
            raise InputError(
                f"min_record_count must be {MIN_RECORD_COUNT} to 1000000, not {plan.min_record_count}"
            )
        if not 1e-6 <= plan.search_rho <= 1e6:
            raise InputError(f"search_rho must be 1e-06 to 1e+06, not {plan.search_rho}")
        if not 0 < lifetime_rho <= 1e9:
            raise InputError(f"lifetime_rho must be above 0 and at most 1e+09, not {lifetime_rho}")
        if not 0 <= (fraction := self.budget.exploratory_fraction) <= 1:
            raise InputError(f"exploratory_fraction must be 0 to 1, not {fraction}")
        if not 0 <= (refresh_count := self.budget.planned_refresh_count) <= 1000:
            raise InputError(f"planned_refresh_count must be 0 to 1000, not {refresh_count}")

    def restricts_consent(self, variable_names: Iterable[str], allows_evidence_bundles: bool) -> bool:
        """Return whether it withholds a variable or the evidence that the arguments permit."""
        is_evidence_withheld = allows_evidence_bundles and not self.allows_evidence_bundles
        return is_evidence_withheld or not set(variable_names).issubset(self.variable_names)

    def intersect_approval(self, other: "Approval") -> "Approval":
        """Return the stricter value of each field. Without a shared variable, keep this one's variables."""
        budgets, plans = (self.budget, other.budget), (self.noise_plan, other.noise_plan)
        return Approval(
            tuple(name for name in self.variable_names if name in other.variable_names)
            or self.variable_names,
            Budget(
                min(budget.lifetime_rho for budget in budgets),
                min(budget.exploratory_fraction for budget in budgets),
                max(budget.planned_refresh_count for budget in budgets),
            ),
            NoisePlan(min(plan.search_rho for plan in plans), max(plan.min_record_count for plan in plans)),
            self.allows_evidence_bundles and other.allows_evidence_bundles,
        )


class CohortEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Under the site's cohorts/ directory.
    directory_name: Annotated[str, Meta(pattern=r"\A[0-9a-f]+\Z")]
    content_digest: str
    # Unix time in seconds.
    frozen_at: int
    has_identifiers: bool = False
    # The mapping file that the export was read with.
    mapping_path: str | None = None
    export_path: str | None = None
    # Of the secret that keys the identifier hashes. Format 1 lacks it, and "" stands for the current one.
    key_fingerprint: str = ""
    # Whether an addition's id comes from `compute_addition_digest`.
    is_salted: bool = False
    # An addition whose records are gone, until the steward adds them again.
    is_lost: bool = False
    # Variables that the export may have, and the frozen copy lacks after a new dictionary or a recovery.
    omitted_names: tuple[str, ...] = ()
    # Other variables may have been approved since it was frozen, so the ledger may have it under another id.
    has_earlier_approval: bool = False


class Snapshot(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # As it was when the first cohort was frozen. A running site never takes one from the coordinator.
    dictionary: Dictionary
    # Mutually disjoint, oldest first.
    cohorts: tuple[CohortEntry, ...]

    def get_newest_entry(self) -> CohortEntry:
        return next(entry for entry in reversed(self.cohorts) if not entry.is_lost)


class SiteConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format_version: int = SITE_FORMAT_VERSION
    site_name: str = ""
    # Where the steward keeps the ledger checkpoint. None keeps it beside the ledger.
    checkpoint_path: str | None = None
    is_withdrawn: bool = False
    approval: Approval | None = None
    snapshot: Snapshot | None = None
    # A refresh that the budget does not cover. It replaces `snapshot` at an approval that does.
    waiting_snapshot: Snapshot | None = None
    # The approved variables as they were defined at the approval.
    approved_variables: tuple[Variable, ...] = ()
    # Each write appends a random id, so a file descends from those whose history is a prefix of its own.
    # `read_config` returns it empty.
    history: str = ""

    def apply_approval(self, approval: Approval) -> "SiteConfig":
        """Approve the variables as `snapshot` defines them, and end a withdrawal."""
        variables = self.snapshot.dictionary.variables if self.snapshot else ()
        names = set(approval.variable_names)
        approved = tuple(variable for variable in variables if variable.name in names)
        is_changed = self.approval is not None and set(self.approval.variable_names) != names
        config = self.mark_additions() if is_changed else self
        return replace(config, approval=approval, approved_variables=approved, is_withdrawn=False)

    def mark_additions(self) -> "SiteConfig":
        """Set `has_earlier_approval` for each addition in service."""
        if self.snapshot is None:
            return self
        first, *additions = self.snapshot.cohorts
        cohorts = first, *(replace(entry, has_earlier_approval=True) for entry in additions)
        return replace(self, snapshot=replace(self.snapshot, cohorts=cohorts))

    def list_directory_names(self) -> set[str]:
        snapshots = filter(None, (self.snapshot, self.waiting_snapshot))
        return {cohort.directory_name for snapshot in snapshots for cohort in snapshot.cohorts}

    def list_changed_variables(self, snapshot: Snapshot) -> list[str]:
        """Return the approved names that `snapshot` defines otherwise. They need a new approval."""
        names = set(self.approval.variable_names if self.approval else ())
        changed = set(snapshot.dictionary.variables).difference(self.approved_variables)
        return sorted(variable.name for variable in changed if variable.name in names)


class DamagedConfigError(InputError):
    """site.json is of no known format version, or is not valid in it."""


class LockedError(InputError):
    """Another process holds the lock."""


class _VersionedFile(msgspec.Struct):
    format_version: int


@dataclass(frozen=True)
class SiteDirectory:
    path: Path

    @property
    def config_path(self) -> Path:
        return self.path / "site.json"

    @property
    def secret_path(self) -> Path:
        return self.path / "secret"

    @property
    def credential_path(self) -> Path:
        return self.path / "credential.json"

    @property
    def cohorts_directory(self) -> Path:
        return self.path / "cohorts"

    @property
    def state_directory(self) -> Path:
        """Everything in it is restored from the replicas or recomputed when it is lost."""
        return self.path / "state"

    @property
    def ledger_path(self) -> Path:
        return self.state_directory / "ledger.sqlite"

    @property
    def answers_path(self) -> Path:
        return self.state_directory / "answers.sqlite"

    @property
    def offer_request_path(self) -> Path:
        """The service deletes this empty file and then commits its offer, even if that is unchanged."""
        return self.path / ".offer-request"

    def get_cohort_path(self, entry: CohortEntry) -> Path:
        return self.cohorts_directory / entry.directory_name

    def has_first_cohort(self, config: SiteConfig) -> bool:
        return config.snapshot is not None and self.get_cohort_path(config.snapshot.cohorts[0]).exists()

    def open_cohort(self, entry: CohortEntry) -> FrozenTable:
        table = open_cohort(path := self.get_cohort_path(entry))
        if table.content_digest != entry.content_digest:
            raise InputError(f"{path} is not the cohort that {self.config_path} lists")
        return table

    def delete_check_directories(self) -> None:
        """Delete the copies of records that a killed `site check` of release 0.3.0 left."""
        for path in self.path.glob(".check-*"):
            shutil.rmtree(path, ignore_errors=True)

    def get_checkpoint_path(self, config: SiteConfig) -> Path:
        return Path(config.checkpoint_path or self.state_directory / "checkpoint.json")

    def read_config_content(self) -> bytes:
        try:
            return self.config_path.read_bytes()
        except FileNotFoundError as error:
            raise InputError(f"{self.path} is not a site directory; run `fedcausal site enrol`") from error
        except OSError as error:
            raise InputError(f"cannot read {self.config_path}: {error.strerror}") from error

    def read_config(self) -> SiteConfig:
        """A copy that descends from site.json takes precedence, so a restored one undoes no command."""
        markers = self.list_withdrawal_markers()
        config = self._read_newest_config()
        is_withdrawn = config.is_withdrawn or self._get_withdrawal_path(config) in markers
        return replace(config, history="", is_withdrawn=is_withdrawn)

    def list_withdrawal_markers(self) -> list[Path]:
        return sorted(self.path.glob(f"{_WITHDRAWAL_PREFIX}*"))

    def record_withdrawal(self) -> None:
        """A full disk takes no new site.json, but a hard link needs neither a block nor an inode."""
        with self.hold_lock("config"):
            try:
                self.write_config(replace(self.read_config(), is_withdrawn=True))
            except OSError:
                with suppress(FileExistsError):
                    os.link(self.config_path, self._get_withdrawal_path(self._read_newest_config()))
                sync_directory(self.path)

    def _get_withdrawal_path(self, config: SiteConfig) -> Path:
        return self.path / f"{_WITHDRAWAL_PREFIX}{config.history[-_WRITE_ID_LENGTH:]}"

    def read_config_copy(self, history: str = "") -> SiteConfig | None:
        """Return the newest copy of site.json that continues `history`. A damaged one counts as lost."""
        copies = []
        for path in self.cohorts_directory.glob(f"*/{_CONFIG_COPY_NAME}"):
            with suppress(OSError, InputError, msgspec.DecodeError, UnicodeDecodeError):
                copies.append(msgspec.json.decode(path.read_bytes(), type=SiteConfig))
        descendants = (
            copy for copy in copies if copy.history.startswith(history) and copy.history != history
        )
        return max(descendants, key=lambda copy: len(copy.history), default=None)

    def _read_newest_config(self) -> SiteConfig:
        config = self._read_config_file()
        copy = self.read_config_copy(config.history)
        if copy is None or copy.site_name != config.site_name:
            return config
        return copy if config.history else self._reconcile_configs(config, copy)

    def _reconcile_configs(self, config: SiteConfig, copy: SiteConfig) -> SiteConfig:
        """Release 0.4.0 or earlier wrote `config`: before the copy or, after a rollback, since then.

        So keep the cohorts that exist. If the decisions differ, release nothing until the next approval.
        """
        unlisted_names = config.list_directory_names() - copy.list_directory_names()
        has_other_cohorts = any((self.cohorts_directory / name).exists() for name in unlisted_names) or (
            self.has_first_cohort(config) and not self.has_first_cohort(copy)
        )
        approval, other = config.approval, copy.approval
        stricter, variables = approval or other, config.approved_variables or copy.approved_variables
        if approval and other:
            stricter = approval.intersect_approval(other)
            variables = tuple(v for v in copy.approved_variables if v in config.approved_variables)
        elif stricter:
            # A site without an approval withholds its evidence, and a withdrawal alone does not.
            stricter = replace(stricter, allows_evidence_bundles=False)
        paths = filter(None, (copy.checkpoint_path, config.checkpoint_path))
        return replace(
            config if has_other_cohorts else copy,
            is_withdrawn=config.is_withdrawn or copy.is_withdrawn or approval != other,
            approval=stricter,
            approved_variables=variables,
            checkpoint_path=max(paths, key=_read_modification_time, default=None),
            history=copy.history,
        )

    def _read_config_file(self) -> SiteConfig:
        content = self.read_config_content()
        try:
            version = msgspec.json.decode(content, type=_VersionedFile).format_version
            if version != 1:
                check_format_version(str(self.config_path), version, SITE_FORMAT_VERSION)
            config = msgspec.json.decode(content, type=SiteConfig)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise DamagedConfigError(f"cannot read {self.config_path}: {error}") from error
        if version == 1 and config.approval:
            config = replace(config.apply_approval(config.approval), is_withdrawn=config.is_withdrawn)
        return replace(config, format_version=SITE_FORMAT_VERSION)

    def read_snapshot(self) -> Snapshot:
        snapshot = self.read_config().snapshot
        if snapshot is None:
            raise InputError(f"{self.path} has no snapshot; run `fedcausal site snapshot` first")
        return snapshot

    def read_newest_snapshot(self) -> Snapshot:
        return self.read_config().waiting_snapshot or self.read_snapshot()

    def write_config(self, config: SiteConfig) -> None:
        """The caller holds the lock "config"."""
        try:
            previous: SiteConfig | None = self._read_newest_config()
        except InputError:
            previous = self.read_config_copy()
        content = _encode_config(config, previous.history if previous else "")
        write_atomically(self.config_path, content, mode=0o600)
        self._write_config_copies(config, content)
        for path in self.list_withdrawal_markers():
            with suppress(OSError):
                path.unlink()

    def copy_earlier_config(self) -> None:
        """Release 0.4.0 wrote no copies. site.json stays as it is, so that release can still read it."""
        with self.hold_lock("config"):
            if not self._read_newest_config().history:
                self._write_config_copies(config := self.read_config(), _encode_config(config, ""))

    def _write_config_copies(self, config: SiteConfig, content: bytes) -> None:
        for snapshot in filter(None, (config.snapshot, config.waiting_snapshot)):
            # site.json has taken effect, so no error fails the caller.
            with suppress(OSError):
                path = self.get_cohort_path(snapshot.cohorts[0]) / _CONFIG_COPY_NAME
                write_atomically(path, content, mode=0o400)

    def swap_config(self, expected: SiteConfig, config: SiteConfig) -> bool:
        """Write `config` only if site.json still holds `expected`. Return whether it did."""
        with self.hold_lock("config"):
            if is_current := self.read_config() == expected:
                self.write_config(config)
            return is_current

    def read_key_fingerprint(self) -> str:
        return compute_digest(get_public_key(self.read_keys().signing_key))

    def read_keys(self) -> SiteKeys:
        return SiteKeys(read_secret(self.secret_path))

    def read_credential(self) -> Credential:
        return read_credential(self.credential_path)

    @contextmanager
    def hold_lock(self, purpose: str, *, should_wait: bool = True) -> Iterator[None]:
        """Exclude other processes that use the same `purpose`. The lock ends with the process."""
        if not self.path.is_dir():
            raise InputError(f"{self.path} is not a site directory; run `fedcausal site enrol`")
        with open(self.path / f".{purpose}.lock", "w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | (0 if should_wait else fcntl.LOCK_NB))
            except BlockingIOError as error:
                raise LockedError(f"another `fedcausal site {purpose}` is running in {self.path}") from error
            yield


def _read_modification_time(path: str) -> float:
    with suppress(OSError):
        return Path(path).stat().st_mtime
    return 0.0


def _encode_config(config: SiteConfig, previous_history: str) -> bytes:
    history = previous_history + secrets.token_hex(_WRITE_ID_LENGTH // 2)
    return msgspec.json.format(msgspec.json.encode(replace(config, history=history)))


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
