"""A site and a coordinator in memory, on the product's transitions, authorization and collection steps.

Patients are integer ids, and the only computed answer is the count.
"""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from datetime import date

import numpy as np
from msgspec.structs import replace

from fedcausal.api.site_messages import Offer
from fedcausal.coordinator.searches.quorum import SiteShare, find_quorum_failure
from fedcausal.coordinator.searches.steps import SiteView, Step, decide_step
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.dictionary import Dictionary, Variable, build_dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import PLAN_ROUNDS, SUMMARY_ROUNDS, Price, Round, get_epoch
from fedcausal.protocol.plans import is_complete
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.protocol.roster import Plan, PlanRound, Roster
from fedcausal.protocol.settings import SearchSettings
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.quotes import quote_export
from fedcausal.site.lifecycle.state import Approval, CohortEntry, SiteConfig, Snapshot
from fedcausal.site.lifecycle.transitions import apply_command
from fedcausal.site.publication.authorization import (
    Authority,
    RefusalError,
    Request,
    authorize_offers,
    authorize_request,
    build_authority,
)
from fedcausal.site.publication.offer import build_offer

START_DATE = date(2027, 1, 1)
DICTIONARY = build_dictionary(Variable(name, "continuous") for name in "abc")
EXTENDED_DICTIONARY = build_dictionary(Variable(name, "continuous") for name in "abcd")


class SimulatedSite:
    def __init__(self, name: str, patient_count: int, seed: int = 0) -> None:
        self.name, self.patient_count, self.today = name, patient_count, START_DATE
        self.keys = SiteKeys(bytes.fromhex(compute_digest(encode_canonical([name, seed]))))
        self.dictionary, self.column_names, self.options = DICTIONARY, DICTIONARY.names, BudgetOptions()
        self.config, self.charges = SiteConfig(name), list[Charge]()
        # While it is down, the service applies no decision.
        self.is_serving = True
        # By directory name: the patients, the columns, and the revision of their values.
        self.records: dict[str, tuple[range, tuple[str, ...], int]] = {}
        # By cohort id, kept after the manifest has dropped the cohort.
        self.cohort_patients: dict[str, list[range]] = {}
        # Only for a further study, which shares `keys` and `charges` with it.
        self.default_study: SimulatedSite | None = None
        self._offer: tuple[tuple[SiteConfig, SiteConfig, int], Offer] | None = None

    @property
    def authority(self) -> Authority:
        return build_authority(self.config, self.keys, self.default_study and self.default_study.config)

    def apply_command(self, command: commands.Command) -> None:
        self.commit_command(command)
        self.advance_date(self.today)

    def commit_command(self, command: commands.Command) -> None:
        self.config = apply_command(self.config, command)

    def advance_date(self, today: date) -> None:
        self.today = today
        site_config = self.default_study and self.default_study.config
        if self.is_serving and self.config.is_advance_due(today, self.keys, site_config):
            command = commands.AdvanceDate(today, self.charges, self.keys, self._project_entry, site_config)
            self.commit_command(command)

    def freeze_records(self, patients: range, revision: int) -> CohortEntry:
        name = f"{len(self.records):x}"
        self.records[name] = (patients, self.column_names, revision)
        digest = self._project_entry(CohortEntry(name, "", 0), self.column_names).content_digest
        return CohortEntry(name, digest, 0, row_count=len(patients))

    def refresh_export(self, revision: int, patient_count: int | None = None) -> CohortEntry:
        entry = self.freeze_records(range(patient_count or self.patient_count), revision)
        self.apply_command(commands.Refresh(Snapshot(self.dictionary, (entry,))))
        return entry

    def add_patients(self, count: int) -> CohortEntry:
        entry = self.freeze_records(range(self.patient_count, self.patient_count + count), 0)
        self.apply_command(commands.Add(entry, self.config.list_directory_names(), self.today, self.keys))
        self.patient_count += count
        return entry

    def approve_study(self, variable_names: tuple[str, ...] = ()) -> None:
        snapshot = self.config.newest_snapshot
        names = variable_names or (snapshot.dictionary if snapshot else self.dictionary).names
        self.apply_command(commands.Approve(Approval(names, self.options), dictionary=self.dictionary))

    def replace_export(self) -> Price | None:
        table, site_config = self.config.table, self.authority.site_config
        if price := quote_export(table, self.charges, get_epoch(self.today), site_config) if table else None:
            self.apply_command(commands.Replace(price))
        return price

    def send_offer(self) -> Offer:
        configs = self.config, (self.default_study or self).config
        if self._offer is None or self._offer[0] != (*configs, len(self.charges)):
            authority = self.authority
            if unpaid := authorize_offers(authority, self.charges):
                self.charges += unpaid
                for cohort in authority.exports[0].cohorts:
                    entries = authority.exports[0].list_entries(cohort)
                    self.cohort_patients[cohort.cohort_id] = [
                        self.records[item.directory_name][0] for item in entries
                    ]
            self._offer = (*configs, len(self.charges)), build_offer(authority, self.charges, self.keys)
        return self._offer[1]

    def answer_request(self, request: Request) -> None:
        """Raise RefusalError, after the charge if the cohort fails the count gate."""
        self.charges += filter(None, [authorize_request(self.authority, self.charges, request)])
        if request.purpose == "count":
            key = request.cohort_id, request.query_id
            price = next(
                item.price for item in reversed(self.charges) if (item.cohort_id, item.query_id) == key
            )
            mechanism = DiscreteGaussianMechanism(
                self.keys.derive_noise_key(*key), price, self.options.min_record_count
            )
            exact = np.array([self.count_patients(request.cohort_id)], np.int64)
            noisy, deviation = mechanism.add_noise(
                "records", exact, l2_sensitivity=1, rho_share=1, count_unit=0
            )
            if not mechanism.apply_count_gate(exact, noisy, deviation)[0]:
                raise RefusalError("too_few_records")

    def count_patients(self, cohort_id: str) -> int:
        return sum(map(len, self.cohort_patients[cohort_id]))

    def _project_entry(self, entry: CohortEntry, variable_names: tuple[str, ...]) -> commands.Projection:
        patients, column_names, revision = self.records[entry.directory_name]
        names = tuple(name for name in column_names if name in variable_names)
        digest = compute_digest(repr((patients, names, revision)).encode())
        return commands.Projection(names, digest, len(patients))


