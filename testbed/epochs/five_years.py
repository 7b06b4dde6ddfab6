"""Five years of nightly searches over the epochs' state machines, with an assertion for each invariant.

    python -m testbed.epochs.five_years --sites 40 --seeds 1 2 3

Sites add patients every night and correct their exports every quarter, a tenth of them late. In each hour 2%
of them fail, for 1 to 6 hours. One joins late, one withdraws, and one retracts an export.
The study gains a variable.
"""

import argparse
import json
from collections import Counter
from contextlib import suppress
from datetime import timedelta

import numpy as np

from fedcausal.protocol.epochs import PLAN_ROUNDS, QUERY_ROUNDS, get_epoch, get_epoch_start
from fedcausal.protocol.roster import Roster
from fedcausal.site.lifecycle import commands
from fedcausal.site.publication.authorization import RefusalError, Request
from testbed.epochs.invariants import check_site_guarantees, find_max_patient_sum
from testbed.epochs.nodes import (
    EXTENDED_DICTIONARY,
    START_DATE,
    SimulatedCoordinator,
    SimulatedSite,
)

NIGHT_COUNT = 1826
LARGE_ADDITION_NIGHT, RETRACTION_NIGHT, JOINING_NIGHT = 160, 250, 500
NEW_VARIABLE_NIGHT, WITHDRAWAL_NIGHT = 800, 1170
_HOURLY_FAILURE_RATE = 0.02


