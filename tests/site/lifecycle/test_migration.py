"""The stored sites of every earlier release move to epochs with all their charges."""

import json
import tarfile
from pathlib import Path

import pytest

from fedcausal.api.site_messages import verify_ledger_entry
from fedcausal.privacy.ledger import read_chain, read_entries
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.privacy.reservations import compose_charges
from fedcausal.protocol.epochs import QUERY_ROUNDS
from fedcausal.site.lifecycle.calendar_updates import advance_date
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.publication.authorization import Request, authorize_offers, authorize_requests
from fedcausal.site.publication.loader import AuthorityLoader
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.connection import read_credential
from testbed.calendar import simulate_calendar

# Those of the releases without epochs.
FIXTURES = [Path(__file__).parents[2] / "formats" / f"0.{minor}.0.tar.xz" for minor in range(1, 8)]


@pytest.fixture(autouse=True)
def calendar(tmp_path):
    with simulate_calendar(tmp_path / "date"):
        yield


def extract_site(fixture, output_directory, edit_fields=None):
    with tarfile.open(fixture) as archive:
        members = [member for member in archive if "/cluster/sites/site_01" in member.name]
        archive.extractall(output_directory, members, filter="tar")
    directory = SiteDirectory(output_directory / "cluster" / "sites" / "site_01")
    if edit_fields:
        edit_fields(fields := json.loads(directory.config_path.read_text()))
        directory.config_path.write_text(json.dumps(fields))
    return directory


def start_service(directory):
    """Return the authority and the ledger after the first AdvanceDate."""
    keys = directory.read_keys()
    charges = list(read_chain(directory.ledger_path, "site_01", keys.signing_key).charges)
    advance_date(directory, charges)
    return AuthorityLoader(directory, keys).get_authority(), charges


@pytest.mark.parametrize("fixture", FIXTURES, ids=lambda path: path.name)
def test_stored_site_keeps_its_charges_and_releases_its_records_again(fixture, tmp_path):
    directory = extract_site(fixture, tmp_path)
    earlier = directory.read_history()
    spent_rho = verify_ledger_entry(list(read_entries(directory.ledger_path))[-1]).spent_rho
    authority, charges = start_service(directory)
    (export,), table = authority.exports, authority.config.table
    assert spent_rho > 0.07 and table.export_rho == pytest.approx(0.125 * (1 - spent_rho), rel=1e-5)
    assert (
        export.snapshot.cohorts[0].content_digest == earlier.config.newest_snapshot.cohorts[0].content_digest
    )
    assert export.variable_names == earlier.config.approval.variable_names
    assert directory.read_history().includes_history(earlier)
    charges += authorize_offers(authority, charges)
    requests = (Request(export.cohorts[0].cohort_id, name, name) for name in QUERY_ROUNDS)
    charges += authorize_requests(authority, charges, requests)
    assert compose_charges(charges).rho == pytest.approx(spent_rho + table.export_rho, abs=1e-6)


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({"is_withdrawn": True}, "withdrawn"),
        ({"approval": None}, "not_approved"),
        ({"has_approval_conflict": True}, "not_approved"),
        ({"approved_variables": []}, "no_export"),
    ],
)
def test_site_that_released_nothing_still_releases_nothing(changes, status, tmp_path):
    directory = extract_site(FIXTURES[-1], tmp_path, lambda fields: fields.update(changes))
    expected = directory.read_newest_snapshot()
    assert start_service(directory)[0].status == status and directory.read_newest_snapshot() == expected


def test_site_whose_budget_is_spent_releases_nothing(tmp_path):
    directory = extract_site(
        FIXTURES[-1], tmp_path, lambda fields: fields["approval"]["budget"].update(lifetime_rho=0.07)
    )
    assert start_service(directory)[0].status == "no_export"


def test_options_that_the_steward_changed_are_kept(tmp_path):
    def change_options(fields):
        fields["approval"] |= {
            "budget": {"lifetime_rho": 2.0, "planned_refresh_count": 19},
            "noise_plan": {"search_rho": 0.05, "min_record_count": 25},
            "allows_evidence_bundles": False,
        }

    assert extract_site(FIXTURES[-1], tmp_path / "default").read_config().approval.options == BudgetOptions()
    approval = extract_site(FIXTURES[-1], tmp_path, change_options).read_config().approval
    assert approval.options == BudgetOptions(2.0, 5, 25, refresh_interval=1, export_rho=0.05)
    assert not approval.allows_evidence_bundles


def test_checkpoint_of_the_previous_release_restores_the_configuration(tmp_path):
    directory = extract_site(FIXTURES[-1], tmp_path)
    expected = directory.read_history()
    directory.config_path.unlink()
    enrol_site(directory.path, read_credential(directory.credential_path))
    assert directory.read_history() == expected
