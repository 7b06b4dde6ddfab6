"""Every published byte survives store faults during archives, repairs, a rollback and a restore (O10, O15).

SEED selects the faults. In each round the sites refresh, a graph is published, and earlier graphs move to the
store. One operation then runs beside store faults and readers. Afterwards the cluster or the archive must
have every member of every bundle. The control injects no store fault.
"""

import contextlib
import io
import json
import os
import random
import shutil
import signal
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

import pandas
from operator_harness import ENVIRONMENT, hash_bundle_members
from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until


class Campaign:
    def __init__(self, cluster, seed):
        self.cluster, self.random, self.violations, self.bundles = cluster, random.Random(seed), [], {}
        self.year, self.read_count = 2040, 0

    def report_violation(self, text):
        log_event("VIOLATION:", text)
        self.violations.append(text)

    def set_date(self):
        (self.cluster.root / "date.next").write_text(f"{self.year}-02-01")
        (self.cluster.root / "date.next").replace(self.cluster.root / "date")

    def publish_graph(self):
        def refresh_export(name):
            path = cluster.root / f"study/sites/{name}.parquet"
            pandas.read_parquet(path).iloc[:-50].to_parquet(path, index=False)
            cluster.run_command("site", "snapshot", name, path, "--one-row-per-patient")

        cluster = self.cluster
        self.year += 1
        self.set_date()
        cluster.run_for_sites(refresh_export)
        cluster.publish_search(search_id := f"year-{self.year}")
        self.bundles[search_id] = hash_bundle_members(cluster.download_bundle(search_id))

    def restart_replicas(self):
        self.cluster.stop_replicas()
        self.cluster.reset_clocks(-400)
        self.cluster.start_replicas()
        assert self.cluster.wait_for_health(120), "the cluster is not healthy 120 s after a restart"

    def inject_store_faults(self, is_stopped):
        store = self.cluster.store
        while not is_stopped.is_set() and not OPTIONS.control:
            log_event("store fault:", fault := self.random.choice(["close", 404, 503, 403, "restart"]))
            if fault == "restart":
                # While it stops, SeaweedFS lists no object.
                store.stop_server(signal.SIGTERM)
                store.start_server()
                store.wait_for_bucket()
            else:
                store.proxy.set_mode(fault)
                is_stopped.wait(self.random.uniform(0.5, 4))
                store.proxy.set_mode("forward")
            is_stopped.wait(self.random.uniform(1, 4))

    def read_bundles(self, is_stopped):
        """A read may fail during a fault, but a served bundle must be whole."""
        while not is_stopped.wait(1):
            with contextlib.suppress(IndexError):
                search_id = self.random.choice(list(self.bundles))
                name = self.random.choice(self.cluster.list_running_replicas())
                path = f"/v1/graphs/{search_id}/evidence.zip"
                status, content = self.cluster.send_request(name, "GET", path, timeout=10)
                if status == 200 and not self.is_concealed(content):
                    self.read_count += 1
                    if hash_bundle_members(content) != self.bundles[search_id]:
                        self.report_violation(f"{name} served another bundle of {search_id}")

    def is_concealed(self, content):
        with zipfile.ZipFile(io.BytesIO(content)) as bundle:
            return json.loads(bundle.read("manifest.json")).get("withheld_sites")

    def archive_searches(self):
        self.cluster.log_command("cluster", "archive", "archive", "--before", "2100-01-01")

    def empty_disk(self):
        cluster = self.cluster
        cluster.stop_node(name := self.random.choice(cluster.replicas), signal.SIGKILL)
        shutil.rmtree(cluster.get_replica_directory(name) / "data")
        cluster.start_node(name)
        time.sleep(15)

    def replace_replica(self):
        cluster, new_id = self.cluster, f"replica-{self.year}"
        directory = cluster.cluster_directory
        cluster.run_command("cluster", "create-replica", directory, new_id, cluster.format_address(new_id))
        cluster.store.write_settings(cluster.get_replica_directory(new_id))
        cluster.environments[new_id] = cluster.environments[old_id := cluster.replicas[-1]]
        cluster.start_node(new_id)
        cluster.stop_node(old_id, signal.SIGKILL)
        arguments = "cluster", "replace-replica", directory, old_id, new_id
        assert wait_until(lambda: not cluster.log_command(*arguments).returncode, 120), "no replacement"
        cluster.replicas[-1] = new_id

    def restore_backup(self):
        cluster = self.cluster
        assert wait_until(lambda: not cluster.log_command("cluster", "backup", "backup").returncode, 240)
        cluster.stop_replicas()
        cluster.replicas = ["replica-1", "replica-2", "replica-3"]
        cluster.restore_backup("backup", f"restored-{self.year}")
        for name in cluster.replicas:
            cluster.store.write_settings(cluster.get_replica_directory(name))
        cluster.run_command("cluster", "reinstate", *cluster.sites)

    def roll_back_disks(self):
        """Run the first round's disks through two collections, and then put the newest ones back."""
        cluster, directory = self.cluster, self.cluster.cluster_directory / "replicas"
        cluster.stop_replicas()
        directory.rename(cluster.root / "new-disks")
        shutil.copytree(cluster.root / "old-disks", directory)
        cluster.reset_clocks(-400)
        cluster.start_replicas()
        assert wait_until(cluster.get_rollback_id, 120), "no rollback is reported after 120 s"
        for _ in range(3):
            cluster.advance_clocks(301)
            time.sleep(6)
        cluster.stop_replicas()
        shutil.rmtree(directory)
        (cluster.root / "new-disks").rename(directory)
        cluster.start_replicas()

    def check_bundles(self):
        cluster = self.cluster
        if not (cluster.wait_for_health(120) and cluster.wait_for_sites()):
            self.report_violation(f"degraded 120 s after the last fault: {cluster.get_leader_status()}")
        for search_id, expected in self.bundles.items():
            status, content = cluster.call_api("GET", f"/v1/graphs/{search_id}/evidence.zip")
            if status == 404:
                path = cluster.root / f"archive/{search_id}/evidence.zip"
                status, content = (200, path.read_bytes()) if path.exists() else (404, None)
            if status != 200 or hash_bundle_members(content) != expected:
                self.report_violation(f"the bundle of {search_id} is lost or differs (status {status})")
        log_event(f"checked {len(self.bundles)} bundles")

    def run_round(self, operation):
        log_event("===", operation.__name__)
        self.publish_graph()
        self.restart_replicas()
        self.cluster.offload_segments()
        is_stopped = threading.Event()
        with ThreadPoolExecutor() as pool:
            tasks = [pool.submit(task, is_stopped) for task in (self.inject_store_faults, self.read_bundles)]
            try:
                operation()
            finally:
                is_stopped.set()
            for task in tasks:
                task.result()
        self.check_bundles()


def run_campaign():
    with Cluster(site_count=2, variable_count=5, row_count=30_000, has_store=True) as cluster:
        campaign = Campaign(cluster, int(os.environ.get("SEED", "1")))
        campaign.set_date()
        ENVIRONMENT["FEDCAUSAL_DATE_FILE"] = str(cluster.root / "date")
        cluster.enable_clock_control()
        cluster.deploy_nodes()
        cluster.run_for_sites(
            lambda name: cluster.run_command(
                "site", "approve", name, "--yes", "--years", 12, "--lifetime-rho", 3, "--refresh-interval", 4
            )
        )
        campaign.publish_graph()
        cluster.copy_disks()
        campaign.publish_graph()
        for operation in (
            campaign.roll_back_disks,
            campaign.empty_disk,
            campaign.archive_searches,
            campaign.replace_replica,
            campaign.restore_backup,
            campaign.archive_searches,
        ):
            campaign.run_round(operation)
        violations = campaign.violations
        return bool(violations), f"{campaign.read_count} bundles read during faults; violations: {violations}"


run_scenario(run_campaign)
