"""The profile `object_store`: a real store fails during a rollback, repairs, archives and a restore.

In each round a site refreshes its export, a graph is published, and the earlier graphs move to the store.
One operation then runs beside store faults and a reader. Afterwards every replica is asked for every bundle.
"""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any

import msgspec
import pyarrow.parquet as pq
from msgspec.structs import replace

from checker import operations, replica_rollback
from checker.analyst import Analyst
from checker.calendar import set_run_date
from checker.history import Fault, Report
from checker.plan import START_DATE
from checker.probes import record_final_status
from checker.promises.stored_bundles import PUBLISHER_NAME, RESTART_FAULT, STORE_NAME, BundleAudit
from checker.store_proxy import PROXY_FAULTS, StoreProxy
from checker.study import StudySize
from checker.supervisor import Supervisor
from checker.wire import FINAL_STATES, Json
from checker.workload import AUDITOR_NAME
from fedcausal.coordinator.state.cold_segments import collect_cold_segments
from testbed.object_server import ObjectServer, age_segment_files

STORE_STUDY_SIZE = StudySize(site_count=4, variable_count=6, row_count=80_000)
_STEP_TIMEOUT = 240.0
_AUDIT_TIMEOUT = 60.0
_QUARTER = timedelta(days=91)
# Under `shorten_maintenance`, a segment is deleted by the second pass that finds it unreferenced.
_COLLECTION_DURATION = 35.0
# Longer than the interval of listings under `shorten_maintenance`.
_MIN_FAULT_DURATION, _MAX_FAULT_DURATION = 4.0, 6.0


