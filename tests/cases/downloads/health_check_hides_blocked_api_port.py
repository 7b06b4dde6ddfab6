"""A leader whose API port admits no new connection from the network is replaced within 5 s (R3).

Open connections carry 40 requests a second, as from 40 idle sites, and a health check on the leader's own
machine connects once a second. With --control, there is no health check. With --stall, a proxy accepts the
new connections and forwards nothing.
"""

import contextlib
import http.client
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from limits_harness import IS_CONTROL, Cluster, log_event, run_scenario, wait_until


def check_replacement():
    def send_requests():
        connection = http.client.HTTPSConnection(*address, context=cluster.tls_context)
        with contextlib.closing(connection), contextlib.suppress(OSError):
            while not is_done.wait(0.25):
                connection.request("GET", "/v1/cluster", headers=cluster.build_headers())
                connection.getresponse().read()

    def check_health():
        while not IS_CONTROL and not is_done.wait(1):
            cluster.send_request(leader, "GET", "/health")

    def get_follower_status():
        return cluster.send_request(follower, "GET", "/v1/cluster")[1]

    def submit_search(index):
        return cluster.send_request(follower, "PUT", f"/v1/searches/search-{index}", {}, timeout=15)[0]

    with Cluster(has_links=True) as cluster:
        cluster.simulate_study(site_count=2, row_count=2_000, variable_count=8)
        cluster.start_replicas()
        leader, is_done = cluster.get_leader(), threading.Event()
        address, follower = cluster.addresses[leader][:2], min(set(cluster.replicas) - {leader})
        for target in [check_health, *[send_requests] * 10]:
            threading.Thread(target=target, daemon=True).start()
        time.sleep(5)
        if "--stall" in sys.argv:
            cluster.proxy.stalled_addresses.add(address)
        else:
            cluster.proxy.close_listener(address)
        started_at = time.monotonic()
        is_replaced = wait_until(lambda: get_follower_status()["leader_id"] not in (leader, None), 30)
        seconds = time.monotonic() - started_at
        log_event("status of a follower:", repr(get_follower_status()["detail"]))
        with ThreadPoolExecutor(6) as executor:
            statuses = list(executor.map(submit_search, range(6)))
        is_done.set()
        outcome = "was replaced" if is_replaced else "still leads"
        finding = f"after {seconds:.1f} s the leader {outcome}, and simultaneous writes got {statuses}"
        return not is_replaced or set(statuses) != {200}, finding


run_scenario(check_replacement)
