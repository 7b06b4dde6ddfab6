"""`reference --roster-from` gives the published graph, or says why it cannot."""

import shutil
from datetime import date
from itertools import pairwise

import pandas as pd
import pytest

from fedcausal.client import Client
from fedcausal.evidence.local_graph import LocalGraph
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import derive_site_secret, open_study
from testbed.calendar import set_date, simulate_calendar
from testbed.coordinator_cluster import wait_until
from tests.support.commands import run_command
from tests.support.system_studies import create_study, read_graph


@pytest.fixture(scope="module")
def reference_after_addition(tmp_path_factory):
    """The study holds exactly the records of the sites, one of which froze them in steps."""
    directory = tmp_path_factory.mktemp("addition")
    study = open_study(create_study(directory / "study", "demo", 0, 2, 8, 40_000))
    shutil.copytree(directory / "study", directory / "whole")
    name, path = next(iter(study.site_paths.items()))
    records = pd.read_parquet(path).reset_index(names="mrn")
    mapping_path = path.with_suffix(".mapping.toml")
    mapping_path.write_text('patient_id = "mrn"')
    addition_directory = directory / "additions" / name
    addition_directory.mkdir(parents=True)
    # One large addition is sealed at once, and the small ones around it together on the next count date.
    shares = [0.6, 0.64, 0.88, 0.92, 0.96, 1]
    bounds = [round(share * len(records)) for share in shares]
    for index, (start, stop) in enumerate(pairwise(bounds)):
        records[start:stop].to_parquet(addition_directory / f"{index:02}.parquet", index=False)
    records[: bounds[0]].to_parquet(path, index=False)
    with (
        simulate_calendar(directory / "date", date(2027, 1, 22)),
        create_local_cluster(study, 1, directory / "cluster", 1, thread_count=1) as cluster,
        cluster,
        Client(cluster.read_credential(), retry_timeout=300) as client,
    ):

        def count_cohorts():
            return next(len(site.cohorts) for site in client.list_sites() if site.name == name)

        wait_until(count_cohorts, timeout=300)
        for addition in sorted(addition_directory.iterdir()):
            arguments = cluster.sites[name].directory, addition
            assert (
                run_command("site", "snapshot", *arguments, "--add", "--mapping", mapping_path).exit_code == 0
            )
        wait_until(lambda: count_cohorts() == 2, timeout=300)
        set_date(date(2027, 2, 1))
        wait_until(lambda: count_cohorts() == 3, timeout=300)
        search_id = client.wait_for_search(client.submit_search().search_id, timeout=600).search_id
        client.download_results(search_id, directory / "published")
    options = "-o", directory / "pooled", "--seed", 1, "--roster-from", directory / "published"
    return directory, run_command("reference", directory / "whole", *options)


def test_roster_that_the_study_cannot_state_is_refused(reference_after_addition):
    directory, result = reference_after_addition
    assert result.exit_code == 2 and "additions" in result.stderr
    assert not (directory / "pooled" / "graph.json").exists()


def test_graph_with_an_addition_is_reproduced(reference_after_addition):
    directory, _ = reference_after_addition
    assert len(LocalGraph(directory / "published").roster.sites[0].cohorts) == 3
    options = "--seed", 1, "--roster-from", directory / "published", "--additions", directory / "additions"
    assert run_command("reference", directory / "study", "-o", directory / "added", *options).exit_code == 0
    assert read_graph(directory / "added") == read_graph(directory / "published")
    result = run_command("reference", directory / "whole", "-o", directory / "repeated", *options)
    assert result.exit_code == 2 and "no exports of site" in result.stderr


def test_graph_of_a_site_with_another_noise_plan_is_reproduced(tmp_path):
    study = open_study(create_study(tmp_path / "study", "demo", 0, 2, 6, 20_000))
    with create_local_cluster(study, 1, tmp_path / "cluster", 1, thread_count=1) as cluster:
        name = next(iter(study.site_paths))
        with cluster, Client(cluster.read_credential(), retry_timeout=300) as client:

            def list_cohorts():
                return next(site.cohorts for site in client.list_sites() if site.name == name)

            wait_until(list_cohorts, timeout=300)
            earlier_cohorts = list_cohorts()
            options = "--yes", "--search-rho", 0.1, "--min-record-count", 20
            assert run_command("site", "approve", cluster.sites[name].directory, *options).exit_code == 0
            wait_until(lambda: list_cohorts() not in ((), earlier_cohorts), timeout=300)
            search_id = client.wait_for_search(client.submit_search().search_id, timeout=600).search_id
            client.download_results(search_id, tmp_path / "published")
    options = "-o", tmp_path / "pooled", "--seed", 1, "--roster-from", tmp_path / "published"
    assert run_command("reference", tmp_path / "study", *options).exit_code == 0
    assert read_graph(tmp_path / "pooled") == read_graph(tmp_path / "published")
    (tmp_path / "published" / "evidence.zip").unlink()
    assert "approval" in run_command("reference", tmp_path / "study", *options).stderr


def test_graph_of_sites_with_the_default_approval_is_reproduced_without_its_bundle(tmp_path):
    """An approval in May gives six yearly periods, so the first candidate for the price is wrong."""
    study = open_study(create_study(tmp_path / "study", "demo", 0, 2, 6, 20_000))
    with (
        simulate_calendar(tmp_path / "date", date(2027, 5, 3)),
        create_local_cluster(study, 1, tmp_path / "cluster", 1, thread_count=1) as cluster,
    ):
        for name, path in study.site_paths.items():
            directory, secret_path = tmp_path / "cluster" / "sites" / name, tmp_path / "secret"
            secret_path.write_text(derive_site_secret(1, name).hex())
            invitation = tmp_path / "cluster" / "credentials" / f"{name}.json"
            checkpoint, dictionary = tmp_path / f"{name}.checkpoint", tmp_path / "study" / "variables.csv"
            for arguments in (
                ("enrol", directory, invitation, "--secret", secret_path, "--checkpoint", checkpoint),
                ("snapshot", directory, path, "--one-row-per-patient", "--dictionary", dictionary),
                ("approve", directory, "--yes"),
            ):
                result = run_command("site", *arguments)
                assert result.exit_code == 0, result.stderr
        with cluster, Client(cluster.read_credential(), retry_timeout=300) as client:
            wait_until(lambda: all(site.cohorts for site in client.list_sites()), timeout=300)
            search_id = client.wait_for_search(client.submit_search().search_id, timeout=600).search_id
            client.download_results(search_id, tmp_path / "published")
    assert all(site.waiting.sealed_on for site in LocalGraph(tmp_path / "published").document.site_records)
    (tmp_path / "published" / "evidence.zip").unlink()
    options = "-o", tmp_path / "pooled", "--seed", 1, "--roster-from", tmp_path / "published"
    assert run_command("reference", tmp_path / "study", *options).exit_code == 0
    assert read_graph(tmp_path / "pooled") == read_graph(tmp_path / "published")
