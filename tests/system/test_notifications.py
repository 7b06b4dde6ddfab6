"""The webhook, the metrics and `site status`, on running replicas and sites."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.protocol.dictionary import Variable
from testbed.coordinator_cluster import wait_until
from tests.support.commands import run_command
from tests.support.deployment import publish_graph

TOKEN = "receiver-token"


class Receiver(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), ReceiverHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/{TOKEN}"
        self.status, self.unanswered_bodies, self.bodies = 204, [], []
        self.is_responding = threading.Event()
        self.is_responding.set()

    def wait_for_event(self, event, subject):
        return wait_until(lambda: [b for b in self.bodies if (b["event"], b["subject"]) == (event, subject)])[
            0
        ]


class ReceiverHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body, status = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.server.status
        if not self.server.is_responding.is_set():
            self.server.unanswered_bodies.append(body)
            self.server.is_responding.wait()
            return
        if status == 204:
            self.server.bodies.append(body)
        self.send_response(status)
        self.end_headers()

    def log_message(self, *arguments):
        pass


@pytest.fixture
def receiver():
    with Receiver() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.is_responding.set()
        server.shutdown()


def list_steps(site):
    result = run_command("site", "status", site.directory, "--json")
    codes = [step["code"] for step in json.loads(result.stdout)["steps"] if step["is_required"]]
    assert result.exit_code == bool(codes)
    return codes


def test_each_event_is_delivered_through_an_outage_and_a_failover(
    create_deployment, receiver, two_site_study
):
    deployment = create_deployment()
    deployment.start_replicas()
    first_name, second_name = deployment.cluster.sites
    first_site, client = deployment.cluster.sites[first_name], deployment.create_client()

    def run_operator_command(*arguments):
        return run_command("cluster", *arguments, "-c", deployment.admin_path)

    refusal = run_operator_command("set-webhook", f"http://receiver.example.org/{TOKEN}")
    assert refusal.exit_code == 2 and "https://" in refusal.stderr and TOKEN not in refusal.stderr
    receiver.status = 500
    assert run_operator_command("set-webhook", receiver.url, "--stale-after", "1s").exit_code == 0
    assert TOKEN not in wait_until(lambda: run_operator_command("webhook").stderr)
    receiver.status = 204
    receiver.wait_for_event("webhook_set", "")

    assert list_steps(first_site) == ["no_snapshot", "not_serving"]
    client.submit_search(search_id="<!first>", max_depth=0, site_timeout=1)
    assert "<" not in receiver.wait_for_event("search_paused", "<!first>")["text"]
    client.cancel_search("<!first>")
    client.submit_search(search_id="without-answers", kind="stored_only")
    receiver.wait_for_event("search_failed", "without-answers")

    # A receiver that never responds holds up no search, and the next leader repeats the notification.
    receiver.is_responding.clear()
    deployment.start_sites()
    wait_until(lambda: all(site.state == "online" for site in client.list_sites()))
    publish_graph(client, "second", changes_official=True)
    attempt = wait_until(lambda: receiver.unanswered_bodies)[0]
    deployment.cluster.find_leader().kill()
    receiver.is_responding.set()
    assert wait_until(lambda: attempt in receiver.bodies)
    receiver.wait_for_event("search_published", "second")
    receiver.wait_for_event("graph_stale", "second")
    assert list_steps(first_site) == []

    dictionary = two_site_study.dictionary
    dictionary = replace(dictionary, variables=(*dictionary.variables, Variable("zinc", "continuous")))
    api.SET_DICTIONARY.call(deployment.connect("admin"), dictionary)
    receiver.wait_for_event("approval_needed", first_name)
    assert list_steps(first_site) == ["dictionary_changed"]
    assert run_command("site", "approve", first_site.directory, "--yes").exit_code == 0
    assert list_steps(first_site) == []

    def has_current_metrics():
        text = api.GET_METRICS.call(deployment.connect()).decode()
        values = {first_name: 0.0, second_name: 1.0}
        return all(f'site_needs_approval{{site="{name}"}} {value}' in text for name, value in values.items())

    wait_until(has_current_metrics)
    wait_until(lambda: run_operator_command("webhook", "--json").decode_json()["pending_count"] == 0)
    assert all(
        set(body) == {"id", "event", "subject", "cluster_id", "created_at", "text", "study"}
        for body in receiver.bodies
    )
    events = [
        (body["event"], body["subject"]) for body in {body["id"]: body for body in receiver.bodies}.values()
    ]
    assert events.count(("search_published", "second")) == events.count(("graph_stale", "second")) == 1
    for replica in deployment.cluster.replicas.values():
        assert TOKEN not in replica.log_path.read_text()
    assert run_operator_command("delete-webhook").exit_code == 0
    assert run_operator_command("webhook").exit_code == 5
