"""A worker's connection to its replica, and the segments and answers that it reads through it."""

import os
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

from fedcausal.coordinator.storage.answer_segments import decode_answer_bodies
from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.messages import HEADER, Call, InvalidAnswerError, Message, Reply, Task
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import Arrays, compute_digest, decode_arrays
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.protocol.plans import RoundContent, decode_round_content
from fedcausal.protocol.queries import compute_query_id
from fedcausal.protocol.roster import TEST_CODE_VERSION, PlanRound, Roster
from fedcausal.queries.registry import check_answer

_DECODER: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(Task | Reply)
_PROGRESS_INTERVAL = 0.1

# Of the answers of one call of `get_answers`.
_MAX_KEPT_BYTE_COUNT = 200 << 20


class TaskAbortedError(Exception):
    """The replica ended the task and holds the cause."""


class Channel:
    """The replica receives calls in the order in which they were made or posted."""

    def __init__(self, connection: socket.socket) -> None:
        self._socket, self._process_id = connection, os.getpid()
        self._reader = connection.makefile("rb")
        self._lock = threading.Lock()
        self._sender = ThreadPoolExecutor(1, "channel")
        self._last_posted: Future[None] | None = None
        # The first failure of a posted call in this task. No later call is sent.
        self._posting_error: Exception | None = None
        # In this task.
        self.has_committed_tests = False
        self._progress_phase, self._next_progress_time = "", 0.0
        # The replica's files are named by their digests. Its first reply shows where they are.
        self._segment_directory: Path | None = None

    def replace_connection(self, connection: socket.socket) -> int:
        """In a forked child, between two tasks. Return the connection's new descriptor."""
        self._process_id, self._sender = os.getpid(), ThreadPoolExecutor(1, "channel")
        return os.dup2(connection.fileno(), self._socket.fileno())

    def send_message(self, message: Message, attachment: bytes = b"") -> None:
        self._socket.sendall(messages.encode_frame_head(message, len(attachment)))
        if attachment:
            self._socket.sendall(attachment)

    def receive_message(self) -> Any:
        header = self._reader.read(HEADER.size)
        if len(header) < HEADER.size:
            raise EOFError
        return _DECODER.decode(self._reader.read(HEADER.unpack(header)[0]))

    def call_replica(self, call: Call) -> list[str]:
        self._wait_for_posted_calls()
        self._raise_posting_error()
        return self._exchange_call(call, b"")

    def post_progress(self, call: messages.ShowProgress) -> None:
        """Skip a report that soon follows another of the same phase. Each one interrupts the search."""
        if call.phase != self._progress_phase or time.monotonic() > self._next_progress_time:
            self._progress_phase, self._next_progress_time = call.phase, time.monotonic() + _PROGRESS_INTERVAL
            self._post_call(lambda: call, b"")

    def commit_tests(self, segment: bytes) -> None:
        """Return at once. Another thread hashes and sends the segment while the search goes on."""
        self.has_committed_tests = True
        self._post_call(lambda: messages.CommitTests(compute_digest(segment)), segment)

    def finish_task(self) -> None:
        """Wait until the replica has every posted call, or raise the first failure among them."""
        self._wait_for_posted_calls()
        try:
            self._raise_posting_error()
        finally:
            self._posting_error, self._progress_phase, self.has_committed_tests = None, "", False

    def _post_call(self, create_call: Callable[[], Call], attachment: bytes) -> None:
        self._raise_posting_error()
        self._last_posted = self._sender.submit(self._send_posted_call, create_call, attachment)

    def _send_posted_call(self, create_call: Callable[[], Call], attachment: bytes) -> None:
        if self._posting_error is None:
            try:
                self._exchange_call(create_call(), attachment)
            except Exception as error:
                self._posting_error = error

    def _wait_for_posted_calls(self) -> None:
        if self._last_posted is not None:
            self._last_posted.result()

    def _raise_posting_error(self) -> None:
        if self._posting_error is not None:
            raise self._posting_error

    def _exchange_call(self, call: Call, attachment: bytes) -> list[str]:
        if os.getpid() != self._process_id:
            raise RuntimeError("a forked process must not use the connection of its worker")
        with self._lock:
            self.send_message(call, attachment)
            reply: Reply = self.receive_message()
        if reply.is_aborted:
            raise TaskAbortedError
        return reply.values

    def read_segments(self, digests: Iterable[str]) -> Iterator[bytes]:
        """The content is copied and checked here, so later damage to the file cannot reach a result."""
        digests = list(digests)
        located_count = 0
        for index, digest in enumerate(digests):
            content = self._read_intact_segment(digest)
            if content is None and index >= located_count:
                # The replica fetches from its peers each segment that it lacks or finds damaged.
                paths = self.call_replica(messages.LocateSegments(digests[index:]))
                self._segment_directory, located_count = Path(paths[0]).parent, len(digests)
                content = self._read_intact_segment(digest)
            if content is None:
                raise UnavailableError(f"segment {digest} is corrupt or unreadable")
            yield content

    def _read_intact_segment(self, digest: str) -> bytes | None:
        if self._segment_directory is None:
            return None
        try:
            content = (self._segment_directory / digest).read_bytes()
        except OSError:
            return None
        return content if compute_digest(content) == digest else None

    def read_segment(self, digest: str) -> bytes:
        return next(self.read_segments([digest]))


