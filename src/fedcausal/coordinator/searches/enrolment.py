"""Builds a search's roster from the sites' offers and their count, marginal and moment answers."""

import asyncio
import math
import time
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from fedcausal.api.site_messages import Offer
from fedcausal.coordinator.searches.collection import AnswerCollector, Readiness, wait_for_next_check
from fedcausal.coordinator.searches.quorum import (
    SiteShare,
    describe_lost_variables,
    find_kept_variables,
    find_quorum_failure,
)
from fedcausal.coordinator.searches.site_history import SiteHistory
from fedcausal.coordinator.sites.dispatch import MAX_RENEWAL_COUNT, EncodedQueries
from fedcausal.coordinator.sites.exclusions import find_offer_exclusion, find_recovery_exclusion
from fedcausal.coordinator.state.records import OfferState
from fedcausal.coordinator.state.store import Store
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery, Query, compute_query_id
from fedcausal.protocol.roster import (
    TEST_CODE_VERSION,
    Cohort,
    ExcludedSite,
    Roster,
    RosterCohort,
    RosterSite,
    WaitingRecords,
)


def encode_queries(queries: Sequence[Query]) -> EncodedQueries:
    return {compute_query_id(query): msgspec.Raw(msgspec.msgpack.encode(query)) for query in queries}


# The count has its own batch: the quorum needs it also from a site that fails during its long pass.
_COUNT_QUERIES = encode_queries([CountQuery()])
_SUMMARY_QUERIES = encode_queries([MarginalQuery(), MomentQuery()])
# In seconds. A site can refuse a cohort just before it sends the offer without it.
_OFFER_TIMEOUT = 5.0


@dataclass(frozen=True)
class Assessment:
    ready: list[RosterSite]
    pending: list[str]
    excluded: list[ExcludedSite]