@dataclass
class SimulatedCoordinator:
    sites: dict[str, SimulatedSite]
    today: date = START_DATE
    # The proposed dictionary, if there is one, and then the one in service.
    dictionaries: tuple[Dictionary, ...] = (DICTIONARY,)
    plans: list[Plan] = field(default_factory=list)
    offers: dict[str, Offer] = field(default_factory=dict)
    # By cohort id.
    stored_query_ids: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    gated_cohort_ids: set[str] = field(default_factory=set)
    # By query id.
    rounds: dict[str, Round] = field(
        default_factory=lambda: dict(zip(SUMMARY_QUERIES, SUMMARY_ROUNDS, strict=True))
    )

    def find_quorum_failure(self, names: Collection[str]) -> str | None:
        """Measure `names` against the sites that have not withdrawn, with exact in place of noisy counts."""
        members = (name for name, offer in self.offers.items() if offer.status != "withdrawn")
        shares = {name: SiteShare(self.sites[name].patient_count, frozenset()) for name in members}
        return find_quorum_failure(shares, {name: shares[name] for name in names}, SearchSettings())

    def run_hour(self, failed_names: Collection[str] = ()) -> Roster | str | None:
        """Return the roster, the cause of a pause, or None after a round of requests."""
        for name, site in self.sites.items():
            site.is_serving = name not in failed_names
            site.advance_date(self.today)
            if site.is_serving:
                self.offers[name] = site.send_offer()
        views = {name: self._view_site(name) for name, offer in self.offers.items() if offer.exports}
        for index, dictionary in enumerate(self.dictionaries):
            while True:
                step = self._decide_step(dictionary, views, failed_names)
                requests = {name: item for name, item in step.requests.items() if name not in failed_names}
                if cause := self.find_quorum_failure([*requests, *(site.name for site in step.roster.sites)]):
                    break
                if requests:
                    return self._store_answers(requests)
                assert step.roster.plan
                if is_complete(step.roster.plan):
                    self.dictionaries = self.dictionaries[: index + 1]
                    return step.roster
                self._derive_round(step.roster.plan, step.roster)
        return cause

    def _decide_step(
        self, dictionary: Dictionary, views: dict[str, SiteView], failed_names: Collection[str]
    ) -> Step:
        """A site that is down has failed only if it owes an answer."""
        step = decide_step(self.plans, dictionary, views, self.today)
        owing_names = step.requests.keys() & failed_names
        return decide_step(self.plans, dictionary, views, self.today, owing_names) if owing_names else step

    def _view_site(self, name: str) -> SiteView:
        site, offer = self.sites[name], self.offers[name]
        cohort_ids = {cohort.cohort_id for export in offer.exports for cohort in export.cohorts}
        return SiteView(
            offer,
            {
                (item.cohort_id, item.purpose): item.query_id
                for item in site.charges
                if item.cohort_id in cohort_ids
            },
            self.stored_query_ids,
            {cohort_id: site.count_patients(cohort_id) for cohort_id in cohort_ids},
            self.gated_cohort_ids & cohort_ids,
        )

    def _derive_round(self, plan: Plan, sources: Roster) -> None:
        # Any change of the sources gives another query, which is the worst case for the budget.
        query_id = compute_digest(encode_canonical([len(self.plans), len(plan.rounds), sources.sites]))
        self.rounds[query_id] = PLAN_ROUNDS[len(plan.rounds)]
        if plan.rounds:
            self.plans.remove(plan)
        plan_round = PlanRound(query_id, "", sources.dictionary, sources.sites)
        self.plans.append(replace(plan, rounds=(*plan.rounds, plan_round)))

    def _store_answers(self, requests: dict[str, dict[str, tuple[str, ...]]]) -> None:
        """A refusal other than the count gate's raises an error."""
        for name, batches in requests.items():
            for cohort_id, query_ids in batches.items():
                try:
                    for query_id in query_ids:
                        self.sites[name].answer_request(Request(cohort_id, self.rounds[query_id], query_id))
                        self.stored_query_ids[cohort_id].add(query_id)
                except RefusalError as refusal:
                    if refusal.reason != "too_few_records":
                        raise
                    self.gated_cohort_ids.add(cohort_id)
