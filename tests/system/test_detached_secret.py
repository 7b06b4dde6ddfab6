"""A site whose secret is a systemd credential, on running processes."""

import shutil

from testbed.coordinator_cluster import wait_until
from tests.support.deployment import publish_graph
from tests.support.system_studies import run_fedcausal


def test_a_site_with_a_detached_secret_keeps_its_cohorts_and_answers(
    create_deployment, tmp_path, monkeypatch
):
    deployment = create_deployment()
    deployment.start_replicas()
    deployment.start_sites()
    client, site = deployment.create_client(), next(iter(deployment.cluster.sites.values()))
    wait_until(lambda: all(status.state == "online" and status.cohorts for status in client.list_sites()))
    cohorts = {status.name: status.cohorts for status in client.list_sites()}

    site.kill()
    (tmp_path / "credentials").mkdir()
    shutil.copy(site.directory / "secret", tmp_path / "credentials" / "fedcausal-secret")
    monkeypatch.setenv("CREDENTIALS_DIRECTORY", str(tmp_path / "credentials"))
    run_fedcausal("site", "detach-secret", site.directory)
    site.start()

    assert set(publish_graph(client, "first").document.sites) == set(cohorts)
    assert not (site.directory / "secret").exists()
    for roster_site in client.get_roster().sites:
        expected_ids = [cohort.cohort_id for cohort in cohorts[roster_site.name]]
        assert [cohort.cohort_id for cohort in roster_site.cohorts] == expected_ids