class Enrolment:
    """Each site moves on to its next batch as soon as it has answered, whatever the other sites do."""

    def __init__(
        self, store: Store, collector: AnswerCollector, history: SiteHistory, search_id: str
    ) -> None:
        self._store = store
        self._collector = collector
        self._history = history
        self._search_id = search_id
        self._waiting_since: dict[str, float] = {}
        # By site: since when it has owed summaries.
        self._pending_since: dict[str, float] = {}
        # By site: when it first owed summaries for each list of cohorts, since no site was pending.
        self._offered_at: dict[str, dict[tuple[str, ...], float]] = {}
        # (site, cohort id, whether its count was known)
        self._requested: set[tuple[str, str, bool]] = set()
        # By site, from the offer that its cohorts were last taken from.
        self.waiting: dict[str, WaitingRecords] = {}

    async def assess_sites(self, dictionary_digest: str) -> Assessment:
        """Request what is missing, and sort every invited site into one of three groups."""
        names = sorted(self._store.state.sites)
        outcomes = await asyncio.gather(*(self._assess_site(name, dictionary_digest) for name in names))
        if Readiness.PENDING not in outcomes:
            self._offered_at.clear()
        return Assessment(
            ready=[outcome for outcome in outcomes if isinstance(outcome, RosterSite)],
            pending=[
                name for name, outcome in zip(names, outcomes, strict=True) if outcome is Readiness.PENDING
            ],
            excluded=[outcome for outcome in outcomes if isinstance(outcome, ExcludedSite)],
        )

    def reset_timeouts(self) -> None:
        """No site is assessed while a roster is searched, so that time must not count against one."""
        self._pending_since.clear()

    async def list_restricted_sites(self, roster: Roster) -> list[ExcludedSite]:
        """Return the sites whose approval no longer covers their answers, even if all are stored."""
        offers = [(site, self._store.state.sites[site.name].offer) for site in roster.sites]
        return [
            self._collector.check_departure(site.name) or restriction
            for site, offer in offers
            if offer
            and any(cohort.cohort_id not in offer.cohort_ids for cohort in site.cohorts)
            and (restriction := _find_restriction(site, await self._store.read_offer(offer.digest)))
        ]

    async def has_merged(self, site: RosterSite) -> bool:
        """Return whether the site still answers for the first cohort of `site`, but no longer offers it."""
        offer_state, cohort_id = self._store.state.sites[site.name].offer, site.cohorts[0].cohort_id
        if offer_state is None or cohort_id not in offer_state.cohort_ids:
            return False
        offer = await self._store.read_offer(offer_state.digest)
        return all(cohort.cohort_id != cohort_id for cohort in offer.cohorts)

    async def renew_site(self, site: RosterSite, dictionary: Dictionary) -> RosterSite | ExcludedSite | None:
        """Return a site with additions under its current releases, or why it cannot take part.

        Return None if it has no additions or no other release, or if `dictionary` is no longer the study's.
        """
        offer_state, digest = self._store.state.sites[site.name].offer, self._store.state.dictionary_digest
        offer = await self._store.read_offer(offer_state.digest) if offer_state else None
        if not (offer and offer.frozen_cohorts) or await self._store.read_dictionary(digest) != dictionary:
            return None
        deadline = self._collector.get_time() + _OFFER_TIMEOUT
        while True:
            check_started_at = time.monotonic()
            outcome = await self._assess_site(site.name, digest)
            if outcome == site:
                if self._collector.get_time() >= deadline:
                    return None
            elif not isinstance(outcome, Readiness):
                return outcome
            await wait_for_next_check(check_started_at)

    def list_unavailable_sites(self, assessment: Assessment) -> list[ExcludedSite]:
        """A site that was revoked before the submission is no cause of a pause. Only the graph names it."""
        baseline = self._store.state.get_search(self._search_id).baseline
        return [site for site in assessment.excluded if site.reason != "revoked" or site.name in baseline]

    async def assess_stored_sites(self) -> Assessment:
        """Return the sites of the newest published roster that still consent. No site is asked."""
        state, stored = self._store.state, await self._read_newest_roster()
        sites = {site.name: site for site in stored.sites}
        outcomes = [await self._assess_stored_site(name, sites.get(name)) for name in sorted(state.sites)]
        ready = [outcome for outcome in outcomes if isinstance(outcome, RosterSite)]
        if not ready:
            raise InputError("no site of the last graph still consents, so no stored answer can be used")
        return Assessment(ready, [], [outcome for outcome in outcomes if isinstance(outcome, ExcludedSite)])

    async def _read_newest_roster(self) -> Roster:
        state = self._store.state
        published = (search for search in reversed(state.searches.values()) if search.publication)
        dictionary = await self._store.read_dictionary(state.dictionary_digest)
        for search in (next(state.iterate_official_searches(), None), next(published, None)):
            if search and search.status.roster_version:
                roster = await self._store.read_roster(search.status.roster_version)
                if (roster.test_code_version, roster.dictionary.variables) == (
                    TEST_CODE_VERSION,
                    dictionary.variables,
                ):
                    return roster
        raise InputError(
            "a stored-only search uses the answers of the last graph, and there is none of this release and "
            "dictionary; run an official search first"
        )

    async def _assess_stored_site(self, name: str, site: RosterSite | None) -> RosterSite | ExcludedSite:
        if departure := self._collector.check_departure(name):
            return departure
        state = self._store.state.sites[name]
        if site is None or state.offer is None:
            return ExcludedSite(name, "not_stored", "the site is not in the graph whose answers are used")
        offer = await self._store.read_offer(state.offer.digest)
        if obstacle := find_offer_exclusion(name, state, offer):
            return obstacle
        if restriction := _find_restriction(site, offer):
            return restriction
        offered = self._list_usable_cohorts(name, offer.cohorts)
        is_current = [item.cohort_id for item in offered] == [item.cohort_id for item in site.cohorts]
        self.waiting[name] = (
            offer.waiting
            if is_current
            else replace(offer.waiting, reason="next_search", noisy_record_count=None)
        )
        return site

    async def find_quorum_failure(
        self, sites: Sequence[RosterSite], excluded: Sequence[ExcludedSite], dictionary: Dictionary
    ) -> str | None:
        """An offer as submitted may hold variables that `dictionary` has dropped since. They are no loss."""
        search = self._store.state.get_search(self._search_id)
        remaining = {site.name: SiteShare(site.noisy_record_count, site.variable_names) for site in sites}
        offers = {name: offer or self._get_unconfirmed_offer(name) for name, offer in search.baseline.items()}
        shares = {
            name: share
            for name, offer in offers.items()
            if (share := await self._measure_share(name, offer, remaining.get(name)))
        }
        submitted = {
            name: SiteShare(share.record_count, share.variable_names.intersection(dictionary.names))
            for name, share in (shares or await self._read_official_shares()).items()
        }
        for name in submitted.keys() - remaining.keys():
            usable_names = submitted[name].variable_names & await self._find_measured_names(
                name, offers.get(name)
            )
            submitted[name] = SiteShare(submitted[name].record_count, usable_names)
        settings = search.status.settings
        if failure := find_quorum_failure(submitted, remaining, settings):
            return failure
        # Sites can have a column without usable values, so the offered names do not show every loss.
        lost_names: set[str] = set()
        # No wait shows what a cohort measures whose budget cannot cover an answer.
        unaffordable = {site.name for site in excluded if site.reason == "over_budget"}
        for name in submitted.keys() - remaining.keys():
            usable_names = submitted[name].variable_names
            if name in unaffordable:
                usable_names &= await self._find_measured_names(name, None)
            lost_names |= usable_names
        kept_names = find_kept_variables(submitted, remaining)
        kept_sites = [site for site in sites if site.name in kept_names]
        for site in kept_sites:
            replaced_names = await self._find_replaced_names(site, offers.get(site.name))
            lost_names |= replaced_names & submitted[site.name].variable_names
        lost_names.intersection_update(settings.variables or dictionary.names)
        for site in kept_sites:
            for cohort in site.cohorts:
                if not lost_names.isdisjoint(cohort.variable_names):
                    measured_names = await self._history.find_measured_names(site.name, [cohort])
                    lost_names -= measured_names & kept_names[site.name]
        return describe_lost_variables(lost_names)

    async def _read_official_shares(self) -> dict[str, SiteShare]:
        """These stand in for an empty roster as submitted, of which any one site would be a quorum."""
        official = next(self._store.state.iterate_official_searches(), None)
        version = official.status.roster_version if official else None
        sites = (await self._store.read_roster(version)).sites if version else ()
        return {site.name: SiteShare(site.noisy_record_count, site.variable_names) for site in sites}

    async def _find_replaced_names(self, site: RosterSite, offer_state: OfferState | None) -> set[str]:
        """Return the variables that answers show for the submitted cohorts that `site` no longer has."""
        offered = (await self._store.read_offer(offer_state.digest)).cohorts if offer_state else ()
        current_ids = {cohort.cohort_id for cohort in site.cohorts}
        return {
            name
            for cohort in offered
            if cohort.cohort_id not in current_ids
            for name in await self._history.read_measured_names(site.name, cohort) or ()
        }

    def _get_unconfirmed_offer(self, name: str) -> OfferState | None:
        """After a restore, the backup's offer stands in until the site sends one."""
        site = self._store.state.sites[name]
        is_approved = site.offer and site.offer.status == "approved" and not self._store.state.has_left(name)
        return site.offer if site.is_offer_unconfirmed and is_approved else None

    async def _find_measured_names(self, name: str, offer_state: OfferState | None) -> set[str]:
        """Return the variables that a missing site may measure.

        Until it has answered for every offered cohort, the answers of its last roster count too: a column
        stays usable or unusable until an answer shows otherwise.
        """
        offer = await self._store.read_offer(offer_state.digest) if offer_state else None
        cohorts = self._list_usable_cohorts(name, offer.cohorts) if offer else []
        answered = [await self._history.read_measured_names(name, cohort) for cohort in cohorts]
        if (None in answered or not any(answered)) and (
            last := await self._history.find_last_roster_site(name)
        ):
            cohorts += last.cohorts
        # The other frozen cohorts can be listed without their variables.
        return await self._history.find_measured_names(
            name, cohorts, offer.frozen_cohorts[:1] if offer else ()
        )

    async def _assess_site(self, name: str, dictionary_digest: str) -> RosterSite | Readiness | ExcludedSite:
        departure = self._collector.check_departure(name)
        if departure and departure.reason != "unconfirmed":
            return departure
        offer_state = self._store.state.sites[name].offer
        if offer_state is None:
            since = self._waiting_since.setdefault(name, self._collector.get_time())
            return self._collector.check_timeout(name, since, "is invited but sent no offer")
        offer = await self._store.read_offer(offer_state.digest)
        if exclusion := find_recovery_exclusion(name, offer):
            return exclusion
        if obstacle := departure or find_offer_exclusion(name, self._store.state.sites[name], offer):
            since = self._waiting_since.setdefault(name, self._collector.get_time())
            return self._collector.wait_for_contact(obstacle, since)
        self._waiting_since.pop(name, None)
        if offer.status != "approved" or not offer.cohorts:
            return ExcludedSite(name, "not_approved", "the steward has not approved the study")
        if not await self._store.has_approved(offer, dictionary_digest):
            return ExcludedSite(name, "not_approved", "the steward has not approved the current dictionary")
        counts = {
            cohort.cohort_id: await self._request_next_batch(name, cohort.cohort_id)
            for cohort in self._list_usable_cohorts(name, offer.cohorts)
        }
        if not counts:
            return ExcludedSite(name, "too_few_records")
        # Row-level demands outlast a pause. A lack of quota skips their tests, and excludes no site.
        self._collector.close_exhausted_cohorts([name])
        readiness = self._collector.assess_site(name, counts)
        # The site can send another offer during the requests above. The next check then takes that one.
        if readiness is Readiness.PENDING or (
            readiness is not Readiness.READY and self._store.state.sites[name].offer != offer_state
        ):
            # A new cohort has new demands, but does not give the site a new timeout.
            since = self._pending_since.setdefault(name, self._collector.get_time())
            readiness = self._collector.check_timeout(name, since, "made no progress")
            if readiness is Readiness.PENDING:
                return self._check_cohort_changes(name, offer_state.cohort_ids) or readiness
        if readiness is not Readiness.READY:
            return readiness
        self._pending_since.pop(name, None)
        cohorts = [
            RosterCohort(cohort.cohort_id, cohort.variable_names, cohort.noise_plan, count)
            for cohort in offer.cohorts
            if (count := counts.get(cohort.cohort_id))
        ]
        self.waiting[name] = offer.waiting
        return RosterSite(name, tuple(cohorts)) if len(cohorts) == len(counts) else Readiness.PENDING

    def _check_cohort_changes(self, name: str, cohort_ids: tuple[str, ...]) -> ExcludedSite | None:
        """An answer for a new cohort renews the timeout, so a site that keeps adding them gets a deadline."""
        times, now = self._offered_at.setdefault(name, {}), self._collector.get_time()
        if len(times) <= 1 + MAX_RENEWAL_COUNT:
            times.setdefault(cohort_ids, now)
        timeout = self._store.state.get_search(self._search_id).status.settings.site_timeout
        if cohort_ids in times or now < max(times.values()) + timeout:
            return None
        return ExcludedSite(name, "snapshot_changed", "the site kept changing its cohorts during the search")

    async def _request_next_batch(self, name: str, cohort_id: str) -> int | None:
        """Return the cohort's record count, if it was known before the request."""
        count = self._store.state.sites[name].cohorts[cohort_id].noisy_record_count
        if (key := (name, cohort_id, count is not None)) not in self._requested:
            await self._collector.request_answers(
                name, cohort_id, _SUMMARY_QUERIES if count else _COUNT_QUERIES
            )
            self._requested.add(key)
        return count

    def _list_usable_cohorts(self, name: str, cohorts: Sequence[Cohort]) -> list[Cohort]:
        states = self._store.state.sites[name].cohorts
        return [cohort for cohort in cohorts if not states[cohort.cohort_id].has_too_few_records]

    async def _measure_share(
        self, name: str, offer_state: OfferState | None, current: SiteShare | None
    ) -> SiteShare | None:
        """Return the site's part of the roster as submitted, or None if it does not count."""
        states = self._store.state.sites[name].cohorts
        if offer_state is None:
            if not self._store.state.counts_in_quorum(name):
                return None
            # A site that has lost its approval, as during a recovery, still holds its earlier variables.
            last = await self._history.find_last_roster_site(name)
            last_names = last.variable_names if last else frozenset()
            count = current.record_count if current else await self._estimate_record_count(name)
            return SiteShare(count, last_names)
        offer = await self._store.read_offer(offer_state.digest)
        cohorts = self._list_usable_cohorts(name, offer.cohorts)
        if offer_state.cohort_ids and not cohorts:
            return None
        counts = [states[cohort.cohort_id].noisy_record_count or 0 for cohort in cohorts]
        record_count = sum(counts)
        if not (counts and all(counts)):
            last_number = max((states[key].number for key in offer_state.cohort_ids), default=math.inf)
            estimate = offer.noisy_record_count or await self._estimate_record_count(name, last_number) or 0
            # `current` is of a later offer. An estimate above it must not count as a loss.
            record_count = max(
                record_count, min(estimate, current.record_count or 0) if current else estimate
            )
        variable_names = frozenset(variable for cohort in cohorts for variable in cohort.variable_names)
        return SiteShare(record_count or None, variable_names)

    async def _estimate_record_count(self, name: str, max_cohort_number: float = math.inf) -> int | None:
        """For a site with a cohort that has no count yet, as after a refresh, a merge or an addition."""
        if last := await self._history.find_last_roster_site(name, max_cohort_number):
            return last.noisy_record_count
        states = self._store.state.sites[name].cohorts.values()
        counts = (state.noisy_record_count or 0 for state in states if state.number <= max_cohort_number)
        return max(counts, default=0) or None


def _find_restriction(site: RosterSite, offer: Offer) -> ExcludedSite | None:
    if exclusion := find_recovery_exclusion(site.name, offer):
        return exclusion
    if site.variable_names - {name for cohort in offer.cohorts for name in cohort.variable_names}:
        return ExcludedSite(site.name, "not_approved", "the site no longer offers all the stored variables")
    return None
