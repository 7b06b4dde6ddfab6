"""Several studies at one site share its budget and its noise floor."""

import copy
import random
from contextlib import suppress
from datetime import timedelta

import pytest
from msgspec.structs import replace

from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.privacy.reservations import FLOOR_SHARE_PER_RHO, compose_charges, get_account
from fedcausal.protocol.epochs import QUERY_ROUNDS, get_epoch, get_epoch_start
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.calendar_updates import Forecast
from fedcausal.site.lifecycle.history import History
from fedcausal.site.lifecycle.state import SiteConfig
from fedcausal.site.publication.authorization import RefusalError, Request, authorize_offers
from fedcausal.site.storage.sealed_history import seal_history, unseal_history
from testbed.epochs.nodes import SimulatedSite
from tests.support.simulated_sites import get_refusal_reason, get_spent_rho, release_offer, start_site


def start_study(site, name):
    """It has the same records and variables as the default study."""
    study = SimulatedSite(site.name, site.patient_count)
    study.default_study, study.charges, study.today = site, site.charges, site.today
    study.config, study.dictionary = (
        SiteConfig(site.name, study_name=name),
        replace(site.dictionary, study_name=name),
    )
    study.refresh_export(0)
    study.approve_study()
    return study


def list_offered_ids(study):
    """Unlike `send_offer`, it also follows a change of the default study."""
    study.charges += authorize_offers(study.authority, study.charges)
    return sorted(study.authority.list_cohort_ids())


def test_equal_exports_of_two_studies_add_up_and_leave_the_default_price(site):
    spent_rho, studies = get_spent_rho(site), [start_study(site, name) for name in ("renal", "cardiac")]
    # Both reserved their export before either was charged.
    for study in studies:
        release_offer(study)
    assert len({cohort_id for item in (site, *studies) for cohort_id in list_offered_ids(item)}) == 3
    assert get_spent_rho(site) == pytest.approx(spent_rho + 0.06, rel=1e-3)
    site.advance_date(site.today + timedelta(92))
    site.refresh_export(1)
    assert site.config.export.reservation.price.rho == pytest.approx(0.03125, rel=1e-4)


def test_study_has_one_export_a_year_until_the_account_is_spent(site):
    study = start_study(site, "renal")
    for revision in range(1, 6):
        release_offer(study)
        study.refresh_export(revision)
        assert study.config.waiting_snapshot
        study.advance_date(study.today + timedelta(366))
        assert (study.config.waiting_snapshot is None) == (revision < 5)
    assert study.replace_export() is None


def test_studies_leave_the_floor_of_the_default_export_and_the_last_waits_for_the_next_quarter():
    site = start_site(100_000)
    *studies, last = (start_study(site, name) for name in "abcd")
    (cohort_id,) = list_offered_ids(last)
    for study in studies:
        release_offer(study)
    assert get_refusal_reason(last, cohort_id, "count", "count") == "over_budget"
    release_offer(site)
    last.advance_date(last.today + timedelta(1))
    assert last.authority.status == "no_export"
    last.advance_date(last.today + timedelta(92))
    release_offer(last)
    assert last.config.export.reservation.epoch == get_epoch(site.today) + 1


def test_study_waits_for_the_next_quarter_beside_a_correction_that_has_answered_nothing():
    site = start_site(100_000)
    release_offer(site)
    earlier = start_study(site, "earlier")
    site.refresh_export(1)
    site.replace_export()
    earlier.advance_date(earlier.today + timedelta(1))
    for study in (earlier, start_study(site, "later")):
        assert study.authority.status == "no_export"
        start_date = Forecast(study.config, study.charges, study.today, site.config).find_start_date()
        assert start_date == get_epoch_start(get_epoch(site.today) + 1)
        study.advance_date(start_date)
        release_offer(study)


