"""Every served request has one audit record, although replicas are killed, paused and replaced (A6, A7, R1).

SEED selects the faults. The control injects none.
"""

import collections
import itertools
import json
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until

FAULT_COUNT = 25
CLIENT_COUNT = 6


class Campaign:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.served_keys, self.numbers, self.is_stopped = {}, itertools.count(4), threading.Event()

    def send_requests(self):
        while not self.is_stopped.is_set():
            if (number := next(self.numbers)) % 10:
                key, request = f"offset={number}", ("GET", f"/v1/searches?offset={number}")
            else:
                key, body = f"/v1/identities/user{number}", {"token_hash": f"{number:064}", "role": "viewer"}
                request = "PUT", key, body
            name = random.choice(self.cluster.list_running_replicas())
            if self.cluster.send_request(name, *request, timeout=5)[0] in (200, 204):
                self.served_keys[key] = name
            else:
                time.sleep(0.1)

    def find_leader_id(self):
        return wait_until(self.cluster.get_leader_status, 60)["replica_id"]

    def select_follower_id(self):
        return self.random.choice(sorted(set(self.cluster.replicas) - {self.find_leader_id()}))

    def kill_replica(self, name=None):
        self.cluster.stop_node(name := name or self.random.choice(self.cluster.replicas), signal.SIGKILL)
        self.cluster.start_node(name)

    def kill_paused_replica(self):
        process = self.cluster.processes[name := self.random.choice(self.cluster.replicas)]
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.8)
        process.send_signal(signal.SIGCONT)
        time.sleep(self.random.uniform(0, 0.05))
        self.kill_replica(name)

    def start_new_replica(self):
        cluster, name = self.cluster, f"replica-{next(self.numbers)}"
        cluster.run_command("cluster", "create-replica", "cluster", name, cluster.format_address(name))
        cluster.start_node(name)
        assert wait_until(lambda: cluster.send_request(name, "GET", "/health")[0], 60), f"{name} is not up"
        cluster.replicas.append(name)
        return name

    def change_members(self, old_id, *arguments):
        """Stop `old_id` if it has become the leader, as the command's error demands."""

        def try_command():
            result = cluster.run_command("cluster", *arguments, check=False)
            if result.returncode:
                log_event(result.stderr.strip())
            if "is the leader: stop it" in result.stderr and cluster.wait_for_health(60):
                cluster.stop_node(old_id)
            return not result.returncode

        cluster = self.cluster
        assert wait_until(try_command, 90), f"{arguments} fails for 90 s"
        if old_id in cluster.processes:
            cluster.stop_node(old_id, signal.SIGKILL)
        if old_id:
            cluster.replicas.remove(old_id)

    def replace_running_replica(self):
        old_id = self.select_follower_id()
        self.change_members(old_id, "replace-replica", "cluster", old_id, self.start_new_replica())

    def replace_stopped_replica(self):
        old_id, new_id = self.random.choice(self.cluster.replicas), self.start_new_replica()
        self.cluster.stop_node(old_id)
        self.change_members(old_id, "replace-replica", "cluster", old_id, new_id)

    def add_and_remove_replica(self):
        self.change_members(None, "add-replica", "cluster", self.start_new_replica())
        assert self.cluster.wait_for_health(60), "the cluster is not healthy 60 s after an addition"
        self.change_members(old_id := self.select_follower_id(), "remove-replica", old_id)

    def kill_leader_during_replacement(self):
        old_id, leader_id, new_id = self.select_follower_id(), self.find_leader_id(), self.start_new_replica()
        timer = threading.Timer(self.random.uniform(0.5, 2.5), self.kill_replica, [leader_id])
        timer.start()
        self.change_members(old_id, "replace-replica", "cluster", old_id, new_id)
        timer.join()

    def inject_fault(self):
        faults = [
            self.kill_replica,
            self.kill_paused_replica,
            self.replace_running_replica,
            self.replace_stopped_replica,
            self.add_and_remove_replica,
            self.kill_leader_during_replacement,
        ]
        log_event((fault := self.random.choice(faults)).__name__)
        fault()
        assert self.cluster.wait_for_health(60), "the cluster is not healthy 60 s after the fault"


def run_campaign():
    with Cluster(site_count=1, variable_count=4, row_count=2000) as cluster:
        campaign = Campaign(cluster, int(os.environ.get("SEED", "1")))
        cluster.deploy_nodes(has_sites=False)
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            clients = [pool.submit(campaign.send_requests) for _ in range(CLIENT_COUNT)]
            try:
                for _ in range(FAULT_COUNT):
                    time.sleep(campaign.random.uniform(0.5, 1.5))
                    if not OPTIONS.control:
                        campaign.inject_fault()
            finally:
                campaign.is_stopped.set()
            for client in clients:
                client.result()
        result = cluster.run_command("cluster", "audit", "--json", check=False)
        counts = collections.Counter(
            record["detail"] if record["method"] == "GET" else record["path"]
            for record in json.loads(result.stdout)["records"]
        )
        paths = {f"/v1/identities/{item['name']}" for item in cluster.get_resource("/v1/identities")}
        served_keys = campaign.served_keys
        wrong = {key: (counts[key], name) for key, name in served_keys.items() if counts[key] != 1}
        lost = [key for key in served_keys if key.startswith("/") and key not in paths]
        return bool(wrong or lost or result.returncode), (
            f"`cluster audit` exits with {result.returncode}. Of {len(served_keys)} served requests, these "
            f"have another record count than 1: {wrong}. Lost writes: {lost}"
        )


run_scenario(run_campaign)