def check_test_code_version(roster: Roster) -> None:
    if roster.test_code_version != TEST_CODE_VERSION:
        raise InputError(
            f"roster {roster.version} has test code version {roster.test_code_version}, and this release "
            f"computes version {TEST_CODE_VERSION}; only its stored tests can be read. Run a new search"
        )


class ReplicaAnswerSource:
    """Implements AnswerSource and PlanSource for one roster, from stored segments."""

    def __init__(self, channel: Channel, roster: Roster) -> None:
        self._channel = channel
        self._roster, self._dictionary = roster, roster.dictionary
        self._cohorts = {
            (site.name, cohort.cohort_id): cohort for site in roster.sites for cohort in site.cohorts
        }
        # (site, cohort id, query id) to the body of the earliest answer.
        self._answers: dict[tuple[str, str, str], bytes] = {}
        # By digest.
        self._contents: dict[str, RoundContent] = {}

    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        check_test_code_version(self._roster)
        # The keys of a round share one query, whose hash would take as long as its id.
        queries = {id(key.query): key.query for key in keys}
        query_ids = {identity: compute_query_id(query) for identity, query in queries.items()}
        names = [(key.site, key.cohort_id, query_ids[id(key.query)]) for key in keys]
        missing: dict[tuple[str, str], list[str]] = defaultdict(list)
        for name in names:
            if name not in self._answers:
                missing[name[:2]].append(name[2])
        if missing:
            self._load_answers(
                [messages.CohortQueries(*cohort, own_ids) for cohort, own_ids in missing.items()]
            )
        answers = [
            self._decode_answer(key, self._answers[name]) for key, name in zip(keys, names, strict=True)
        ]
        if sum(len(self._answers[name]) for name in names) > _MAX_KEPT_BYTE_COUNT:
            # The engine converts such answers once. A later call reads their segments again.
            for name in names:
                self._answers.pop(name, None)
        return answers

    def get_round_content(self, plan_round: PlanRound) -> RoundContent:
        if plan_round.content_digest not in self._contents:
            encoded = self._channel.read_segment(plan_round.content_digest)
            self._contents[plan_round.content_digest] = decode_round_content(encoded)
        return self._contents[plan_round.content_digest]

    def _load_answers(self, cohorts: list[messages.CohortQueries]) -> None:
        for content in self._channel.read_segments(
            self._channel.call_replica(messages.LocateAnswers(cohorts))
        ):
            for query_id, answer in decode_answer_bodies(content).items():
                self._answers.setdefault((answer.key.site, answer.key.cohort_id, query_id), answer.body)

    def _decode_answer(self, key: AnswerKey, body: bytes) -> Arrays:
        try:
            arrays = decode_arrays(body)
            check_answer(self._cohorts[key.site, key.cohort_id], self._dictionary, key.query, arrays)
        except InputError as error:
            raise InvalidAnswerError(str(error)[:1000], key.site, key.cohort_id) from error
        return arrays
