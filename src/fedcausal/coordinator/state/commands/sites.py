"""Commands that record what sites send."""

from msgspec import field
from msgspec.structs import asdict

from fedcausal.coordinator.state.commands.base import Command, ConflictError
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.site_records import (
    CohortSpending,
    CohortState,
    HistoryState,
    LedgerSegment,
    OfferState,
    SiteState,
)
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.errors import AuthorizationError, InputError

# Bounds the state, since some charged cohorts are never offered. An offer has at most 802 cohorts.
MAX_UNOFFERED_COHORT_COUNT = 1024


def _authorize_site(state: State, name: str, token_hash: str, public_key: bytes) -> SiteState:
    site = state.sites[name]
    if state.identities[name].token_hash != token_hash:
        raise AuthorizationError(f"the token of site {name!r} was replaced or revoked")
    if site.public_key not in (None, public_key):
        raise AuthorizationError(
            f"site {name!r} is enrolled with another signing key; "
            "a new key needs a new invitation from `fedcausal cluster rotate`"
        )
    return site


class PinSiteKey(Command, frozen=True):
    """Pins the key as an offer does, so that the site can charge the counts that its offer depends on."""

    needs_upgrade = True

    site: str
    token_hash: str
    public_key: bytes

    def apply(self, state: State) -> None:
        _authorize_site(state, self.site, self.token_hash, self.public_key).public_key = self.public_key


class RecordOffer(Command, frozen=True):
    site: str
    # Of the token that sent the offer: a request in flight during a rotation must not pin its key.
    token_hash: str
    public_key: bytes
    offer: OfferState
    expected_tag: str | None = None
    # Of the site's own complete ledger, if an offer without cohorts states it.
    ledger_head_digest: str | None = None
    history_digest: str | None = None

    def apply(self, state: State) -> None:
        site = _authorize_site(state, self.site, self.token_hash, self.public_key)
        self._check_history(site)
        if state.format_version > 3:
            self._swap_tag(site, state.clock)
        for cohort_id in site.offer.cohort_ids if site.offer else ():
            site.cohorts[cohort_id].used_at = state.retention_clock
        site.public_key, site.offer, site.is_offer_unconfirmed = self.public_key, self.offer, False
        site.may_have_rejoined = False
        for cohort_id in self.offer.cohort_ids:
            if cohort_id not in site.cohorts:
                spending = site.unoffered_spending.pop(cohort_id, CohortSpending())
                site.cohorts[cohort_id] = CohortState(
                    site.next_cohort_number, self.public_key, state.retention_clock, **asdict(spending)
                )
                site.next_cohort_number += 1
        if state.format_version >= 6 and self.ledger_head_digest == site.ledger_head_digest:
            site.is_ledger_unconfirmed = False
        if self.offer.status == "approved":
            # A site offers cohorts only once it has compared its ledger with the replicas' copy.
            site.is_ledger_unconfirmed = False
            for search in state.iterate_active_searches():
                if self.site in search.baseline and search.baseline[self.site] is None:
                    search.baseline[self.site] = self.offer

    def _check_history(self, site: SiteState) -> None:
        if site.history is None or self.history_digest == site.history.digest:
            return
        if self.history_digest is not None:
            raise ConflictError(f"the offer of site {self.site!r} was prepared without its stored history")
        if self.offer.status != "withdrawn":
            raise InputError(f"the offer of site {self.site!r} has no history_digest; upgrade the site")

    def _swap_tag(self, site: SiteState, clock: float) -> None:
        if self.expected_tag is None:
            if not site.offer_tag:
                return
            if self.offer.status != "withdrawn":
                raise InputError(f"the offer of site {self.site!r} has no expected_tag; upgrade the site")
        elif self.expected_tag != get_offer_tag(site):
            raise ConflictError(f"the offer of site {self.site!r} was prepared before the stored one")
        # With `clock`, a restored cluster does not repeat the tags of the lost one.
        site.offer_tag = compute_digest(encode_canonical([site.offer_tag, clock]))[:32]


class RecordHistory(Command, frozen=True):
    """A compare-and-swap on the site's sealed history. Unlike an offer, it pins no key."""

    needs_upgrade = True

    site: str
    token_hash: str
    history: HistoryState
    expected_digest: str

    def apply(self, state: State) -> None:
        site = _authorize_site(state, self.site, self.token_hash, self.history.public_key)
        if site.public_key is None and site.history and site.history.public_key != self.history.public_key:
            raise AuthorizationError(
                f"the history of site {self.site!r} has another signing key; send an offer first"
            )
        if site.history_digest not in (self.expected_digest, self.history.digest):
            raise ConflictError(f"the stored history of site {self.site!r} is not {self.expected_digest!r}")
        site.history = self.history


