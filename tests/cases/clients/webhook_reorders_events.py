"""Two searches that end between two scans of the leader are reported in the order of their submission.

Each round submits three searches of all variables and then one of two, which can be published earlier.
The control waits for the notification of each search before it submits the next.
"""

import itertools
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import IS_CONTROL, Cluster, run_scenario, wait_until

ROUND_COUNT = 6 if IS_CONTROL else 25
published_ids = []


class ReceiverHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if body["event"] == "search_published" and body["subject"] not in published_ids:
            published_ids.append(body["subject"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *arguments):
        pass


def wait_for_notifications(count):
    if not wait_until(lambda: len(published_ids) >= count, 90):
        raise RuntimeError(f"{len(published_ids)} notifications arrived within 90 s; expected {count}")


def check_order():
    with Cluster(site_count=2) as cluster, ThreadingHTTPServer(("127.0.0.1", 0), ReceiverHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.deploy_nodes()
        cluster.run_command("search", "submit", "--id", "first")
        url = f"http://127.0.0.1:{server.server_port}/"
        cluster.run_command("cluster", "set-webhook", url, identity="admin")
        for index in range(4 * ROUND_COUNT):
            is_last = index % 4 == 3
            settings = {"kind": "exploratory"} | ({"variables": ["age", "sbp"]} if is_last else {})
            status, body = cluster.call_api("PUT", f"/v1/searches/s{index}", settings)
            if status != 200:
                raise RuntimeError(f"the submission returned {status}: {body}")
            if IS_CONTROL or is_last:
                wait_for_notifications(index + 1)
        times = [cluster.get_json(f"/v1/searches/{search_id}")["finished_at"] for search_id in published_ids]
        count = sum(earlier > later for earlier, later in itertools.pairwise(times))
        return count > 0, f"{count} of {len(times)} notifications precede that of an earlier publication"


run_scenario(check_order)
