"""Populations on a replica and three sites that run as processes, through the users' commands."""

import base64
import contextlib
import gzip
import json
import re
import zipfile

import httpx
import pandas as pd
import pytest

from fedcausal.api.endpoints import GET_METRICS
from fedcausal.evidence.explanation.graph_diff import compare_graphs
from fedcausal.ingest.sources.source import open_source
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.graph_document import decode_graph
from fedcausal.protocol.settings import Quorum, SearchSettings
from fedcausal.simulation.local_study import open_study
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.transport.credentials import create_client_context
from testbed.coordinator_cluster import wait_until
from tests.support import drug_study
from tests.support.deployment import Deployment
from tests.support.manual import Terminal
from tests.support.site_harness import Site
from tests.support.system_studies import run_fedcausal

DEFINITION = "age >= 60 and diabetes = 1"
TITLE = f"older_diabetics ({DEFINITION})"


@pytest.fixture(scope="module")
def study_directory(tmp_path_factory):
    directory = drug_study.write_study(tmp_path_factory.mktemp("populations") / "study", site_count=3)
    dictionary = pd.read_csv(directory / "variables.csv", dtype=str)
    dictionary["cut_points"] = dictionary["name"].map({"age": "60|95"})
    dictionary.to_csv(directory / "variables.csv", index=False)
    # Sorted records leave some blocks of 65,536 without a member of the population.
    records = pd.concat([pd.read_parquet(path) for path in sorted(directory.glob("sites/site[12]*"))])
    records.sort_values("age").to_parquet(directory / "sites/site1.parquet", index=False)
    (directory / "sites/site2.parquet").unlink()
    return directory


@pytest.fixture(scope="module")
def deployment(study_directory):
    study = open_study(study_directory)
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, study_directory.parent, study, replica_count=1)
        deployment.start_replicas()
        for name, node in deployment.cluster.sites.items():
            take_snapshot(
                node.directory, open_source(study.site_paths[name], study.dictionary), study.dictionary
            )
            Site(node.directory).approve(variable_names=study.dictionary.names)
        deployment.start_sites()
        client = deployment.create_client()
        wait_until(lambda: all(site.cohorts for site in client.list_sites()))
        yield deployment


def run_analyst_command(deployment, *arguments, exit_code=0):
    result = run_fedcausal(*arguments, "-c", deployment.cluster.get_credential_path(), exit_code=exit_code)
    return " ".join((result.stdout + result.stderr).split())


def approve_sites(deployment, *options):
    results = [
        run_fedcausal("site", "approve", node.directory, "--yes", *options)
        for node in deployment.cluster.sites.values()
    ]
    return " ".join((results[0].stdout + results[0].stderr).split())


def list_spent_rhos(client):
    return [site.spent_rho for site in client.list_sites()]


def test_population_from_its_definition_to_a_verified_hazard_ratio(deployment, study_directory, tmp_path):
    client = deployment.create_client()
    where = "diabetes = 1 AND age >= 60"
    assert TITLE in run_analyst_command(
        deployment, "population", "define", "older_diabetics", "--where", where
    )
    client.define_population("non_diabetics", "diabetes != 1")
    client.define_population("oldest", "age >= 95")
    with pytest.raises(InputError, match="already exists"):
        client.define_population("oldest", "age >= 60")
    with pytest.raises(NotFoundError, match="population 'typo' does not exist"):
        client.submit_search(population="typo")
    with pytest.raises(InputError, match="cannot change the official settings"):
        client.submit_search(population="oldest", changes_official=True)

    # It pauses at no charge until the stewards approve.
    initial_rhos = list_spent_rhos(client)
    assert (
        client.submit_search(search_id="older", population="older_diabetics").settings.kind == "exploratory"
    )
    wait_until(lambda: "site approve --population" in client.get_search("older").pause_reason)
    assert list_spent_rhos(client) == initial_rhos
    assert 'site_needs_approval{site="site0"} 1.0' in GET_METRICS.call(deployment.connect()).decode()
    status = run_fedcausal("site", "status", deployment.cluster.sites["site0"].directory).stdout
    assert "--population older_diabetics" in status
    client.cancel_search("older")
    assert TITLE in approve_sites(deployment, "--population", "older_diabetics,non_diabetics,oldest")
    assert "2 of 2" in run_analyst_command(deployment, "population", "list")
    submit = ("search", "submit", "--population", "older_diabetics")
    assert "at most rho 0.0299" in run_analyst_command(deployment, *submit, "--dry-run")

    results = tmp_path / "results"
    # The search cannot finish while site1 is paused, so the faults follow site0's first charge.
    deployment.cluster.sites["site1"].pause()
    client.submit_search(search_id="first", population="older_diabetics")
    wait_until(lambda: list_spent_rhos(client) != initial_rhos)
    assert not client.get_search("first").finished_at
    deployment.kill_replicas()
    deployment.cluster.sites["site0"].kill()
    deployment.cluster.sites["site1"].resume()
    deployment.start_replicas()
    deployment.start_sites()
    run_analyst_command(deployment, *submit, "--id", "first", "-o", results)
    graph = decode_graph((results / "graph.json").read_bytes())
    assert graph.population.format_title() == TITLE
    assert client.list_official_settings() == []
    assert TITLE in run_analyst_command(deployment, "describe", results)
    for site in client.get_population("older_diabetics").sites:
        records = pd.read_parquet(study_directory / f"sites/{site.name}.parquet").query(
            "age >= 60 and diabetes"
        )
        assert site.noisy_record_count == pytest.approx(len(records), abs=500)
    run_fedcausal(
        "reference", study_directory, "--seed", 0, "--roster-from", results, "-o", tmp_path / "pooled"
    )
    assert (tmp_path / "pooled/graph.json").read_bytes() == (results / "graph.json").read_bytes()

    # A disjoint stratum costs nothing further.
    spent_rhos = list_spent_rhos(client)
    assert spent_rhos == pytest.approx([rho + 0.03 * 0.995 for rho in initial_rhos], rel=0.01)
    client.run_search(population="non_diabetics")
    assert list_spent_rhos(client) == pytest.approx(spent_rhos)
    assert client.run_search(population="older_diabetics", kind="stored_only").document.edges == graph.edges

    fit = ("effect", "drug", "stroke", "--given", "age", "--fit", "--yes", "-g", "first", "--json")
    output = run_fedcausal(*fit, "-c", deployment.cluster.get_credential_path()).stdout
    (effect,) = (item for item in json.loads(output) if item["measure"] == "hazard_ratio")
    assert TITLE in effect["title"]
    assert effect["combined"]["estimate"] == pytest.approx(0.75, abs=0.1)
    client.download_results("first", results)
    replacements = {
        "older_women": "older_diabetics",
        "female = 1 and age >= 65": DEFINITION,
        "age,diabetes": "age",
        "approve site": "approve " + str(deployment.cluster.sites["site0"].directory),
    }
    with Terminal(tmp_path, replacements) as terminal:
        terminal.run_command(f"export FEDCAUSAL_CREDENTIAL={deployment.cluster.get_credential_path()}")
        assert f"in population {TITLE} follows from" in " ".join(
            terminal.run_page("docs/populations.md").split()
        )

    # The graph of all records has a plan of its own, and no population.
    official = client.run_search()
    assert not official.document.population
    assert official.document.roster_version != graph.roster_version
    assert client.run_search(kind="stored_only").document.roster_version == official.document.roster_version

    rosters = map(client.get_roster, ("first", official.search_id))
    changes = compare_graphs(graph, official.document, *rosters).input_changes
    assert not [change for change in changes if change.description.startswith("Site ")]

    client.submit_search(search_id="small", population="oldest")
    wait_until(lambda: "too_few_records" in client.get_search("small").pause_reason)

    assert "confirmed the restriction" in approve_sites(deployment, "--exclude-population", "older_diabetics")
    assert "no site of the last graph still consents" in run_analyst_command(
        deployment, *submit, "--stored-only", exit_code=6
    )


