"""Makes a download wait until the leader has stored the graph's explanations, and computes parts of them."""

import math
from collections.abc import Awaitable, Callable

import httpx
from msgspec.structs import replace
from starlette.responses import Response

from fedcausal.api.explanations import (
    EXPLAIN_PART,
    REQUEST_EXPLANATIONS,
    ExplanationPartRequest,
    ExplanationsRequest,
    ExplanationsStatus,
)
from fedcausal.coordinator.consent import conceal_graph
from fedcausal.coordinator.explanation_parts import compute_input_digest
from fedcausal.coordinator.explanations import find_readable_digest
from fedcausal.coordinator.http.authentication import UnauthenticatedError
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.workers.messages import ExplainPart, GraphReference
from fedcausal.evidence.releases import is_recomputable
from fedcausal.protocol.errors import UnavailableError

router = Router()

# The leader responds after this many seconds at the latest, and the follower asks again.
_POLL_TIMEOUT = 1.0
_RESPONSE_TIMEOUT = 6.0


@router.serve(REQUEST_EXPLANATIONS, Consistency.LOCAL, is_routine=True)
async def request_explanations(context: Context, request: ExplanationsRequest) -> ExplanationsStatus:
    writer = _select_study_for_member(context, request.study_name).get_leader().explanation_writer
    return ExplanationsStatus(await writer.wait_for_explanations(request.search_id, _POLL_TIMEOUT))


@router.serve(EXPLAIN_PART, Consistency.LOCAL, is_routine=True)
async def explain_part(context: Context, request: ExplanationPartRequest) -> Response:
    node = _select_study_for_member(context, request.study_name)
    await context.confirm_quorum()
    search = node.store.state.get_search(request.search_id)
    graph = await conceal_graph(node.store, node.services.build_graph_reference(search, False))
    if compute_input_digest(graph) != request.input_digest:
        raise UnavailableError("this replica has another release, graph or consent than input_digest")
    content = await node.services.run_export_task(ExplainPart(graph, request.part_index, request.part_count))
    return Response(content, media_type="application/octet-stream")


def _select_study_for_member(context: Context, study_name: str) -> Node:
    if not context.node.replica_proofs.is_from_member(context.headers):
        raise UnauthenticatedError("the request is not signed by a member of the cluster")
    # It raises NotFoundError for an unknown study.
    context.node.store.cluster_state.select_study(study_name)
    return context.node.select_study(study_name)


async def resolve_explained_graph(
    context: Context,
    resolve_graph: Callable[[Context], Awaitable[GraphReference]],
    max_poll_count: float = math.inf,
) -> tuple[GraphReference, bool]:
    """Return the graph with its `explanations_digest`, and whether the leader is still computing them.

    The digest is also empty for a graph of an earlier release that has none under the current consent.
    """
    node, graph, poll_count = context.node, await resolve_graph(context), 0
    if not context.has_quorum:
        return graph, False
    # The wait must not switch to another graph if 'latest' changes.
    context.path["search_id"] = graph.search_id
    is_available = is_recomputable(await node.store.read_roster(graph.roster_version))
    while not (digest := await find_readable_digest(node.store, graph)) and is_available:
        if (poll_count := poll_count + 1) > max_poll_count:
            return graph, True
        is_available = await _ask_leader(node, graph.search_id)
        await context.confirm_quorum()
        # A steward may have withheld the evidence meanwhile.
        graph = await resolve_graph(context)
    return replace(graph, explanations_digest=digest), False


async def _ask_leader(node: Node, search_id: str) -> bool:
    leader_id, url = node.store.log.get_leadership().leader_id, node.get_leader_url()
    if not leader_id or not url:
        await node.wait_for_takeover()
        return await node.get_leader().explanation_writer.wait_for_explanations(search_id, _POLL_TIMEOUT)
    try:
        response = await node.peer_client.get(
            url + REQUEST_EXPLANATIONS.path,
            params={"study_name": node.store.study_name, "search_id": search_id},
            headers=node.replica_proofs.build_headers(leader_id),
            timeout=_RESPONSE_TIMEOUT,
        )
        return REQUEST_EXPLANATIONS.decode_response(response.raise_for_status()).is_available
    except httpx.HTTPError as error:
        raise UnavailableError(
            f"the leader did not store the graph's explanations: {type(error).__name__}"
        ) from error
