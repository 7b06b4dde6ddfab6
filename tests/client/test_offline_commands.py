import json

import pytest
from msgspec.structs import replace

from fedcausal.cli.analyst_options import build_settings
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import encode_graph
from fedcausal.protocol.settings import SearchSettings
from testbed.graph_documents import (
    HOSTILE_NAMES,
    build_document,
    build_edge,
    build_hostile_document,
    build_supported_document,
    build_undetermined_document,
)
from tests.support.commands import run_command
from tests.support.signed_search import run_small_search
from tests.support.system_studies import create_study, run_fedcausal


@pytest.fixture(scope="module")
def search():
    return run_small_search()


@pytest.fixture
def output_directory(search, tmp_path):
    search.write_bundle(tmp_path / "evidence.zip")
    write_graph(tmp_path / "graph.json", search.graph)
    return tmp_path


def write_graph(path, document):
    path.write_bytes(encode_graph(document))
    return path


@pytest.mark.parametrize("name", ["", "graph.json", "evidence.zip"])
def test_explain_from_each_kind_of_path(search, output_directory, name):
    edge = search.graph.edges[0]
    result = run_command("explain", edge.source, edge.target, "--graph", output_directory / name)
    assert result.exit_code == 0
    assert all(
        text in result.stdout for text in ("Weakest test", "site_0", "Stability", search.roster.version)
    )


def test_bundle_of_another_graph_is_not_used(search, output_directory):
    write_graph(output_directory / "graph.json", replace(search.graph, roster_version="other"))
    edge = search.graph.edges[0]
    explanation = run_command(
        "explain", edge.source, edge.target, "-g", output_directory, "--json"
    ).decode_json()
    assert explanation["tests"][0]["site_effects"] == []
    assert "needs the graph's evidence.zip" in run_command("graph", "stability", output_directory).stderr


def test_stability_from_a_bundle_repeats_the_search_without_every_site(search, output_directory):
    result = run_command("graph", "stability", output_directory, "--json")
    assert {entry["repeat_count"] for entry in result.decode_json()} == {len(search.graph.sites)}
    assert "only each edge's own tests" not in result.stderr


def test_effect_and_adjust_from_a_bundle(search, output_directory):
    edge = max(search.graph.edges, key=lambda edge: edge.weakest_test.effect)
    pair = [edge.source, edge.target, "-g", output_directory]
    effect = run_command("effect", *pair, "--json").decode_json()[-1]
    sites = [row["site"] for row in (*effect["sites"], *effect["absent_sites"])]
    assert sorted(sites) == list(search.graph.sites)
    assert effect["sentence"] in run_command("effect", *pair).stdout
    assert effect["sentence"] in run_command("test", *pair).stdout
    assert run_command("effect", *pair, "--given", edge.source).exit_code == 2
    assert (
        run_command("adjust", *pair, "--json").decode_json()["sentences"][0]
        in run_command("adjust", *pair).stdout
    )
    (output_directory / "evidence.zip").unlink()
    assert "need the sites' answers" in run_command("effect", *pair).stderr
    assert run_command("adjust", *pair).exit_code == 0


def test_show_and_diff_print_support(tmp_path):
    path = write_graph(tmp_path / "graph.json", build_supported_document())
    stdout = " ".join(run_command("graph", "show", path).stdout.split())
    assert "b o-> a adjacent 98% 62% --> 95%" in stdout
    assert "b o-o c unresolved (doubtful) 25% adjusted for a" in stdout
    old = write_graph(tmp_path / "old.json", build_document([], extra_variables="abc"))
    stdout = run_command("graph", "diff", old, path).stdout
    assert "<-o (support 98%, leaning <--)" in stdout and "o-o unresolved (doubtful, support 25%)" in stdout


def test_right_to_left_names_are_isolated_from_the_arrow(tmp_path):
    path = write_graph(tmp_path / "graph.json", build_document([build_edge("לחץ", "-->", "ضغط\u202e")]))
    expected = "\u2068לחץ\u2069\u200e --> \u200e\u2068ضغط\\u202e\u2069"
    assert expected in run_command("graph", "show", path).stdout
    assert expected in run_command("explain", "לחץ", "ضغط\u202e", "-g", path).stdout


def test_ad_hoc_test_is_canonical(search, output_directory):
    a, b, c, d = search.graph.variables[:4]
    first = run_command("test", a, b, "--given", f"{c},{d}", "-g", output_directory, "--json")
    second = run_command("test", b, a, "--given", d, "--given", c, "-g", output_directory, "--json")
    assert first.decode_json() == second.decode_json()
    assert first.decode_json()["key"] == {"x": a, "y": b, "given": [c, d]}
    assert run_command("test", a, b, "--given", a, "-g", output_directory).exit_code == 2


