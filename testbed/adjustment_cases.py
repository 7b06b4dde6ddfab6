"""Random causal graphs, their published PAGs, and the adjustment criterion on the DAG itself."""

from itertools import combinations

import networkx as nx
import numpy as np
from msgspec.structs import replace

from fedcausal.protocol.graph_document import Edge, Separation
from testbed.graph_documents import build_document
from testbed.search.reference_pag import build_mag, build_pag


def name_node(node):
    return f"v{node:02d}"


def draw_case(rng, observed_count, latent_count, mean_degree):
    """Return a DAG with named nodes, and the document of its true PAG."""
    count = observed_count + latent_count
    order = rng.permutation(count)
    matrix = np.triu(rng.random((count, count)) < mean_degree / (count - 1), 1)[np.ix_(order, order)]
    dag = nx.relabel_nodes(nx.from_numpy_array(matrix.astype(int), create_using=nx.DiGraph), name_node)
    marks, names = build_pag(build_mag(matrix, observed_count)), list(map(name_node, range(observed_count)))
    edges, separated = [], []
    for (a, x), (b, y) in combinations(enumerate(names), 2):
        if (a, b) in marks:
            edges.append(Edge(x, y, marks[b, a], marks[a, b], "adjacent"))
        else:
            given = nx.find_minimal_d_separator(dag, {x}, {y}, restricted=set(names) - {x, y})
            separated.append(Separation(x, y, tuple(sorted(given))))
    return dag, replace(build_document(edges, extra_variables=names), separated=tuple(separated))


def weaken_document(rng, document, share):
    """Turn this share of the marks into circles, and of the pairs into unresolved or never-observed ones."""
    edges, separated, never_observed = [], [], []
    for finding in (*document.edges, *document.separated):
        is_edge, draw = isinstance(finding, Edge), rng.random()
        pair = (finding.source, finding.target) if is_edge else (finding.x, finding.y)
        if draw < share / 4:
            never_observed.append(pair)
        elif is_edge:
            circles = {field: "circle" for field in ("source_mark", "target_mark") if rng.random() < share}
            edges.append(replace(finding, status="unresolved" if draw < share else "adjacent", **circles))
        elif draw < share / 2:
            edges.append(Edge(*pair, "circle", "circle", "unresolved"))
        else:
            separated.append(finding)
    return replace(
        document, edges=tuple(edges), separated=tuple(separated), never_observed=tuple(never_observed)
    )


def is_right_in_dag(dag, adjustment):
    """Apply the adjustment criterion of Shpitser, VanderWeele and Robins (2010), with latent variables."""
    x, y, given = adjustment.exposure, adjustment.outcome, set(adjustment.given)
    mediators = nx.descendants(dag, x) & {y, *nx.ancestors(dag, y)}
    if adjustment.status == "no_effect":
        return not mediators
    forbidden = mediators.union(*(nx.descendants(dag, node) for node in mediators))
    back_door_graph = nx.restricted_view(dag, [], [(x, node) for node in mediators])
    return not given & forbidden and nx.is_d_separator(back_door_graph, {x}, {y}, given)
