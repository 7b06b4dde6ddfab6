"""A site whose outbound proxy stalls for 14 s is excluded, although the grace period is 20 s (R11).

A connection that carries data during the outage never recovers, as after the failover of a firewall.
The control's outage lasts 5 s. EXTRA_SITES=invited adds 150 sites that never enrol, which makes the network
large, and EXTRA_SITES=revoked also revokes them.
"""

import contextlib
import os
import socket
import threading
import time

from operator_harness import OPTIONS, Cluster, find_free_port, log_event, run_scenario

OUTAGE_SECONDS = 5 if OPTIONS.control else 14
EXTRA_SITES = os.environ.get("EXTRA_SITES")


class StallingProxy:
    """Serves CONNECT requests."""

    def __init__(self):
        self.port, self.is_stalled = find_free_port(), False
        self._listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            threading.Thread(target=self._serve_client, args=self._listener.accept()[:1], daemon=True).start()

    def _serve_client(self, client):
        with client, contextlib.suppress(OSError, IndexError):
            port = int(client.recv(4096).split()[1].rpartition(b":")[2])
            with socket.create_connection(("127.0.0.1", port)) as server:
                client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                threading.Thread(target=self._copy_stream, args=(server, client), daemon=True).start()
                self._copy_stream(client, server)

    def _copy_stream(self, source, destination):
        is_lost = False
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                if not (is_lost := is_lost or self.is_stalled):
                    destination.sendall(chunk)
            if not is_lost:
                destination.shutdown(socket.SHUT_RDWR)


def check_outage():
    with Cluster(site_count=3) as cluster:
        proxy, site = StallingProxy(), cluster.sites[0]
        cluster.environments[site] = {"HTTPS_PROXY": f"http://127.0.0.1:{proxy.port}"}
        cluster.deploy_nodes()
        for path in (f"/v1/identities/extra-{index}" for index in range(150 if EXTRA_SITES else 0)):
            invitation = {"role": "site", "token_hash": os.urandom(32).hex()}
            assert cluster.call_api("PUT", path, invitation)[0] < 300, f"PUT {path} failed"
            if EXTRA_SITES == "revoked":
                assert cluster.call_api("DELETE", f"{path}/token")[0] < 300, f"DELETE {path} failed"
        time.sleep(5)
        proxy.is_stalled, started_at = True, time.monotonic()
        cluster.submit_search("nightly", quorum={"site_fraction": 0.01, "record_fraction": 0.01})
        time.sleep(started_at + OUTAGE_SECONDS - time.monotonic())
        proxy.is_stalled = False
        log_event("the outage has ended")
        status = cluster.wait_for_search("nightly")
        assert status["state"] == "published", f"the search is {status['state']}"
        if excluded := [item for item in status["excluded_sites"] if item["name"] in cluster.sites]:
            return True, f"an outage of {OUTAGE_SECONDS} s excluded {excluded}"
        return False, f"the graph has all sites after an outage of {OUTAGE_SECONDS} s"


run_scenario(check_outage)
