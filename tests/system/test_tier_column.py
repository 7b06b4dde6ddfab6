from msgspec.structs import replace

from fedcausal.protocol.dictionary import Tier
from fedcausal.protocol.dictionary_file import read_dictionary, write_dictionary
from tests.support.system_studies import create_study, read_graph, run_fedcausal


def test_run_reference_verify_and_explain_use_the_tier_column(tmp_path):
    study = create_study(tmp_path / "study")
    dictionary = read_dictionary(study / "variables.csv")
    tiers = tuple(Tier(name, int(name != "age")) for name in dictionary.names)
    write_dictionary(study / "variables.csv", replace(dictionary, tiers=tiers))

    for command in ("run", "reference"):
        run_fedcausal(command, study, "--output", tmp_path / command, "--seed", 1, "--threads", 2)

    graph = read_graph(tmp_path / "run")
    assert graph == read_graph(tmp_path / "reference")
    edges = [edge for edge in graph.edges if edge.source == "age"]
    assert {edge.target_reason.rule for edge in edges} == {"knowledge_tier"}
    run_fedcausal("verify", tmp_path / "run" / "evidence.zip")
    explanation = run_fedcausal("explain", "age", edges[0].target, "--graph", tmp_path / "run").stdout
    assert "different time tiers" in " ".join(explanation.split())
