"""Reads the files of a site directory from before release 0.8.0. Nothing here writes.

The newest snapshot becomes the waiting one. The service's first AdvanceDate then divides what the earlier
charges leave of the budget, and starts it as the first period's export.
"""

from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec.structs import replace

from fedcausal.ingest.frozen.cohort import open_cohort
from fedcausal.privacy.ledger import LedgerError
from fedcausal.privacy.prices import MIN_LIFETIME_RHO, BudgetOptions, choose_refresh_interval
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input
from fedcausal.site.lifecycle.history import IMPORT_NAME, History, HistoryEntry
from fedcausal.site.lifecycle.state import SECTION_FIELDS, Approval, CohortEntry, SiteConfig, Snapshot
from fedcausal.site.storage.checkpoint import Checkpoint, read_checkpoint

EARLIER_FORMAT_VERSIONS = (1, 2)
# The site's own checkpoint replaces both.
EARLIER_HEAD_FILES = ("ledger-marker.json", "state/checkpoint.json")
_WRITE_ID_LENGTH = 12
_DROPPED_COHORT_FIELDS = ("is_lost", "is_salted", "has_earlier_approval")


class _EarlierBudget(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    lifetime_rho: float = 1.0
    exploratory_fraction: float = 0.25
    planned_refresh_count: int = 4


class _EarlierNoisePlan(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    search_rho: float = 0.125
    min_record_count: int = 10


class _EarlierApproval(msgspec.Struct, forbid_unknown_fields=True):
    variable_names: tuple[str, ...]
    budget: _EarlierBudget = _EarlierBudget()
    noise_plan: _EarlierNoisePlan = _EarlierNoisePlan()
    allows_evidence_bundles: bool = True


class _EarlierSnapshot(msgspec.Struct, forbid_unknown_fields=True):
    dictionary: Dictionary
    cohorts: Annotated[list[dict[str, Any]], msgspec.Meta(min_length=1)]


class _EarlierConfig(msgspec.Struct, forbid_unknown_fields=True):
    format_version: int
    site_name: str
    checkpoint_path: str | None = None
    is_withdrawn: bool = False
    approval: _EarlierApproval | None = None
    snapshot: _EarlierSnapshot | None = None
    waiting_snapshot: _EarlierSnapshot | None = None
    approved_variables: tuple[Variable, ...] = ()
    # In format 2 since release 0.5.0, each write appended a random id.
    history: str = ""
    # The rest is of format 3.
    cluster_fingerprint: str = ""
    confirmed_generation: int = 0
    has_approval_conflict: bool = False
    conflicting_snapshot: _EarlierSnapshot | None = None
    entries: tuple[HistoryEntry, ...] = ()


class _LedgerMarker(msgspec.Struct):
    sequence_number: int = 0
    digest: str = ""
    # Empty until the site had compared its ledger with the coordinator's.
    checkpoint_identity: str = ""
    may_predate_restore: bool = False


def import_history(content: bytes) -> History:
    """Return the history of format 3 with the same entries, so that all its copies stay comparable."""
    earlier = msgspec.json.decode(content, type=_EarlierConfig)
    return History(_convert_config(earlier), earlier.entries)


def _convert_config(earlier: _EarlierConfig) -> SiteConfig:
    return SiteConfig(
        site_name=earlier.site_name,
        cluster_fingerprint=earlier.cluster_fingerprint,
        confirmed_generation=earlier.confirmed_generation,
        checkpoint_path=earlier.checkpoint_path,
        is_withdrawn=earlier.is_withdrawn,
        approval=_convert_approval(earlier.approval) if earlier.approval else None,
        approved_variables=earlier.approved_variables,
        has_approval_conflict=earlier.has_approval_conflict,
        waiting_snapshot=_convert_snapshot(earlier.waiting_snapshot or earlier.snapshot),
        conflicting_snapshot=_convert_snapshot(earlier.conflicting_snapshot),
    )


def _convert_approval(approval: _EarlierApproval) -> Approval:
    """Keep what the steward chose. The earlier defaults become the new ones, which cost no more."""
    budget, plan, refresh_interval = approval.budget, approval.noise_plan, None
    default_rhos = _EarlierBudget().lifetime_rho, _EarlierNoisePlan().search_rho
    if budget.planned_refresh_count != _EarlierBudget().planned_refresh_count:
        refresh_interval = choose_refresh_interval(budget.planned_refresh_count)
    options = BudgetOptions(
        lifetime_rho=max(budget.lifetime_rho, MIN_LIFETIME_RHO),
        min_record_count=plan.min_record_count,
        refresh_interval=refresh_interval,
        export_rho=None if (budget.lifetime_rho, plan.search_rho) == default_rhos else plan.search_rho,
    )
    return Approval(approval.variable_names, options, approval.allows_evidence_bundles)


def _convert_snapshot(snapshot: _EarlierSnapshot | None) -> Snapshot | None:
    if snapshot is None:
        return None
    entries = [
        {name: value for name, value in fields.items() if name not in _DROPPED_COHORT_FIELDS}
        for fields in snapshot.cohorts
    ]
    return Snapshot(snapshot.dictionary, msgspec.convert(entries, tuple[CohortEntry, ...]))


def import_config(site_path: Path, content: bytes, enrolment: SiteConfig, key_fingerprint: str) -> History:
    """Return the history of a site.json of format 1 or 2, with one entry for each of its writes.

    A backup from before the upgrade is thus behind the upgraded directory. `enrolment` has the cluster of the
    installed credential, and `key_fingerprint` stands in for the one that a cohort of format 1 lacks.
    """

    def import_cohort(entry: CohortEntry, dictionary: Dictionary) -> CohortEntry:
        with suppress(InputError):
            names = open_cohort(site_path / "cohorts" / entry.directory_name).variable_names
            entry = replace(entry, omitted_names=tuple(sorted(set(dictionary.names).difference(names))))
        return replace(entry, key_fingerprint=entry.key_fingerprint or key_fingerprint)

    earlier = msgspec.json.decode(content, type=_EarlierConfig)
    config = replace(
        _convert_config(earlier),
        cluster_fingerprint=enrolment.cluster_fingerprint,
        confirmed_generation=enrolment.confirmed_generation,
    )
    if snapshot := config.waiting_snapshot:
        cohorts = tuple(import_cohort(entry, snapshot.dictionary) for entry in snapshot.cohorts)
        config = replace(config, waiting_snapshot=replace(snapshot, cohorts=cohorts))
    if earlier.format_version == 1 and earlier.approval and earlier.snapshot:
        names, variables = earlier.approval.variable_names, earlier.snapshot.dictionary.variables
        config = replace(config, approved_variables=tuple(item for item in variables if item.name in names))
    if _read_marker(site_path).may_predate_restore:
        config = replace(config, confirmed_generation=0)
    ids = earlier.history or compute_digest(content)[:_WRITE_ID_LENGTH]
    entries = (
        HistoryEntry(ids[start : start + _WRITE_ID_LENGTH], IMPORT_NAME, 0, tuple(SECTION_FIELDS))
        for start in range(0, len(ids), _WRITE_ID_LENGTH)
    )
    return History(config, tuple(entries))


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
