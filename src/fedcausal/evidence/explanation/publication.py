"""Computes the explanations that a graph is published with, on several cores."""

import heapq
from collections.abc import Collection, Iterator, Sequence
from typing import TYPE_CHECKING

from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.explanation.explainer import PairExplainer
from fedcausal.evidence.explanation.findings import Finding
from fedcausal.evidence.explanation.published import (
    PublishedExplanations,
    PublishedPair,
    compress_explanation,
    merge_parts,
)
from fedcausal.protocol.graph_document import Edge, GraphDocument, Separation
from fedcausal.protocol.roster import Roster
from fedcausal.runtime.forked_processes import ForkedMap
from fedcausal.runtime.garbage_collection import reduce_collection_frequency

if TYPE_CHECKING:
    from fedcausal.independence.inspection import Inspector

# Every edge has an explanation. Adjustment sets and unadjusted effects double its cost, so only this many
# have them too (journal/web-app.md).
_MAX_COMPLETE_EDGE_COUNT = 1000
# This many separated pairs have an explanation; the rest have their separating set.
_MAX_EXPLAINED_SEPARATION_COUNT = 500
# Findings in one task of a process. Their tests are read in one batch.
_EDGE_BATCH_SIZE, _SEPARATION_BATCH_SIZE = 8, 32
# A fork pays off for this many batches.
_MIN_BATCHES_PER_PROCESS = 2


def compute_explanations(
    graph: GraphDocument,
    roster: Roster,
    inspector: "Inspector | None",
    withheld_sites: Collection[str] = (),
    process_count: int = 1,
) -> PublishedExplanations:
    """The result does not depend on `process_count`, and conceals what depends on `withheld_sites`."""
    return merge_parts([compute_part(graph, roster, inspector, withheld_sites, process_count, slice(None))])


@reduce_collection_frequency()
def compute_part(
    graph: GraphDocument,
    roster: Roster,
    inspector: "Inspector | None",
    withheld_sites: Collection[str],
    process_count: int,
    batch_slice: slice,
) -> list[list[PublishedPair]]:
    """Return the explanations of some batches of findings. All machines form the same batches."""
    graph = Concealment(roster, withheld_sites).conceal_graph(graph)
    explainer = PairExplainer(graph, inspector, withheld_sites, roster)
    complete_edges = set(sorted(graph.edges, key=_rank_edge)[:_MAX_COMPLETE_EDGE_COUNT])
    separations = _select_separations(graph)
    batches: list[Sequence[Finding]] = [*_group_edges(graph.edges, explainer)]
    batches += [
        separations[i : i + _SEPARATION_BATCH_SIZE]
        for i in range(0, len(separations), _SEPARATION_BATCH_SIZE)
    ]
    batches = batches[batch_slice]

    def explain_batch(findings: Sequence[Finding]) -> list[PublishedPair]:
        evidence, flags = explainer.load_evidence(findings), [item in complete_edges for item in findings]
        return [
            compress_explanation(explainer.explain_finding(finding, evidence, is_complete), is_complete)
            for finding, is_complete in zip(findings, flags, strict=True)
        ]

    if (process_count := min(process_count, len(batches) // _MIN_BATCHES_PER_PROCESS)) > 1:
        with explainer.load_inputs(process_count):
            # This loads the kernels once for all processes.
            explain_batch([batches[0][0], batches[-1][-1]])
    with ForkedMap(explain_batch, batches, process_count) as explaining:
        return explaining.collect_results()


def _group_edges(edges: Sequence[Edge], explainer: PairExplainer) -> Iterator[list[Edge]]:
    """Keep the edges of one outcome together: loading its families takes longer than an estimate."""
    groups: dict[str, list[Edge]] = {}
    for edge in edges:
        groups.setdefault(explainer.predict_outcome(edge), []).append(edge)
    batch: list[Edge] = []
    for group in sorted(groups.values(), key=len, reverse=True):
        for edge in group:
            batch.append(edge)
            if len(batch) >= (_EDGE_BATCH_SIZE if edge is group[-1] else 2 * _EDGE_BATCH_SIZE):
                yield batch
                batch = []
    if batch:
        yield batch


def _select_separations(graph: GraphDocument) -> list[Separation]:
    """Prefer those that a site disputes, then those that needed most adjustment."""
    return heapq.nsmallest(
        _MAX_EXPLAINED_SEPARATION_COUNT,
        graph.separated,
        key=lambda s: (not s.site_specific, -len(s.given), -s.effect_upper),
    )


def _rank_edge(edge: Edge) -> tuple[bool, float]:
    """Adjacent pairs first, then the strongest."""
    return edge.status != "adjacent", -((edge.weakest_test and edge.weakest_test.effect) or 0.0)
