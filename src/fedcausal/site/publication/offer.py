"""What the steward's configuration currently permits the site to answer."""

import logging
import math
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedcausal.api.bundle_signing import sign_cohort
from fedcausal.api.site_messages import CohortQuota, Offer, RefusalReason, compute_dictionary_digest
from fedcausal.ingest.table import CohortTable, Column
from fedcausal.privacy.accounting import Accountant, Budget
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from fedcausal.site.lifecycle.frozen_cohorts import PlannedCohort, open_frozen_cohorts
from fedcausal.site.lifecycle.state import SiteConfig
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from fedcausal.site.publication.release_plan import plan_releases
from fedcausal.site.publication.release_schedule import DAY
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.credentials import get_public_key

# In seconds.
_MISSING_COHORT_CHECK_INTERVAL = 1.0

_logger = logging.getLogger(__name__)


class RefusalError(Exception):
    """`detail` is sent to the coordinator, so it must not depend on records."""

    def __init__(self, reason: RefusalReason, detail: str = "", query_ids: tuple[str, ...] = ()) -> None:
        super().__init__(reason, detail)
        self.reason = reason
        self.detail = detail
        self.query_ids = query_ids


@dataclass(frozen=True)
class OfferedSnapshot:
    offer: Offer
    budget: Budget
    # By cohort id: the offered and superseded cohorts.
    answerers: dict[str, CohortAnswerer] = field(default_factory=dict)
    # The steward's cohorts, which are mutually disjoint, and those in each pool.
    frozen_ids: tuple[str, ...] = ()
    member_ids: dict[str, tuple[str, ...]] = field(default_factory=dict)
    # The offer depends on the noisy counts of these cohorts.
    counted_answerers: Sequence[CohortAnswerer] = ()
    # These repeat their paid answers, and give no others.
    replaced_ids: frozenset[str] = frozenset()
    # In Unix seconds: the plan is void if the clock is set back before the first, or reaches the second.
    valid_from: float = -math.inf
    expires_at: float = math.inf

    def get_quota(self, cohort_id: str) -> CohortQuota:
        return next(quota for quota in self.offer.quotas if quota.cohort_id == cohort_id)

    def get_answerer(self, cohort_id: str) -> CohortAnswerer:
        if self.offer.status != "approved":
            raise RefusalError(self.offer.status)
        if cohort_id not in self.answerers:
            raise RefusalError("unknown_cohort")
        return self.answerers[cohort_id]


class ApprovedTable:
    """A cohort's approved columns. No query can read any other column."""

    def __init__(
        self, table: CohortTable, approved_names: tuple[str, ...], on_read: Callable[[], None]
    ) -> None:
        self.variable_names = approved_names
        self.row_count = table.row_count
        self.block_count = table.block_count
        self._table = table
        self._approved_names = frozenset(approved_names)
        self._on_read = on_read

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        if not self._approved_names.issuperset(variable_names):
            raise InputError(
                f"variables {sorted(set(variable_names) - self._approved_names)} are not approved"
            )
        self._on_read()
        return self._table.read_block(block_index, variable_names)