def test_no_output_has_a_populations_count_at_a_site_that_withholds_its_evidence(deployment, tmp_path):
    """With the site's size, the count gives a prevalence."""
    client, site = deployment.create_client(), deployment.cluster.sites["site0"]
    client.define_population("non_diabetics", "diabetes != 1")
    approve_sites(deployment, "--population", "non_diabetics")
    published = client.run_search(search_id="counted", population="non_diabetics")
    hidden, shown = (item.noisy_record_count for item in published.document.site_records)
    run_fedcausal("site", "approve", site.directory, "--yes", "--no-evidence")
    try:
        wait_until(lambda: not client.get_graph("counted").document.site_records[0].noisy_record_count)
        client.download_results("counted", tmp_path)
        with zipfile.ZipFile(tmp_path / "evidence.zip") as bundle:
            outputs = {name: bundle.read(name) for name in ("graph.json", "roster.json")}
        [data] = re.findall(r'id="report-data"[^>]*>([^<]*)', (tmp_path / "report.html").read_text())
        outputs["report"] = gzip.decompress(base64.b64decode(data))
        credential = deployment.cluster.read_credential()
        context, headers = (
            create_client_context(credential.authority_pem),
            {"Authorization": f"Bearer {credential.token}"},
        )
        paths = [
            "populations",
            "populations/non_diabetics",
            f"rosters/{published.document.roster_version}",
            *(f"graphs/counted{name}" for name in ("", "/roster", "/view")),
        ]
        with httpx.Client(verify=context, headers=headers, trust_env=False, timeout=300) as http:
            outputs |= {
                path: http.get(f"{credential.urls[0]}/v1/{path}").raise_for_status().content for path in paths
            }
        for name, content in outputs.items():
            numbers = {
                int(item.replace(b",", b""))
                for item in re.findall(rb"(?<![\w.])\d+(?:,\d{3})*(?![\w.])", content)
            }
            assert (hidden in numbers, shown in numbers) == (False, True), name
        run_fedcausal("verify", tmp_path, exit_code=7)
        with pytest.raises(InputError, match="freely chosen record_fraction"):
            client.submit_search(
                SearchSettings(population="non_diabetics", kind="exploratory", quorum=Quorum(0.5, 0.41))
            )
    finally:
        run_fedcausal("site", "approve", site.directory, "--yes", "--evidence")


def test_run_in_a_population_equals_the_reference(study_directory, tmp_path):
    options = ("--seed", 3, "--where", DEFINITION, "--population", "older_diabetics")
    assert TITLE in " ".join(
        run_fedcausal("run", study_directory, *options, "-o", tmp_path / "run").stdout.split()
    )
    run_fedcausal("reference", study_directory, *options, "-o", tmp_path / "pooled")
    assert (tmp_path / "pooled/graph.json").read_bytes() == (tmp_path / "run/graph.json").read_bytes()
