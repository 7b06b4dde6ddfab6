"""The leader's cost of an epoch's first search with hundreds of sites, on a few cores.

    python -m benchmarks.many_sites DIRECTORY [--sites 500] [--variables 100] [--leader-share 1]

The replicas are real. The sites are scripted, and copy their answers from a few tables, so
the graph has no meaning. The leader's process gets the first two cores, for `--leader-share` of the time.
"""

import argparse
import asyncio
import gc
import gzip
import json
import math
import multiprocessing
import os
import shutil
import signal
import sys
import threading
import time
from collections import defaultdict, deque
from functools import cache, partial
from pathlib import Path
from urllib.parse import quote, urlsplit

import msgspec
from msgspec.structs import asdict

from benchmarks.site_failures import connect, time_search
from fedcausal.api import endpoints as api
from fedcausal.api import site_messages as messages
from fedcausal.coordinator.listener import raise_descriptor_limit
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.queries import Query
from fedcausal.simulation.local_cluster import LocalCluster
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.site.service.uploader import MAX_WHOLE_BODY_BYTES
from fedcausal.transport.connection import LEADER_HEADER, UNREACHABLE_HEADER, read_credential
from fedcausal.transport.credentials import ReplicaName, create_client_context
from fedcausal.transport.tokens import build_authorization
from fedcausal.transport.witness import POSITION_HEADER
from testbed.coordinator_cluster import wait_until
from testbed.scripted_site import ScriptedSite, create_table

TABLE_COUNT = 4
SITE_PROCESS_COUNT = 2
# As in `OfferPublisher`.
OFFER_INTERVAL = 30.0
THROTTLE_PERIOD = 0.05
bodies_by_table, computation_lock = {}, asyncio.Lock()
create_context, authorize = cache(create_client_context), cache(build_authorization)
decode_query = cache(partial(msgspec.msgpack.decode, type=Query))


class RawBatch(msgspec.Struct):
    batch_id: str
    cohort_id: str
    queries: tuple[msgspec.Raw, ...]


class RawUpdate(msgspec.Struct):
    batches: tuple[RawBatch, ...] = ()
    poll_duration: float = messages.POLL_DURATION


@cache
def create_model(variable_count):
    options = {"site_count": TABLE_COUNT, "variable_count": variable_count, "total_row_count": 200_000}
    return generate_model(get_scenario("consortium", **options), 5)


@cache
def read_table(variable_count, index):
    model = create_model(variable_count)
    table = model.get_table(model.site_names[index])
    names = table.variable_names
    return MemoryTable(dict(zip(names, table.read_block(0, names), strict=True)))


