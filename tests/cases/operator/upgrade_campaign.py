"""A rolling upgrade from `--earlier` under load loses no write, test, graph or audit entry (O1, O6, O10, A7).

SEED selects the order of the replicas. Readers, writers, searches, ad-hoc tests, backups and archives run
throughout. Afterwards every bundle must pass `verify`, also after the
last backup is restored.
"""

import gzip
import itertools
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until


class Campaign:
    def __init__(self, cluster, seed):
        self.cluster, self.random, self.violations = cluster, random.Random(seed), []
        self.numbers, self.is_stopped = itertools.count(1), threading.Event()
        self.served_queries, self.identity_names, self.search_ids, self.graphs = set(), set(), [], {}
        self.records = {}

    def report_violation(self, text):
        log_event("VIOLATION:", text)
        self.violations.append(text)

    def send_request(self, method, path, body=None):
        name = self.random.choice(self.cluster.replicas)
        return self.cluster.send_request(name, method, path, body, timeout=20)

    def read_searches(self):
        query = f"offset={next(self.numbers)}"
        if self.send_request("GET", f"/v1/searches?{query}")[0] == 200:
            self.served_queries.add(query)

    def invite_viewer(self):
        name, body = f"user{next(self.numbers)}", {"token_hash": os.urandom(32).hex(), "role": "viewer"}
        if self.send_request("PUT", f"/v1/identities/{name}", body)[0] == 204:
            self.identity_names.add(name)

    def run_search(self):
        search_id = f"search{next(self.numbers)}"
        settings = self.random.choice([{}, {"max_depth": 1}, {"max_depth": 2}, {"population": "group"}])
        if self.send_request("PUT", f"/v1/searches/{search_id}", settings)[0] == 200:
            self.search_ids.append(search_id)
            while not self.is_stopped.wait(0.5):
                status, graph = self.send_request("GET", f"/v1/graphs/{search_id}")
                if status == 200:
                    self.graphs[search_id] = graph["graph"]
                    return

    def decide_test(self):
        if self.graphs:
            graph = self.random.choice(list(self.graphs.values()))
            x, y, *given = self.random.sample(graph["variables"], self.random.randint(3, 6))
            body = {"keys": [{"x": min(x, y), "y": max(x, y), "given": sorted(given)}]}
            version = graph["roster_version"]
            status, tests = self.send_request("POST", f"/v1/rosters/{version}/tests/decide", body)
            for test in tests if status == 200 else ():
                key = version, json.dumps(test["summary"]["key"], sort_keys=True)
                if self.records.setdefault(key, test["record"]) != test["record"]:
                    self.report_violation(f"test {key} has two records")

    def take_backup(self):
        self.cluster.log_command("cluster", "backup", "backup")

    def archive_searches(self, *options):
        return self.cluster.log_command("cluster", "archive", "archive", "--before", "2100-01-01", *options)

    def repeat_operation(self, operation, interval):
        while not self.is_stopped.wait(interval):
            operation()

    def upgrade_replicas(self):
        cluster = self.cluster
        for name in self.random.sample(cluster.replicas, len(cluster.replicas)):
            log_event(
                "upgrading", name, "; the leader is", (cluster.get_leader_status() or {}).get("replica_id")
            )
            cluster.stop_node(name)
            cluster.start_node(name, OPTIONS.executable)

            def has_caught_up(name=name):
                status, health = cluster.send_request(name, "GET", "/health")
                return status == 200 and health["has_quorum"] and health["role"] in ("leader", "follower")

            assert wait_until(has_caught_up, 120), f"{name} has not caught up 120 s after its restart"
            time.sleep(self.random.uniform(5, 15))
        cluster.executable = OPTIONS.executable
        for name in cluster.sites:
            cluster.stop_node(name)
            cluster.start_node(name)
            time.sleep(3)

    def check_history(self):
        cluster = self.cluster
        audit = cluster.run_command("cluster", "audit", "--json", check=False)
        records = json.loads(audit.stdout)["records"]
        applied = {item["path"].split("/")[-1] for item in records if item["outcome"] == "applied"}
        stored = {}
        for version in {version for version, _ in self.records}:
            tests = [
                test
                for path in cluster.root.glob(f"archive/*/tests-{version}-*")
                for test in json.loads(gzip.decompress(path.read_bytes()))
            ]
            tests += cluster.call_api("GET", f"/v1/rosters/{version}/tests")[1].get("tests", [])
            for test in tests:
                stored[version, json.dumps(test["summary"]["key"], sort_keys=True)] = test["record"]
        losses = {
            "audit problems": audit.returncode * [audit.stderr],
            "unaudited reads": self.served_queries - {item["detail"] for item in records},
            "unaudited writes": {*self.identity_names, *self.search_ids} - applied,
            "identities": self.identity_names
            - {item["name"] for item in cluster.get_resource("/v1/identities")},
            "tests": [key for key, record in self.records.items() if stored.get(key) != record],
        }
        log_event(
            len(self.served_queries),
            "reads,",
            len(self.identity_names),
            "writes,",
            len(self.records),
            "tests",
        )
        for kind, items in losses.items():
            if items:
                self.report_violation(f"{kind}: {len(items)}, such as {next(iter(items))}")

    def verify_bundles(self):
        cluster = self.cluster
        lines = (
            cluster.run_command("site", "ledger", name, "--fingerprint").stdout for name in cluster.sites
        )
        (cluster.root / "keys.txt").write_text("".join(lines))
        for search_id in self.search_ids:
            directory = cluster.root / "archive" / search_id
            if cluster.call_api("GET", f"/v1/searches/{search_id}")[0] == 200:
                if cluster.wait_for_search(search_id, 60)["state"] != "published":
                    self.report_violation(f"{search_id} is not published")
                    continue
                (directory := cluster.root / "downloads" / search_id).mkdir(parents=True)
                (directory / "evidence.zip").write_bytes(cluster.download_bundle(search_id))
            arguments = "verify", directory, "--trusted-keys", "keys.txt"
            result = cluster.run_command(*arguments, check=False)
            log_event(search_id, result.returncode, result.stdout[-300:])
            if result.returncode == 7 and "test version" in result.stdout:
                result = cluster.run_command(*arguments, check=False, executable=OPTIONS.earlier)
            if result.returncode not in (0, 7):
                self.report_violation(f"verify of {search_id}: {result.stdout} {result.stderr}")


