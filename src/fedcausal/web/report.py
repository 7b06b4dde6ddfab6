"""report.html: the web app's graph view, with its assets and data, in one file that makes no request."""

import heapq
from collections.abc import Collection, Sequence

import msgspec
from msgspec.structs import replace

from fedcausal.effects.fit_records import Fit
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.description.results import DescriptionRequest
from fedcausal.evidence.description.summaries import describe_variables, is_describable
from fedcausal.evidence.explanation.explainer import Explanation, PairExplainer
from fedcausal.evidence.explanation.stability import EdgeStability
from fedcausal.evidence.wording import round_upper_bound
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.graph_document import Edge, GraphDocument, Separation
from fedcausal.protocol.roster import Roster
from fedcausal.runtime.garbage_collection import reduce_collection_frequency
from fedcausal.web.dossier import create_dossier
from fedcausal.web.graph_view import GraphView, build_graph_view
from fedcausal.web.offline_page import compress_json, render_app_page
from fedcausal.web.provenance import Provenance, Publication, append_population, create_provenance_sections
from fedcausal.web.variable_table import create_variable_table

# Every edge has an explanation. Adjustment sets and unadjusted effects double its cost, so only this many
# have them too (journal/web-app.md).
_MAX_COMPLETE_EDGE_COUNT = 500
# This many separated pairs have an explanation; the rest have their separating set.
_MAX_EXPLAINED_SEPARATION_COUNT = 500
# The browser decompresses only the block of the selected pair.
_DOSSIERS_PER_BLOCK = 32
_ABRIDGEMENT_NOTICE = (
    "The report abridges this pair's evidence. The commands fedcausal explain and fedcausal dossier give all "
    "of it, from evidence.zip."
)


class _DossierBlock(msgspec.Struct):
    pairs: list[tuple[str, str]]
    # A compressed JSON array with each pair's HTML.
    content: bytes
    stabilities: list[EdgeStability]


class _ReportData(msgspec.Struct):
    view: GraphView
    dossier_blocks: list[_DossierBlock]
    provenance_html: str
    # Empty without the answers.
    variables_html: str
    abridgement_notice: str
    # Variable indices x, y and the separating set, the effect's upper bound, and the flag borderline.
    separations: list[tuple[int, int, list[int], float, bool]]


@reduce_collection_frequency()
def render_report(
    graph: GraphDocument,
    roster: Roster,
    inspector: Inspector | None = None,
    publication: Publication | None = None,
    withheld_sites: Collection[str] = (),
    fits: Sequence[Fit] = (),
) -> str:
    """The file is passed on like a bundle, so it conceals what depends on `withheld_sites`."""
    graph = Concealment(roster, withheld_sites).conceal_graph(graph)
    view = build_graph_view(graph, roster, publication)
    blocks = _build_blocks(graph, view, PairExplainer(graph, inspector, withheld_sites, roster, fits))
    data = _ReportData(
        view=view,
        dossier_blocks=blocks,
        provenance_html=str(create_provenance_sections(view)),
        variables_html=_render_variables(roster, inspector, withheld_sites),
        abridgement_notice=_ABRIDGEMENT_NOTICE,
        separations=_list_separations(graph),
    )
    return render_app_page(
        "report",
        msgspec.json.encode(data),
        ["vendor/cytoscape.min.js"],
        append_population("fedcausal report", view),
    )


def _render_variables(roster: Roster, inspector: Inspector | None, withheld_sites: Collection[str]) -> str:
    if inspector is None or not is_describable(roster):
        return ""
    description = describe_variables(roster, inspector.source, withheld_sites, DescriptionRequest())
    return str(create_variable_table(description))


def _build_blocks(
    graph: GraphDocument, provenance: Provenance, explainer: PairExplainer
) -> list[_DossierBlock]:
    findings = _select_findings(graph)
    evidence = explainer.load_evidence(findings)
    complete_count = min(len(graph.edges), _MAX_COMPLETE_EDGE_COUNT)

    def explain_finding(index: int) -> Explanation:
        is_complete = index < complete_count
        entry = explainer.explain_finding(findings[index], evidence, is_complete)
        return entry if is_complete else replace(entry, notices=(*entry.notices, _ABRIDGEMENT_NOTICE))

    def build_block(start: int) -> _DossierBlock:
        entries = list(map(explain_finding, range(start, min(start + _DOSSIERS_PER_BLOCK, len(findings)))))
        dossiers = [str(create_dossier(provenance, entry, None)) for entry in entries]
        return _DossierBlock(
            pairs=[(entry.x, entry.y) for entry in entries],
            content=compress_json(msgspec.json.encode(dossiers)),
            stabilities=[entry.stability for entry in entries if entry.stability],
        )

    return list(map(build_block, range(0, len(findings), _DOSSIERS_PER_BLOCK)))


def _select_findings(graph: GraphDocument) -> list[Edge | Separation]:
    """Of the separated pairs, prefer those that a site disputes, then those that needed most adjustment."""
    separations = heapq.nsmallest(
        _MAX_EXPLAINED_SEPARATION_COUNT,
        graph.separated,
        key=lambda s: (not s.site_specific, -len(s.given), -s.effect_upper),
    )
    return [*sorted(graph.edges, key=_rank_edge), *separations]


def _rank_edge(edge: Edge) -> tuple[bool, float]:
    """Adjacent pairs first, then the strongest."""
    return edge.status != "adjacent", -((edge.weakest_test and edge.weakest_test.effect) or 0.0)


def _list_separations(graph: GraphDocument) -> list[tuple[int, int, list[int], float, bool]]:
    indices = {name: index for index, name in enumerate(graph.variables)}
    index_sets = {given: [indices[name] for name in given] for given in {s.given for s in graph.separated}}
    return [
        (indices[s.x], indices[s.y], index_sets[s.given], round_upper_bound(s.effect_upper), s.borderline)
        for s in graph.separated
    ]
