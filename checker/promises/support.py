"""P9: a graph claims only what the evidence supports, and another draw of the noise reverses no claim."""

from collections.abc import Iterator

from checker.exports import Exports
from checker.observations import Observations
from checker.promises.disclosure import MIN_RECORD_COUNT
from checker.reference import compute_references
from checker.wire import Json

# The share of replicates that docs/search.md requires of a mark or an adjacent edge.
MIN_SUPPORT = 0.8
# Each costs a search, and a pass over every site's records.
_REDRAWN_GRAPH_COUNT = 4
_REDRAW_SEED_OFFSET = 1_000_000
_OPPOSITE_CLAIMS = ({"tail", "arrow"}, {"adjacent", "separated"})


def check_support(observations: Observations, exports: Exports) -> Iterator[str]:
    graphs = observations.current_graphs
    for search_id, graph in graphs.items():
        yield from _check_stated_support(search_id, graph)
        cohort_ids = observations.list_cohort_ids(graph["roster_version"])
        for (x, y), claim in _list_claims(graph).items():
            if claim in _OPPOSITE_CLAIMS[1] and all(
                exports.count_complete_records(cohort_id, x, y) < MIN_RECORD_COUNT for cohort_id in cohort_ids
            ):
                yield f"graph {search_id} calls {x} and {y} {claim}, but no cohort may release the pair"
    search_ids = sorted(graphs, key=lambda search_id: observations.get_submission_interval(search_id))
    half_count = _REDRAWN_GRAPH_COUNT // 2
    selected = {key: graphs[key] for key in search_ids[:half_count] + search_ids[-half_count:]}
    seed = observations.plan.seed + _REDRAW_SEED_OFFSET
    for search_id, redrawn in compute_references(observations, exports, selected, seed):
        other_claims = _list_claims(redrawn)
        for key, claim in _list_claims(graphs[search_id]).items():
            if {claim, other_claims.get(key)} in _OPPOSITE_CLAIMS:
                yield f"graph {search_id} has {claim} for {key}, and other noise gives {other_claims[key]}"


def _check_stated_support(search_id: str, graph: Json) -> Iterator[str]:
    for edge in graph["edges"]:
        fields = [f"{end}_support" for end in ("source", "target") if edge[f"{end}_mark"] != "circle"]
        for field in fields + ["support"] * (edge["status"] == "adjacent"):
            if edge.get(field, 0) < MIN_SUPPORT:
                pair = f"{edge['source']} - {edge['target']}"
                yield f"graph {search_id} makes a claim about {pair} with {field} {edge.get(field)}"


def _list_claims(graph: Json) -> dict[tuple[str, str], str]:
    """Return the status of each (x, y) in ascending order, and the mark at each ("x y", x or y)."""
    claims = {(item["x"], item["y"]): "separated" for item in graph["separated"]}
    for edge in graph["edges"]:
        x, y = sorted((edge["source"], edge["target"]))
        claims[x, y] = edge["status"]
        claims |= {(f"{x} {y}", edge[end]): edge[f"{end}_mark"] for end in ("source", "target")}
    return claims
