"""The endpoints for published graphs. Without a quorum, only the last official graph itself is served."""

import asyncio
from functools import partial
from itertools import islice

import msgspec
from msgspec.structs import replace
from starlette.responses import Response

from fedcausal.api import endpoints as api
from fedcausal.api import graph_parts
from fedcausal.coordinator.consent import conceal_graph, read_concealed_roster
from fedcausal.coordinator.http.explanation_routes import resolve_explained_graph
from fedcausal.coordinator.http.router import Consistency, Context, Priority, Router
from fedcausal.coordinator.workers import messages
from fedcausal.effects.fit_messages import EffectRequest
from fedcausal.effects.results import Effect
from fedcausal.evidence.description.results import Description, DescriptionRequest
from fedcausal.protocol.errors import NotFoundError, UnavailableError
from fedcausal.protocol.roster import Roster
from fedcausal.replication.interface import SegmentUnavailableError
from fedcausal.web import endpoints
from fedcausal.web.dossier import render_dossier_from_json
from fedcausal.web.evidence_sections import create_effect_groups
from fedcausal.web.variable_table import create_variable_table

router = Router()


@router.serve(api.GET_GRAPH, Consistency.PREFER_QUORUM)
async def get_graph(context: Context) -> bytes:
    is_local = not context.has_quorum and context.path["search_id"] == api.LATEST
    return await context.node.services.encode_published_graph(await resolve_graph(context), is_local)


@router.serve(graph_parts.LIST_EDGES, Consistency.QUORUM)
async def list_edges(context: Context) -> bytes:
    return await context.node.services.run_read_task(messages.ListEdges(await resolve_graph(context)))


@router.serve(graph_parts.LIST_SEPARATIONS, Consistency.QUORUM)
async def list_separations(context: Context, request: graph_parts.SeparationRequest) -> bytes:
    task = messages.ListSeparations(await resolve_graph(context), request)
    return await context.node.services.run_read_task(task)


@router.serve(api.GET_GRAPH_ROSTER, Consistency.PREFER_QUORUM)
async def get_graph_roster(context: Context) -> Roster:
    _require_search_id(context)
    graph = await resolve_graph(context)
    return await read_concealed_roster(context.node.store, graph.roster_version, graph.roster.withheld_sites)


@router.serve(endpoints.DESCRIBE_VARIABLES, Consistency.QUORUM)
async def describe_variables(context: Context, request: DescriptionRequest) -> bytes:
    return await context.node.services.run_read_task(
        messages.DescribeVariables(await resolve_graph(context), request)
    )


@router.serve(endpoints.GET_DESCRIPTION_HTML, Consistency.QUORUM)
async def get_description_html(context: Context, request: DescriptionRequest) -> Response:
    description = msgspec.json.decode(await describe_variables(context, request), type=Description)
    content = await asyncio.to_thread(create_variable_table, description)
    return Response(content, headers={"Cache-Control": "no-store"}, media_type="text/html")


@router.serve(endpoints.EXPLAIN_PAIR, Consistency.QUORUM, priority=Priority.INTERACTIVE)
async def explain_pair(context: Context, pair: api.PairRequest) -> bytes:
    return await context.node.services.explain_pair(await resolve_graph(context), pair.x, pair.y)


@router.serve(endpoints.FIND_ADJUSTMENT, Consistency.QUORUM)
async def find_adjustment(context: Context, request: endpoints.AdjustmentRequest) -> bytes:
    return await context.node.services.run_read_task(
        messages.FindAdjustment(await resolve_graph(context), request)
    )


@router.serve(endpoints.ESTIMATE_EFFECTS, Consistency.QUORUM)
async def estimate_effects(context: Context, request: EffectRequest) -> bytes:
    return await context.node.services.run_read_task(
        messages.EstimateEffects(await resolve_graph(context), request)
    )


@router.serve(endpoints.GET_EFFECTS_HTML, Consistency.QUORUM)
async def get_effects_html(context: Context, request: EffectRequest) -> Response:
    effects = msgspec.json.decode(await estimate_effects(context, request), type=list[Effect])
    content = await asyncio.to_thread(create_effect_groups, effects)
    return Response(content, headers={"Cache-Control": "no-store"}, media_type="text/html")


@router.serve(endpoints.GET_GRAPH_VIEW, Consistency.PREFER_QUORUM)
async def get_graph_view(context: Context) -> bytes:
    return await context.node.services.present_graph(
        messages.PresentGraph(await resolve_graph(context), "view")
    )


