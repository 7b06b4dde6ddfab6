"""A site with two studies under random commands, and a model of what its steward has decided.

The model knows which patients and values each file has. It reads the product's state only to find the entries
that a command can name, and the records behind an offered cohort.
"""

import itertools
import random
from collections import defaultdict
from contextlib import suppress
from datetime import timedelta

from msgspec.structs import replace

from fedcausal.privacy.reservations import compose_charges
from fedcausal.privacy.study_charges import quote_study_price
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.epochs import QUERY_ROUNDS
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.population import Condition, Population
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.additions import get_min_cohort_size
from fedcausal.site.lifecycle.history import History
from fedcausal.site.lifecycle.populations import find_paid_price
from fedcausal.site.lifecycle.recovery import merge_histories
from fedcausal.site.lifecycle.retractions import list_retractable_entries
from fedcausal.site.lifecycle.state import Approval, PopulationApproval, SiteConfig, Snapshot
from fedcausal.site.publication.authorization import RefusalError, Request, authorize_request
from testbed.epochs.nodes import DICTIONARY, EXTENDED_DICTIONARY, SimulatedSite

POPULATION = Population("high_a", (Condition("a", lower=0),))
DICTIONARIES = (
    DICTIONARY,
    EXTENDED_DICTIONARY,
    DICTIONARY.select_variables("ab"),
    build_dictionary([*DICTIONARY.variables[:2], Variable("c", "binary", ("0", "1"))]),
)


class ModelStudy(SimulatedSite):
    """It keeps a history, so that a copy of its directory can fall behind."""

    def __init__(self, study_name):
        super().__init__("north", 40_000)
        if study_name != "default":
            self.dictionary = replace(self.dictionary, study_name=study_name)
        self.config = SiteConfig("north", study_name=study_name)
        self.history = self.backup = History(self.config)
        self.entry_numbers, self.revision = itertools.count(), 0
        # What the steward has decided.
        self.approval, self.is_withdrawn, self.retracted_records = None, False, set()
        # Every entry that was ever frozen, and by cohort id the records of each cohort that was sealed.
        self.entries, self.cohort_records = [], {}
        # By records, definitions, minimum and population: the ids under which they have been paid for.
        self.paid_ids = defaultdict(set)

    def commit_command(self, command):
        self.set_history(self.history.append_command(command, str(next(self.entry_numbers)), 0))

    def set_history(self, history):
        self.history, self.config = history, history.config
        if export := self.config.export:
            for cohort in export.cohorts:
                self.cohort_records[cohort.cohort_id] = set(
                    map(self.get_records, export.list_entries(cohort))
                )

    def freeze_records(self, patients, revision):
        entry = super().freeze_records(patients, revision)
        self.entries.append(entry := replace(entry, export_path=f"{patients} {revision}", modified_at=0.0))
        self.retracted_records.discard(self.get_records(entry))
        return entry

    def get_records(self, entry):
        patients, _, revision = self.records[entry.directory_name]
        return patients, revision

    def count_offered_records(self):
        cohorts = self.send_offer().cohorts
        return sum(len(item[0]) for cohort in cohorts for item in self.cohort_records[cohort.cohort_id])


