"""A site and a coordinator in memory. Patients are integer ids, and the only computed answer is the count."""

from collections.abc import Collection
from dataclasses import dataclass, field
from datetime import date

import numpy as np

from experiments.epochs import commands
from experiments.epochs.accounting import MAIN_STUDY, Charge
from experiments.epochs.authorization import Request, authorize_offers, authorize_request
from experiments.epochs.collection import (
    DeriveRound,
    Pause,
    RequestAnswers,
    SiteView,
    Step,
    UseRoster,
    decide_step,
)
from experiments.epochs.offers import Offer, build_offer
from experiments.epochs.plans import Plan
from experiments.epochs.prices import BudgetOptions
from experiments.epochs.quotes import quote_export
from experiments.epochs.state import Context, Projection, SiteState
from experiments.epochs.transitions import apply_command
from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.coordinator.searches.quorum import SiteShare, find_quorum_failure
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.dictionary import Dictionary, Variable, build_dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import Price, get_epoch
from fedcausal.protocol.settings import SearchSettings
from fedcausal.site.lifecycle.state import CohortEntry, Snapshot
from fedcausal.site.publication.offer import RefusalError

START_DATE = date(2027, 1, 1)
DICTIONARY = build_dictionary(Variable(name, "continuous") for name in "abc")
EXTENDED_DICTIONARY = build_dictionary(Variable(name, "continuous") for name in "abcd")


class SimulatedSite:
    def __init__(self, name: str, patient_count: int, seed: int = 0) -> None:
        self.name, self.patient_count, self.today = name, patient_count, START_DATE
        self.keys = SiteKeys(bytes.fromhex(compute_digest(encode_canonical([name, seed]))))
        self.dictionary, self.column_names, self.options = DICTIONARY, DICTIONARY.names, BudgetOptions()
        self.state, self.charges = SiteState(), list[Charge]()
        # By directory name: the patients, the columns, and the revision of their values.
        self.records: dict[str, tuple[range, tuple[str, ...], int]] = {}
        # By cohort id, kept after the manifest has dropped the cohort.
        self.cohort_patients: dict[str, list[range]] = {}

    @property
    def context(self) -> Context:
        return Context(self.today, self.charges, self.keys, self._project_entry)

    def apply_command(self, command: commands.Command, study: str = MAIN_STUDY) -> None:
        self.state = apply_command(self.state, command, self.context, study)

    def freeze_records(self, patients: range, revision: int) -> CohortEntry:
        name = f"{len(self.records):x}"
        self.records[name] = (patients, self.column_names, revision)
        return CohortEntry(
            name, self._project_entry(CohortEntry(name, "", 0), self.column_names).content_digest, 0
        )

    def refresh_export(
        self, revision: int, study: str = MAIN_STUDY, patient_count: int | None = None
    ) -> CohortEntry:
        entry = self.freeze_records(range(patient_count or self.patient_count), revision)
        self.apply_command(commands.Refresh(Snapshot(self.dictionary, (entry,))), study)
        return entry

    def add_patients(self, count: int) -> CohortEntry:
        entry = self.freeze_records(range(self.patient_count, self.patient_count + count), 0)
        self.apply_command(commands.Add(entry))
        self.patient_count += count
        return entry

    def approve_study(self, study: str = MAIN_STUDY, variable_names: tuple[str, ...] = ()) -> None:
        names, digest = variable_names or self.dictionary.names, compute_dictionary_digest(self.dictionary)
        self.apply_command(commands.Approve(names, digest, self.options, get_epoch(START_DATE)), study)

    def replace_export(self, study: str = MAIN_STUDY, rho: float | None = None) -> Price | None:
        if price := quote_export(self.state, study, self.context, rho):
            self.apply_command(commands.Replace(price), study)
        return price

    def send_offer(self, study: str = MAIN_STUDY) -> Offer:
        if unpaid := authorize_offers(self.state, self.charges):
            self.charges += unpaid
            for export in self.state.list_exports():
                for cohort in export.cohorts:
                    entries = (export.snapshot.cohorts[index] for index in cohort.entry_indices)
                    self.cohort_patients[cohort.cohort_id] = [
                        self.records[item.directory_name][0] for item in entries
                    ]
        return build_offer(self.state, study)

    def answer_request(self, request: Request) -> Charge:
        """Raise RefusalError, after the charge if the cohort fails the count gate."""
        if (charge := authorize_request(self.state, self.charges, request)) not in self.charges:
            self.charges.append(charge)
        if request.purpose == "count":
            noise_key = self.keys.derive_noise_key(request.cohort_id, request.query_id)
            mechanism = DiscreteGaussianMechanism(noise_key, charge.price, self.options.min_record_count)
            exact = np.array([sum(map(len, self.cohort_patients[request.cohort_id]))], np.int64)
            noisy, deviation = mechanism.add_noise(
                "records", exact, l2_sensitivity=1, rho_share=1, count_unit=0
            )
            if not mechanism.apply_count_gate(exact, noisy, deviation)[0]:
                raise RefusalError("too_few_records")
        return charge

    def _project_entry(self, entry: CohortEntry, variable_names: tuple[str, ...]) -> Projection:
        patients, column_names, revision = self.records[entry.directory_name]
        names = tuple(name for name in column_names if name in variable_names)
        return Projection(names, compute_digest(repr((patients, names, revision)).encode()), len(patients))


