"""`reference --roster-from` gives the published graph, or says why it cannot."""

import shutil

import pandas as pd
import pytest

from fedcausal.client import Client
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from tests.client.commands import run_command
from tests.coordinator.harness import wait_until
from tests.system.studies import create_study, read_graph


@pytest.fixture(scope="module")
def reference_after_addition(tmp_path_factory):
    """The study holds exactly the records of the sites, one of which froze them in two steps."""
    directory = tmp_path_factory.mktemp("addition")
    study = open_study(create_study(directory / "study", "demo", 0, 2, 8, 40_000))
    shutil.copytree(directory / "study", directory / "whole")
    name, path = next(iter(study.site_paths.items()))
    records = pd.read_parquet(path)
    records[len(records) // 2 :].to_parquet(directory / "addition.parquet", index=False)
    records[: len(records) // 2].to_parquet(path, index=False)
    with (
        create_local_cluster(study, 1, directory / "cluster", 1, thread_count=1) as cluster,
        cluster,
        Client(cluster.read_credential(), retry_timeout=300) as client,
    ):

        def count_cohorts():
            return next(len(site.cohorts) for site in client.list_sites() if site.name == name)

        wait_until(count_cohorts, timeout=300)
        arguments = cluster.sites[name].directory, directory / "addition.parquet"
        assert run_command("site", "snapshot", *arguments, "--add", "--assume-disjoint").exit_code == 0
        wait_until(lambda: count_cohorts() == 2, timeout=300)
        search_id = client.wait_for_search(client.submit_search().search_id, timeout=600).search_id
        client.download_results(search_id, directory / "published")
    options = "-o", directory / "pooled", "--seed", 1, "--roster-from", directory / "published"
    return directory, run_command("reference", directory / "whole", *options)


def test_roster_that_the_study_cannot_state_is_refused(reference_after_addition):
    directory, result = reference_after_addition
    assert result.exit_code == 2 and "additions" in result.stderr
    assert not (directory / "pooled" / "graph.json").exists()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a study directory has one cohort for each site"
)
def test_graph_with_an_addition_is_reproduced(reference_after_addition):
    directory, result = reference_after_addition
    assert result.exit_code == 0
    assert read_graph(directory / "pooled") == read_graph(directory / "published")