class StewardModel:
    def __init__(self, seed):
        self.generator, self.log = random.Random(seed), []
        # By invariant: the step that first violated it, and the details.
        self.violations = {}
        # Additions can then be too expensive.
        self.has_lowered_budget = False
        self.site, further = self.studies = ModelStudy("default"), ModelStudy("renal")
        further.default_study, further.charges = self.site, self.site.charges
        for study in self.studies:
            study.refresh_export(0)
            self.approve_study(study, Approval(DICTIONARY.names))
            study.backup = study.history
        actions = (
            *(self.advance_date, self.toggle_service, self.back_up_history, self.command_restored_directory),
            *(self.refresh_export, self.repeat_export, self.add_patients, self.retract_entry),
            *(self.change_dictionary, self.replace_export, self.withdraw_study, self.change_variables),
            *(self.change_minimum, self.change_budget, self.approve_population),
        )
        # A run that concentrates on a few commands reaches the rare combinations of those.
        self.weights = {action: self.generator.choice([0, 0.1, 1]) for action in actions}
        self.weights[self.search_study] = 1
        self.population_share = self.generator.choice([0.3, 0.9])

    def check_invariant(self, is_true, name, *details):
        if not is_true:
            self.violations.setdefault(name, (len(self.log), self.log[-1], *details))

    def run_step(self):
        (action,) = self.generator.choices(list(self.weights), list(self.weights.values()))
        study = self.generator.choice([self.site, *self.studies])
        self.log.append(f"{action.__name__} {study.config.study_name}")
        action(study)
        for item in self.studies:
            item.advance_date(item.today)
        for item in self.studies if self.site.is_serving else ():
            self.check_offer(item)

    def toggle_service(self, _):
        is_serving = not self.site.is_serving or self.generator.random() < 0.3
        for study in self.studies:
            study.is_serving = is_serving

    def advance_date(self, _):
        today = self.site.today + timedelta(self.generator.choice([1, 10, 90, 370]))
        for study in self.studies:
            study.advance_date(today)

    def refresh_export(self, study):
        study.revision += 1
        study.refresh_export(study.revision)

    def repeat_export(self, study):
        """The same file is frozen again, as to declare an identifier. It keeps its additions."""
        if (snapshot := study.config.newest_snapshot) is None:
            first = [item for item in study.entries if study.get_records(item)[0].start == 0][-1]
            snapshot = Snapshot(study.dictionary, (first,))
        entry = study.freeze_records(*study.get_records(snapshot.cohorts[0]))
        additions = snapshot.cohorts[1:] if snapshot.dictionary == study.dictionary else ()
        return study.apply_command(commands.Refresh(Snapshot(study.dictionary, (entry, *additions))))

    def change_dictionary(self, study):
        dictionary = self.generator.choice(DICTIONARIES)
        study.dictionary = replace(dictionary, study_name=study.dictionary.study_name)
        study.column_names = dictionary.names
        self.refresh_export(study)
        self.approve_study(study, study.approval)

    def add_patients(self, study):
        count = self.generator.choice([1, 900, study.patient_count // 3, study.patient_count * 2])
        study.patient_count += (count := min(count, 200_000))
        patients = range(study.patient_count - count, study.patient_count)
        earlier_count = (
            study.count_offered_records() if self.site.is_serving and not self.has_lowered_budget else 0
        )
        if study.config.newest_snapshot is None:
            return
        entry, names = study.freeze_records(patients, 0), study.config.list_directory_names()
        study.apply_command(commands.Add(entry, names, study.today, study.keys))
        # An export that has returned without a price takes additions only after `site replace`.
        if earlier_count and not study.config.export.is_closed and count >= max(earlier_count / 7, 5000):
            is_counted = study.count_offered_records() == earlier_count + count
            self.check_invariant(is_counted, "a large addition counts at once", count, earlier_count)

    def retract_entry(self, study):
        """The command may be refused only if no graph can use the records, which `check_offer` shows."""
        records = study.get_records(self.generator.choice(study.entries[-4:]))
        self.retract_file(study, records)

    def retract_file(self, study, records):
        """The steward names a path, which selects the entries that were frozen from it in other columns."""
        entries = (
            item for item in list_retractable_entries(study.config) if study.get_records(item) == records
        )
        if names := list({item.content_digest: item.directory_name for item in entries}.values()):
            study.apply_command(commands.Retract(names[0], names[1:]))
        study.retracted_records.add(records)

    def change_variables(self, study):
        names = tuple(self.generator.choice(["ab", "abc", "abcd"]))
        self.approve_study(study, replace(study.approval, variable_names=names))

    def change_minimum(self, study):
        self.approve_options(study, min_record_count=self.generator.choice([10, 20, 30]))

    def change_budget(self, _):
        spent_rho = max(compose_charges(self.site.charges).rho, 0.01)
        lifetime_rho, year_count = self.generator.choice([(0.99 * spent_rho, 5), (1, 6), (1.2, 5), (3, 5)])
        self.has_lowered_budget |= lifetime_rho < self.site.approval.options.lifetime_rho
        self.approve_options(self.site, lifetime_rho=lifetime_rho, year_count=year_count)

    def approve_population(self, study):
        """An approved one is sometimes excluded. The price is that of `site approve --population`."""
        with suppress(InputError):
            price = find_paid_price(study.config, POPULATION, study.charges)
            population = PopulationApproval(POPULATION, price or quote_study_price(self.site.config.table))
            is_excluded = study.approval.populations and self.generator.random() < 0.2
            populations = () if is_excluded else study.approval.populations or (population,)
            self.approve_study(study, replace(study.approval, populations=populations))

    def approve_options(self, study, **options):
        self.approve_study(study, replace(study.approval, options=replace(study.approval.options, **options)))

    def approve_study(self, study, approval):
        if snapshots := study.config.list_snapshots():
            known_names = {name for snapshot in snapshots for name in snapshot.dictionary.names}
            names = tuple(name for name in approval.variable_names if name in known_names)
            study.approval, study.is_withdrawn = replace(approval, variable_names=names), False
            study.apply_command(commands.Approve(study.approval, dictionary=study.dictionary))

    def replace_export(self, study):
        if study.config.waiting_snapshot:
            study.replace_export()

    def withdraw_study(self, study):
        study.apply_command(commands.Withdraw())
        study.is_withdrawn = True

    def back_up_history(self, study):
        study.backup = study.history

    def command_restored_directory(self, study):
        """A command runs in a restored directory without the coordinator. The steward then recovers."""
        stored, is_serving = study.history, study.is_serving
        study.set_history(study.backup)
        study.is_serving = False
        if self.generator.random() < 0.2:
            self.withdraw_study(study)
        elif snapshot := study.config.newest_snapshot:
            self.retract_file(study, study.get_records(self.generator.choice(snapshot.cohorts)))
        study.set_history(merge_histories(study.history, stored))
        if study.config.conflicting_snapshot:
            study.apply_command(commands.DiscardConflictingSnapshot())
        study.is_serving, study.backup = is_serving, study.history

    def search_study(self, study):
        if not study.is_serving:
            return
        name = POPULATION.name if self.generator.random() < self.population_share else ""
        try:
            offer = study.send_offer()
        except RefusalError:
            return
        sources = [study.cohort_records[cohort.cohort_id] for cohort in offer.cohorts]
        for cohort, records in zip(
            (selected := offer.select_population(name)).cohorts, sources, strict=False
        ):
            try:
                for purpose in QUERY_ROUNDS:
                    request = Request(cohort.cohort_id, purpose, purpose)
                    study.charges += filter(
                        None, [authorize_request(study.authority, study.charges, request)]
                    )
            except RefusalError as refusal:
                # Populations and further studies are paid in the order of their searches.
                is_optional = name or study is not self.site
                self.check_invariant(is_optional, "an offered cohort answers", refusal.detail)
                return
            if cohort is selected.cohorts[0] and records == sources[0]:
                key = frozenset(records), selected.definitions, cohort.noise_plan.min_record_count
                study.paid_ids[key].add(cohort.cohort_id)
                self.check_invariant(
                    len(study.paid_ids[key]) == 1,
                    f"the same records of {name or 'an export'} are charged once",
                )

    def check_offer(self, study):
        try:
            offer = study.send_offer()
        except RefusalError as refusal:
            self.check_invariant(not study.paid_ids, "a paid export stays in service", refusal.detail)
            return
        is_withdrawn = study.is_withdrawn or self.site.is_withdrawn
        self.check_invariant(not (is_withdrawn and offer.answerable_ids), "a withdrawal holds")
        min_record_count = max(item.approval.options.min_record_count for item in (study, self.site))
        for cohort in offer.answerable_cohorts:
            self.check_invariant(cohort.noise_plan.min_record_count >= min_record_count, "a minimum holds")
            is_approved = set(cohort.variable_names) <= set(study.approval.variable_names)
            self.check_invariant(is_approved, "a restriction holds")
        for label, export in zip(("in service", "previous"), offer.exports, strict=False):
            for cohort in export.cohorts:
                is_valid = study.retracted_records.isdisjoint(study.cohort_records[cohort.cohort_id])
                self.check_invariant(is_valid, f"a retraction holds for the export {label}")
        if offer.cohorts and offer.noisy_record_count:
            error = abs(offer.noisy_record_count - study.count_offered_records())
            self.check_invariant(
                error < get_min_cohort_size(study.config.export, 100),
                "the offer counts only its own records",
                error,
            )
        if not (offer.cohorts or is_withdrawn) and study.config.newest_snapshot:
            # `site replace`, a higher budget or the next period starts a waiting export, and nothing else.
            self.check_invariant(
                study.config.waiting_snapshot, "a site without an offer has a waiting export"
            )


def run_model(seed, step_count=60):
    model = StewardModel(seed)
    for _ in range(step_count):
        model.run_step()
    return model
