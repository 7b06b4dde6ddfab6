"""P6 and P7: each graph equals the pooled reference, and has no edge from differences between sites."""

import tempfile
from collections.abc import Iterator
from itertools import chain, combinations
from pathlib import Path

import msgspec

from checker.exports import Exports
from checker.observations import Observations
from checker.operations import run_command
from checker.reference import compute_references, compute_with_earlier_release
from checker.study import LINKED_GROUPS, PLANTED_VARIABLES
from checker.wire import Json

# A test at level alpha gives a false edge by chance too, but not one with an effect credibly above this.
# Pooling the sites gives the planted variables correlations of 0.4 or more.
MAX_CHANCE_EFFECT = 0.02
_EARLIER_GRAPH_COUNT = 3


def check_reference(observations: Observations, exports: Exports, job_count: int = 1) -> Iterator[str]:
    """The same as `fedcausal reference --seed N --roster-from GRAPH`, on the exports that the roster pins."""
    graphs, seed = observations.current_graphs, observations.plan.seed
    references = compute_references(observations, exports, graphs, seed, job_count)
    for search_id, expected in chain(references, _compute_earlier_references(observations, exports)):
        graph = observations.graphs[search_id]
        names = expected | graph if search_id in graphs else expected
        if fields := [name for name in names if expected.get(name) != graph.get(name)]:
            yield f"graph {search_id} differs from the reference for {graph['roster_version']} in {fields}"


def _compute_earlier_references(observations: Observations, exports: Exports) -> Iterator[tuple[str, Json]]:
    """Run the earlier release's `reference` for its last graphs, which mixed releases produced."""
    directory, plan = observations.directory, observations.plan
    search_ids = observations.graphs.keys() - observations.current_graphs.keys()
    for search_id in sorted(search_ids, key=observations.get_submission_interval)[-_EARLIER_GRAPH_COUNT:]:
        graph = observations.graphs[search_id]
        # For a roster with a plan, the command needs a bundle, which the earlier release may not read.
        if observations.rosters.get(graph["roster_version"], {}).get("plan"):
            yield search_id, compute_with_earlier_release(observations, exports, graph)
            continue
        with tempfile.TemporaryDirectory() as output_directory:
            options: list[object] = ["--output", output_directory, "--seed", plan.seed, "--no-report"]
            for name, content in (("roster-from", graph), ("settings", graph["settings"])):
                (path := Path(output_directory, f"{name}.json")).write_bytes(msgspec.json.encode(content))
                options += [f"--{name}", path]
            run_command(
                directory, "reference", directory.study_directory, *options, python=plan.earlier_python
            )
            yield search_id, msgspec.json.decode(Path(output_directory, "graph.json").read_bytes())


def check_site_differences(observations: Observations) -> Iterator[str]:
    for search_id, edge in list_false_edges(observations):
        if (effect := edge["weakest_test"]["effect_lower"]) > MAX_CHANCE_EFFECT:
            yield f"graph {search_id} has false edge {edge['source']} - {edge['target']} of effect {effect}"


def list_false_edges(observations: Observations) -> Iterator[tuple[str, Json]]:
    truth = msgspec.json.decode((observations.directory.study_directory / "truth.json").read_bytes())
    true_pairs = {frozenset((edge["source"], edge["target"])) for edge in truth["edges"]}
    for group in LINKED_GROUPS:
        true_pairs |= {frozenset((x.name, y.name)) for x, y in combinations(group, 2)}
    planted_names = {variable.name for variable in PLANTED_VARIABLES}
    for search_id, graph in observations.current_graphs.items():
        # Leaving out a variable adds true edges, and so can PC's assumption that none is latent.
        has_truth = graph["settings"]["variables"] is None and graph["settings"]["algorithm"] == "fci"
        for edge in graph["edges"]:
            pair = frozenset((edge["source"], edge["target"]))
            if (
                edge["status"] == "adjacent"
                and pair not in true_pairs
                and (has_truth or pair & planted_names)
            ):
                yield search_id, edge
