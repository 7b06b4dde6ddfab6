"""Measures a roster against the sites, records and variables that its search was submitted with."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from fedcausal.api.site_messages import Offer, compute_dictionary_digest
from fedcausal.coordinator.searches.quorum import (
    SiteShare,
    count_required_sites,
    describe_lost_variables,
    find_kept_variables,
    find_quorum_failure,
    select_required_names,
)
from fedcausal.coordinator.searches.site_history import SiteHistory
from fedcausal.coordinator.state.site_records import OfferState
from fedcausal.coordinator.state.store import Store
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.roster import Cohort, ExcludedSite, Roster, RosterSite
from fedcausal.protocol.settings import SearchSettings


class QuorumCheck:
    def __init__(self, store: Store, history: SiteHistory, search_id: str) -> None:
        self._store, self._history, self._search_id = store, history, search_id

    def has_too_few_sites(self, excluded: Sequence[ExcludedSite], settings: SearchSettings) -> bool:
        """Return whether the sites would be too few even if all but `excluded` answered."""
        baseline = self._store.state.get_search(self._search_id).baseline
        names = baseline.keys() - {site.name for site in excluded if site.reason == "too_few_records"}
        kept_names = names - {site.name for site in excluded}
        return len(kept_names) < count_required_sites(len(names), settings)

    async def find_failure(
        self, roster: Roster, excluded: Sequence[ExcludedSite], settings: SearchSettings
    ) -> str | None:
        """A submitted offer may hold variables that the roster's dictionary lacks. They are no loss."""
        search, sites, dictionary = (
            self._store.state.get_search(self._search_id),
            roster.sites,
            roster.dictionary,
        )
        current_sites = {site.name: site for site in sites}
        remaining = {site.name: SiteShare(site.noisy_record_count, site.variable_names) for site in sites}
        offers = {name: offer or self._get_unconfirmed_offer(name) for name, offer in search.baseline.items()}
        shares = {
            name: share
            for name, offer in offers.items()
            if name in current_sites or not await self._has_joined_after(name, dictionary)
            if (share := await self._measure_share(name, offer, current_sites.get(name)))
        }
        for name in shares.keys() - current_sites.keys():
            if self._history.population_name and shares[name].record_count is None:
                count = await self._estimate_population_count(name, sites)
                shares[name] = SiteShare(count, shares[name].variable_names)
        constant_names = dictionary.population.constant_names if dictionary.population else ()
        variable_names = set(dictionary.names).difference(constant_names)
        submitted = {
            name: SiteShare(share.record_count, share.variable_names & variable_names)
            for name, share in (shares or await self._read_official_shares()).items()
        }
        for name in submitted.keys() - remaining.keys():
            usable_names = submitted[name].variable_names & await self._find_measured_names(
                name, offers.get(name)
            )
            submitted[name] = SiteShare(submitted[name].record_count, usable_names)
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
        lost_names = select_required_names(lost_names, settings)
        for site in kept_sites:
            for cohort in site.cohorts:
                if not lost_names.isdisjoint(cohort.variable_names):
                    measured_names = await self._history.find_measured_names(site.name, [cohort])
                    lost_names -= measured_names & kept_names[site.name]
        return describe_lost_variables(lost_names)

    async def attach_lost_variables(
        self, roster: Roster, excluded: Sequence[ExcludedSite]
    ) -> list[ExcludedSite]:
        """Add to each exclusion the variables that its site may measure, and that `roster` does not.

        A variable is listed only at its first such site, which bounds the size of the roster's command.
        """
        search, dictionary = self._store.state.get_search(self._search_id), roster.dictionary
        names_by_site = {
            site.name: await self._find_measured_names(
                site.name, search.baseline[site.name] or self._get_unconfirmed_offer(site.name)
            )
            for site in excluded
            if site.name in search.baseline
        }
        lost_names = set[str]().union(*names_by_site.values()).intersection(dictionary.names)
        lost_names.intersection_update(search.status.settings.variables or dictionary.names)
        lost_names.difference_update(dictionary.population.constant_names if dictionary.population else ())
        for site in sorted(roster.sites, key=lambda site: -site.noisy_record_count):
            for cohort in site.cohorts:
                if not lost_names.isdisjoint(cohort.variable_names):
                    lost_names -= await self._history.find_measured_names(site.name, [cohort])
        exclusions = []
        for exclusion in excluded:
            names = lost_names.intersection(names_by_site.get(exclusion.name, ()))
            lost_names -= names
            exclusions.append(replace(exclusion, lost_variables=tuple(sorted(names))) if names else exclusion)
        return exclusions

    async def _has_joined_after(self, name: str, dictionary: Dictionary) -> bool:
        """Return whether the site is new, and can serve the proposed dictionary but not `dictionary`.

        No command approves an earlier dictionary or freezes an export under it, so that one's quorum cannot
        wait for the site.
        """
        state = self._store.state
        if (offer_state := state.sites[name].offer) is None or not self._is_new_site(name):
            return False
        offer = await self._store.read_offer(offer_state.digest)
        if not (offer.dictionary_digests and await self._store.has_approved(offer, state.dictionary_digest)):
            return False
        if compute_dictionary_digest(dictionary) not in offer.dictionary_digests:
            return True
        exports = offer.select_population(self._history.population_name).exports
        if not exports or any(export.is_defined_by(dictionary) for export in exports):
            return False
        return offer.exports[0].is_defined_by(await self._store.read_dictionary(state.dictionary_digest))

    def _is_new_site(self, name: str) -> bool:
        """Return whether no official graph has used the site since it joined, or since one found it gone."""
        for search in self._store.state.iterate_official_searches():
            if name in search.status.sites:
                return False
            excluded = search.status.excluded_sites
            if any(site.name == name and site.reason in ("withdrawn", "revoked") for site in excluded):
                break
        return True

    async def _estimate_population_count(self, name: str, available: Sequence[RosterSite]) -> int | None:
        """Assume that the population has the same share of the site's records as of `available`.

        An empty offer, as during a recovery, does not show whether the steward has approved the population.
        """
        offers = {
            key: await self._store.read_offer(offer_state.digest)
            for key in (name, *(site.name for site in available))
            if (offer_state := self._store.state.sites[key].offer)
        }
        offer, record_count = offers.pop(name, None), 0
        if not (offer and offer.cohorts):
            last = await self._history.find_last_roster_site(name, is_of_all_records=True)
            record_count = last.noisy_record_count if last else 0
        elif offer.select_population(self._history.population_name).cohorts:
            record_count = offer.noisy_record_count
        total_count = sum(item.noisy_record_count for item in offers.values())
        population_count = sum(site.noisy_record_count for site in available)
        return (total_count and record_count * population_count // total_count) or None

    async def _read_official_shares(self) -> dict[str, SiteShare]:
        """These stand in for an empty roster as submitted, of which any one site would be a quorum."""
        official = next(self._store.state.iterate_official_searches(), None)
        version = official.status.roster_version if official and not self._history.population_name else None
        sites = (await self._store.read_roster(version)).sites if version else ()
        return {site.name: SiteShare(site.noisy_record_count, site.variable_names) for site in sites}

    async def _find_replaced_names(self, site: RosterSite, offer_state: OfferState | None) -> set[str]:
        """Return the variables that answers show for the submitted cohorts that `site` no longer has."""
        offered = (await self._read_offer(offer_state)).cohorts if offer_state else ()
        current_ids = {cohort.cohort_id for cohort in site.cohorts}
        return {
            name
            for cohort in offered
            if cohort.cohort_id not in current_ids
            for name in await self._history.read_measured_names(site.name, cohort) or ()
        }

    async def _read_offer(self, offer_state: OfferState) -> Offer:
        return await self._store.read_offer(offer_state.digest, self._history.population_name)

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
        offer = await self._read_offer(offer_state) if offer_state else None
        cohorts = self._list_usable_cohorts(name, offer.cohorts) if offer else []
        answered = [await self._history.read_measured_names(name, cohort) for cohort in cohorts]
        if (None in answered or not any(answered)) and (
            last := await self._history.find_last_roster_site(name)
        ):
            cohorts += last.cohorts
        return await self._history.find_measured_names(name, cohorts)

    def _list_usable_cohorts(self, name: str, cohorts: Sequence[Cohort]) -> list[Cohort]:
        states = self._store.state.sites[name].cohorts
        return [cohort for cohort in cohorts if not states[cohort.cohort_id].has_too_few_records]

    async def _measure_share(
        self, name: str, offer_state: OfferState | None, current: RosterSite | None
    ) -> SiteShare | None:
        """Return the site's part of the roster as submitted, or None if it does not count."""
        states = self._store.state.sites[name].cohorts
        if offer_state is None:
            if not self._store.state.counts_in_quorum(name):
                return None
            # A site that has lost its approval, as during a recovery, still holds its earlier variables.
            last = await self._history.find_last_roster_site(name)
            last_names = last.variable_names if last else frozenset()
            count = current.noisy_record_count if current else await self._estimate_record_count(name)
            return SiteShare(count, last_names)
        offer = await self._read_offer(offer_state)
        previous_ids = (
            [item.cohort_id for item in offer.previous_export.cohorts] if offer.previous_export else []
        )
        if current and current.cohorts[0].cohort_id in previous_ids:
            # The previous export serves while the new one waits for a plan or for its dictionary.
            return SiteShare(current.noisy_record_count, current.variable_names)
        cohorts = self._list_usable_cohorts(name, offer.cohorts)
        if offer.cohorts and not cohorts:
            return None
        counts = [states[cohort.cohort_id].noisy_record_count or 0 for cohort in cohorts]
        record_count = sum(counts)
        if not (counts and all(counts)):
            last_number = max((states[key].number for key in offer_state.cohort_ids), default=math.inf)
            estimate = offer.noisy_record_count or await self._estimate_record_count(name, last_number) or 0
            # `current` is of a later offer. An estimate above it must not count as a loss.
            record_count = max(
                record_count, min(estimate, current.noisy_record_count) if current else estimate
            )
        variable_names = frozenset(variable for cohort in cohorts for variable in cohort.variable_names)
        return SiteShare(record_count or None, variable_names)

    async def _estimate_record_count(self, name: str, max_cohort_number: float = math.inf) -> int | None:
        """For a site with a cohort that has no count yet, as after a refresh or an addition."""
        if last := await self._history.find_last_roster_site(name, max_cohort_number):
            return last.noisy_record_count
        if self._history.population_name:
            return None
        states = self._store.state.sites[name].cohorts.values()
        counts = (state.noisy_record_count or 0 for state in states if state.number <= max_cohort_number)
        return max(counts, default=0) or None
