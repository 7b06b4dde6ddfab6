"""What stored rosters and answers show about a site, for the quorum of a search that it is missing from."""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress

from fedcausal.coordinator.state.store import Store
from fedcausal.coordinator.storage.answer_index import AnswerIndex
from fedcausal.coordinator.storage.answer_segments import decode_answer_segment
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import MomentQuery, compute_query_id
from fedcausal.protocol.roster import Cohort, RosterSite

_MOMENT_QUERY_ID = compute_query_id(MomentQuery())


class SiteHistory:
    """A paused search asks twice a second, so each stored document is read once."""

    def __init__(self, store: Store, answer_index: AnswerIndex, population_name: str = "") -> None:
        self.population_name = population_name
        self._store, self._answer_index = store, answer_index
        # By roster version and site.
        self._roster_sites: dict[tuple[str, str], RosterSite] = {}
        # By site and cohort id.
        self._measured_names: dict[tuple[str, str], frozenset[str]] = {}

    async def find_last_roster_site(
        self, name: str, max_cohort_number: float = math.inf, *, is_of_all_records: bool = False
    ) -> RosterSite | None:
        """Return the site as the newest search used it that has none of its cohorts after that number.

        That search is of this population, or with `is_of_all_records` of no population.
        """
        state, population_name = self._store.state, "" if is_of_all_records else self.population_name
        statuses = (search.status for search in reversed(state.searches.values()))
        versions = [item.roster_version for item in statuses if item.roster_version and name in item.sites]
        # A roster outlasts the archiving of its searches.
        versions += [key for key, roster in reversed(state.rosters.items()) if name in roster.cohort_ranges]
        versions = [key for key in versions if state.rosters[key].population_name == population_name]
        version = next(
            (key for key in versions if state.rosters[key].cohort_ranges[name][1] <= max_cohort_number), None
        )
        if version is None:
            return None
        if (version, name) not in self._roster_sites:
            sites = (await self._store.read_roster(version)).sites
            self._roster_sites[version, name] = next(site for site in sites if site.name == name)
        return self._roster_sites[version, name]

    async def find_measured_names(self, name: str, cohorts: Iterable[Cohort]) -> set[str]:
        """Return the variables that have features in a stored answer. An empty or constant one has none.

        A cohort without a stored answer may measure each of its variables, except those that an answered
        cohort offers and does not measure.
        """
        cohorts = list(cohorts)
        offered_names = {item for cohort in cohorts for item in cohort.variable_names}
        measured_names: set[str] = set()
        answered_names: set[str] = set()
        for cohort in cohorts:
            if (names := await self.read_measured_names(name, cohort)) is not None:
                measured_names |= names
                answered_names.update(cohort.variable_names)
        return offered_names - (answered_names - measured_names)

    async def read_measured_names(self, name: str, cohort: Cohort) -> frozenset[str] | None:
        """Return None if the cohort has no stored answer."""
        key = name, cohort.cohort_id
        if key not in self._measured_names:
            if cohort.cohort_id not in self._store.state.sites[name].cohorts:
                return None
            digests, _ = await self._answer_index.find_answers(name, cohort.cohort_id, [_MOMENT_QUERY_ID])
            if not digests:
                return None
            segment = await self._store.log.read_segment(digests[0])
            self._measured_names[key] = await asyncio.to_thread(_decode_measured_names, segment, cohort)
        return self._measured_names[key]


def _decode_measured_names(segment: bytes, cohort: Cohort) -> frozenset[str]:
    """A malformed answer measures nothing. The worker that reads it excludes its site."""
    with suppress(InputError):
        counts = decode_arrays(decode_answer_segment(segment)[_MOMENT_QUERY_ID].body).get("feature_counts")
        if counts is not None and counts.shape == (len(cohort.variable_names),):
            return frozenset(name for name, count in zip(cohort.variable_names, counts, strict=True) if count)
    return frozenset()
