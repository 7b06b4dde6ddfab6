"""A steward can withdraw or restrict an approval although a disk is full or a cohort is lost."""

import errno
import os
import shutil
from contextlib import nullcontext

import pytest

from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.site.lifecycle import delivery
from fedcausal.site.lifecycle.enrolment import enrol_site, withdraw_site
from fedcausal.site.service import replicated_ledger
from fedcausal.site.storage import directory as directory_module
from tests.site.test_interleaved_commands import run_with_kills
from tests.site.test_steward_commands import run_command
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import SCREENING_QUERIES, generate_table
from tests.support.site_steps import add_tables, pay_for_offer, restart_site


def raise_disk_full(*_, **__):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def test_withdrawal_on_a_full_disk_stops_the_running_service(network, coordinator, monkeypatch):
    site = network.create_site().start()
    cohort_id = coordinator.wait_for_offer().cohorts[0].cohort_id
    with monkeypatch.context() as patch:
        patch.setattr(directory_module, "write_atomically", raise_disk_full)
        withdraw_site(site.path)
        withdraw_site(site.path)
        assert get_refusal_reason(coordinator.request_answers(SCREENING_QUERIES, cohort_id)) == "withdrawn"
        with pytest.raises(OSError, match="space"):
            site.approve()
    site.stop()
    add_tables(site, generate_table(1, 5000))
    coordinator.offer = None
    site.start()
    assert coordinator.wait_for_offer(lambda offer: True).status == "withdrawn"
    site.approve()
    assert len(restart_site(site, coordinator).cohorts) == 2


def test_killed_approval_after_a_withdrawal_on_a_full_disk_is_atomic(network, monkeypatch):
    site = network.create_site()
    with monkeypatch.context() as patch:
        patch.setattr(directory_module, "write_atomically", raise_disk_full)
        withdraw_site(site.path)
    run_with_kills(site.directory, lambda: site.approve(lifetime_rho=2.0))
    assert not site.directory.read_config().is_withdrawn


def test_withdrawal_that_cannot_be_recorded_reaches_the_coordinator(network, coordinator, monkeypatch):
    site = network.create_site()
    pay_for_offer(site, coordinator)
    monkeypatch.setattr(directory_module, "write_atomically", raise_disk_full)
    monkeypatch.setattr(os, "link", raise_disk_full)
    with pytest.raises(InputError, match=r"could not be recorded.*Stop the service"):
        withdraw_site(site.path)
    assert coordinator.offer.status == "withdrawn"


@pytest.mark.parametrize("options", [("--no-evidence",), ("--exclude", "crp")])
@pytest.mark.parametrize("fault", ["lost_cohort", "full_checkpoint_disk", "stopped_service"])
def test_restriction_retracts_the_offer_of_a_site_that_cannot_serve(
    network, coordinator, monkeypatch, fault, options
):
    site = network.create_site()
    pay_for_offer(site, coordinator)
    if fault == "lost_cohort":
        restart_site(site, coordinator)
        shutil.rmtree(site.directory.cohorts_directory)
    elif fault == "full_checkpoint_disk":
        shutil.rmtree(site.directory.state_directory)
        monkeypatch.setattr(replicated_ledger, "write_checkpoint", raise_disk_full)
    assert run_command("approve", site.path, "--yes", *options).exit_code == 0
    assert (coordinator.offer.status, coordinator.offer.cohorts) == ("not_approved", ())
    assert coordinator.offer.allows_evidence_bundles == ("--no-evidence" not in options)


@pytest.mark.parametrize("options", [("--no-evidence",), ("--exclude", "crp")])
def test_restriction_returns_once_the_running_service_has_sent_it(network, coordinator, options):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    assert "warning" not in run_command("approve", site.path, "--yes", *options).output.lower()
    offer = coordinator.offer
    assert offer.status == "approved"
    assert offer.allows_evidence_bundles == ("--no-evidence" not in options)
    assert ("crp" in offer.cohorts[0].variable_names) == ("crp" not in options)


@pytest.mark.parametrize("is_reachable", [True, False])
def test_restriction_that_a_running_service_does_not_send_is_retracted_or_reported(
    network, coordinator, monkeypatch, is_reachable
):
    site = network.create_site()
    pay_for_offer(site, coordinator)
    monkeypatch.setattr(delivery, "_DELIVERY_TIMEOUT", 0)
    if not is_reachable:
        monkeypatch.setattr(coordinator, "token", "other")
    failure = nullcontext() if is_reachable else pytest.raises(AuthorizationError, match="the earlier one")
    with site.directory.hold_lock("serve"), failure:
        run_command("approve", site.path, "--yes", "--exclude", "crp")
    assert coordinator.offer.status == ("not_approved" if is_reachable else "approved")


def test_other_approval_of_a_stopped_site_keeps_the_offer(network, coordinator):
    site = network.create_site()
    expected = pay_for_offer(site, coordinator)
    run_command("approve", site.path, "--yes", "--lifetime-rho", 2)
    assert coordinator.offer == expected


def test_service_that_cannot_charge_for_an_exclusion_retracts_its_offer(network, coordinator, monkeypatch):
    site = network.create_site()
    add_tables(site, generate_table(1, 5000))
    restart_site(site, coordinator)
    monkeypatch.setattr(replicated_ledger, "write_checkpoint", raise_disk_full)
    site.approve(variable_names=("age", "bmi"))
    assert isinstance(site.wait_for_exit(), OSError)
    assert (coordinator.offer.status, coordinator.offer.cohorts) == ("not_approved", ())


@pytest.mark.parametrize("options", ["--no-evidence", "--exclude crp", "--variables age,bmi"])
@pytest.mark.parametrize("fault", ["rejected_request", "lost_configuration"])
def test_repeated_restriction_retracts_the_offer(network, coordinator, monkeypatch, fault, options):
    site = network.create_site()
    expected = pay_for_offer(site, coordinator)
    if fault == "lost_configuration":
        site.directory.config_path.unlink()
        enrol_site(site.path, coordinator.invitation)
    else:
        with monkeypatch.context() as patch:
            patch.setattr(coordinator, "token", "other")
            with pytest.raises(AuthorizationError, match="the earlier one"):
                run_command("approve", site.path, "--yes", *options.split())
    assert coordinator.offer == expected
    run_command("approve", site.path, "--yes", *options.split())
    assert (coordinator.offer.status, coordinator.offer.cohorts) == ("not_approved", ())


def test_full_checkpoint_disk_delays_answers_and_causes_no_second_charge(
    network, coordinator, monkeypatch, tmp_path
):
    site = network.create_site(checkpoint_path=tmp_path / "checkpoint").start()
    coordinator.wait_for_offer()
    with monkeypatch.context() as patch:
        patch.setattr(replicated_ledger, "write_checkpoint", raise_disk_full)
        batch_id = coordinator.issue_batch(SCREENING_QUERIES)
        assert isinstance(site.wait_for_exit(), OSError) and isinstance(site.start().wait_for_exit(), OSError)
        assert not coordinator.released_bodies
    site.start()
    assert len(coordinator.wait_for_outcome(batch_id)) == len(coordinator.charges) == len(SCREENING_QUERIES)


def test_lost_configuration_undoes_no_withdrawal_on_a_full_disk(network, coordinator, monkeypatch):
    site = network.create_site()
    with monkeypatch.context() as patch:
        patch.setattr(directory_module, "write_atomically", raise_disk_full)
        withdraw_site(site.path)
    site.directory.config_path.unlink()
    enrol_site(site.path, coordinator.invitation)
    assert site.directory.read_config().is_withdrawn