class CopyingSite(ScriptedSite):
    """Sends the requests of a `SiteAgent`, with its timeouts. Its threads would need too many cores."""

    def __init__(self, credential, variable_count, table_index):
        super().__init__(credential, create_table(0))
        self.set_tables(
            read_table(variable_count, table_index), dictionary=create_model(variable_count).dictionary
        )
        self.bodies = bodies_by_table.setdefault(table_index, {})
        self.context, self.witness = create_context(credential.authority_pem), self.connection.witness
        self.urls, self.url, self.failed_urls = credential.urls, credential.urls[0], set()
        self.idle_streams, self.durations, self.has_spare_stream = defaultdict(deque), {}, False
        self.poll_duration, self.polled_at, self.next_offer_time = messages.POLL_DURATION, math.inf, 0.0
        self.batch_queue, self.chunk_size = asyncio.Queue(), MAX_WHOLE_BODY_BYTES

    async def send_attempt(self, url, method, target, content):
        streams, parsed = self.idle_streams[url], urlsplit(url)
        while streams and streams[0][0].at_eof():
            streams.popleft()[1].close()
        reader, writer = (
            streams.popleft()
            if streams
            else await asyncio.open_connection(parsed.hostname, parsed.port, ssl=self.context)
        )
        recipient = ReplicaName(f"replica-{self.urls.index(url) + 1}", 0)
        headers = {
            "Host": parsed.netloc,
            "Authorization": authorize(self.connection.credential.token, recipient),
            "Accept-Encoding": "gzip",
            "Content-Length": len(content),
            POSITION_HEADER: self.witness.read_position(),
            UNREACHABLE_HEADER: " ".join(map(quote, self.failed_urls)),
        }
        lines = [
            f"{method} {target} HTTP/1.1",
            *(f"{name}: {value}" for name, value in headers.items()),
            "",
            "",
        ]
        try:
            writer.write("\r\n".join(lines).encode() + content)
            status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            headers = dict(line.split(": ", 1) for line in lines)
            body = await reader.readexactly(int(headers.get("content-length", 0)))
        except BaseException:
            writer.transport.abort()
            raise
        streams.append((reader, writer))
        self.witness.record_position(headers.get(POSITION_HEADER.lower(), ""))
        return (
            int(status_line.split()[1]),
            headers,
            gzip.decompress(body) if "content-encoding" in headers else body,
        )

    async def send_request(self, method, target, message=b"", timeout=8.0):
        content = message if isinstance(message, bytes) else messages.encode_message(message)
        path, started_at = target.partition("?")[0], time.monotonic()
        timeout = max(timeout * self.poll_duration, min(3 * self.durations.get(path, 0), 16))
        while True:
            next_url = self.urls[(self.urls.index(url := self.url) + 1) % len(self.urls)]
            try:
                async with asyncio.timeout(timeout):
                    status_code, headers, body = await self.send_attempt(url, method, target, content)
                self.failed_urls.discard(url)
                if status_code < 500:
                    # The retry of an offer conflicts with its first attempt.
                    assert status_code < 400 or status_code == 409, body
                    self.durations[path] = time.monotonic() - started_at
                    return status_code, body
                next_url = headers.get(LEADER_HEADER.lower(), next_url)
            except (OSError, EOFError):
                sys.stderr.write(f"request failed: {method} {target[:20]}\n")
                self.failed_urls.add(url)
                timeout = max(min(2 * timeout, 30), timeout)
            self.url = next_url if self.url == url else self.url
            await asyncio.sleep(0.1)

    async def poll_continuously(self):
        offer, is_repeat, progress_count = self.build_offer(), False, 0
        while True:
            if time.monotonic() >= self.next_offer_time:
                await self.send_request("GET", f"{messages.HISTORY_PATH}?known_digest=")
                _, body = await self.send_request("GET", f"{messages.LEDGER_PATH}?after={1 << 53}")
                tag = messages.decode_message(body, messages.LedgerPage).offer_tag
                request = messages.OrderedOffer(**asdict(offer), expected_tag=tag, is_repeat=is_repeat)
                await self.send_request("PUT", messages.OFFER_PATH, request)
                is_repeat, self.next_offer_time = True, time.monotonic() + OFFER_INTERVAL
            self.polled_at, progress_count = time.monotonic(), progress_count + bool(self.held_batches)
            poll = messages.WorkPoll(
                tuple(self.held_batches), progress_count, sends_heartbeats=True, duration=self.poll_duration
            )
            update = decode_update((await self.send_request("POST", messages.WORK_PATH, poll, 3.0))[1])
            self.poll_duration = update.poll_duration
            if not self.has_spare_stream:
                heartbeat = messages.WorkPoll((), 0, is_heartbeat=True)
                await asyncio.gather(
                    *(self.send_request("POST", messages.WORK_PATH, heartbeat) for _ in range(2))
                )
                self.has_spare_stream = True
            for batch in update.batches:
                self.held_batches[batch.batch_id] = batch
                self.batch_queue.put_nowait(batch)

    async def send_heartbeats(self):
        content, timeout = messages.encode_message(messages.WorkPoll((), 0, is_heartbeat=True)), 10
        while True:
            await asyncio.sleep(0.25)
            if time.monotonic() - self.polled_at > 2.5 + (self.poll_duration - 1) * 2 / 3:
                self.polled_at = time.monotonic()
                try:
                    await asyncio.wait_for(
                        self.send_attempt(self.url, "POST", messages.WORK_PATH, content), timeout
                    )
                    timeout = 10
                except (OSError, EOFError):
                    timeout = min(2 * timeout, 30)

    def append_entry(self, entry):
        self.entry, self._head = entry, (self._head[0] + 1, entry.digest)
        return 204

    async def answer_batches(self):
        while batch := await self.batch_queue.get():
            async with computation_lock:
                if not self.bodies.keys() >= set(batch.queries):
                    compute = self.answerers[batch.cohort_id].compute_bodies
                    self.bodies.update(await asyncio.to_thread(compute, batch.queries, self.bodies))
            bodies = {query: self.bodies[query] for query in batch.queries}
            self.charge_answers(batch.cohort_id, bodies)
            await self.send_request("POST", messages.LEDGER_PATH, self.entry)
            answers = tuple(self.sign_answer(batch.cohort_id, *item) for item in bodies.items())
            await self.upload_body(messages.encode_message(messages.Submission(answers)))
            self.held_batches.pop(batch.batch_id, None)

    async def upload_body(self, body):
        if len(body) <= MAX_WHOLE_BODY_BYTES:
            return await self.send_request("POST", messages.ANSWERS_PATH, body)
        target, offset = f"{messages.ANSWERS_PATH}?digest={compute_digest(body)}&size={len(body)}", 0
        while True:
            chunk, started_at = body[offset : offset + self.chunk_size], time.monotonic()
            status_code, content = await self.send_request("POST", f"{target}&offset={offset}", chunk, 20.0)
            if status_code != 202:
                return None
            offset = messages.decode_message(content, messages.UploadReceipt).received_byte_count
            self.chunk_size = max(8192, int(self.chunk_size * 2 / max(time.monotonic() - started_at, 0.25)))


