"""The endpoints for a graph's evidence bundle and its verifier."""

import math
import re
from collections.abc import AsyncIterator

import msgspec
from msgspec.structs import replace
from starlette.responses import Response, StreamingResponse

from fedcausal.api import endpoints as api
from fedcausal.coordinator.explanations import conceals_further_sites
from fedcausal.coordinator.http.explanation_routes import resolve_explained_graph
from fedcausal.coordinator.http.graph_routes import build_download_headers, resolve_graph
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.storage.bundle_files import BundleFile
from fedcausal.coordinator.workers import messages
from fedcausal.evidence.bundle.archive import (
    FIRST_SIGNED_TEST_CODE_VERSION,
    CohortKey,
    Signing,
    UnfinishedBundle,
)
from fedcausal.protocol.errors import NotFoundError, UnavailableError
from fedcausal.protocol.plans import collect_cohorts

router = Router()

# Any other range is ignored.
_RANGE_PATTERN = re.compile(r"bytes=([0-9]{1,18})-")


@router.serve(api.GET_EVIDENCE_BUNDLE, Consistency.QUORUM)
async def get_evidence_bundle(context: Context) -> Response:
    """If the explanations take long, the members before them are sent meanwhile.

    The ETag is made of the digests of the file's head and tail, so a download can resume on any replica.
    A response that starts before the tail exists has only the head's, and resumes only within the head.
    """
    requested_range = _RANGE_PATTERN.fullmatch(context.headers.get("Range", ""))
    # A partial response states the file's size.
    max_poll_count = math.inf if requested_range else 1
    graph, is_pending = await resolve_explained_graph(context, resolve_graph, max_poll_count)
    if conceals_further_sites(context.node.store, graph):
        graph = replace(graph, explanations_digest="")
    await context.node.require_current_bundle_key()
    signing, read_segment = await _build_signing(context, graph), context.node.store.log.read_segment
    file = await _hold_bundle(context, graph, signing, None if is_pending else graph.explanations_digest)
    head_tag, start = f'"{file.head_digest}"', 0
    headers = build_download_headers("evidence.zip") | {"Accept-Ranges": "bytes", "ETag": head_tag}

    async def iterate_pending_chunks() -> AsyncIterator[bytes]:
        async for chunk in _read_chunks(file, 0, file.head.byte_count):
            yield chunk
        explained, _ = await resolve_explained_graph(context, resolve_graph)
        if explained.roster.withheld_sites != graph.roster.withheld_sites:
            raise UnavailableError("a steward's consent changed during the download")
        await file.finish(explained.explanations_digest, read_segment, signing)
        async for chunk in _read_chunks(file, file.head.byte_count, file.byte_count):
            yield chunk

    if is_pending:
        return StreamingResponse(iterate_pending_chunks(), headers=headers, media_type="application/zip")
    await file.finish(graph.explanations_digest, read_segment, signing)
    headers["ETag"] = f'"{file.head_digest}-{file.tail_digest}"'
    if requested_range:
        offset, tag = int(requested_range[1]), context.headers.get("If-Range")
        if tag == head_tag:
            start = min(offset, file.head.byte_count)
        elif tag == headers["ETag"] and offset < file.byte_count:
            start = offset
    if start:
        headers["Content-Range"] = f"bytes {start}-{file.byte_count - 1}/{file.byte_count}"
    headers["Content-Length"] = str(file.byte_count - start)
    chunks = _read_chunks(file, start, file.byte_count)
    return StreamingResponse(chunks, 206 if start else 200, headers, "application/zip")


@router.serve(api.GET_VERIFIER_FILE, Consistency.QUORUM)
async def get_verifier_file(context: Context) -> Response:
    graph, name = await resolve_graph(context), context.path["file_name"]
    if (digest := dict(graph.verifier).get(name)) is None:
        raise NotFoundError(f"the verifier of search {graph.search_id!r} has no file {name!r}")
    content = await context.node.store.log.read_segment(digest)
    return Response(content, headers=build_download_headers(name), media_type="application/octet-stream")


async def compute_member_digests(context: Context, graph: messages.GraphReference) -> dict[str, str]:
    """Return the digest of each member of the graph's bundle, except for the explanations.

    It uses no file, so that a deletion needs neither disk space nor a slot that downloads hold.
    """
    task = await _build_task(context, graph, await _build_signing(context, graph))
    return msgspec.json.decode(await context.node.services.run_export_task(task), type=dict[str, str])


async def _build_signing(context: Context, graph: messages.GraphReference) -> Signing | None:
    roster, key = await context.node.store.read_roster(graph.roster_version), context.state.bundle_key
    is_signed = roster.test_code_version >= FIRST_SIGNED_TEST_CODE_VERSION
    return Signing(key, graph.search_id, graph.published_at) if key and is_signed else None


async def _build_task(
    context: Context, graph: messages.GraphReference, signing: Signing | None
) -> messages.WriteBundle:
    keys, withheld_sites, answer_segments = [], list(graph.roster.withheld_sites), []
    for name, cohort_id in collect_cohorts(await context.node.store.read_roster(graph.roster_version)):
        cohort = context.state.sites[name].cohorts[cohort_id]
        keys.append(CohortKey(name, cohort_id, cohort.public_key, cohort.signature if signing else b""))
        if name not in withheld_sites:
            answer_segments += cohort.answer_segments
    is_for_admin = context.has_role("admin")
    return messages.WriteBundle(graph, keys, withheld_sites, answer_segments, "", signing, is_for_admin)


async def _hold_bundle(
    context: Context, graph: messages.GraphReference, signing: Signing | None, explanations_digest: str | None
) -> BundleFile:
    task = await _build_task(context, graph, signing)

    async def write_head(path: str) -> UnfinishedBundle:
        result = await context.node.services.run_export_task(replace(task, output_path=path))
        return msgspec.json.decode(result, type=UnfinishedBundle)

    # The reference has the consent and the fits. A signed bundle omits the answers that its graph does not
    # rest on, so those of a running search do not cause another copy.
    inputs = replace(graph, explanations_digest=""), task.keys, signing or task.answer_segments
    key = context.node.store.study_name, msgspec.msgpack.encode(inputs)
    return await context.node.bundle_files.hold_file(key, write_head, explanations_digest, task.is_for_admin)


async def _read_chunks(file: BundleFile, start: int, stop: int) -> AsyncIterator[bytes]:
    while start < stop:
        chunk = await file.read_chunk(start, stop)
        start += len(chunk)
        yield chunk
