"""Sites upload through one slow link to a real leader, while they poll for work.

python -m benchmarks.slow_uploads --sites 40 --megabytes 0.5 --mbit 2
"""

import argparse
import asyncio
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from fedcausal.api import site_messages as messages
from fedcausal.protocol.errors import UnavailableError
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.transport.connection import write_credential
from testbed.coordinator_cluster import HOST, Cluster
from testbed.scripted_site import DICTIONARY

ONE_WAY_DELAY = 0.04
PACKET_BYTES = 1460
# Each connection may have this many packets in the link's queue, as under a TCP window.
WINDOW_PACKET_COUNT = 16


class PaddedSubmission(messages.Submission, frozen=True):
    padding: bytes = b""


class SharedLink:
    """An HTTP proxy to the given ports, with one first-in-first-out queue for each direction."""

    def __init__(self, bytes_per_second, ports):
        self.byte_counts = [0, 0]
        self._rate, self._ports, self._free_at = bytes_per_second, ports, [0.0, 0.0]

    async def serve_connection(self, reader, writer):
        with suppress(OSError, asyncio.IncompleteReadError), closing(writer):
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rpartition(b":")[2])
            assert port in self._ports
            server_reader, server_writer = await asyncio.open_connection(HOST, port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(self._relay(reader, server_writer, 0), self._relay(server_reader, writer, 1))

    async def _relay(self, reader, writer, direction):
        packets = asyncio.Queue(WINDOW_PACKET_COUNT)

        async def deliver_packets():
            while item := await packets.get():
                await asyncio.sleep(item[0] - time.monotonic())
                if not writer.is_closing():
                    writer.write(item[1])
            writer.close()

        delivery = asyncio.create_task(deliver_packets())
        with suppress(OSError):
            while packet := await reader.read(PACKET_BYTES):
                self.byte_counts[direction] += len(packet)
                start = max(time.monotonic(), self._free_at[direction])
                self._free_at[direction] = start + len(packet) / self._rate
                await packets.put((self._free_at[direction] + ONE_WAY_DELAY, packet))
        await packets.put(None)
        await delivery


def retry_request(send_request):
    while True:
        with suppress(UnavailableError):
            return send_request()


def upload_while_polling(link, byte_count):
    submission, is_done = PaddedSubmission(padding=os.urandom(byte_count)), threading.Event()

    def poll_continuously():
        while not is_done.is_set():
            retry_request(lambda: link.poll_work(messages.WorkPoll((), 0)))

    threading.Thread(target=poll_continuously, daemon=True).start()
    retry_request(lambda: link.post_submission(submission))
    is_done.set()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--megabytes", type=float, default=0.5, help="of each site")
    parser.add_argument("--mbit", type=float, default=2)
    arguments = parser.parse_args()
    byte_count, rate = int(arguments.megabytes * 1e6), arguments.mbit * 1e6 / 8
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), DICTIONARY, 3) as cluster:
        shared_link = SharedLink(rate, {address.api_port for address in cluster.addresses})
        loop = asyncio.new_event_loop()
        proxy = loop.run_until_complete(asyncio.start_server(shared_link.serve_connection, HOST, 0))
        threading.Thread(target=loop.run_forever, daemon=True).start()
        os.environ |= {"https_proxy": f"http://{HOST}:{proxy.sockets[0].getsockname()[1]}", "no_proxy": ""}
        links = {}
        for index in range(arguments.sites):
            path = Path(directory, name := f"site-{index}")
            write_credential(path, cluster.invite(name))
            links[name] = CoordinatorLink(path, 5.0)
            links[name].put_offer(lambda: messages.Offer(bytes(32), "not_approved", (), "", False, 1.0))
        queues = cluster.nodes[cluster.find_leader_id()].get_leader().site_service.queues
        started_at, longest_gap, shared_link.byte_counts = time.monotonic(), 0.0, [0, 0]
        with ThreadPoolExecutor(len(links)) as pool:
            uploads = {
                key: pool.submit(upload_while_polling, link, byte_count) for key, link in links.items()
            }
            while pending := [name for name, upload in uploads.items() if not upload.done()]:
                oldest = min(max(queues[name].last_progress_at, started_at) for name in pending)
                longest_gap = max(longest_gap, time.monotonic() - oldest)
                time.sleep(0.1)
            for upload in uploads.values():
                upload.result()
        payload = byte_count * len(links)
        print(
            f"{time.monotonic() - started_at:.0f} s (the payload alone takes {payload / rate:.0f} s); "
            f"{shared_link.byte_counts[0] / payload:.2f} bytes sent for each byte of payload; "
            f"the longest a site went without progress was {longest_gap:.0f} s"
        )


if __name__ == "__main__":
    main()