class AppendLedgerEntry(Command, frozen=True):
    """A compare-and-swap on the head of the site's hash chain."""

    site: str
    public_key: bytes
    previous_digest: str
    entry_digest: str
    segment: LedgerSegment
    spent_rho: float
    # Cohort id to the sum of the entry's charges.
    cohort_charges: dict[str, float]
    # Both only before format 8.
    row_level_charges: dict[str, float] = field(default_factory=dict)
    is_exploratory: bool = False

    def apply(self, state: State) -> None:
        site = state.sites[self.site]
        if site.public_key != self.public_key:
            raise AuthorizationError(f"ledger entry is not signed by the enrolled key of site {self.site!r}")
        sequence_number = self.segment.last_sequence_number
        if (site.ledger_entry_count + 1, site.ledger_head_digest) != (sequence_number, self.previous_digest):
            raise ConflictError(
                f"ledger entry {sequence_number} does not extend the head, entry {site.ledger_entry_count}"
            )
        site.ledger_segments.append(self.segment)
        site.ledger_head_digest, site.spent_rho = self.entry_digest, self.spent_rho
        for cohort_id, rho in self.cohort_charges.items():
            holders = (study.sites[self.site] for study in state.studies.values() if self.site in study.sites)
            holder = next((item for item in holders if cohort_id in item.cohorts), site)
            _find_spending(state, holder, cohort_id).spent_rho += rho
        for cohort_id, rho in self.row_level_charges.items():
            if state.format_version > 1:
                spending = _find_spending(state, site, cohort_id)
                spending.row_level_rho += rho
                spending.exploratory_rho += rho * self.is_exploratory


def _find_spending(state: State, site: SiteState, cohort_id: str) -> CohortState | CohortSpending:
    """Before format 8, the result for an unoffered cohort is usually discarded."""
    if cohort_id in site.cohorts:
        return site.cohorts[cohort_id]
    if state.format_version >= 8:
        spending = site.unoffered_spending.setdefault(cohort_id, CohortSpending())
        while len(site.unoffered_spending) > MAX_UNOFFERED_COHORT_COUNT:
            del site.unoffered_spending[next(key for key in site.unoffered_spending if key != cohort_id)]
        return spending
    # A site that is invited again after a restore also resends its ledger before it offers a cohort.
    is_new_site = site.next_cohort_number == 0 and state.format_version > 4
    if is_new_site or (site.is_ledger_unconfirmed and state.format_version > 3):
        return site.unoffered_spending.setdefault(cohort_id, CohortSpending())
    return CohortSpending()


class MergeLedgerSegments(Command, frozen=True):
    site: str
    start_index: int
    replaced_digests: tuple[str, ...]
    merged: LedgerSegment

    def apply(self, state: State) -> None:
        segments = state.sites[self.site].ledger_segments
        replaced = slice(self.start_index, self.start_index + len(self.replaced_digests))
        if tuple(segment.digest for segment in segments[replaced]) != self.replaced_digests:
            raise ConflictError(f"the ledger segments of site {self.site!r} were already merged")
        segments[replaced] = [self.merged]


class RecordAnswers(Command, frozen=True):
    site: str
    cohort_id: str
    digest: str
    # Set if the segment holds the answer to CountQuery.
    noisy_record_count: int | None
    byte_count: int

    def apply(self, state: State) -> None:
        cohort = get_cohort(state.sites[self.site], self.cohort_id)
        if self.digest not in cohort.answer_segments:
            cohort.answer_segments.append(self.digest)
            cohort.answer_byte_count += self.byte_count
        if cohort.noisy_record_count is None:
            cohort.noisy_record_count = self.noisy_record_count


class PackAnswers(Command, frozen=True):
    """Replaces a cohort's answer segments with one that has the earliest answer to each query."""

    site: str
    cohort_id: str
    replaced_digests: tuple[str, ...]
    digest: str

    def apply(self, state: State) -> None:
        cohort = get_cohort(state.sites[self.site], self.cohort_id)
        if tuple(cohort.answer_segments) != self.replaced_digests:
            raise ConflictError(f"the answer segments of cohort {self.cohort_id!r} have changed")
        cohort.answer_segments, cohort.is_packed = [self.digest], True


class RecordTooFewRecords(Command, frozen=True):
    site: str
    cohort_id: str

    def apply(self, state: State) -> None:
        get_cohort(state.sites[self.site], self.cohort_id).has_too_few_records = True


class RecordPresence(Command, frozen=True):
    is_online: dict[str, bool]

    def apply(self, state: State) -> None:
        for name, is_online in self.is_online.items():
            state.sites[name].is_online, state.sites[name].presence_changed_at = is_online, state.clock


def get_offer_tag(site: SiteState) -> str:
    """A restore changes the tag, because the lost cluster may have replaced the backup's offer."""
    return f"{site.offer_tag}-unconfirmed" if site.is_offer_unconfirmed else site.offer_tag


def get_cohort(site: SiteState, cohort_id: str) -> CohortState:
    if cohort_id not in site.cohorts:
        raise InputError(f"cohort {cohort_id[:128]!r} was not offered")
    return site.cohorts[cohort_id]
