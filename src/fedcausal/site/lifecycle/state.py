"""What the steward has decided: the cluster, the approval, and the manifest of the frozen cohorts."""

from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedcausal.privacy.accounting import Budget
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import NoisePlan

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
    """Identifies a frozen cohort, and says how to freeze it again if its files are lost."""

    # Under the site's cohorts/ directory.
    directory_name: Annotated[str, Meta(pattern=r"\A[0-9a-f]+\Z")]
    content_digest: str
    # Unix time in seconds.
    frozen_at: int
    has_identifiers: bool = False
    # The mapping file that the export was read with.
    mapping_path: str | None = None
    export_path: str | None = None
    # Of the secret that keys the identifier hashes.
    key_fingerprint: str = ""
    # Of the identifier hashes. Empty without identifiers, and if a release before 0.7.0 froze the cohort.
    identifier_digest: str = ""
    # Whether an addition's id comes from `compute_addition_digest`.
    is_salted: bool = False
    # The variables that the frozen copy lacks, whether or not the export has them.
    omitted_names: tuple[str, ...] = ()
    # Other variables may have been approved since it was frozen, so the ledger may have it under another id.
    has_earlier_approval: bool = False


class Snapshot(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # As it was when the first cohort was frozen. A running site never takes one from the coordinator.
    dictionary: Dictionary
    # Mutually disjoint, oldest first.
    cohorts: tuple[CohortEntry, ...]


class SiteConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The result of the steward's commands. `SECTION_FIELDS` lists every field but `site_name`."""

    site_name: str
    # Of the authority of the one cluster that the site talks to. Empty if it is unknown.
    cluster_fingerprint: str = ""
    # The newest `Credential.generation` in which the ledger was known to have every charge.
    confirmed_generation: int = 0
    # The steward's checkpoint, outside the site directory.
    checkpoint_path: str | None = None
    is_withdrawn: bool = False
    approval: Approval | None = None
    # The approved variables as they were defined at the approval.
    approved_variables: tuple[Variable, ...] = ()
    # Two copies of the directory got different approvals. `approval` is only the default for the next one.
    has_approval_conflict: bool = False
    snapshot: Snapshot | None = None
    # A refresh that the budget does not cover. It replaces `snapshot` at an approval that does.
    waiting_snapshot: Snapshot | None = None
    # What an outdated copy of the directory froze, without knowing of `snapshot` and `waiting_snapshot`.
    conflicting_snapshot: Snapshot | None = None

    @property
    def has_conflict(self) -> bool:
        return self.has_approval_conflict or self.conflicting_snapshot is not None

    @property
    def allows_evidence_bundles(self) -> bool:
        return bool(
            self.approval and self.approval.allows_evidence_bundles and not self.has_approval_conflict
        )

    def list_snapshots(self) -> list[Snapshot]:
        """Return the snapshot in service and the waiting one, as far as they exist."""
        return list(filter(None, (self.snapshot, self.waiting_snapshot)))

    def list_directory_names(self) -> set[str]:
        snapshots = filter(None, (*self.list_snapshots(), self.conflicting_snapshot))
        return {cohort.directory_name for snapshot in snapshots for cohort in snapshot.cohorts}

    def list_changed_variables(self, snapshot: Snapshot) -> list[str]:
        """Return the approved names that `snapshot` defines otherwise. They need a new approval."""
        names = set(self.approval.variable_names if self.approval else ())
        changed = set(snapshot.dictionary.variables).difference(self.approved_variables)
        return sorted(variable.name for variable in changed if variable.name in names)


# A group of fields that commands decide together. Commands in different sections never conflict.
Section = Literal["cluster", "checkpoint", "withdrawal", "approval", "records"]
SECTION_FIELDS: dict[Section, tuple[str, ...]] = {
    "cluster": ("cluster_fingerprint", "confirmed_generation"),
    "checkpoint": ("checkpoint_path",),
    "withdrawal": ("is_withdrawn",),
    "approval": ("approval", "approved_variables", "has_approval_conflict"),
    "records": ("snapshot", "waiting_snapshot", "conflicting_snapshot"),
}