def decode_update(content):
    """All sites get the same queries, which are decoded once."""
    update = msgspec.msgpack.decode(content, type=RawUpdate)
    for batch in update.batches:
        batch.queries = tuple(decode_query(bytes(query)) for query in batch.queries)
    return update


async def serve_sites(cluster_directory, names, variable_count):
    paths = (cluster_directory / "credentials" / f"{name}.json" for name in names)
    sites = [
        CopyingSite(read_credential(path), variable_count, index % TABLE_COUNT)
        for index, path in enumerate(paths)
    ]
    gc.freeze()
    async with asyncio.TaskGroup() as group:
        for site in sites:
            for run in (site.poll_continuously, site.send_heartbeats, site.answer_batches):
                group.create_task(run())
            await asyncio.sleep(0.02)


def run_site_process(cluster_directory, names, variable_count):
    os.dup2(os.open(cluster_directory / "logs" / "sites.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    raise_descriptor_limit()
    asyncio.run(serve_sites(cluster_directory, names, variable_count))


def pin_threads(process_id, cores):
    for thread_id in os.listdir(f"/proc/{process_id}/task"):
        os.sched_setaffinity(int(thread_id), cores)


def throttle_process(process_id, share, stop_event):
    while share < 1 and not stop_event.wait(share * THROTTLE_PERIOD):
        os.kill(process_id, signal.SIGSTOP)
        time.sleep((1 - share) * THROTTLE_PERIOD)
        os.kill(process_id, signal.SIGCONT)


def read_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def count_events(directory):
    text = "".join(path.read_text() for path in (directory / "logs").glob("*.log"))
    patterns = {"elections": "leadership started", "offline": '": false', "failures": "request failed"}
    return {name: text.count(pattern) for name, pattern in patterns.items()}


def measure_search(cluster, options):
    with connect(cluster.read_credential("admin")) as connection:

        def are_sites_online():
            time.sleep(1)
            return all(site.state == "online" and site.cohorts for site in api.LIST_SITES.call(connection))

        wait_until(are_sites_online, timeout=120)
        # The sites open their spare connections.
        time.sleep(5)
        leader_id = cluster.replicas[api.GET_CLUSTER.call(connection).leader_id].get_pid()
        print(f"The leader's process id is {leader_id}.", flush=True)
        pin_threads(leader_id, options.cores[:2])
        stop_event, events = threading.Event(), count_events(cluster.directory)
        throttle = threading.Thread(
            target=throttle_process, args=(leader_id, options.leader_share, stop_event)
        )
        throttle.start()
        try:
            cpu_seconds, result = read_cpu_seconds(leader_id), time_search(connection, None)
        finally:
            stop_event.set()
            throttle.join()
    result["leader_cpu_seconds"] = round(read_cpu_seconds(leader_id) - cpu_seconds, 1)
    result["excluded_sites"] = len(result["excluded_sites"])
    return result | {name: count - events[name] for name, count in count_events(cluster.directory).items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    for name, default in {"sites": 500, "variables": 100, "leader-share": 1.0, "first-port": 7443}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    options.cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, options.cores[2:])
    names, ports = (
        [f"site-{index:03d}" for index in range(options.sites)],
        iter(range(options.first_port, 65536)),
    )
    addresses = [ReplicaAddress("127.0.0.1", next(ports), next(ports)) for _ in range(3)]
    init_cluster(options.directory, create_model(options.variables).dictionary, addresses, names)
    with LocalCluster(options.directory.resolve()) as cluster:
        for index in range(SITE_PROCESS_COUNT):
            arguments = options.directory, names[index::SITE_PROCESS_COUNT], options.variables
            multiprocessing.get_context("spawn").Process(
                target=run_site_process, args=arguments, daemon=True
            ).start()
        print(json.dumps(measure_search(cluster, options)))
    shutil.rmtree(options.directory / "replicas")


if __name__ == "__main__":
    main()
