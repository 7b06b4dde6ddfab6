"""Writes a skeleton in the format of graph.json, with a circle at every end."""

from fedcausal.discovery.skeleton.statuses import Skeleton
from fedcausal.protocol.graph_document import Edge, GraphDocument, Separation
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import SearchSettings


def build_document(roster: Roster, settings: SearchSettings, skeleton: Skeleton) -> GraphDocument:
    names, edges, separations, never_observed = roster.dictionary.names, [], [], []
    for pair in sorted(skeleton.statuses, key=sorted):
        status, (x, y) = skeleton.statuses[pair], (names[index] for index in sorted(pair))
        if status == "never_observed":
            never_observed.append((x, y))
        elif status == "separated":
            given = tuple(names[index] for index in sorted(skeleton.tests[pair].key.given))
            separations.append(Separation(x, y, given, effect_upper=skeleton.bounds[pair]))
        else:
            codes = sorted({finding.code.name.lower() for finding in skeleton.findings.get(pair, ())})
            edges.append(Edge(x, y, "circle", "circle", status, ", ".join(codes)))
    return GraphDocument(
        roster_version=roster.version,
        sites=tuple(site.name for site in roster.sites),
        excluded_sites=(),
        variables=names,
        settings=settings,
        edges=tuple(edges),
        separated=tuple(separations),
        never_observed=tuple(never_observed),
    )
