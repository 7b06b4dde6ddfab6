"""The endpoints for a graph's evidence bundle and its verifier."""

import asyncio
import os
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import IO

import msgspec
from starlette.responses import Response, StreamingResponse

from fedcausal.api import endpoints as api
from fedcausal.coordinator.http.explanation_routes import resolve_explained_graph
from fedcausal.coordinator.http.graph_routes import build_download_headers, resolve_graph
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.workers import messages
from fedcausal.evidence.bundle.archive import (
    FIRST_SIGNED_TEST_CODE_VERSION,
    CohortKey,
    Signing,
    UnfinishedBundle,
    finish_bundle,
)
from fedcausal.protocol.errors import NotFoundError, UnavailableError
from fedcausal.protocol.plans import collect_cohorts

router = Router()

_CHUNK_BYTES = 1 << 20


@router.serve(api.GET_EVIDENCE_BUNDLE, Consistency.QUORUM)
async def get_evidence_bundle(context: Context) -> Response:
    """If the explanations take long, the members before them are sent meanwhile."""
    graph, is_pending = await resolve_explained_graph(context, resolve_graph, max_poll_count=1)
    await context.node.require_current_bundle_key()
    signing = await _build_signing(context, graph)
    async with _start_bundle(context, graph, signing) as (output, bundle):
        # The file is unlinked now and freed when the response ends, however it ends.
        file = os.fdopen(os.dup(output.fileno()), "r+b")

    async def finish_file(explained: messages.GraphReference) -> None:
        digest = explained.explanations_digest
        explanations = await context.node.store.log.read_segment(digest) if digest else b""
        await asyncio.to_thread(finish_bundle, file, bundle, explanations, signing)

    async def iterate_chunks() -> AsyncIterator[bytes]:
        with file:
            async for chunk in _read_chunks(file, 0, bundle.byte_count):
                yield chunk
            if is_pending:
                explained, _ = await resolve_explained_graph(context, resolve_graph)
                # The client sees an incomplete response, and asks again.
                if explained.roster.withheld_sites != graph.roster.withheld_sites:
                    raise UnavailableError("a steward's consent changed during the download")
                await finish_file(explained)
            async for chunk in _read_chunks(file, bundle.byte_count, os.fstat(file.fileno()).st_size):
                yield chunk

    headers = build_download_headers("evidence.zip")
    if not is_pending:
        await finish_file(graph)
        headers["Content-Length"] = str(os.fstat(file.fileno()).st_size)
    return StreamingResponse(iterate_chunks(), headers=headers, media_type="application/zip")


@router.serve(api.GET_VERIFIER_FILE, Consistency.QUORUM)
async def get_verifier_file(context: Context) -> Response:
    graph, name = await resolve_graph(context), context.path["file_name"]
    if (digest := dict(graph.verifier).get(name)) is None:
        raise NotFoundError(f"the verifier of search {graph.search_id!r} has no file {name!r}")
    content = await context.node.store.log.read_segment(digest)
    return Response(content, headers=build_download_headers(name), media_type="application/octet-stream")


async def compute_member_digests(context: Context, graph: messages.GraphReference) -> dict[str, str]:
    """Return the digest of each member of the graph's bundle, except for the explanations."""
    async with _start_bundle(context, graph, await _build_signing(context, graph)) as (_, bundle):
        return bundle.manifest.digests


async def _build_signing(context: Context, graph: messages.GraphReference) -> Signing | None:
    roster, key = await context.node.store.read_roster(graph.roster_version), context.state.bundle_key
    is_signed = roster.test_code_version >= FIRST_SIGNED_TEST_CODE_VERSION
    return Signing(key, graph.search_id, graph.published_at) if key and is_signed else None


@asynccontextmanager
async def _start_bundle(
    context: Context, graph: messages.GraphReference, signing: Signing | None
) -> AsyncIterator[tuple[IO[bytes], UnfinishedBundle]]:
    keys, withheld_sites, answer_segments = [], list(graph.roster.withheld_sites), []
    for name, cohort_id in collect_cohorts(await context.node.store.read_roster(graph.roster_version)):
        cohort = context.state.sites[name].cohorts[cohort_id]
        keys.append(CohortKey(name, cohort_id, cohort.public_key, cohort.signature if signing else b""))
        if name not in withheld_sites:
            answer_segments += cohort.answer_segments
    context.node.export_directory.mkdir(exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=context.node.export_directory) as output:
        task = messages.WriteBundle(graph, keys, withheld_sites, answer_segments, output.name, signing)
        result = await context.node.services.run_export_task(task)
        yield output, msgspec.json.decode(result, type=UnfinishedBundle)


async def _read_chunks(file: IO[bytes], start: int, stop: int) -> AsyncIterator[bytes]:
    for offset in range(start, stop, _CHUNK_BYTES):
        yield await asyncio.to_thread(os.pread, file.fileno(), min(_CHUNK_BYTES, stop - offset), offset)