def test_verify_exit_codes(search, output_directory):
    path = output_directory / "evidence.zip"
    assert run_command("verify", output_directory, "--json").decode_json()["outcome"] == "consistent"
    path = path.with_name("other.zip")
    search.write_bundle(path, withheld_sites=["site_01"])
    assert run_command("verify", path).exit_code == 7
    search.write_bundle(path, graph=replace(search.graph, edges=search.graph.edges[1:]))
    assert run_command("verify", path).exit_code == 1
    assert run_command("verify", output_directory / "graph.json").exit_code == 2


def test_verify_compares_the_graph_beside_the_bundle(search, output_directory):
    write_graph(output_directory / "graph.json", replace(search.graph, edges=search.graph.edges[1:]))
    result = run_command("verify", output_directory)
    assert result.exit_code == 1 and "is not the bundle's graph" in result.stdout


def test_show_prints_names_as_text(tmp_path):
    stdout = run_command("graph", "show", write_graph(tmp_path / "a.json", build_hostile_document())).stdout
    assert all(name in stdout for name in HOSTILE_NAMES)
    document = build_document([build_edge("a\x1b[2J", "-->", "b")])
    assert (
        "a\\x1b[2J --> b" in run_command("graph", "show", write_graph(tmp_path / "b.json", document)).stdout
    )


def test_export_follows_the_suffix_and_warns(tmp_path):
    path = write_graph(tmp_path / "graph.json", build_undetermined_document())
    assert run_command("graph", "export", path, "-o", tmp_path / "new" / "graph.svg").exit_code == 0
    assert (tmp_path / "new" / "graph.svg").read_text().startswith("<svg")
    result = run_command("graph", "export", path, "--format", "tetrad")
    assert result.stdout.startswith("Graph Nodes:") and "1 unresolved and 1 never-observed" in result.stderr
    assert "--format" in run_command("graph", "export", path, "-o", tmp_path / "graph.png").stderr


def test_export_does_not_overwrite_its_input(tmp_path):
    path = write_graph(tmp_path / "graph.json", build_undetermined_document())
    assert run_command("graph", "export", tmp_path, "-f", "csv", "-o", path).exit_code == 2
    assert path.read_bytes() == encode_graph(build_undetermined_document())


def test_diff_exit_code(search, output_directory):
    other = write_graph(output_directory / "other.json", replace(search.graph, edges=search.graph.edges[1:]))
    assert run_command("graph", "diff", output_directory, output_directory, "--exit-code").exit_code == 0
    result = run_command("graph", "diff", output_directory, other, "--exit-code")
    assert result.exit_code == 1 and "removed" in result.stdout


def test_missing_inputs_are_named(tmp_path, monkeypatch):
    monkeypatch.delenv("FEDCAUSAL_CREDENTIAL", raising=False)
    assert "FEDCAUSAL_CREDENTIAL" in run_command("graph", "show").stderr
    assert "cannot read graph" in run_command("graph", "show", tmp_path / "absent").stderr


def test_options_override_the_settings_file(tmp_path):
    assert build_settings() == SearchSettings()
    (tmp_path / "settings.json").write_text(json.dumps({"max_depth": 2, "thresholds": {"min_effect": 0.2}}))
    (tmp_path / "knowledge.txt").write_text("/knowledge\naddtemporal\n0 a\n1 b\n")
    settings = build_settings(
        tmp_path / "settings.json", alpha=0.2, variables='a, "b,c"', knowledge_file=tmp_path / "knowledge.txt"
    )
    assert (settings.max_depth, settings.thresholds.alpha, settings.thresholds.min_effect) == (2, 0.2, 0.2)
    assert (settings.variables, settings.knowledge.tiers) == (("a", "b,c"), (("a",), ("b",)))


@pytest.mark.parametrize("options", [{"alpha": 2.0}, {"alpha": float("nan")}, {"max_depth": -1}])
def test_invalid_setting_is_named(options):
    with pytest.raises(InputError, match=next(iter(options))):
        build_settings(**options)


def test_mistyped_path_is_named(monkeypatch):
    monkeypatch.delenv("FEDCAUSAL_CREDENTIAL", raising=False)
    assert "path reslts does not exist" in run_command("graph", "show", "reslts").stderr


def test_names_outside_the_terminal_encoding_are_escaped(tmp_path, monkeypatch):
    write_graph(tmp_path / "graph.json", build_document([build_edge("分期", "-->", "age")]))
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    assert "\\u5206\\u671f --> age" in run_fedcausal("graph", "show", tmp_path).stdout


@pytest.mark.parametrize("command", ["run", "reference"])
def test_results_are_not_written_among_the_sites(tmp_path, command):
    study = create_study(tmp_path, row_count=3000)
    result = run_command(command, study, "--output", study / "sites" / "results")
    assert result.exit_code == 2 and "read as a site's data" in result.stderr
    assert not (study / "sites" / "results").exists()
