"""Finds the sites with which a round repeats a fit that a restore lost, from the sites' ledgers.

A round's queries depend on which sites counted in the earlier rounds. Only with the same sites are they the
queries that the sites have been paid for.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import chain, combinations, islice

from fedcausal.coordinator.sites.ledgers import RequestedCharge
from fedcausal.effects.fit_records import Fit, FitRound
from fedcausal.protocol.queries import compute_query_id

# Each candidate costs one computation of the round. This has all pairs of 21 sites.
_MAX_CANDIDATE_COUNT = 232


class PaidQueries:
    """The queries of one fit that each site's ledger has charged."""

    def __init__(self, fit: Fit, ledgers: Mapping[str, Sequence[RequestedCharge]]) -> None:
        self._fit, self._plan, fit_id = fit, fit.plan, fit.plan.fit_id
        self._keys = {
            site: {(charge.cohort_id, charge.query_id) for charge, key in ledger if key == fit_id}
            for site, ledger in ledgers.items()
        }

    def list_absent_sets(self) -> list[set[str]]:
        """Return the sets of sites that the current round of an earlier run may have lacked, likeliest first.

        The list is empty unless that run went further. A site can have paid for an answer that came too late.
        """
        rounds, max_count = self._fit.rounds, self._plan.max_absent_count
        cohort_counts = Counter(cohort.site for cohort in self._plan.cohorts)
        if rounds[-1].is_last or all(
            len(keys) <= len(rounds) * cohort_counts[site] for site, keys in self._keys.items()
        ):
            return []
        unpaid_sites = self._keys.keys() - self._list_paid_sites(rounds[-1])
        sites = sorted(self._keys.keys() - unpaid_sites, key=lambda site: (len(self._keys[site]), site))
        late_sets = (combinations(sites, count) for count in range(max_count - len(unpaid_sites) + 1))
        return [unpaid_sites.union(item) for item in islice(chain(*late_sets), _MAX_CANDIDATE_COUNT)]

    def has_round(self, fit_round: FitRound) -> bool:
        """Return whether any site has paid for its queries of `fit_round`."""
        return bool(self._list_paid_sites(fit_round))

    def _list_paid_sites(self, fit_round: FitRound) -> set[str]:
        unpaid_sites = {
            key.site
            for key in fit_round.list_keys(self._plan)
            if (key.cohort_id, compute_query_id(key.query)) not in self._keys[key.site]
        }
        return self._keys.keys() - unpaid_sites
