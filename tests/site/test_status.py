"""`site status` through a site's life, and a secret that a systemd credential supplies."""

import json
from datetime import date

import pytest

from fedcausal.coordinator.notifications.conditions import is_budget_low
from fedcausal.protocol.dictionary import Subgroup, Tier, build_dictionary
from fedcausal.site.storage.systemd_credential import CREDENTIAL_NAME
from testbed.calendar import set_date
from tests.site import test_steward_commands
from tests.site.test_steward_commands import write_export
from tests.support.commands import run_command
from tests.support.site_harness import DICTIONARY, SEARCH_QUERIES
from tests.support.site_steps import pay_for_offer, restart_site

site, approved_site = test_steward_commands.site, test_steward_commands.approved_site


def list_steps(site):
    return [
        step["code"]
        for step in json.loads(run_command("site", "status", site.path, "--json").stdout)["steps"]
    ]


def test_status_names_each_next_step(site, coordinator, tmp_path):
    assert list_steps(site) == ["no_snapshot", "not_serving"]
    test_steward_commands.run_command("snapshot", site.path, write_export(tmp_path / "export.csv"))
    result = run_command("site", "status", site.path)
    assert result.exit_code == 1 and f"Next: fedcausal site approve {site.path}\n" in result.stdout
    test_steward_commands.run_command("approve", site.path, "--yes", "--years", 2, "--refresh-interval", 4)
    assert list_steps(site) == ["not_serving", "next_export"]
    pay_for_offer(site, coordinator, SEARCH_QUERIES)
    assert not is_budget_low(restart_site(site, coordinator), site.get_spending().rho)
    result = run_command("site", "status", site.path)
    assert result.exit_code == 0 and "Nothing needs to be done now" in result.stdout

    set_date(date(2031, 2, 1))
    assert list_steps(site) == ["export_due", "budget_low"]
    test_steward_commands.run_command("snapshot", site.path, write_export(tmp_path / "new.csv", first_id=1))
    assert is_budget_low(restart_site(site, coordinator), site.get_spending().rho)
    assert list_steps(site) == ["budget_low"]
    test_steward_commands.run_command("withdraw", site.path)
    assert list_steps(site) == ["withdrawn"]


def remove_variable(name):
    return DICTIONARY.select_variables(set(DICTIONARY.names) - {name})


@pytest.mark.parametrize(
    ("dictionary", "outdated_name"),
    [
        (build_dictionary(DICTIONARY.variables, subgroups=[Subgroup("crp", "female", ("1",))]), "crp"),
        (remove_variable("crp"), "crp"),
        # The site has no column bmi.
        (remove_variable("bmi"), None),
        (build_dictionary(DICTIONARY.variables, tiers=[Tier("age", 0)]), None),
    ],
)
def test_steward_learns_of_each_dictionary_that_needs_a_new_export(
    approved_site, coordinator, tmp_path, dictionary, outdated_name
):
    site = approved_site
    [export] = restart_site(site, coordinator).exports
    assert export.is_defined_by(dictionary) == (outdated_name is None)
    coordinator.dictionary = dictionary
    warnings = " ".join(run_command("site", "approve", site.path, "--yes").stderr.split())
    assert (f"changed or removed {outdated_name}" in warnings) == (outdated_name is not None)
    assert ("variables_changed" in list_steps(site)) == (outdated_name is not None)

    test_steward_commands.run_command("snapshot", site.path, tmp_path / "export.csv")
    test_steward_commands.run_command("approve", site.path, "--yes")
    assert "variables_changed" not in list_steps(site)
    assert restart_site(site, coordinator).exports[0].is_defined_by(dictionary)


@pytest.fixture
def credential_path(tmp_path, monkeypatch):
    (tmp_path / "credentials").mkdir()
    monkeypatch.setenv("CREDENTIALS_DIRECTORY", str(tmp_path / "credentials"))
    return tmp_path / "credentials" / CREDENTIAL_NAME


def test_a_detached_secret_gives_the_same_cohorts(approved_site, coordinator, credential_path):
    site, secret_path = approved_site, approved_site.directory.secret_path
    offer, secret = restart_site(site, coordinator), secret_path.read_text()
    assert "needs the systemd credential" in run_command("site", "detach-secret", site.path).stderr
    credential_path.write_text("ab" * 32)
    assert "another secret" in run_command("site", "detach-secret", site.path).stderr and secret_path.exists()

    credential_path.write_text(secret)
    assert run_command("site", "detach-secret", site.path).exit_code == 0
    assert restart_site(site, coordinator).cohorts == offer.cohorts
    pay_for_offer(site, coordinator)
    site.stop()
    assert not [
        path
        for path in site.path.rglob("*")
        if path.is_file() and secret.strip().encode() in path.read_bytes()
    ]
    enrolment = "site", "enrol", site.path, site.directory.credential_path
    assert run_command(*enrolment).exit_code == 0 and not secret_path.exists()

    credential_path.write_text("ab" * 32)
    for arguments in (("site", "ledger", site.path), enrolment, (*enrolment, "--secret", credential_path)):
        assert "is not the secret of" in run_command(*arguments).stderr
    credential_path.rename(backup_path := credential_path.with_name("backup"))
    assert "needs the systemd credential" in run_command("site", "status", site.path).stderr
    backup_path.write_text(secret)
    assert (
        run_command(*enrolment, "--secret", backup_path).exit_code == 0 and secret_path.read_text() == secret
    )
