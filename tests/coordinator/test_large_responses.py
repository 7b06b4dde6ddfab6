"""A burst of large reads leaves the event loop to consensus between small steps."""

import asyncio
import gzip
import random

import httpx
import pytest
from starlette.requests import Request
from starlette.responses import Response

from fedcausal.api import endpoints as api
from fedcausal.coordinator.http import large_responses
from fedcausal.coordinator.http.bodies import read_body, stream_body
from fedcausal.coordinator.http.large_responses import CHUNK_BYTES, MAX_CHUNKS_PER_ITERATION, LargeResponses
from fedcausal.transport.credentials import create_client_context

BODY = random.Random(1).randbytes(5 * CHUNK_BYTES + 1)


@pytest.mark.parametrize("accepted", ["", "gzip, deflate", "gzip;q=0"])
def test_each_loop_iteration_sends_a_bounded_number_of_bytes(accepted):
    request = Request({"type": "http", "headers": [(b"accept-encoding", accepted.encode())]})
    responses, byte_counts = LargeResponses(), [0]

    async def read_response():
        response, content = await responses.convert_response(request, Response(BODY)), b""
        async for chunk in response.body_iterator:
            byte_counts[-1] += len(chunk)
            content += chunk
        assert int(response.headers["Content-Length"]) == len(content)
        assert ("Content-Encoding" in response.headers) == (accepted == "gzip, deflate")
        return gzip.decompress(content) if "Content-Encoding" in response.headers else content

    async def read_concurrently():
        # These clients stop reading, and must not keep the others waiting.
        stalled = [await responses.convert_response(request, Response(BODY)) for _ in range(20)]
        for response in stalled:
            await anext(response.body_iterator)
        reads = asyncio.gather(*(read_response() for _ in range(100)))
        while not reads.done():
            byte_counts.append(0)
            await asyncio.sleep(0)
        return await reads

    assert set(asyncio.run(read_concurrently())) == {BODY}
    assert max(byte_counts) <= MAX_CHUNKS_PER_ITERATION * CHUNK_BYTES


def test_each_loop_iteration_receives_a_bounded_number_of_large_chunks():
    slots, chunk_counts = asyncio.Semaphore(4), [0]

    def create_request(chunks, is_stalled=False):
        async def receive():
            if is_stalled and not chunks:
                await asyncio.Event().wait()
            return {"type": "http.request", "body": chunks.pop(0), "more_body": is_stalled or bool(chunks)}

        return Request({"type": "http", "headers": []}, receive)

    async def receive_body():
        async for chunk in stream_body(create_request([BODY, BODY]), 2 * len(BODY), slots):
            chunk_counts[-1] += chunk == BODY

    async def receive_concurrently():
        stalled = [
            asyncio.create_task(read_body(create_request([BODY], True), 1 << 30, slots)) for _ in range(9)
        ]
        uploads = asyncio.gather(*(receive_body() for _ in range(50)))
        while not uploads.done():
            chunk_counts.append(0)
            await asyncio.sleep(0)
        assert slots.locked() is False and not any(task.done() for task in stalled)

    asyncio.run(receive_concurrently())
    assert sum(chunk_counts) == 100 and max(chunk_counts) <= 4


def test_replica_streams_a_large_graph_compressed(cluster, create_site, monkeypatch):
    create_site().start()
    graph = cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    monkeypatch.setattr(large_responses, "CHUNK_BYTES", 100)
    credential = cluster.analyst.credential
    response = httpx.get(
        f"{credential.urls[0]}/v1/graphs/latest",
        headers={"Authorization": f"Bearer {credential.token}"},
        verify=create_client_context(credential.authority_pem),
        trust_env=False,
        timeout=60,
    )
    assert response.headers["Content-Encoding"] == "gzip"
    assert api.GET_GRAPH.decode_response(response).graph == graph
    assert api.GET_GRAPH.call(cluster.analyst, search_id=api.LATEST).graph == graph


@pytest.mark.parametrize(("accepted", "is_compressed"), [("gzip", True), ("identity", False)])
def test_round_query_is_compressed_for_a_site_that_accepts_gzip(accepted, is_compressed):
    request, body = (
        Request({"type": "http", "headers": [(b"accept-encoding", accepted.encode())]}),
        bytes(10**5),
    )
    response = asyncio.run(large_responses.compress_site_response(request, Response(body)))
    assert int(response.headers["Content-Length"]) == len(response.body)
    assert ("Content-Encoding" in response.headers) == is_compressed
    assert (gzip.decompress(response.body) if is_compressed else response.body) == body
