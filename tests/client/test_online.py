import subprocess
import sys

import pytest
from msgspec.structs import replace

import fedcausal
from fedcausal.client import SearchFailedError, build_test_frame, build_test_key
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.web.evidence_sections import create_evidence
from tests.support.commands import run_command, start_small_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_small_cluster(tmp_path_factory.mktemp("online"), replica_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with fedcausal.Client(cluster.get_credential_path()) as client:
        yield client


@pytest.fixture(scope="module")
def graph(client):
    statuses = []
    graph = client.run_search(on_progress=statuses.append)
    assert statuses[-1].state == "published"
    return graph


@pytest.fixture(autouse=True)
def credential_variable(cluster, graph, monkeypatch):
    monkeypatch.setenv("FEDCAUSAL_CREDENTIAL", str(cluster.get_credential_path()))


def test_frames_and_notebook_display(client, graph):
    pair_count = len(graph.document.edges) + len(graph.document.never_observed)
    assert len(graph.to_frame()) == graph.to_networkx().number_of_edges() == pair_count > 0
    assert "<svg" in graph._repr_html_() and graph.search_id in repr(graph)
    frame = build_test_frame(client.list_tests(graph.document.roster_version, limit=5).tests)
    assert len(frame) == 5 and {"x", "y", "given", "verdict", "effect"} <= set(frame.columns)


def test_inspection_costs_no_budget(client, graph):
    spending = [site.spent_rho for site in client.list_sites()]
    version, (x, y, *others) = graph.document.roster_version, graph.document.variables
    key = build_test_key(y, x, others[:7])
    assert client.find_tests(version, [key]) == [None]
    assert client.decide_tests(version, [key]) == client.find_tests(version, [key])
    assert len(client.get_stability()) == sum(edge.status == "adjacent" for edge in graph.document.edges)
    assert [site.spent_rho for site in client.list_sites()] == spending


def test_effects_and_adjustment_cost_no_budget(client, graph):
    spending = [site.spent_rho for site in client.list_sites()]
    edge = graph.document.edges[0]
    effects = client.estimate_effects(edge.source, edge.target)
    assert effects and effects == list(client.explain_pair(edge.source, edge.target).effects[-len(effects) :])
    adjustment = client.find_adjustment(edge.target, edge.source)
    assert (adjustment.exposure, adjustment.outcome) == (edge.target, edge.source)
    assert [site.spent_rho for site in client.list_sites()] == spending


def test_names_subsets_and_paging(client, graph, monkeypatch):
    arguments = ["--id", "pair", "--name", "Age and sex", "--variables", "age,sex"]
    assert "will not replace it" in run_command("search", "submit", *arguments).stderr
    assert client.get_graph().search_id == graph.search_id
    first, second = (run_command("search", "list", "--limit", 1, "--offset", offset) for offset in (0, 1))
    assert "Age and sex" in first.stdout and "--offset 1" in first.stderr and "Age" not in second.stdout
    assert "official, latest" in run_command("search", "list", "--all", "--published").stdout
    expected = [status.search_id for status in client.list_searches()]
    monkeypatch.setattr("fedcausal.client._PAGE_SIZE", 1)
    assert [status.search_id for status in client.list_searches(None)] == expected


def test_download_verifies_and_explains_as_the_cluster_does(graph, tmp_path):
    assert run_command("graph", "download", "--output", tmp_path).exit_code == 0
    assert run_command("verify", tmp_path, "--json").decode_json()["outcome"] == "consistent"
    arguments = ["explain", graph.document.edges[0].source, graph.document.edges[0].target, "--json"]
    assert run_command(*arguments).decode_json() == run_command(*arguments, "--graph", tmp_path).decode_json()


def test_dossier_from_the_cluster_and_from_a_bundle(client, graph, tmp_path):
    edge, path = graph.document.edges[0], tmp_path / "dossier.html"
    explanation = client.explain_pair(edge.source, edge.target)
    expected = create_evidence(explanation, graph.document.settings.thresholds.min_effect)
    client.download_results(graph.search_id, tmp_path)
    for source in ("latest", tmp_path):
        assert run_command("dossier", edge.source, edge.target, "-g", source, "-o", path).exit_code == 0
        assert expected in path.read_text(encoding="utf-8")
        path.unlink()
    for output, name, exit_code in ((tmp_path / "graph.json", edge.target, 2), (path, "absent", 5)):
        assert run_command("dossier", edge.source, name, "-g", tmp_path, "-o", output).exit_code == exit_code
    assert not path.exists()


def test_exploratory_search_and_diff(client, graph):
    arguments = ["search", "submit", "--id", "large-effects", "--exploratory", "--min-effect", 0.2, "--json"]
    assert run_command(*arguments).decode_json()["state"] == "published"
    assert client.get_graph().search_id == graph.search_id
    diff = client.compare_graphs(graph.search_id, "large-effects")
    assert diff.changes
    assert [(change.kind, change.description) for change in diff.input_changes] == [
        ("settings", "The setting min_effect changed from 0.002 to 0.2.")
    ]
    assert len(
        run_command("graph", "diff", "latest", "large-effects", "--json").decode_json()["changes"]
    ) == len(diff.changes)
    assert "large-effects" in run_command("search", "list").stdout
    assert "published" in run_command("search", "status", "large-effects").stdout
    assert "already ended" in run_command("search", "cancel", "large-effects").stderr


def test_exploratory_search_after_an_official_search_skips_no_test(client, graph):
    spent_rhos = [site.spent_rho for site in client.list_sites()]
    document = client.run_search(search_id="no-skipped-tests", kind="exploratory").document
    assert replace(document, settings=graph.document.settings) == graph.document
    assert not document.skipped_tests and [site.spent_rho for site in client.list_sites()] == spent_rhos


def test_report_and_stability_outlast_the_timeout_of_one_pair(cluster, graph, tmp_path, monkeypatch):
    monkeypatch.setattr("fedcausal.client._COMPUTE_TIMEOUT", 1e-9)
    with fedcausal.Client(cluster.get_credential_path(), retry_timeout=0) as client:
        client.download_report(tmp_path / "report.html", graph.search_id)
        assert client.get_stability(graph.search_id)
    assert (tmp_path / "report.html").stat().st_size


def test_exact_iod(client, graph):
    variables = f"{graph.document.edges[0].source},{graph.document.edges[0].target}"
    arguments = ["--id", "iod", "--exploratory", "--algorithm", "iod", "--variables", variables]
    assert run_command("search", "submit", *arguments).exit_code == 0
    assert client.get_graph("iod").document.consistent_graphs
    assert "Consistent graph 1:" in run_command("graph", "show", "iod").stdout


def test_schedules(client):
    assert run_command("search", "schedule", "nightly", "--at", "2:30", "--exploratory").exit_code == 0
    assert client.list_schedules()["nightly"].settings.kind == "exploratory"
    assert "02:30" in run_command("search", "schedules").stdout
    assert "HH:MM" in run_command("search", "schedule", "late", "--at", "25:00").stderr
    assert run_command("search", "unschedule", "nigthly").exit_code == 5
    assert run_command("search", "unschedule", "nightly").exit_code == 0
    assert client.list_schedules() == {}


def test_errors(client):
    with pytest.raises(InputError, match="no_such_variable"):
        client.submit_search(variables=["age", "no_such_variable"])
    with pytest.raises(InputError, match="alpah"):
        client.submit_search(alpah=0.1)
    with pytest.raises(NotFoundError, match="did you mean 'age'"):
        client.explain_pair("agee", "sex")
    assert run_command("search", "status", "absent").exit_code == 5


def test_waiting_for_a_cancelled_search_raises(tmp_path):
    with start_small_cluster(tmp_path, replica_count=1) as cluster:
        for site in cluster.sites.values():
            site.kill()
        with fedcausal.Client(cluster.get_credential_path()) as client:
            search_id = client.submit_search().search_id
            with pytest.raises(SearchFailedError, match="cancelled by analyst"):
                client.wait_for_search(search_id, on_progress=lambda status: client.cancel_search(search_id))


def test_bad_output_directory_is_refused_before_the_search_is_submitted(client, tmp_path):
    (tmp_path / "file").touch()
    result = run_command("search", "submit", "--id", "never-submitted", "--output", tmp_path / "file")
    assert result.exit_code == 2 and "it is a file" in result.stderr
    with pytest.raises(NotFoundError):
        client.get_search("never-submitted")


def test_forked_workers_get_their_own_responses(cluster, graph):
    """It runs in a new interpreter, because this one has threads."""
    program = """
import itertools, multiprocessing, fedcausal
client = fedcausal.Client()
def explain_pair(pair):
    explanation = client.explain_pair(*pair)
    return {explanation.x, explanation.y} == set(pair)
pairs = list(itertools.combinations(client.get_graph().document.variables, 2))
with multiprocessing.get_context("fork").Pool(4) as pool:
    assert all(pool.map(explain_pair, pairs))
# The workers have not used the parent's socket, whose TLS state would no longer match.
client._connection.send_request("GET", "/health", should_retry=False)
"""
    subprocess.run([sys.executable, "-c", program], check=True)
