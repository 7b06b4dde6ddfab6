"""A search that is submitted after a steward's command has returned sees its change."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pyarrow
import pyarrow.parquet
import pytest

from fedcausal.api.site_messages import OFFER_PATH
from fedcausal.protocol.errors import NotFoundError
from fedcausal.site.lifecycle import delivery
from fedcausal.site.service.coordinator_link import CoordinatorLink
from testbed.coordinator_cluster import wait_until
from tests.site.test_steward_commands import run_command
from tests.support.fake_coordinator import WAIT_TIMEOUT
from tests.support.site_harness import generate_columns


def freeze_export(site, directory, *options, seed=7):
    path, columns = directory / "export.parquet", generate_columns(seed)
    identifiers = [f"{seed}-{index}" for index in range(len(columns["age"]))]
    table = pyarrow.table({"mrn": identifiers, "age": columns["age"], "bmi": columns["bmi"]})
    pyarrow.parquet.write_table(table, path)
    path.with_suffix(".mapping.toml").write_text('patient_id = "mrn"')
    return run_command("snapshot", site.path, path, *options).output


def start_identified_site(network, directory):
    site = network.create_site()
    freeze_export(site, directory, seed=6)
    return site.start()


@pytest.mark.parametrize("options", [("--add",), ()], ids=["addition", "refresh"])
def test_snapshot_returns_once_the_running_service_has_offered_it(network, coordinator, tmp_path, options):
    site = start_identified_site(network, tmp_path)
    earlier_cohorts = coordinator.wait_for_offer().cohorts
    output = freeze_export(site, tmp_path, *options)
    assert coordinator.offer.cohorts != earlier_cohorts
    assert "has confirmed" in output


def test_approval_after_a_withdrawal_returns_once_it_is_offered(network, coordinator):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    run_command("withdraw", site.path)
    output = run_command("approve", site.path, "--yes").output
    assert coordinator.offer.status == "approved"
    assert "has confirmed" in output


def test_snapshot_that_a_hung_service_does_not_offer_is_reported(network, coordinator, tmp_path, monkeypatch):
    site = network.create_site()
    monkeypatch.setattr(delivery, "_DELIVERY_TIMEOUT", 0)
    with site.directory.hold_lock("serve"):
        assert "has not confirmed" in freeze_export(site, tmp_path)


def test_offer_from_before_the_snapshot_does_not_confirm_it(network, coordinator, tmp_path):
    site = network.create_site().start()
    earlier_cohorts, is_in_flight = coordinator.wait_for_offer().cohorts, threading.Event()

    def refresh_during_offer():
        assert is_in_flight.wait(WAIT_TIMEOUT)
        freeze_export(site, tmp_path)
        return coordinator.offer.cohorts

    def delay_offer(stage, method, path):
        if (stage, path) == ("before", OFFER_PATH) and is_in_flight.is_set():
            wait([refresh], timeout=1)
        elif (stage, path) == ("before", OFFER_PATH):
            is_in_flight.set()
            wait_until(lambda: site.directory.offer_request_path.exists() or refresh.done())

    with ThreadPoolExecutor(1) as executor:
        refresh, coordinator.hook = executor.submit(refresh_during_offer), delay_offer
        site.directory.offer_request_path.touch()
        assert refresh.result() != earlier_cohorts


def test_coordinator_of_an_earlier_release_is_not_reported_as_a_timeout(network, tmp_path, monkeypatch):
    def raise_not_found(link):
        raise NotFoundError("Not Found")

    site = network.create_site()
    monkeypatch.setattr(CoordinatorLink, "get_consent", raise_not_found)
    with site.directory.hold_lock("serve"):
        assert "earlier release" in " ".join(freeze_export(site, tmp_path).split())


def test_empty_offer_after_a_rejected_count_does_not_confirm_an_addition(
    network, coordinator, tmp_path, monkeypatch
):
    site = start_identified_site(network, tmp_path)
    coordinator.wait_for_offer()
    monkeypatch.setattr(coordinator, "_append_entry", lambda entry: (400, b'{"detail": "over quota"}'))
    output = freeze_export(site, tmp_path, "--add")
    assert coordinator.offer.status == "not_approved"
    assert "has not confirmed" in output
