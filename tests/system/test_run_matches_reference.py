import os

import pytest

from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference
from tests.support.system_studies import create_study, read_graph, run_fedcausal

SCENARIO_NAMES = [
    "demo",
    "combined",
    "missing_panels",
    "discrete_network",
    "u_shaped",
    "rare_levels",
    "sign_reversal",
    "heavy_tails",
    "equipment_artefact",
    "many_levels",
]


@pytest.mark.parametrize("seed", range(20))
def test_run_publishes_the_reference_graph(tmp_path, seed):
    scenario = SCENARIO_NAMES[seed % len(SCENARIO_NAMES)]
    directory = create_study(tmp_path / "study", scenario, seed, 2 + seed % 3, 8 + seed % 7, 300_000)
    run_fedcausal("run", directory, "--output", tmp_path / "output", "--seed", seed, "--threads", 2)
    study = open_study(directory)
    expected = run_reference(PooledSites(study.dictionary, open_tables(study), seed, thread_count=1)).graph
    assert expected.edges
    assert read_graph(tmp_path / "output") == expected


@pytest.mark.parametrize("fault_seed", range(3))
def test_run_with_faults_publishes_the_reference_graph_of_its_roster(tmp_path, fault_seed):
    study = create_study(
        tmp_path / "study", seed=fault_seed, site_count=4, variable_count=16, row_count=400_000
    )
    options = ["--seed", 7, "--threads", 2]
    result = run_fedcausal("run", study, "-o", tmp_path / "run", "--fault-seed", fault_seed, *options)
    assert "Fault: " in result.stderr
    roster = tmp_path / "run" / "graph.json"
    run_fedcausal("reference", study, "-o", tmp_path / "reference", "--roster-from", roster, *options)
    assert read_graph(tmp_path / "run") == read_graph(tmp_path / "reference")
    run_fedcausal("verify", tmp_path / "run" / "evidence.zip")


SMALL_SAMPLE_MODULE = """
from fedcausal.protocol import family_queries, plans

family_queries.MIN_SAMPLE_SIZE = 1
plans._MIN_SAMPLED_RECORD_COUNT, plans._MIN_SAMPLED_VALUE_COUNT = 120_000, 0
"""


def test_run_with_a_sampled_site_matches_the_reference_verifies_and_names_the_sample(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SMALL_SAMPLE_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    study, bundle = create_study(tmp_path / "study", row_count=300_000), tmp_path / "run" / "evidence.zip"
    for command in ("run", "reference"):
        run_fedcausal(command, study, "-o", tmp_path / command, "--seed", 7, "--threads", 2)
    run_fedcausal("verify", bundle)

    graph = read_graph(tmp_path / "run")
    assert graph == read_graph(tmp_path / "reference")
    [site] = [site for site in graph.site_records if site.sampled_record_count]
    assert site.sampled_record_count == 120_000 < site.noisy_record_count
    assert any(f"a sample of the records at {site.name!r}" in note for note in graph.notes)
    names = set(open_tables(open_study(study))[site.name].variable_names)
    edge = next(edge for edge in graph.edges if {edge.source, edge.target} <= names)
    expected = f"(about 120,000 of {site.noisy_record_count:,})"
    explanation = run_fedcausal("explain", "--graph", bundle, edge.source, edge.target).stdout
    assert expected in " ".join(explanation.split())
    run_fedcausal("dossier", "--graph", bundle, edge.source, edge.target, "-o", tmp_path / "dossier.html")
    assert expected in (tmp_path / "dossier.html").read_text()
