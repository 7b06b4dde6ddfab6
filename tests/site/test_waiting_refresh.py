"""An approval that puts a waiting refresh into service is about that refresh."""

import pytest

from fedcausal.site.lifecycle import snapshots
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.reports import build_outlook
from tests.site.test_kept_additions import EXTENDED_DICTIONARY, generate_extended_table
from tests.site.test_steward_commands import run_command
from tests.support.site_harness import DICTIONARY, generate_table
from tests.support.site_steps import pay_for_offer


@pytest.fixture
def site(network, coordinator, monkeypatch):
    """Its budget covers no refresh, and the study has gained a variable."""
    pay_for_offer(site := network.create_site(lifetime_rho=0.125), coordinator)
    monkeypatch.setattr(snapshots, "fetch_dictionary", lambda *arguments: EXTENDED_DICTIONARY)
    return site


@pytest.mark.parametrize("variables", ["all", ",".join(EXTENDED_DICTIONARY.names)])
def test_approval_has_the_variables_and_the_cost_of_the_refresh(site, variables):
    take_snapshot(site.path, generate_extended_table(1), EXTENDED_DICTIONARY, is_trial=False)
    output = run_command(
        "approve", site.path, "--yes", "--lifetime-rho", 0.25, "--variables", variables
    ).output
    config = site.directory.read_config()
    assert config.waiting_snapshot is None and config.approval.variable_names == EXTENDED_DICTIONARY.names
    assert f"this snapshot: {build_outlook(site.path, config.approval).projected_rho:.4g}\n" in output


def test_refresh_that_keeps_waiting_adds_no_variable_to_the_approval(site):
    take_snapshot(site.path, generate_extended_table(1), EXTENDED_DICTIONARY, is_trial=False)
    assert "keeps waiting" in run_command("approve", site.path, "--yes", "--variables", "all").output
    assert site.directory.read_config().approval.variable_names == DICTIONARY.names


def test_refresh_with_an_outdated_dictionary_keeps_waiting(site):
    options = {"may_shrink": False, "is_trial": False}
    take_snapshot(site.path, generate_table(1), DICTIONARY, **options)
    take_snapshot(site.path, generate_table(), EXTENDED_DICTIONARY, **options)
    assert "keeps waiting" in run_command("approve", site.path, "--yes", "--lifetime-rho", 1).output
    earlier = site.directory.read_config()
    assert earlier.snapshot.dictionary == EXTENDED_DICTIONARY
    take_snapshot(site.path, generate_table(1), EXTENDED_DICTIONARY, **options)
    [entry], [expected] = site.directory.read_snapshot().cohorts, earlier.waiting_snapshot.cohorts
    assert entry.content_digest == expected.content_digest
