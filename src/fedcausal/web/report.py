"""report.html: the web app's graph view, with its assets and data, in one file that makes no request."""

from collections.abc import Collection, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from fedcausal.effects.fit_records import Fit
from fedcausal.effects.stored_effects import FittedEffects
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.description.results import DescriptionRequest
from fedcausal.evidence.description.summaries import describe_variables
from fedcausal.evidence.explanation.explainer import Explanation
from fedcausal.evidence.explanation.publication import compute_explanations
from fedcausal.evidence.explanation.published import (
    PublishedExplanations,
    PublishedPair,
    compress_explanation,
    create_explainer,
)
from fedcausal.evidence.explanation.stability import EdgeStability
from fedcausal.evidence.releases import is_recomputable
from fedcausal.evidence.wording import round_upper_bound
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.roster import Roster
from fedcausal.runtime.forked_processes import ForkedMap
from fedcausal.runtime.garbage_collection import reduce_collection_frequency
from fedcausal.web.dossier import create_dossier
from fedcausal.web.graph_view import GraphView, build_graph_view
from fedcausal.web.offline_page import compress_json, render_app_page
from fedcausal.web.provenance import (
    Provenance,
    Publication,
    append_population,
    build_provenance,
    create_provenance_sections,
)
from fedcausal.web.variable_table import create_variable_table

# The browser decompresses only the block of the selected pair.
_DOSSIERS_PER_BLOCK = 32
# A fork pays off for this many blocks.
_MIN_BLOCKS_PER_PROCESS = 2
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
    explanations: PublishedExplanations | None = None,
    process_count: int = 1,
) -> str:
    """The file is passed on like a bundle, so it conceals what depends on `withheld_sites`.

    `explanations` must conceal them too. They are computed here if there are none.
    """
    concealment = Concealment(roster, withheld_sites)
    graph, shown_roster = concealment.conceal_graph(graph), concealment.conceal_roster(roster)
    explainer = create_explainer(graph, inspector, withheld_sites, roster, fits, explanations)
    pairs = (
        explanations or compute_explanations(graph, roster, inspector, withheld_sites, process_count)
    ).pairs
    fitted_pairs = {
        frozenset(item.names[:2]) for item in FittedEffects(fits, roster, withheld_sites).questions
    }
    pairs = [
        compress_explanation(explainer.explain_pair(pair.x, pair.y), is_complete=True)
        if {pair.x, pair.y} in fitted_pairs
        else pair
        for pair in pairs
    ]
    render_block = partial(_render_block, build_provenance(graph, shown_roster, publication))
    blocks = [
        pairs[start : start + _DOSSIERS_PER_BLOCK] for start in range(0, len(pairs), _DOSSIERS_PER_BLOCK)
    ]
    with ForkedMap(
        render_block, blocks, min(process_count, len(blocks) // _MIN_BLOCKS_PER_PROCESS)
    ) as rendering:
        view = build_graph_view(graph, shown_roster, publication)
        data = _ReportData(
            view=view,
            provenance_html=str(create_provenance_sections(view)),
            variables_html=_render_variables(roster, inspector, withheld_sites),
            abridgement_notice=_ABRIDGEMENT_NOTICE,
            separations=_list_separations(graph),
            dossier_blocks=rendering.collect_results(),
        )
    return render_app_page(
        "report",
        msgspec.json.encode(data),
        ["vendor/cytoscape.min.js"],
        append_population("fedcausal report", view),
    )


def _render_variables(roster: Roster, inspector: Inspector | None, withheld_sites: Collection[str]) -> str:
    if inspector is None or not is_recomputable(roster):
        return ""
    description = describe_variables(roster, inspector.source, withheld_sites, DescriptionRequest())
    return str(create_variable_table(description))


def _render_block(provenance: Provenance, pairs: Sequence[PublishedPair]) -> _DossierBlock:
    def read_entry(pair: PublishedPair) -> Explanation:
        entry = pair.read_explanation()
        return entry if pair.is_complete else replace(entry, notices=(*entry.notices, _ABRIDGEMENT_NOTICE))

    entries = list(map(read_entry, pairs))
    dossiers = [str(create_dossier(provenance, entry, None)) for entry in entries]
    return _DossierBlock(
        pairs=[(entry.x, entry.y) for entry in entries],
        content=compress_json(msgspec.json.encode(dossiers)),
        stabilities=[entry.stability for entry in entries if entry.stability],
    )


def _list_separations(graph: GraphDocument) -> list[tuple[int, int, list[int], float, bool]]:
    indices = {name: index for index, name in enumerate(graph.variables)}
    index_sets = {given: [indices[name] for name in given] for given in {s.given for s in graph.separated}}
    return [
        (indices[s.x], indices[s.y], index_sets[s.given], round_upper_bound(s.effect_upper), s.borderline)
        for s in graph.separated
    ]
