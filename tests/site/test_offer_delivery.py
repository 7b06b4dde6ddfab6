"""A search that is submitted after a steward's command has returned sees its change."""

import pyarrow
import pyarrow.parquet
import pytest

from fedcausal.site import enrolment
from tests.site.harness import generate_columns
from tests.site.test_steward_commands import run_command


def freeze_export(site, directory, *options):
    path = directory / "export.parquet"
    columns = generate_columns(7)
    pyarrow.parquet.write_table(pyarrow.table({name: columns[name] for name in ("age", "bmi")}), path)
    return run_command("snapshot", site.path, path, "--one-row-per-patient", *options).output


@pytest.mark.parametrize("options", [("--add", "--assume-disjoint"), ()], ids=["addition", "refresh"])
def test_snapshot_returns_once_the_running_service_has_offered_it(network, coordinator, tmp_path, options):
    site = network.create_site().start()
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
    monkeypatch.setattr(enrolment, "_DELIVERY_TIMEOUT", 0)
    with site.directory.hold_lock("serve"):
        assert "has not confirmed" in freeze_export(site, tmp_path)