class SnapshotLoader:
    """Follows site.json, so that a steward's change applies to the next step of a running site."""

    def __init__(
        self,
        directory: SiteDirectory,
        keys: SiteKeys,
        accountant: Accountant,
        thread_count: int,
        stop_event: threading.Event,
    ) -> None:
        # Set by every read of a block. It is a flag, because a count of blocks would reveal the row count.
        self.activity = threading.Event()
        self._directory = directory
        self._keys = keys
        self._accountant = accountant
        self._thread_count = thread_count
        self._stop_event = stop_event
        self._lock = threading.Lock()
        self._loaded: tuple[object, OfferedSnapshot] | None = None

    def get_snapshot(self) -> OfferedSnapshot:
        with self._lock:
            content = self._read_watched_state()
            if (
                self._loaded is None
                or self._loaded[0] != content
                or not self._loaded[1].valid_from <= time.time() < self._loaded[1].expires_at
            ):
                # While this lock is held, no refresh can replace and delete the cohorts.
                with self._directory.hold_lock("config"):
                    self._loaded = (
                        self._read_watched_state(),
                        self._load_snapshot(self._directory.read_config()),
                    )
            return self._loaded[1]

    def discard_snapshot(self) -> None:
        """Plan again at the next call, from the ledger as it is then."""
        with self._lock:
            self._loaded = None

    def build_empty_offer(self) -> Offer:
        return build_empty_offer(self._directory.read_config(), self._keys)

    def take_offer_request(self) -> bool:
        """Return whether a steward's command has requested a new offer since the previous call."""
        try:
            self._directory.offer_request_path.unlink()
        except OSError:
            return False
        return True

    def is_outdated_consent(self, offer: Offer) -> bool:
        """Return whether the current approval withholds something that `offer` permits."""
        names = {name for cohort in offer.cohorts for name in cohort.variable_names}
        approval = self._directory.read_config().approval
        return approval is None or approval.restricts_consent(names, offer.allows_evidence_bundles)

    def _read_watched_state(self) -> object:
        return self._directory.list_withdrawal_markers(), self._directory.read_config_content()

    def _record_read(self) -> None:
        if self._stop_event.is_set():
            raise RefusalError("site_error", "the site is stopping")
        self.activity.set()

    def _load_snapshot(self, config: SiteConfig) -> OfferedSnapshot:
        approval, snapshot, now = config.approval, config.snapshot, time.time()
        offer = build_empty_offer(config, self._keys)
        if approval is None or snapshot is None or config.is_withdrawn or config.has_conflict:
            return OfferedSnapshot(offer, approval.budget if approval else Budget())
        if self._directory.list_missing_cohorts(snapshot):
            # A graph of the remaining records would differ. Their return does not change site.json.
            offer = replace(offer, recovery_reason="missing_records")
            return OfferedSnapshot(
                offer, approval.budget, valid_from=now, expires_at=now + _MISSING_COHORT_CHECK_INTERVAL
            )
        if changed_names := config.list_changed_variables(snapshot):
            _logger.warning("approval_needed", extra={"changed_variables": changed_names})
            return OfferedSnapshot(offer, approval.budget)
        frozen, snapshot = open_frozen_cohorts(
            self._directory, self._keys, approval, snapshot, self._accountant
        )
        plan = plan_releases(frozen, snapshot, self._keys, approval, self._accountant, now)
        cohorts = tuple(item.cohort for item in plan.offered)
        # The columns of an addition that is too small for a release are facts about its few patients.
        listed = {frozen[0].cohort, *cohorts}
        frozen_cohorts = tuple(
            item.cohort if item.cohort in listed else replace(item.cohort, variable_names=())
            for item in plan.frozen
        )
        waiting = replace(plan.waiting, has_waiting_refresh=config.waiting_snapshot is not None)
        offer = replace(
            offer,
            status="approved",
            cohorts=cohorts,
            quotas=plan.quotas,
            waiting=waiting,
            noisy_record_count=plan.noisy_record_count,
            frozen_cohorts=() if frozen_cohorts == cohorts else frozen_cohorts,
        )

        def create_answerer(item: PlannedCohort) -> CohortAnswerer:
            table = ApprovedTable(item.table, item.cohort.variable_names, self._record_read)
            factory = create_keyed_factory(self._keys)
            return CohortAnswerer(
                table, snapshot.dictionary, item.cohort, factory, self._thread_count, approval.noise_plan
            )

        answerable = {item.cohort.cohort_id: item for item in (*plan.offered, *plan.superseded)}
        signatures = {
            cohort_id: sign_cohort(self._keys.signing_key, config.site_name, item.cohort, snapshot.dictionary)
            for cohort_id, item in answerable.items()
        }
        return OfferedSnapshot(
            replace(offer, cohort_signatures=signatures),
            approval.budget,
            answerers={cohort_id: create_answerer(item) for cohort_id, item in answerable.items()},
            frozen_ids=tuple(cohort.cohort_id for cohort in frozen_cohorts),
            member_ids={cohort_id: item.member_ids for cohort_id, item in answerable.items()},
            counted_answerers=list(map(create_answerer, plan.frozen)) if plan.depends_on_counts else (),
            replaced_ids=plan.replaced_ids,
            valid_from=now - DAY,
            expires_at=plan.expires_at,
        )


def build_empty_offer(config: SiteConfig, keys: SiteKeys) -> Offer:
    """Return the site's offer without its approval, which needs no cohort to be readable."""
    approval, snapshot = config.approval, config.snapshot
    return Offer(
        public_key=get_public_key(keys.signing_key),
        status="withdrawn" if config.is_withdrawn else "not_approved",
        cohorts=(),
        dictionary_digest=compute_dictionary_digest(snapshot.dictionary) if snapshot else "",
        allows_evidence_bundles=config.allows_evidence_bundles,
        lifetime_rho=(approval.budget if approval else Budget()).lifetime_rho,
        answer_code_version=ANSWER_CODE_VERSION,
        recovery_reason="conflict" if config.has_conflict and not config.is_withdrawn else None,
    )
