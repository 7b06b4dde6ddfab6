import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.channel import Channel, TaskAbortedError
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import UnavailableError


class ScriptedReplica:
    def __init__(self, connection):
        connection.settimeout(60)
        self._connection, self._reader = connection, connection.makefile("rb")

    def answer_call(self, is_aborted=False, values=()):
        sizes = messages.HEADER.unpack(self._reader.read(messages.HEADER.size))
        call, attachment = map(self._reader.read, sizes)
        self._connection.sendall(messages.encode_frame_head(messages.Reply(list(values), is_aborted), 0))
        return msgspec.msgpack.decode(call, type=messages.Call), attachment


@pytest.fixture
def peers():
    worker_socket, replica_socket = socket.socketpair()
    with ThreadPoolExecutor(1) as pool, worker_socket, replica_socket:
        yield Channel(worker_socket), ScriptedReplica(replica_socket), pool
        worker_socket.shutdown(socket.SHUT_RDWR)


def test_progress_and_requests_for_answers_follow_the_earlier_segments(peers):
    channel, replica, pool = peers
    segments = [bytes([index]) * 1_000_000 for index in range(3)]
    progress, request = messages.ShowProgress("skeleton", 1, 3, 0), messages.LocateAnswers([])
    for segment in segments:
        channel.commit_tests(segment)
    channel.post_progress(progress)
    reply = pool.submit(channel.call_replica, request)

    commits = [(messages.CommitTests(compute_digest(segment)), segment) for segment in segments]
    assert [replica.answer_call() for _ in range(5)] == [*commits, (progress, b""), (request, b"")]
    assert reply.result() == []


def test_refused_segment_aborts_its_task_and_no_other(peers):
    channel, replica, pool = peers
    channel.commit_tests(b"refused")
    channel.commit_tests(b"never sent")
    replica.answer_call(is_aborted=True)
    with pytest.raises(TaskAbortedError):
        channel.call_replica(messages.LocateAnswers([]))
    with pytest.raises(TaskAbortedError):
        channel.finish_task()

    channel.commit_tests(b"next task")
    finished = pool.submit(channel.finish_task)
    assert replica.answer_call()[1] == b"next task"
    finished.result()


def test_replica_is_asked_for_a_segment_only_if_its_file_is_not_intact(peers, tmp_path):
    channel, replica, pool = peers
    digest = compute_digest(b"content")
    path, request = tmp_path / digest, (messages.LocateSegments([digest]), b"")
    path.write_bytes(b"content")
    first_read = pool.submit(channel.read_segment, digest)
    assert replica.answer_call(values=[str(path)]) == request
    assert first_read.result() == pool.submit(channel.read_segment, digest).result(60) == b"content"

    path.write_bytes(b"damaged")
    unrepaired_read = pool.submit(channel.read_segment, digest)
    assert replica.answer_call(values=[str(path)]) == request
    with pytest.raises(UnavailableError, match="corrupt"):
        unrepaired_read.result()
