"""Short forms of the steps that the tests of a simulated site share."""

from fedcausal.privacy.prices import BudgetOptions
from fedcausal.privacy.reservations import compose_charges
from fedcausal.protocol.epochs import QUERY_ROUNDS
from fedcausal.site.lifecycle import commands
from fedcausal.site.publication.authorization import RefusalError, Request
from testbed.epochs.nodes import SimulatedSite


def start_site(patient_count=1_000_000, name="north", **options):
    site = SimulatedSite(name, patient_count)
    site.options = BudgetOptions(**options)
    site.refresh_export(0)
    site.approve_study()
    return site


def list_cohort_ids(site):
    return [cohort.cohort_id for cohort in site.send_offer().cohorts]


def list_prices(site):
    return {cohort.cohort_id: cohort.noise_plan.price for cohort in site.send_offer().cohorts}


def release_offer(site):
    for cohort_id in list_cohort_ids(site):
        for name in QUERY_ROUNDS:
            site.answer_request(Request(cohort_id, name, name))


def get_refusal_reason(site, cohort_id, purpose, query_id, fit_share=1.0):
    price = site.config.table.fit_allowance.scale_by(fit_share)
    try:
        site.answer_request(Request(cohort_id, purpose, query_id, price))
    except RefusalError as refusal:
        return refusal.reason
    return None


def get_spent_rho(site):
    return compose_charges(site.charges).rho


def retract_export(site, entry_index=0):
    site.apply_command(commands.Retract(site.config.export.snapshot.cohorts[entry_index].directory_name))
