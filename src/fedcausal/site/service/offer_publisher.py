"""Advances the site's calendar, and keeps the coordinator's copy of its offer current."""

import logging
import time
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from fedcausal.api.site_messages import ENTRY_FORMAT_VERSION, LedgerPage, Offer, compute_dictionary_digest
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.errors import AuthorizationError, FedcausalError, InputError
from fedcausal.runtime.calendar_clock import get_today
from fedcausal.site.lifecycle.calendar_updates import advance_date
from fedcausal.site.publication.authorization import Authority, RefusalError
from fedcausal.site.publication.loader import AuthorityLoader
from fedcausal.site.publication.offer import build_empty_offer, build_offer
from fedcausal.site.publication.release import Releaser
from fedcausal.site.service.automatic_recovery import AutomaticRecovery
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.replicated_history import ReplicatedHistory
from fedcausal.site.service.replicated_ledger import ReplicatedLedger
from fedcausal.site.storage.directory import SiteDirectory

# The offer is also repeated unasked, in case a clone of the site has replaced it.
_OFFER_INTERVAL = 30.0
_STUDY_CHECK_INTERVAL = 600.0

_logger = logging.getLogger(__name__)


class _RejectedCountError(InputError):
    """The charge for a count that the offer depends on was refused, as over the storage quota."""