def test_fits_of_all_studies_share_one_allowance(site):
    release_offer(study := start_study(site, "renal"))
    assert get_refusal_reason(site, *list_offered_ids(site), "fit", "first", 0.6) is None
    assert get_refusal_reason(study, *list_offered_ids(study), "fit", "second", 0.6) == "over_budget"
    assert get_refusal_reason(study, *list_offered_ids(study), "fit", "third", 0.4) is None


@pytest.mark.parametrize(
    ("options", "commands_to_apply", "expected"),
    [
        ({}, [commands.Withdraw()], "withdrawn"),
        ({"lifetime_rho": 0.0315}, [], "over_budget"),
        ({"min_record_count": 20}, [], "no_export"),
        ({}, [commands.MoveCluster("another cluster", 0)], "withdrawn"),
    ],
    ids=str,
)
def test_decision_for_the_whole_site_binds_a_study_at_once(site, options, commands_to_apply, expected):
    (cohort_id,) = list_offered_ids(study := start_study(site, "renal"))
    site.options = BudgetOptions(**options)
    site.approve_study()
    for command in commands_to_apply:
        site.apply_command(command)
    assert get_refusal_reason(study, cohort_id, "moments", "moments") == expected


def test_approval_in_another_cluster_does_not_cover_its_study_of_the_same_name(site):
    study = start_study(site, "renal")
    site.apply_command(commands.MoveCluster("another cluster", 0))
    site.approve_study()
    assert study.authority.status == "not_approved"


def test_history_of_one_study_does_not_open_as_that_of_another():
    keys = [SiteKeys(bytes(32), name) for name in ("default", "renal", "cardiac")]
    sealed = [seal_history(History(SiteConfig("north")), item) for item in keys]
    opened = [[unseal_history(history, item, "north") is not None for history in sealed] for item in keys]
    assert opened == [[True, False, False], [False, True, False], [False, False, True]]


@pytest.mark.parametrize("seed", range(12))
def test_studies_and_their_clones_never_exceed_the_one_budget(seed):
    generator, site = random.Random(seed), start_site(100_000, refresh_interval=1 << seed % 3)
    studies, charges = [site, *(start_study(site, name) for name in "abc")], site.charges
    for step in range(200):
        study, action = generator.choice(studies), generator.randrange(8)
        with suppress(InputError, RefusalError):
            if action == 0:
                today = site.today + timedelta(generator.randrange(150))
                for item in studies:
                    item.advance_date(today)
            elif action == 1:
                study.refresh_export(step)
                study.replace_export()
            elif action == 2:
                study.add_patients(30_000)
            elif action == 3 and len(studies) < 7:
                shared = (charges, study.default_study, study.cohort_patients)
                studies.append(copy.deepcopy(study, {id(item): item for item in shared}))
            for cohort in study.send_offer().cohorts if action > 3 else ():
                get_refusal_reason(study, cohort.cohort_id, "fit", f"fit {step}", 0.3)
                for name in generator.sample(QUERY_ROUNDS, 5):
                    study.answer_request(Request(cohort.cohort_id, name, name))
    patients = {key: value for study in studies for key, value in study.cohort_patients.items()}
    reserved = [charge for charge in charges if charge.reservation]
    assert len({charge.reservation.study for charge in reserved}) > 2
    rounds = [
        item
        for item in reserved
        if get_account(item.reservation) == "studies" and item.purpose in QUERY_ROUNDS
    ]
    assert compose_charges(rounds).rho <= 0.15
    for patient in range(0, 400_000, 10_000):
        own = [item for item in reserved if any(patient in part for part in patients[item.cohort_id])]
        assert sum(item.price.rho for item in own) <= compose_charges(charges).rho * (1 + 1e-9) <= 1
        assert sum(item.price.floor_share for item in own) <= FLOOR_SHARE_PER_RHO
        for epoch in {item.reservation.epoch for item in own}:
            assert sum(item.price.floor_share for item in own if item.reservation.epoch == epoch) <= 1 + 1e-9