def run_campaign():
    with Cluster(variable_count=7, row_count=90_000, executable=OPTIONS.earlier) as cluster:
        campaign = Campaign(cluster, int(os.environ.get("SEED", "1")))
        cluster.deploy_nodes()
        cluster.run_command("population", "define", "group", "--where", "condition_2 = 1")
        cluster.run_for_sites(
            lambda name: cluster.run_command("site", "approve", name, "--yes", "--population", "group")
        )
        cluster.publish_search("first")
        campaign.search_ids.append("first")
        x, y, z = "age", "lab_3", "lab_6"
        cluster.log_command("effect", x, y, "--given", z, "--fit", "--share", 0.3)
        operations = {
            campaign.read_searches: 0.03,
            campaign.invite_viewer: 0.3,
            campaign.run_search: 8,
            campaign.decide_test: 1,
            campaign.take_backup: 15,
            campaign.archive_searches: 20,
        }
        with ThreadPoolExecutor(len(operations)) as pool:
            tasks = [pool.submit(campaign.repeat_operation, *item) for item in operations.items()]
            try:
                time.sleep(20)
                campaign.upgrade_replicas()
                time.sleep(20)
            finally:
                campaign.is_stopped.set()
            for task in tasks:
                task.result()
        cluster.publish_search("last")
        campaign.search_ids.append("last")
        cluster.log_command("effect", x, y, "--given", z)
        cluster.log_command("effect", x, z, "--given", y, "--fit", "--share", 0.3)
        if campaign.archive_searches().returncode:
            campaign.report_violation("the last archive fails")
        campaign.check_history()
        cluster.run_command("cluster", "backup", "backup")
        cluster.restore_backup("backup")
        cluster.run_command("cluster", "reinstate", *cluster.sites)
        assert cluster.wait_for_sites(), "not every site is online 120 s after the restore"
        campaign.check_history()
        campaign.verify_bundles()
        return bool(campaign.violations), f"violations: {campaign.violations}"


run_scenario(run_campaign)
