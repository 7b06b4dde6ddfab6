"""The records of one site in the replicated state. `records.py` has the state that holds them."""

import msgspec


class OfferState(msgspec.Struct, frozen=True):
    """The fields of a site's offer that commands depend on. `digest` names the whole offer."""

    digest: str
    status: str
    cohort_ids: tuple[str, ...]


class CohortState(msgspec.Struct, gc=False):
    # Counts the site's cohorts in the order of their first offer.
    number: int
    public_key: bytes
    # The retention clock when the cohort was last offered or in use.
    used_at: float
    noisy_record_count: int | None = None
    has_too_few_records: bool = False
    # In log order. Where a query appears twice, the earliest segment wins.
    answer_segments: list[str] = []
    answer_byte_count: int = 0
    # Its segments were merged after the site stopped offering it.
    is_packed: bool = False
    spent_rho: float = 0.0
    # Before format 8: the parts of `spent_rho` that counted against quotas.
    row_level_rho: float = 0.0
    exploratory_rho: float = 0.0
    # The site's `sign_cohort`. Recorded once a roster has the cohort.
    signature: bytes = b""


class CohortSpending(msgspec.Struct, array_like=True):
    """See the same fields of `CohortState`."""

    spent_rho: float = 0.0
    row_level_rho: float = 0.0
    exploratory_rho: float = 0.0


class LedgerSegment(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive entries of a site's ledger."""

    digest: str
    last_sequence_number: int
    byte_count: int


class HistoryState(msgspec.Struct, frozen=True):
    """Names the segment with a site's SealedHistory."""

    digest: str
    public_key: bytes


class SiteState(msgspec.Struct):
    # Pinned by the first offer under the current token.
    public_key: bytes | None = None
    offer: OfferState | None = None
    cohorts: dict[str, CohortState] = {}
    next_cohort_number: int = 0
    ledger_segments: list[LedgerSegment] = []
    ledger_head_digest: str = ""
    spent_rho: float = 0.0
    is_online: bool = False
    presence_changed_at: float | None = None
    # Both are set by a restore: the steward may have withdrawn, and the site may have spent more.
    # A readmission sets the first.
    is_offer_unconfirmed: bool = False
    is_ledger_unconfirmed: bool = False
    # Charges that precede their cohort's first offer, by cohort id, in the order of the first charge.
    unoffered_spending: dict[str, CohortSpending] = {}
    # Changes with each offer. Empty until the site has sent one with `expected_tag`.
    offer_tag: str = ""
    # The evidence of a site that has left follows its unconfirmed offer. A restore clears it.
    is_consent_confirmed_by_admin: bool = False
    # Set by a restore if the site is withdrawn in the backup, until the site or an admin confirms that.
    may_have_rejoined: bool = False
    # Since format 7.
    history: HistoryState | None = None
    # Only in a further study: the site has withdrawn from the default study, which ends its part in all.
    has_left_cluster: bool = False

    @property
    def history_digest(self) -> str:
        return self.history.digest if self.history else ""

    @property
    def is_withdrawn(self) -> bool:
        return self.has_left_cluster or (self.offer is not None and self.offer.status == "withdrawn")

    @property
    def ledger_entry_count(self) -> int:
        return self.ledger_segments[-1].last_sequence_number if self.ledger_segments else 0

    def distrust_offer(self, keeps_consent: bool = False) -> None:
        """For a site whose steward's decisions may have been refused, until it sends another offer.

        With `keeps_consent`, its published evidence follows the stored offer meanwhile, if it did so before.
        """
        if self.offer and not self.is_withdrawn:
            has_consent = not self.is_offer_unconfirmed or self.is_consent_confirmed_by_admin
            self.is_offer_unconfirmed, self.is_consent_confirmed_by_admin = (
                True,
                keeps_consent and has_consent,
            )

    def count_stored_bytes(self) -> int:
        ledger_bytes = sum(segment.byte_count for segment in self.ledger_segments)
        return ledger_bytes + sum(cohort.answer_byte_count for cohort in self.cohorts.values())

    def count_items(self) -> int:
        return len(self.ledger_segments) + sum(
            1 + len(item.answer_segments) for item in self.cohorts.values()
        )
