"""The history of a run: append-only event files, one for each process, and their merged form."""

import hashlib
import itertools
import os
import secrets
import subprocess
import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from time import time as get_true_time
from typing import Literal
from urllib.parse import parse_qs

import httpx
import msgspec

HISTORY_FORMAT_VERSION = 2
_SUFFIX = ".events"
_LENGTH_BYTES = 4


class _Event(msgspec.Struct, tag=True, array_like=True, frozen=True):
    pass


class Header(_Event, frozen=True):
    format_version: int


class Body(_Event, frozen=True):
    """Each distinct body is stored once in a file."""

    body_id: int
    content: bytes


class Request(_Event, frozen=True):
    request_id: int
    time: float
    actor: str
    method: str
    url: str
    body_id: int


class Response(_Event, frozen=True):
    request_id: int
    time: float
    # 0 for a transport error, whose description is then the body.
    status: int
    body_id: int


class Heartbeat(_Event, frozen=True):
    """Shows that a replica's process is neither dead nor paused."""

    time: float
    node: str
    process_id: str


class Fault(_Event, frozen=True):
    time: float
    kind: str
    node: str
    downtime: float = 0.0
    was_leader: bool = False
    detail: str = ""


ConditionKind = Literal[
    "full_disk",
    "slow_disk",
    "hung_disk",
    "delayed_link",
    "capped_link",
    "partition",
    "clock_jump",
    "stopped_workers",
    # The site's directory says so; and the coordinator has also confirmed it.
    "withdrawn",
    "confirmed_withdrawal",
    # Every replica's clock is past the next time of the schedule that `node` names.
    "schedule_due",
    # The site's clock is 14 days past its last addition, and it has had time to say so.
    "records_due",
    # Every replica has been killed, and all but `node` have been started again.
    "full_restart",
    # From the start of a backup until the cluster was restored from it.
    "rolled_back",
    # From the start of replicas that lack confirmed writes until the operator begins to repair that.
    "lost_writes",
    # The replica was asked to remove all others by force. They are healthy, and have elected a leader.
    "minority_override",
]


class Condition(_Event, frozen=True):
    """An interval throughout which a fault or a state held."""

    kind: ConditionKind
    node: str
    start: float
    end: float
    # The cluster was healthy at the start, and had no other fault.
    is_isolated: bool = False


class Report(_Event, frozen=True):
    """What the operator saw, other than in a recorded exchange."""

    kind: Literal[
        # The output of `cluster status`: during faults, and once all nodes are back.
        "cluster_status",
        "final_status",
        # The live segments that the replica lacked when it voted.
        "absent_segments",
        # The archive has had a bundle of the search `node` since `start`.
        "archived_copy",
        # `remove-replica --force` confirmed the removal of `node`.
        "forced_removal",
        # The export whose file name is `content` was added to the site `node`.
        "addition",
        # The site `node` may release these cohorts. `content` maps each id to its files' content digests.
        "manifest",
        # The site `node` has frozen its export for the next year.
        "next_export",
        # A site's directory was copied for the clone `node`.
        "directory_copy",
        # The coordinator has the decisions of the steward of `node`, which `content` gives as JSON.
        "decisions",
        # The output of `cluster status` after a rollback, and that of `cluster accept-rollback`.
        "rollback_status",
        "rollback_acceptance",
        # The operation `node` ran beside faults of the object store.
        "store_operation",
        # Every member was asked for every bundle. `content` is a `BundleAudit` as JSON.
        "bundle_audit",
    ]
    node: str
    start: float
    end: float
    content: str


Event = Header | Body | Request | Response | Heartbeat | Fault | Condition | Report


class Recorder:
    """Thread-safe. Writes are unbuffered, so a killed process loses no event. Clock jumps do not apply."""

    def __init__(self, directory: Path, name: str, is_relayed: bool = False) -> None:
        """With `is_relayed`, another process writes the file, so that this one may have a full disk."""
        directory.mkdir(parents=True, exist_ok=True)
        self.process_id = secrets.token_hex(6)
        path = directory / f"{name}-{self.process_id}{_SUFFIX}"
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        if is_relayed:
            self._descriptor = _start_relay(self._descriptor)
        # Replicas that this process is cut off from. Requests to them are neither sent nor recorded.
        self.unreachable_urls: set[str] = set()
        self._lock = threading.RLock()
        self._request_ids = itertools.count()
        self._body_ids: dict[bytes, int] = {}
        self.record_event(Header(HISTORY_FORMAT_VERSION))

    def close(self) -> None:
        os.close(self._descriptor)

    def record_event(self, event: Event) -> None:
        content = msgspec.msgpack.encode(event)
        remainder = memoryview(len(content).to_bytes(_LENGTH_BYTES) + content)
        with self._lock:
            while remainder:
                remainder = remainder[os.write(self._descriptor, remainder) :]

    def record_exchange(
        self, actor: str, request: httpx.Request, send_request: Callable[[httpx.Request], httpx.Response]
    ) -> httpx.Response:
        """Record the request before it is sent, and the response before the caller can act on it."""
        request_id, body_id = next(self._request_ids), self._record_body(request.read())
        self.record_event(
            Request(request_id, get_true_time(), actor, request.method, str(request.url), body_id)
        )
        try:
            response = send_request(request)
            content = response.read()
        except httpx.TransportError as error:
            self.record_event(
                Response(request_id, get_true_time(), 0, self._record_body(repr(error).encode()))
            )
            raise
        self.record_event(
            Response(request_id, get_true_time(), response.status_code, self._record_body(content))
        )
        return response

    def _record_body(self, content: bytes) -> int:
        digest = hashlib.sha256(content).digest()
        with self._lock:
            if digest not in self._body_ids:
                self._body_ids[digest] = len(self._body_ids)
                self.record_event(Body(self._body_ids[digest], content))
            return self._body_ids[digest]


