"""Short forms of the steps that the tests of epochs share."""

from experiments.epochs import commands
from experiments.epochs.accounting import MAIN_STUDY, compose_charges
from experiments.epochs.authorization import Request
from experiments.epochs.plans import QUERY_ROUNDS
from experiments.epochs.prices import BudgetOptions
from experiments.epochs.simulation.nodes import SimulatedSite
from fedcausal.site.publication.offer import RefusalError


def start_site(patient_count=1_000_000, name="north", **options):
    site = SimulatedSite(name, patient_count)
    site.options = BudgetOptions(**options)
    site.refresh_export(0)
    site.approve_study()
    return site


def advance_date(site, today):
    site.today = today
    site.apply_command(commands.AdvanceDate())


def list_cohort_ids(site, study=MAIN_STUDY):
    return [cohort_id for export in site.send_offer(study).exports[:1] for cohort_id in export.cohort_prices]


def release_offer(site, study=MAIN_STUDY):
    for cohort_id in list_cohort_ids(site, study):
        for name in QUERY_ROUNDS:
            site.answer_request(Request(study, cohort_id, name, name))


def get_refusal_reason(site, cohort_id, purpose, query_id, fit_share=1.0, study=MAIN_STUDY):
    try:
        site.answer_request(
            Request(study, cohort_id, purpose, query_id, site.state.table.fit_allowance.scale_by(fit_share))
        )
    except RefusalError as refusal:
        return refusal.reason
    return None


def get_spent_rho(site):
    return compose_charges(site.charges).rho


def retract_export(site, entry_index=0):
    entry = site.state.studies[MAIN_STUDY].export.snapshot.cohorts[entry_index]
    site.apply_command(commands.Retract(entry.directory_name))
