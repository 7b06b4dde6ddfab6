"""Reads the files of a site directory from before release 0.7.0. Nothing here writes."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from fedcausal.ingest.frozen.cohort import open_cohort
from fedcausal.privacy.ledger import LedgerError
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input
from fedcausal.site.lifecycle.commands import Approve
from fedcausal.site.lifecycle.history import IMPORT_NAME, History, HistoryEntry
from fedcausal.site.lifecycle.state import SECTION_FIELDS, Approval, CohortEntry, SiteConfig, Snapshot
from fedcausal.site.lifecycle.transitions import apply_command
from fedcausal.site.storage.checkpoint import Checkpoint, read_checkpoint

EARLIER_FORMAT_VERSIONS = (1, 2)
# The site's own checkpoint replaces both.
EARLIER_HEAD_FILES = ("ledger-marker.json", "state/checkpoint.json")
_WRITE_ID_LENGTH = 12


class _EarlierSnapshot(msgspec.Struct, forbid_unknown_fields=True):
    dictionary: Dictionary
    cohorts: list[dict[str, Any]]


class _EarlierConfig(msgspec.Struct, forbid_unknown_fields=True):
    format_version: int
    site_name: str
    checkpoint_path: str | None = None
    is_withdrawn: bool = False
    approval: Approval | None = None
    snapshot: _EarlierSnapshot | None = None
    waiting_snapshot: _EarlierSnapshot | None = None
    approved_variables: tuple[Variable, ...] = ()
    # Since release 0.5.0, each write appended a random id.
    history: str = ""


class _LedgerMarker(msgspec.Struct):
    sequence_number: int = 0
    digest: str = ""
    # Empty until the site had compared its ledger with the coordinator's.
    checkpoint_identity: str = ""
    may_predate_restore: bool = False


def import_config(site_path: Path, content: bytes, enrolment: SiteConfig, key_fingerprint: str) -> History:
    """Return the history of a site.json of format 1 or 2, with one entry for each of its writes.

    A backup from before the upgrade is thus behind the upgraded directory. `enrolment` has the cluster of the
    installed credential, and `key_fingerprint` stands in for the one that a cohort of format 1 lacks.
    """

    def import_cohort(fields: dict[str, Any], dictionary: Dictionary) -> CohortEntry:
        fields.pop("is_lost", None)
        entry = msgspec.convert(fields, CohortEntry)
        with suppress(InputError):
            names = open_cohort(site_path / "cohorts" / entry.directory_name).variable_names
            entry = replace(entry, omitted_names=tuple(sorted(set(dictionary.names).difference(names))))
        return replace(entry, key_fingerprint=entry.key_fingerprint or key_fingerprint)

    def import_snapshot(snapshot: _EarlierSnapshot | None) -> Snapshot | None:
        if snapshot is None:
            return None
        dictionary = snapshot.dictionary
        return Snapshot(dictionary, tuple(import_cohort(fields, dictionary) for fields in snapshot.cohorts))

    earlier = msgspec.json.decode(content, type=_EarlierConfig)
    config = replace(
        enrolment,
        site_name=earlier.site_name,
        checkpoint_path=earlier.checkpoint_path,
        approval=earlier.approval,
        approved_variables=earlier.approved_variables,
        snapshot=import_snapshot(earlier.snapshot),
        waiting_snapshot=import_snapshot(earlier.waiting_snapshot),
    )
    if earlier.format_version == 1 and config.approval:
        config = apply_command(config, Approve(config.approval))
    if _read_marker(site_path).may_predate_restore:
        config = replace(config, confirmed_generation=0)
    ids = earlier.history or compute_digest(content)[:_WRITE_ID_LENGTH]
    entries = (
        HistoryEntry(ids[start : start + _WRITE_ID_LENGTH], IMPORT_NAME, 0, tuple(SECTION_FIELDS))
        for start in range(0, len(ids), _WRITE_ID_LENGTH)
    )
    return History(replace(config, is_withdrawn=earlier.is_withdrawn), tuple(entries))


def list_config_copies(site_path: Path) -> list[Path]:
    """Releases 0.5.0 and 0.6.0 copied site.json into the first cohort of each snapshot."""
    return sorted(site_path.glob("cohorts/*/configuration.json"))


def import_checkpoint(site_path: Path) -> Checkpoint:
    """Return the newest ledger head that an earlier release left. Without one, the result proves nothing."""
    marker = _read_marker(site_path)
    heads = [Checkpoint(marker.sequence_number, marker.digest, is_confirmed=bool(marker.checkpoint_identity))]
    with suppress(LedgerError):
        heads.append(read_checkpoint(site_path / EARLIER_HEAD_FILES[1]))
    return max(heads, key=lambda head: (head.sequence_number, head.is_confirmed))


def _read_marker(site_path: Path) -> _LedgerMarker:
    try:
        return msgspec.json.decode(read_input(site_path / EARLIER_HEAD_FILES[0]), type=_LedgerMarker)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return _LedgerMarker()