def _start_relay(file_descriptor: int) -> int:
    """Return a pipe to the file. The relay is no child and in another session, so no fault hits it."""
    read_descriptor, write_descriptor = os.pipe()
    command = ["sh", "-c", "exec 3<&0; cat <&3 &"]
    subprocess.run(command, stdin=read_descriptor, stdout=file_descriptor, start_new_session=True, check=True)
    os.close(read_descriptor)
    os.close(file_descriptor)
    return write_descriptor


@dataclass
class Exchange:
    """One attempt on one replica. Without a response, `end` is infinite and `status` is 0."""

    actor: str
    method: str
    replica_url: str
    path: str
    query: str
    request: bytes
    start: float
    end: float = float("inf")
    status: int = 0
    response: bytes = b""
    # The recording process. It tells a site from its clone, which is the same actor.
    node: str = ""
    # `request` is a chunk that does not complete its body.
    is_partial: bool = False

    @property
    def is_success(self) -> bool:
        return 200 <= self.status < 300 and self.status != HTTPStatus.ACCEPTED

    def __str__(self) -> str:
        target = f"{self.method} {self.replica_url}{self.path}"
        return f"[{self.actor} {target} from {self.start:.3f} to {self.end:.3f}: status {self.status}]"


@dataclass
class History:
    """Each list is in ascending order of (start) time."""

    exchanges: list[Exchange] = field(default_factory=list)
    heartbeats: list[Heartbeat] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    conditions: list[Condition] = field(default_factory=list)
    reports: list[Report] = field(default_factory=list)


def read_history(*directories: Path) -> History:
    """Merge the event files under `directories`. Of several copies of one file, the longest is read."""
    paths = [path for directory in directories for path in directory.rglob(f"*{_SUFFIX}")]
    history = History()
    for path in {path.name: path for path in sorted(paths, key=lambda path: path.stat().st_size)}.values():
        _merge_file(history, path)
    history.exchanges.sort(key=lambda exchange: exchange.start)
    history.heartbeats.sort(key=lambda heartbeat: heartbeat.time)
    history.faults.sort(key=lambda fault: fault.time)
    history.conditions.sort(key=lambda condition: condition.start)
    history.reports.sort(key=lambda report: report.start)
    return history


def _merge_file(history: History, path: Path) -> None:
    bodies: dict[int, bytes] = {}
    exchanges: dict[int, Exchange] = {}
    for event in _read_events(path):
        match event:
            case Header(version) if version != HISTORY_FORMAT_VERSION:
                raise ValueError(f"{path} has history format version {version}, not {HISTORY_FORMAT_VERSION}")
            case Body(body_id, content):
                bodies[body_id] = content
            case Request(request_id, start, actor, method, url, body_id):
                location, _, query = url.partition("?")
                authority, _, resource = location.removeprefix("https://").partition("/")
                exchanges[request_id] = Exchange(
                    actor, method, f"https://{authority}", f"/{resource}", query, bodies[body_id], start
                )
                exchanges[request_id].node = path.name.rpartition("-")[0]
            case Response(request_id, end, status, body_id):
                exchange = exchanges[request_id]
                exchange.end, exchange.status, exchange.response = end, status, bodies[body_id]
            case Heartbeat():
                history.heartbeats.append(event)
            case Fault():
                history.faults.append(event)
            case Condition():
                history.conditions.append(event)
            case Report():
                history.reports.append(event)
    _join_chunks(exchanges.values())
    history.exchanges += exchanges.values()


def _join_chunks(exchanges: Iterable[Exchange]) -> None:
    """Give each chunk that can complete an upload the whole body, and the start of the first chunk."""
    uploads: dict[str, tuple[float, bytearray]] = {}
    for exchange in exchanges:
        if "digest" in (parameters := parse_qs(exchange.query)):
            [digest], offset = parameters["digest"], int(parameters["offset"][0])
            start, body = uploads.setdefault(digest, (exchange.start, bytearray()))
            body[offset : offset + len(exchange.request)] = exchange.request
            # A replica that already has the rest also completes the body with an earlier chunk.
            is_last = offset + len(exchange.request) == int(parameters["size"][0]) or exchange.is_success
            exchange.is_partial = not is_last or hashlib.sha256(body).hexdigest() != digest
            if not exchange.is_partial:
                exchange.request, exchange.start = bytes(body), start


def _read_events(path: Path) -> Iterator[Event]:
    """A process that was killed during a write leaves an incomplete last event, which is ignored."""
    content, offset = memoryview(path.read_bytes()), 0
    decoder = msgspec.msgpack.Decoder(Event)
    while (start := offset + _LENGTH_BYTES) < len(content):
        offset = start + int.from_bytes(content[offset:start])
        if offset <= len(content):
            yield decoder.decode(content[start:offset])