class Simulation:
    """With `is_hostile`, the coordinator also calls `send_hostile_requests` every 30 nights."""

    def __init__(
        self, seed: int, site_count: int, has_failures: bool = True, is_hostile: bool = False
    ) -> None:
        generator = np.random.default_rng(seed)
        # Site 0 never fails. Sites 1 and 2 have the yearly and the half-yearly calendar.
        sizes = [
            1_000_000,
            120_000,
            500_000,
            *np.exp(generator.uniform(13.9, 17.7, site_count - 3)).astype(int),
        ]
        self.sites = [SimulatedSite(f"site_{index:02d}", int(size), seed) for index, size in enumerate(sizes)]
        self.coordinator = SimulatedCoordinator({})
        self.is_hostile = is_hostile
        growth_rates = np.array([1.0] + [0.2] * (site_count - 1))
        self.addition_sizes = generator.poisson(growth_rates * sizes / 365, (NIGHT_COUNT, site_count))
        is_late = generator.random((20, site_count)) < 0.1
        self.refresh_days = generator.integers(np.where(is_late, 20, 0), np.where(is_late, 60, 10))
        self.is_down = np.zeros((24 * NIGHT_COUNT, site_count), bool)
        for hour, index in np.argwhere(generator.random(self.is_down.shape) < _HOURLY_FAILURE_RATE):
            self.is_down[hour : hour + generator.integers(1, 7), index] = has_failures and index > 0
        self.rosters: list[Roster | None] = []
        self.paused_hour_count = 0
        # By site: its patient count at the end of each night, and the most nights that a patient has waited.
        self.patient_counts = np.zeros((site_count, NIGHT_COUNT), np.int64)
        self.max_delays = [0] * site_count

    def run_nights(self, night_count: int = NIGHT_COUNT) -> "Simulation":
        for night in range(night_count):
            self.coordinator.today, failed_names = (
                START_DATE + timedelta(night),
                self._list_failed_sites(24 * night),
            )
            for site in self.sites:
                site.is_serving = site.name not in failed_names
                site.advance_date(self.coordinator.today)
            self._run_stewards(night)
            self._run_events(night)
            self.patient_counts[:, night] = [site.patient_count * bool(site.records) for site in self.sites]
            self.rosters.append(self._run_search(night))
            if self.is_hostile and night % 30 == 0:
                for site in self.coordinator.sites.values():
                    send_hostile_requests(site, f"night {night}")
        return self

    def summarize_results(self) -> dict[str, object]:
        sums = [check_site_guarantees(site) for site in self.sites]
        rosters = list(filter(None, self.rosters))
        max_delays = Counter[int]()
        for site, delay in zip(self.sites, self.max_delays, strict=True):
            max_delays |= Counter({site.config.table.refresh_interval: delay} if site.config.table else {})
        return {
            "graph_count": len(rosters),
            "paused_hour_count": self.paused_hour_count,
            "roster_version_count": len({(roster.sites, roster.plan) for roster in rosters}),
            "plan_count": len({roster.plan for roster in rosters}),
            "max_cohort_count": max(sum(len(site.cohorts) for site in roster.sites) for roster in rosters),
            "graphs_with_outside_contributors": sum(
                bool(roster.list_outside_contributors()) for roster in rosters
            ),
            "max_delay_by_refresh_interval": dict(sorted(max_delays.items())),
            **{f"max_{name}": round(max(item[name] for item in sums), 4) for name in sums[0]},
        }

    def _list_failed_sites(self, hour: int) -> set[str]:
        return {self.sites[index].name for index in np.flatnonzero(self.is_down[hour])}

    def _run_stewards(self, night: int) -> None:
        today = self.coordinator.today
        epoch_index, day = (
            get_epoch(today) - get_epoch(START_DATE),
            (today - get_epoch_start(get_epoch(today))).days,
        )
        for index, site in enumerate(self.sites):
            if night == (JOINING_NIGHT if site is self.sites[-1] else 0):
                self.coordinator.sites[site.name] = site
                site.refresh_export(night)
                site.approve_study()
            elif site.records:
                site.add_patients(int(self.addition_sizes[night, index]))
                if epoch_index and day == self.refresh_days[epoch_index, index]:
                    site.refresh_export(night)
                    if site.dictionary is EXTENDED_DICTIONARY and not site.config.is_withdrawn:
                        site.approve_study()
            # Approvals take 50 nights. Every second site has the variable from its next export on.
            if night == NEW_VARIABLE_NIGHT + 50 * index // len(self.sites):
                site.dictionary = EXTENDED_DICTIONARY
                site.column_names = site.column_names if index % 2 else EXTENDED_DICTIONARY.names
                site.approve_study()

    def _run_events(self, night: int) -> None:
        site = self.sites[0]
        if night == LARGE_ADDITION_NIGHT:
            site.add_patients(site.patient_count // 5)
        elif night == RETRACTION_NIGHT:
            site.apply_command(commands.Retract(site.config.list_snapshots()[0].cohorts[0].directory_name))
            site.refresh_export(night)
        elif night == RETRACTION_NIGHT + 2:
            assert site.replace_export()
        elif night == NEW_VARIABLE_NIGHT:
            self.coordinator.dictionaries = (EXTENDED_DICTIONARY, *self.coordinator.dictionaries)
        elif night == WITHDRAWAL_NIGHT:
            self.sites[3].apply_command(commands.Withdraw())

    def _run_search(self, night: int) -> Roster | None:
        """Each round of requests takes an hour. A refusal other than the count gate's raises an error."""
        for hour in range(24 * night, 24 * (night + 1)):
            failed_names = self._list_failed_sites(hour)
            if isinstance(result := self.coordinator.run_hour(failed_names), Roster):
                self._check_roster(night, result)
                return result
            if result:
                self.paused_hour_count += 1
                approved = {
                    name for name, offer in self.coordinator.offers.items() if offer.status == "approved"
                }
                assert self.coordinator.find_quorum_failure(approved - failed_names), (
                    f"night {night}: {result}"
                )
        return None

    def _check_roster(self, night: int, roster: Roster) -> None:
        cohorts, coordinator = {site.name: site.cohorts for site in roster.sites}, self.coordinator
        for cohort in (cohort for site in roster.sites for cohort in site.cohorts):
            stored_ids = coordinator.stored_query_ids[cohort.cohort_id]
            assert stored_ids.issuperset(cohort.query_ids) and len(cohort.query_ids) == len(PLAN_ROUNDS)
            assert {coordinator.rounds[query_id] for query_id in stored_ids} == set(QUERY_ROUNDS)
        if not self.rosters or roster != self.rosters[-1]:
            # A repeat, of any kind of search, gets the same roster without any site.
            assert coordinator.run_hour(coordinator.sites) == roster
        for index, site in enumerate(self.sites):
            cohort_ids = (cohort.cohort_id for cohort in cohorts.get(site.name, ()))
            if ranges := [part for cohort_id in cohort_ids for part in site.cohort_patients[cohort_id]]:
                assert find_max_patient_sum([(ranges, 1)]) == 1, (
                    f"night {night}: {site.name} repeats a patient"
                )
                arrival_night = np.searchsorted(
                    self.patient_counts[index, : night + 1], sum(map(len, ranges)), "right"
                )
                self.max_delays[index] = max(self.max_delays[index], night + 1 - int(arrival_night))


def send_hostile_requests(site: SimulatedSite, label: str) -> None:
    """Ask every past and present cohort for fits, and for a second query in each answered round."""
    price = site.config.table.fit_allowance.scale_by(0.125) if site.config.table else None
    answered = {(charge.cohort_id, charge.purpose) for charge in site.charges}
    for cohort_id in site.cohort_patients:
        requests = [Request(cohort_id, "fit", f"{label} fit {index}", price) for index in range(3)]
        requests += [
            Request(cohort_id, name, label) for name in QUERY_ROUNDS if (cohort_id, name) in answered
        ]
        for request in requests:
            with suppress(RefusalError):
                site.answer_request(request)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=40, choices=range(5, 201), metavar="5..200")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    options = parser.parse_args()
    for seed in options.seeds:
        results = Simulation(seed, options.sites, is_hostile=True).run_nights().summarize_results()
        print(json.dumps({"seed": seed} | results), flush=True)


if __name__ == "__main__":
    main()
