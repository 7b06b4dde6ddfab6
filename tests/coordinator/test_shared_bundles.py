"""Downloads share a bundle's file, resume, and hold a bounded amount of a replica's disk."""

import asyncio
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import httpx
import pytest

from fedcausal.api import endpoints as api
from fedcausal.client import Client
from fedcausal.coordinator import server
from fedcausal.coordinator.storage import bundle_files, free_space
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.errors import UnavailableError
from testbed.coordinator_cluster import TIMEOUT, wait_until
from tests.coordinator import test_explanations

log, search_id, site = test_explanations.log, test_explanations.search_id, test_explanations.site


@pytest.fixture
def files(cluster):
    return cluster.nodes["replica-1"].bundle_files


def build_request(cluster, search_id, **headers):
    url = cluster.analyst.url + api.GET_EVIDENCE_BUNDLE.path.format(search_id=search_id)
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    headers["Authorization"] = f"Bearer {cluster.analyst.credential.token}"
    return cluster.http.build_request("GET", url, headers=headers)


def get_bundle(cluster, search_id, **headers):
    return cluster.http.send(build_request(cluster, search_id, **headers))


def test_simultaneous_downloads_share_one_file_until_it_is_idle(cluster, search_id, log, files, monkeypatch):
    with ThreadPoolExecutor(8) as executor:
        responses = list(executor.map(lambda _: get_bundle(cluster, search_id), range(8)))
    assert len({response.raise_for_status().content for response in responses}) == 1
    assert log.count_tasks(messages.WriteBundle, search_id) == 1
    held_files = list(files._files.values())
    monkeypatch.setattr(bundle_files, "_IDLE_TIMEOUT", 0)
    wait_until(lambda: all(file._file.closed for file in held_files))
    assert not list(cluster.nodes["replica-1"].export_directory.iterdir())


def test_download_resumes_only_with_the_tag_of_the_same_bytes(cluster, site, search_id):
    get_bundle(cluster, search_id)
    whole = get_bundle(cluster, search_id)
    tag, size = whole.headers["ETag"], len(whole.content)
    part = get_bundle(cluster, search_id, Range="bytes=100-", If_Range=tag)
    assert (part.status_code, part.content) == (206, whole.content[100:])
    assert part.headers["Content-Range"] == f"bytes 100-{size - 1}/{size}"
    for byte_range in (f"bytes={size}-", "bytes=-5", "bytes=1-2,4-", "bytes=" + "9" * 5000 + "-"):
        assert get_bundle(cluster, search_id, Range=byte_range, If_Range=tag).content == whole.content
    assert get_bundle(cluster, search_id, Range="bytes=100-").content == whole.content
    site.send_offer(allows_evidence_bundles=False)
    concealed = get_bundle(cluster, search_id, Range="bytes=100-", If_Range=tag)
    assert concealed.status_code == 200 and concealed.headers["ETag"] != tag
    assert b"answers/" in whole.content and b"answers/" not in concealed.content


def test_response_that_precedes_the_explanations_resumes_within_its_head(cluster, search_id, log):
    log.may_explain.clear()
    pending = cluster.http.send(build_request(cluster, search_id), stream=True)
    log.may_explain.set()
    content = pending.read()
    part = get_bundle(
        cluster, search_id, Range=f"bytes={len(content) - 1}-", If_Range=pending.headers["ETag"]
    )
    assert part.status_code == 206 and 1 < len(part.content) < len(content)
    assert content.endswith(part.content)


def test_failure_during_a_response_leaves_it_incomplete_and_logs_no_error(cluster, search_id, log):
    log.may_explain.clear()
    pending = cluster.http.send(build_request(cluster, search_id), stream=True)
    log.error = messages.WorkerCrashedError("had an internal error")
    log.may_explain.set()
    with pytest.raises(httpx.TransportError):
        pending.read()