@router.serve(endpoints.GET_STABILITY, Consistency.QUORUM)
async def get_stability(context: Context) -> bytes:
    task = messages.PresentGraph(await resolve_graph(context), "stability")
    return await context.node.services.present_graph(task)


@router.serve(endpoints.GET_REPORT, Consistency.PREFER_QUORUM)
async def get_report(context: Context) -> Response:
    graph, _ = await resolve_explained_graph(context, resolve_graph)
    task = messages.PresentGraph(graph, "report")
    content = await context.node.services.present_graph(task)
    return Response(content, headers=build_download_headers("report.html"), media_type="text/html")


@router.serve(endpoints.GET_DOSSIER, Consistency.QUORUM)
async def get_dossier(context: Context, pair: api.PairRequest) -> Response:
    headers = build_download_headers("dossier.html")
    return Response(await _render_dossier(context, pair), headers=headers, media_type="text/html")


@router.serve(endpoints.GET_PANEL, Consistency.QUORUM, priority=Priority.INTERACTIVE)
async def get_panel(context: Context, pair: api.PairRequest) -> Response:
    headers = {"Cache-Control": "no-store"}
    return Response(await _render_dossier(context, pair), headers=headers, media_type="text/html")


async def _render_dossier(context: Context, pair: api.PairRequest) -> str:
    # Both parts must be of one graph, even if 'latest' changes between the two reads.
    context.path["search_id"] = (await resolve_graph(context)).search_id
    explanation, view = await explain_pair(context, pair), await get_graph_view(context)
    return await asyncio.to_thread(render_dossier_from_json, view, explanation)


@router.serve(endpoints.EXPORT_GRAPH, Consistency.PREFER_QUORUM)
async def export_graph(context: Context, request: endpoints.ExportRequest) -> bytes:
    _require_search_id(context)
    task = messages.ExportGraph(await resolve_graph(context), request)
    return await context.node.services.present_graph(task)


@router.serve(endpoints.COMPARE_GRAPHS, Consistency.QUORUM)
async def compare_graphs(context: Context, request: endpoints.DiffRequest) -> bytes:
    task = messages.CompareGraphs(await resolve_graph(context, request.base), await resolve_graph(context))
    return await context.node.services.present_graph(task)


def build_download_headers(file_name: str) -> dict[str, str]:
    return {"Content-Disposition": f'attachment; filename="{file_name}"', "Cache-Control": "no-store"}


def _require_search_id(context: Context) -> None:
    """For a response that has no place for `possibly_not_latest`."""
    if not context.has_quorum and context.path["search_id"] == api.LATEST:
        raise UnavailableError("this replica has no quorum, so it cannot tell which graph is the latest")


async def resolve_graph(context: Context, search_id: str | None = None) -> messages.GraphReference:
    context.check_search_id(search_id or "")
    graph = await _find_graph(context, search_id)
    if (search_id or context.path["search_id"]) == api.LATEST:
        context.audit.latest_search_id = graph.search_id
    if context.has_quorum:
        return await conceal_graph(context.node.store, graph)
    # A stale state could miss a steward's withdrawal of consent, so without a quorum no site has consented.
    site_names = context.state.get_roster(graph.roster_version).list_evidence_sites()
    return replace(graph, roster=replace(graph.roster, withheld_sites=site_names), fit_digests=())


async def _find_graph(context: Context, search_id: str | None) -> messages.GraphReference:
    build_reference = partial(
        context.node.services.build_graph_reference, possibly_not_latest=not context.has_quorum
    )
    search_id = search_id or context.path["search_id"]
    if search_id != api.LATEST and context.has_quorum:
        return build_reference(context.state.get_search(search_id))
    searches = list(islice(context.state.iterate_official_searches(), 1 if context.has_quorum else None))
    if not searches:
        raise NotFoundError("no official graph is published yet")
    await context.node.require_durable_graph()
    if context.has_quorum:
        return build_reference(searches[0])
    # A replica can be cut off between learning of a graph and receiving it.
    for search in searches:
        graph = build_reference(search)
        try:
            await context.node.store.read_graph(graph.digest, local_only=True)
        except SegmentUnavailableError:
            continue
        if search_id not in (api.LATEST, graph.search_id):
            raise UnavailableError(
                f"this replica has no quorum, so it serves only its last official graph, {graph.search_id!r}"
            )
        return graph
    raise UnavailableError("this replica has neither a quorum nor a copy of an official graph")
