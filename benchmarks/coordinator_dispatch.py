"""Dispatch to 8 scripted sites with 40 ms round trips: a slow site, and batches against single requests.

python -m benchmarks.coordinator_dispatch
"""

import asyncio
import itertools
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from fedcausal.api import endpoints as api
from fedcausal.coordinator.searches.enrolment import encode_queries
from fedcausal.protocol.queries import MomentQuery
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table

SITE_COUNT = 8
ROUND_TRIP = 0.04
PASS_DURATION = 0.2
QUERY_COUNT = 100
REPEAT_COUNT = 3


class RemoteSite(ScriptedSite):
    """A pass over the records takes `pass_duration`, whatever the number of queries in the batch."""

    pass_duration = PASS_DURATION
    moments_delivered_at = None

    def send_message(self, method, path, message):
        time.sleep(ROUND_TRIP / 2)
        answers = [charged.answer.key.query for charged in getattr(message, "answers", ())]
        response = super().send_message(method, path, message)
        time.sleep(ROUND_TRIP / 2)
        if MomentQuery() in answers:
            self.moments_delivered_at = time.perf_counter()
        return response

    def run_pass(self, batch):
        time.sleep(self.pass_duration if MomentQuery() in batch.queries else 0)
        return "answer"


@contextmanager
def start_sites(cluster):
    sites = [
        RemoteSite(cluster.invite(cluster.create_name("site")), create_table(0)) for _ in range(SITE_COUNT)
    ]
    for site in sites:
        site.choose_action = site.run_pass
        site.start()
    yield sites
    for site in sites:
        site.request_stop()
    for site in sites:
        site.stop()
        api.REVOKE_IDENTITY.call(cluster.admin, name=site.name)


def measure_slow_site(cluster, slowdown):
    with start_sites(cluster) as sites:
        sites[0].pass_duration *= slowdown
        start = time.perf_counter()
        cluster.wait_for_graph(cluster.submit_search())
        wait_until(lambda: all(site.moments_delivered_at for site in sites))
        first, *others = (site.moments_delivered_at - start for site in sites)
        print(f"slowdown {slowdown}: that site delivers at {first:.2f} s, the others by {max(others):.2f} s")


async def request_from_all_sites(service, sites, queries):
    requests = [
        service.request_answers(site.name, "official", *site.answerers, encode_queries(queries))
        for site in sites
    ]
    batches = [batch for site_batches in await asyncio.gather(*requests) for batch in site_batches]
    while any(batch.unanswered for batch in batches):
        await asyncio.sleep(0.001)


def measure_batching(cluster, batch_size):
    pairs = itertools.combinations(DICTIONARY.names, 2)
    queries = [RowLevelQuery(x, y, (z,)) for x, y in pairs for z in DICTIONARY.names if z not in (x, y)][
        :QUERY_COUNT
    ]
    with start_sites(cluster) as sites:
        cluster.wait_for_graph(cluster.submit_search(max_depth=0))
        service = cluster.nodes[cluster.find_leader_id()].get_leader().site_service
        start = time.perf_counter()
        for offset in range(0, QUERY_COUNT, batch_size):
            cluster.run_coroutine(
                request_from_all_sites(service, sites, queries[offset : offset + batch_size])
            )
        print(
            f"{QUERY_COUNT} row-level tests in requests of {batch_size}: {time.perf_counter() - start:.2f} s"
        )


def main():
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), DICTIONARY, 3) as cluster:
        with start_sites(cluster):
            cluster.wait_for_graph(cluster.submit_search())
        for _ in range(REPEAT_COUNT):
            measure_slow_site(cluster, 1)
            measure_slow_site(cluster, 100)
            measure_batching(cluster, QUERY_COUNT)
            measure_batching(cluster, 1)


if __name__ == "__main__":
    main()