class StoreScenario:
    def __init__(self, stack: contextlib.ExitStack, supervisor: Supervisor) -> None:
        """Start the store, and configure the replicas, which must not be running yet."""
        self._supervisor, self._directory = supervisor, supervisor.directory
        self._plan, self._recorder = supervisor.plan, supervisor.recorder
        # A short path keeps the server's Unix sockets under their length limit.
        self.server = ObjectServer(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        self._proxy = stack.enter_context(contextlib.closing(StoreProxy(self.server.address)))
        self._fault_random = random.Random(f"{self._plan.seed} store faults")
        # Held throughout each fault of the store.
        self._fault_lock = threading.Lock()
        self._search_ids: list[str] = []
        for name in supervisor.members:
            self._write_settings(name)

    def run_steps(self) -> None:
        self.publish_graph()
        with self._stop_replicas():
            for name in self._supervisor.members:
                replica_rollback.back_up_disk(self._directory, name)
        self.publish_graph()
        for operation in (
            self._roll_back_disks,
            self._empty_disk,
            self._archive_searches,
            self._replace_replica,
            self._restore_backup,
            self._archive_searches,
        ):
            self.publish_graph()
            self.offload_segments()
            with self._inject_store_faults():
                name, start = operation.__name__.lstrip("_"), time.time()
                operation()
                self._recorder.record_event(Report("store_operation", name, start, time.time(), ""))
            self.audit_bundles()

    def publish_graph(self) -> None:
        """The first download is what every later one has to equal."""
        self._wait_until(self._supervisor.is_cluster_healthy, "a healthy cluster")
        self._wait_until(self._are_sites_online, "the sites")
        if index := len(self._search_ids):
            self._refresh_export(index)
        path = f"/v1/searches/{(search_id := f'quarter-{index}')}"
        self._call_cluster("PUT", path, {"site_timeout": 60})
        self._wait_until(lambda: self._call_cluster("GET", path)["state"] in FINAL_STATES, search_id)
        self._call_cluster("GET", f"/v1/graphs/{search_id}/evidence.zip")
        self._search_ids.append(search_id)

    def offload_segments(self) -> None:
        """Wait until only the store has the earlier graphs' documents and explanations."""
        state = operations.fetch_state(self._directory)
        publications = [search.publication for search in state.searches.values() if search.publication]
        digests = {item.graph_digest for item in publications}
        digests.update(item.digest for publication in publications for item in publication.explanations)
        digests &= collect_cold_segments(state)
        assert digests, "no earlier graph has a cold segment"
        # A replica serves a bundle that it has built without reading the store.
        with self._stop_replicas():
            pass

        def are_offloaded() -> bool:
            self._age_segments()
            disks = map(self._directory.get_replica_directory, self._supervisor.members)
            return all(digests.isdisjoint(os.listdir(disk / "data" / "segments")) for disk in disks)

        self._wait_until(are_offloaded, "the move of the earlier graphs to the store")

    def audit_bundles(self) -> None:
        """The cluster has to become healthy by itself. The restart then empties the caches of bundles."""
        supervisor = self._supervisor
        supervisor.run_concurrently(lambda: record_final_status(self._directory, self._recorder))
        with self._stop_replicas():
            pass
        self._wait_until(self._are_sites_online, "the sites")
        start = time.time()
        listed_ids = tuple(status["search_id"] for status in self._call_cluster("GET", "/v1/searches"))
        with contextlib.closing(self._create_analyst(AUDITOR_NAME)) as auditor:
            for search_id, url in itertools.product(listed_ids, auditor.urls):
                path, deadline = f"/v1/graphs/{search_id}/evidence.zip", time.time() + _AUDIT_TIMEOUT
                auditor.retry_request("GET", path, deadline=deadline, urls=[url])
        content = msgspec.json.encode(BundleAudit(auditor.urls, listed_ids)).decode()
        self._recorder.record_event(Report("bundle_audit", "", start, time.time(), content))

    def _refresh_export(self, quarter_index: int) -> None:
        name = self._plan.refreshing_site
        earlier_cohorts = self._get_sites()[name]["cohorts"]
        set_run_date(self._directory, START_DATE + quarter_index * _QUARTER)
        export = pq.read_table(self._directory.get_export_path(name))
        pq.write_table(export.slice(quarter_index), path := self._directory.refreshed_export_path)
        operations.refresh_export(self._directory, self._recorder, name, path)
        self._wait_until(
            lambda: self._get_sites()[name]["cohorts"] != earlier_cohorts, f"the offer of {name}"
        )

    @contextlib.contextmanager
    def _inject_store_faults(self) -> Iterator[None]:
        """The faults follow each other in random order until the operation ends, and each occurs once."""
        stop_requested, has_started = threading.Event(), threading.Event()

        def inject_faults() -> None:
            kinds = (*PROXY_FAULTS, RESTART_FAULT)
            while not stop_requested.is_set():
                for kind in self._fault_random.sample(kinds, len(kinds)):
                    has_started.set()
                    with self._fault_lock:
                        self._inject_fault(kind)
                    time.sleep(self._fault_random.uniform(0, 3))

        def read_bundles() -> None:
            with contextlib.closing(self._create_analyst("reader")) as reader:
                while not faults.done():
                    self._age_segments()
                    path = f"/v1/graphs/{reader.random.choice(self._search_ids)}/evidence.zip"
                    reader.send_request(reader.random.choice(reader.urls), "GET", path)
                    time.sleep(0.5)

        with ThreadPoolExecutor(2) as executor:
            faults = executor.submit(inject_faults)
            reads = executor.submit(read_bundles)
            try:
                has_started.wait()
                yield
            finally:
                stop_requested.set()
            self._supervisor.run_concurrently(reads.result)
            faults.result()

    def _inject_fault(self, kind: str) -> None:
        start, earlier_count = time.time(), self._proxy.request_counts[kind]
        if kind == RESTART_FAULT:
            self.server.restart_process()
        else:
            self._proxy.fault = kind
            time.sleep(self._fault_random.uniform(_MIN_FAULT_DURATION, _MAX_FAULT_DURATION))
            self._proxy.fault = ""
        request_count = self._proxy.request_counts[kind] - earlier_count
        self._recorder.record_event(
            Fault(start, kind, STORE_NAME, time.time() - start, False, str(request_count))
        )

    def _roll_back_disks(self) -> None:
        """Run the first graph's disks through several collections, and then return to the newest ones."""
        directory, supervisor = self._directory, self._supervisor
        disks = {name: directory.get_replica_directory(name) / "data" for name in supervisor.members}
        with self._stop_replicas(should_wait=False):
            for name, disk in disks.items():
                shutil.copytree(disk, directory.path / "newest-disks" / name)
                replica_rollback.restore_disk(directory, self._recorder, name)
        self._wait_until(
            lambda: any(health.get("rollback_id") for health in supervisor.get_health().values()),
            "the detection of the rollback",
        )
        supervisor.wait_and_recover(_COLLECTION_DURATION / 2)
        # A replica can delete objects only while the store works.
        with self._fault_lock:
            supervisor.wait_and_recover(_COLLECTION_DURATION)
        with self._stop_replicas(should_wait=False):
            for name, disk in disks.items():
                shutil.rmtree(disk)
                (directory.path / "newest-disks" / name).rename(disk)

    def _empty_disk(self) -> None:
        supervisor = self._supervisor
        supervisor.fault_node(supervisor.random.choice(sorted(supervisor.members)), "empty_disk", 0.0)
        supervisor.wait_and_recover(15.0)

    def _archive_searches(self) -> None:
        self._repeat_command(
            "cluster", "archive", self._directory.archive_directory, "--before", "2999-01-01"
        )

    def _replace_replica(self) -> None:
        supervisor, directory = self._supervisor, self._directory
        operations.create_spare_replica(directory)
        self._write_settings(self._plan.spare_replica)
        supervisor.swap_in_spare(name := supervisor.random.choice(sorted(supervisor.members)))
        self._wait_until(
            lambda: operations.replace_replica(directory, self._recorder, name), "the replacement"
        )

    def _restore_backup(self) -> None:
        supervisor, directory = self._supervisor, self._directory
        self._repeat_command("cluster", "backup", directory.path / "backup")
        self._recorder.record_event(Fault(time.time(), "restore", next(iter(supervisor.members))))
        for name in supervisor.members:
            supervisor.remove_node(name)
        shutil.rmtree(directory.path / "replicas")
        operations.restore_backup(directory)
        supervisor.members = dict(self._plan.replica_urls)
        for name in supervisor.members:
            self._write_settings(name)
            supervisor.start_node(name)
        operations.reinstate_identities(directory)

    def _repeat_command(self, *arguments: object) -> None:
        """A command may fail during a fault, and has to succeed between two."""

        def run_command() -> bool:
            try:
                operations.run_command(self._directory, *arguments, timeout=_STEP_TIMEOUT)
            except (RuntimeError, subprocess.TimeoutExpired) as error:
                self._recorder.record_event(Fault(time.time(), "failed_command", "", detail=str(error)))
                return False
            return True

        self._wait_until(run_command, f"the success of {arguments}")

    @contextlib.contextmanager
    def _stop_replicas(self, should_wait: bool = True) -> Iterator[None]:
        """Start them again afterwards. With `should_wait`, wait for a leader."""
        supervisor = self._supervisor
        for name in supervisor.members:
            supervisor.nodes[name].kill()
        yield
        for name in supervisor.members:
            supervisor.nodes[name].start()
        if should_wait:
            self._wait_until(supervisor.find_leader, "a leader")

    def _age_segments(self) -> None:
        for name in list(self._supervisor.members):
            with contextlib.suppress(FileNotFoundError):
                age_segment_files(self._directory.get_replica_directory(name) / "data")

    def _write_settings(self, name: str) -> None:
        path = self._directory.get_replica_directory(name) / "object-store.json"
        self.server.write_settings(path, endpoint=self._proxy.endpoint)

    def _create_analyst(self, name: str) -> Analyst:
        urls = tuple(self._supervisor.members.values())
        credential = replace(self._directory.read_credential("analyst"), urls=urls)
        return Analyst(name, credential, self._recorder, self._plan.seed + len(self._search_ids))

    def _call_cluster(self, method: str, path: str, body: object = None) -> Any:
        with contextlib.closing(self._create_analyst(PUBLISHER_NAME)) as analyst:
            result = analyst.retry_request(method, path, body, deadline=time.time() + _STEP_TIMEOUT)
        if result is None:
            raise TimeoutError(f"{method} {path} did not succeed within {_STEP_TIMEOUT:g} s")
        return result

    def _get_sites(self) -> dict[str, Json]:
        return {site["name"]: site for site in self._call_cluster("GET", "/v1/sites")}

    def _are_sites_online(self) -> bool:
        sites = self._get_sites()
        return all(sites[name]["state"] == "online" for name in self._plan.eligible_sites)

    def _wait_until(self, predicate: Callable[[], object], description: str) -> None:
        if not self._supervisor.wait_until(predicate, _STEP_TIMEOUT):
            health = msgspec.json.encode(self._supervisor.get_health()).decode()
            raise TimeoutError(f"waited {_STEP_TIMEOUT:g} s for {description}; health: {health}")
