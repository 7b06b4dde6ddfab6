"""A client leaves a paused replica in about 1 s (C6), also while a response is arriving.

Run with the Python of the release under test, with psutil on PYTHONPATH. It reports the time from
SIGSTOP to the first
request at another replica. With --control, the replica is paused before the request.
"""

import signal
import threading
import time

from limits_harness import IS_CONTROL, Cluster, log_event, run_scenario, wait_until

from fedcausal.client import Client


def check_failover():
    with Cluster(has_links=True) as cluster:
        cluster.simulate_study(site_count=2, row_count=60_000, variable_count=40)
        cluster.deploy_nodes()
        cluster.publish_search("first")
        for name in cluster.replicas:
            cluster.send_request(name, "GET", "/v1/graphs/first/evidence.zip", timeout=120)
        delays = {"idle": [], "arriving": []}
        for phase in ["idle"] * 3 + ["arriving"] * (0 if IS_CONTROL else 3):
            cluster.wait_for_health(60)
            leader = cluster.get_leader()
            while (
                cluster.addresses[leader][0]
                in (client := Client(cluster.get_credential_path("analyst")))._connection.route.url
            ):
                client.close()
            client.get_search("first")
            route = client._connection.route
            name = next(name for name in cluster.replicas if cluster.addresses[name][0] + ":" in route.url)
            process, link = cluster.processes[name], cluster.proxy.links[name]
            link.set_conditions(bits_per_second=1e6, queue_seconds=0.05, delay_seconds=0)
            thread = threading.Thread(
                target=client.download_evidence, args=(cluster.root / "evidence.zip", "first")
            )
            if phase == "idle":
                process.send_signal(signal.SIGSTOP)
            thread.start()
            if phase == "arriving":
                wait_until(lambda link=link: link.byte_count > 100_000, 30, 0.01)
                process.send_signal(signal.SIGSTOP)
                # The proxy has buffered the response, so it stops too.
                link.delay_seconds = 30
            started_at = time.monotonic()
            wait_until(lambda client=client, route=route: client._connection.route is not route, 60, 0.01)
            delays[phase].append(round(time.monotonic() - started_at, 1))
            thread.join()
            link.set_conditions(None, 0, 0)
            process.send_signal(signal.SIGCONT)
            client.close()
            log_event(delays)
        return max(
            delays["idle"] + delays["arriving"]
        ) > 2, f"seconds until the client left the replica: {delays}"


run_scenario(check_failover)