@pytest.mark.parametrize("limit_name", ["MAX_FILE_COUNT", "MAX_REQUEST_COUNT"])
def test_download_past_a_limit_is_refused_until_another_ends(
    cluster, search_id, files, monkeypatch, limit_name
):
    cluster.wait_for_state(other_id := cluster.submit_search(max_depth=1), "published")
    wait_until(lambda: all(file.is_idle for file in files._files.values()))
    monkeypatch.setattr(bundle_files, "_IDLE_TIMEOUT", 0)
    wait_until(lambda: not files._files)
    monkeypatch.setattr(bundle_files, "_IDLE_TIMEOUT", TIMEOUT)
    monkeypatch.setattr(bundle_files, limit_name, 1)
    read_chunk, may_read = bundle_files.BundleFile.read_chunk, threading.Event()

    async def delay_chunk(file, start, stop):
        while not may_read.is_set():
            await asyncio.sleep(0.01)
        return await read_chunk(file, start, stop)

    monkeypatch.setattr(bundle_files.BundleFile, "read_chunk", delay_chunk)
    held = cluster.http.send(build_request(cluster, search_id), stream=True)
    refusal = cluster.http.send(build_request(cluster, other_id), stream=True)
    held.close()
    refusal.close()
    wait_until(lambda: all(file.is_idle for file in files._files.values()))
    may_read.set()
    assert (refusal.status_code, refusal.headers["Retry-After"]) == (503, "1")
    assert get_bundle(cluster, other_id).status_code == 200


def test_bundle_gives_up_the_space_that_the_log_needs(cluster, search_id, files, monkeypatch):
    expected, held_files = get_bundle(cluster, search_id).content, list(files._files.values())
    with monkeypatch.context() as patch:
        patch.setattr(free_space, "_MAX_RESERVE_BYTES", 1 << 62)
        patch.setattr(free_space, "_RESERVE_SHARE", 2)
        wait_until(lambda: all(file._file.closed for file in held_files))
        refusal = get_bundle(cluster, search_id)
    assert refusal.status_code == 503 and "reserved for the log" in refusal.text
    assert get_bundle(cluster, search_id).content == expected


def test_export_file_of_an_admin_leaves_a_part_of_the_reserve(tmp_path, monkeypatch):
    (path := tmp_path / "bundle").touch()
    monkeypatch.setattr(
        free_space, "measure_free_space", lambda fd: (300_000 - os.fstat(fd).st_size, 32 * 50_000)
    )
    with pytest.raises(UnavailableError), free_space.open_export_file(str(path), is_for_admin=True) as file:
        for _ in range(3):
            file.write(bytes(100_000))
    assert 100_000 < path.stat().st_size <= 250_000


def test_export_file_stops_growing_at_the_reserve(tmp_path, monkeypatch):
    (path := tmp_path / "bundle").touch()
    monkeypatch.setattr(free_space, "measure_free_space", lambda fd: (300_000 - os.fstat(fd).st_size, 50_000))
    with pytest.raises(UnavailableError, match="reserved"), free_space.open_export_file(str(path)) as file:
        for _ in range(3):
            file.write(bytes(100_000))
    assert 100_000 < path.stat().st_size <= 250_000


@pytest.mark.skipif(not hasattr(socket, "TCP_USER_TIMEOUT"), reason="needs Linux")
def test_connection_whose_client_stops_reading_is_closed(monkeypatch):
    monkeypatch.setattr(server, "_SEND_TIMEOUT", 1)
    with (
        server._open_listener("127.0.0.1", 0) as listener,
        socket.create_connection(listener.getsockname()),
        listener.accept()[0] as connection,
    ):
        connection.settimeout(TIMEOUT)
        # The socket's own timeout has another message.
        with pytest.raises(OSError, match="Connection timed out"):
            connection.sendall(bytes(64 << 20))


def test_client_resumes_an_interrupted_download(cluster, search_id, monkeypatch, tmp_path):
    expected, offsets = get_bundle(cluster, search_id).content, []
    read_chunk = bundle_files.BundleFile.read_chunk

    async def fail_third_chunk(file, start, stop):
        offsets.append(start)
        if len(offsets) == 3:
            raise UnavailableError("the leader failed")
        return await read_chunk(file, start, stop)

    monkeypatch.setattr(bundle_files, "_CHUNK_BYTES", len(expected) // 4)
    monkeypatch.setattr(bundle_files.BundleFile, "read_chunk", fail_third_chunk)
    with Client(cluster.analyst.credential) as client:
        client.download_evidence(path := tmp_path / "evidence.zip", search_id)
    assert path.read_bytes() == expected and list(tmp_path.iterdir()) == [path]
    assert offsets.count(0) == 1


@pytest.mark.parametrize(("default", "expected"), [(b"bbr\0", [b"reno"]), (b"cubic\0", [])])
def test_responses_use_a_congestion_control_that_yields_to_loss(monkeypatch, default, expected):
    listener = Mock(**{"getsockopt.return_value": default})
    monkeypatch.setattr(socket, "create_server", lambda *arguments, **options: listener)
    server._open_listener("127.0.0.1", 0)
    calls = (call.args for call in listener.setsockopt.call_args_list)
    assert [value for _, option, value in calls if option == socket.TCP_CONGESTION] == expected