class OfferPublisher:
    """Used by one thread, except for `request_offer`. UnavailableError allows a retry."""

    def __init__(
        self,
        directory: SiteDirectory,
        keys: SiteKeys,
        link: CoordinatorLink,
        loader: AuthorityLoader,
        ledger: ReplicatedLedger,
        history: ReplicatedHistory,
        releaser: Releaser,
    ) -> None:
        self._directory = directory
        self._keys = keys
        self._link = link
        self._loader = loader
        self._ledger = ledger
        self._history = history
        self._releaser = releaser
        self._recovery = AutomaticRecovery(directory)
        # With the authority and the number of charges that it was built from.
        self._built_offer: tuple[Authority, int, Offer] | None = None
        self._sent_offer: Offer | None = None
        # Unlike `_sent_offer`, it outlasts a failed request.
        self._last_committed_offer: Offer | None = None
        self._logged_refusal_detail = ""
        self._has_earlier_replicas = False
        self._next_offer_time = 0.0
        self._next_study_check = 0.0

    @property
    def history_digest(self) -> str | None:
        return self._history.included_digest

    def request_offer(self) -> None:
        """Make the next `publish_offer` send the offer, even if it is unchanged."""
        self._next_offer_time = 0.0

    def publish_offer(self) -> bool:
        """Send the offer if it has changed or is due. Return whether the site has its records."""
        if self._loader.get_authority().has_missing_records:
            if self._recovery.recover_cohorts():
                self._loader.discard_authority()
            self.request_offer()
        if self._loader.take_offer_request():
            self._sent_offer = None
        self._advance_calendar()
        offer, previous_offer = self._build_offer(self._loader.get_authority()), self._sent_offer
        if offer != previous_offer or time.monotonic() >= self._next_offer_time:
            # After a failure, the coordinator may hold either offer.
            self._sent_offer = None
            try:
                self._sent_offer = offer = self._send_ledger_and_offer(offer, previous_offer)
            except _RejectedCountError:
                # The stored offer may be wider than the steward's approval.
                get_offer = self._loader.build_empty_offer
                self._sent_offer = self._history.put_offer(get_offer, repeated_offer=previous_offer)
                raise
            self._last_committed_offer = offer
            self._next_offer_time = time.monotonic() + _OFFER_INTERVAL
        if offer != previous_offer:
            _logger.info(
                "offer_published", extra={"status": offer.status, "cohort_count": len(offer.cohorts)}
            )
        if offer.cohorts and time.monotonic() >= self._next_study_check:
            if compute_dictionary_digest(self._link.get_study().dictionary) not in offer.dictionary_digests:
                _logger.warning("dictionary_changed", extra={"action": "run `fedcausal site approve` again"})
            self._next_study_check = time.monotonic() + _STUDY_CHECK_INTERVAL
        return offer.recovery_reason != "missing_records"

    def retract_outdated_offer(self) -> None:
        """A failure, such as a full checkpoint disk, may have kept a restriction from the coordinator."""
        with suppress(FedcausalError):
            if self._last_committed_offer and self._loader.is_outdated_consent(self._last_committed_offer):
                self._history.put_offer(self._loader.build_empty_offer)

    def _advance_calendar(self) -> None:
        """Start a waiting export and count the additions, on each new day and after a steward's command."""
        authority = self._loader.get_authority()
        if not authority.config.is_advance_due(get_today(), self._keys, authority.site_config):
            return
        # Another copy of the site may have advanced its calendar, or made charges.
        self._history.synchronize()
        with self._ledger.lock:
            # Under a new token, the replicas accept the entries that they lack only after the next offer.
            with suppress(AuthorizationError):
                self._ledger.catch_up()
            try:
                advance_date(self._directory, self._ledger.chain.charges)
            except (OSError, InputError) as error:
                _logger.error("calendar_not_advanced", extra={"cause": str(error)})
                return
        # The offer uploads the history, on each day and whether or not patients were added.
        self.request_offer()

    def _build_offer(self, authority: Authority) -> Offer:
        charges, built = list(self._ledger.chain.charges), self._built_offer
        if built is None or built[0] is not authority or built[1] != len(charges):
            built = self._built_offer = authority, len(charges), build_offer(authority, charges, self._keys)
        return built[2]

    def _prepare_offer(self) -> Offer:
        """Return the offer of the current site.json, once the counts that it depends on are charged."""
        self._advance_calendar()
        if self._has_earlier_replicas:
            return self._build_earlier_offer()
        try:
            return self._build_offer(self._releaser.charge_offer())
        except RefusalError as refusal:
            if refusal.reason == "spending_unconfirmed":
                return replace(self._loader.build_empty_offer(), recovery_reason=refusal.reason)
            if refusal.detail != self._logged_refusal_detail:
                _logger.error("export_not_offered", extra={"cause": refusal.detail})
                self._logged_refusal_detail = refusal.detail
            offer = self._loader.build_empty_offer()
            return offer if offer.status == "withdrawn" else replace(offer, status="no_export")
        except InputError as error:
            raise _RejectedCountError(str(error)) from error

    def _build_earlier_offer(self) -> Offer:
        """Replicas without epochs accept neither a charge nor the status "no_export".

        An approved offer without cohorts makes them exclude the site for its answer version.
        """
        authority = self._loader.get_authority()
        offer = build_empty_offer(authority.config, self._keys)
        if authority.has_missing_records:
            return replace(offer, recovery_reason="missing_records")
        return replace(offer, status="approved") if authority.status in ("approved", "no_export") else offer

    def _check_replicas(self, page: LedgerPage) -> None:
        self._ledger.check_replicas(page)
        self._has_earlier_replicas = page.entry_format_version < ENTRY_FORMAT_VERSION

    def _send_ledger_and_offer(self, offer: Offer, repeated_offer: Offer | None) -> Offer:
        """The ledger comes first, because a restored coordinator takes an approved offer as confirming it."""
        put_offer = partial(self._history.put_offer, self._prepare_offer, check_ledger=self._check_replicas)
        if offer.status == "approved":
            # Under a new token, entries are accepted only once an offer has pinned the key.
            with suppress(AuthorizationError):
                self._ledger.repair_replicas()
                return put_offer(repeated_offer=repeated_offer)
        try:
            offer = put_offer(
                repeated_offer=repeated_offer, ledger_head_digest=self._ledger.chain.head_digest
            )
        except AuthorizationError:
            # The offer depends on counts, whose charges need a pinned key too.
            self._history.put_offer(self._loader.build_empty_offer, only_pins_key=True)
            self._ledger.repair_replicas()
            return put_offer()
        self._ledger.repair_replicas()
        return offer