@dataclass
class SimulatedCoordinator:
    sites: dict[str, SimulatedSite]
    today: date = START_DATE
    dictionaries: tuple[Dictionary, ...] = (DICTIONARY,)
    plan: Plan | None = None
    offers: dict[str, Offer] = field(default_factory=dict)
    stored_rounds: set[tuple[str, str]] = field(default_factory=set)
    gated_cohort_ids: set[str] = field(default_factory=set)

    def find_quorum_failure(self, names: Collection[str]) -> str | None:
        """Measure `names` against the sites that have not withdrawn, with exact in place of noisy counts."""
        members = (name for name, offer in self.offers.items() if offer.status != "withdrawn")
        shares = {name: SiteShare(self.sites[name].patient_count, frozenset()) for name in members}
        return find_quorum_failure(shares, {name: shares[name] for name in names}, SearchSettings())

    def perform_step(self, failed_names: Collection[str] = ()) -> Step:
        self.offers |= {
            name: site.send_offer() for name, site in self.sites.items() if name not in failed_names
        }
        views = {
            name: SiteView(
                offer,
                {(charge.cohort_id, charge.purpose): charge.query_id for charge in self.sites[name].charges},
                self.stored_rounds,
                self.gated_cohort_ids & self.sites[name].cohort_patients.keys(),
                "timeout" if name in failed_names else None,
            )
            for name, offer in self.offers.items()
        }
        step = decide_step(self.plan, self.dictionaries, views, self.today, self.find_quorum_failure)
        match step:
            case RequestAnswers(requests):
                for name, cohort_id, round_name, query_id in requests:
                    if cohort_id not in self.gated_cohort_ids:
                        self._store_answer(name, Request(MAIN_STUDY, cohort_id, round_name, query_id))
            case DeriveRound():
                # Any change of the sources gives another query, which is the worst case for the budget.
                self.plan = step.extend_plan(compute_digest(encode_canonical([step.plan, step.sources])))
            case UseRoster(roster):
                self.dictionaries = self.dictionaries[: self.dictionaries.index(roster.dictionary) + 1]
        return step

    def collect_roster(self, failed_names: Collection[str] = ()) -> UseRoster | Pause:
        for _ in range(20):
            if isinstance(step := self.perform_step(failed_names), UseRoster | Pause):
                return step
        raise AssertionError(f"the collection has not ended after 20 steps; the last is {step}")

    def set_date(self, today: date, failed_names: Collection[str] = ()) -> None:
        self.today = today
        for name, site in self.sites.items():
            site.today = today
            for study in site.state.studies if name not in failed_names else ():
                site.apply_command(commands.AdvanceDate(), study)

    def _store_answer(self, site_name: str, request: Request) -> None:
        try:
            self.sites[site_name].answer_request(request)
            self.stored_rounds.add((request.cohort_id, request.purpose))
        except RefusalError as refusal:
            if refusal.reason != "too_few_records":
                raise
            self.gated_cohort_ids.add(request.cohort_id)
