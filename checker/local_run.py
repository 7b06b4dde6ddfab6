"""One run on this machine, with a process for each replica and site."""

import contextlib
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Literal
from unittest import mock

import msgspec
from msgspec.structs import replace

from checker import archiving
from checker.analyst import Analyst
from checker.calendar import DATE_FILE_VARIABLE, write_date
from checker.fault_schedule import SITE_TIMEOUT, FaultSchedule
from checker.history import Recorder
from checker.impairments import Impairments
from checker.new_year import NewYearScenario
from checker.plan import RunDirectory
from checker.probes import Probes, record_final_status
from checker.rollback_scenario import RollbackScenario
from checker.scenarios import Scenarios
from checker.shared_allowance import SharedAllowanceScenario
from checker.site_deaths import GROWING_SITE_COUNT, SiteDeaths
from checker.store_scenario import STORE_STUDY_SIZE, StoreScenario
from checker.study import StudySize, prepare_run
from checker.supervisor import Supervisor
from checker.workload import FIRST_SEARCH_ID, Workload
from fedcausal.coordinator.setup import ReplicaAddress
from fedcausal.simulation.local_cluster import reserve_port

Profile = Literal[
    "none",
    "mixed",
    "site_failures",
    "site_deaths",
    "failover",
    "impaired",
    "slow_parts",
    "clock_jumps",
    "disk_wipes",
    "restore",
    "upgrade",
    "upgrade_early_sites",
    "upgrade_late_sites",
    "nightly",
    "lost_additions",
    "combined",
    "archive",
    "forced_removal",
    "minority_override",
    "rollbacks",
    "new_year",
    "object_store",
    "shared_allowance",
]
_SCENARIOS = {
    "slow_parts": Scenarios.slow_down_parts,
    "clock_jumps": Scenarios.jump_clocks,
    "disk_wipes": Scenarios.wipe_disks,
    "restore": Scenarios.restore_backup,
    "upgrade": Scenarios.upgrade_nodes,
    "upgrade_early_sites": Scenarios.upgrade_sites_early,
    "upgrade_late_sites": Scenarios.upgrade_sites_late,
    "nightly": Scenarios.add_nights,
    "lost_additions": Scenarios.lose_additions,
    "forced_removal": Scenarios.force_removal,
    "minority_override": Scenarios.override_from_minority,
}
_IMPAIRED_PROFILES = (
    "site_deaths",
    "impaired",
    "slow_parts",
    "clock_jumps",
    "disk_wipes",
    "nightly",
    "lost_additions",
    "combined",
    "forced_removal",
    "minority_override",
    "rollbacks",
    "new_year",
    "object_store",
)
# Each is too small to be sealed alone.
_NIGHT_COUNT = 34

# 6,000 times the expected 2% an hour. At 100 times, most runs would end before any site failed.
SITE_FAILURES_PER_HOUR = 120.0
_MAX_DURATION = 80.0
_FAILOVER_ROUND_COUNT = 4
_FAILOVER_DOWNTIME = 6.0
_HEALTH_TIMEOUT = 60.0
# A restored cluster does not know the ids of searches that were submitted after the backup.
_RESTORED_SEARCH_INDEX = 1000


class RunOptions(msgspec.Struct, frozen=True):
    profile: Profile = "mixed"
    # Faults and submissions start together, and end this many seconds after the first graph is read.
    duration: float = 25.0
    reader_count: int = 20
    size: StudySize = StudySize()
    # For the profiles "upgrade*": the interpreter of an environment with the earlier release.
    earlier_python: str | None = None


def record_run(directory: RunDirectory, seed: int, options: RunOptions) -> None:
    """Even seeds have 3 replicas, and odd seeds 5.

    Replicas on one host run no standby search, so three seeds of four give each its own loopback address.
    """
    hosts = [f"127.0.0.{1 if seed % 4 == 2 else 11 + index}" for index in range(1 + (5 if seed % 2 else 3))]
    with contextlib.ExitStack() as stack:
        addresses = [ReplicaAddress(host, reserve_port(stack), reserve_port(stack)) for host in hosts]
        # An outbound proxy cannot reach them. The nodes inherit the setting.
        stack.enter_context(mock.patch.dict(os.environ, no_proxy=",".join(hosts)))
        has_impairments = options.profile in _IMPAIRED_PROFILES
        earlier_python = options.earlier_python if options.profile.startswith("upgrade") else None
        has_late_sites = options.profile == "upgrade_late_sites"
        is_combined = options.profile == "combined"
        has_nights = is_combined or options.profile in ("nightly", "lost_additions")
        has_fits = has_late_sites or options.profile in ("new_year", "shared_allowance")
        size = replace(options.size, night_count=_NIGHT_COUNT * has_nights, has_next_year=has_fits)
        if has_site_deaths := options.profile == "site_deaths":
            size = replace(size, growing_site_count=GROWING_SITE_COUNT)
        if has_store := options.profile == "object_store":
            size = STORE_STUDY_SIZE
        has_short_retention = is_combined or has_store
        plan = prepare_run(
            directory, seed, size, addresses, has_impairments, earlier_python, has_short_retention
        )
        # The stewards' commands run in this process.
        write_date(date_path := directory.get_date_path("stewards"))
        stack.enter_context(mock.patch.dict(os.environ, {DATE_FILE_VARIABLE: str(date_path)}))
        recorder = stack.enter_context(contextlib.closing(Recorder(directory.history_directory, "analysts")))
        supervisor = stack.enter_context(contextlib.closing(Supervisor(directory, recorder)))
        store_scenario = StoreScenario(stack, supervisor) if has_store else None
        for name in [*plan.replica_urls, *plan.lifetime_rhos]:
            supervisor.start_node(name, has_late_sites and name in plan.replica_urls)
        if store_scenario:
            return store_scenario.run_steps()
        if options.profile == "shared_allowance":
            return SharedAllowanceScenario(supervisor, 2 * options.duration).run_steps()
        workload = Workload(
            directory, recorder, options.reader_count, None if has_site_deaths else SITE_TIMEOUT
        )
        stack.callback(workload.abort)
        workload.wait_for_sites()
        workload.start_readers()
        probes = None
        if has_impairments or options.profile in _SCENARIOS:
            probes = Probes(directory, recorder, options.profile == "slow_parts", should_revoke=is_combined)
            stack.callback(probes.close)

        def restart_workload(replace_cluster: Callable[[], None]) -> Workload:
            nonlocal workload
            supervisor.run_concurrently(partial(workload.finish, is_site_withdrawn=True))
            replace_cluster()
            workload = Workload(
                directory, recorder, options.reader_count, SITE_TIMEOUT, _RESTORED_SEARCH_INDEX
            )
            stack.callback(workload.abort)
            workload.wait_for_sites()
            workload.start_readers()
            workload.start_writers()
            return workload

        if options.profile == "failover":
            _interrupt_searches(workload, supervisor)
        elif has_site_deaths:
            SiteDeaths(supervisor, workload).run_steps()
        elif options.profile == "new_year":
            NewYearScenario(supervisor, workload, options.duration).run_steps()
        elif options.profile == "rollbacks":
            workload.start_writers()
            RollbackScenario(supervisor, workload, restart_workload).run_steps()
        elif options.profile in _SCENARIOS:
            workload.start_writers()
            _SCENARIOS[options.profile](Scenarios(supervisor, workload, restart_workload))
        else:
            _inject_random_faults(workload, supervisor, options)
        supervisor.end_faults()
        if probes:
            supervisor.run_concurrently(probes.finish)
        supervisor.run_concurrently(workload.finish)
        supervisor.run_concurrently(partial(record_final_status, directory, recorder))


def _inject_random_faults(workload: Workload, supervisor: Supervisor, options: RunOptions) -> None:
    workload.start_writers()
    deadline = time.time() + _MAX_DURATION

    def should_stop() -> bool:
        return time.time() > min(deadline, workload.first_graph_time + options.duration)

    if options.profile == "mixed":
        FaultSchedule(supervisor).inject_mixed_faults(should_stop)
    elif options.profile == "archive":
        with archiving.archive_continuously(supervisor):
            FaultSchedule(supervisor).inject_mixed_faults(lambda: time.time() > deadline)
    elif options.profile == "impaired":
        FaultSchedule(supervisor).inject_mixed_faults(
            should_stop, Impairments(supervisor).inject_random_fault
        )
    elif options.profile == "combined":
        workload.start_stored_only_writer()
        schedule, impairments = FaultSchedule(supervisor), Impairments(supervisor)

        def add_nights_and_impair() -> None:
            schedule.add_cohorts()
            impairments.inject_occasional_fault()

        schedule.inject_mixed_faults(lambda: time.time() > deadline, add_nights_and_impair)
    elif options.profile == "site_failures":
        FaultSchedule(supervisor).inject_site_failures(should_stop, SITE_FAILURES_PER_HOUR)
    else:
        while not should_stop():
            supervisor.wait_and_recover(0.1)


def _interrupt_searches(workload: Workload, supervisor: Supervisor) -> None:
    """After one undisturbed search, kill or pause the leader just after each submission.

    Before each of the last two searches a site gets new records, so that they need a site's first pass.
    """
    workload.start_watchers()
    schedule, refreshed_path = FaultSchedule(supervisor), supervisor.directory.refreshed_export_path
    preparations = [None] * _FAILOVER_ROUND_COUNT
    with contextlib.closing(workload.create_analyst("official")) as analyst:
        for index, change_records in enumerate(
            [None, *preparations, lambda: schedule.take_snapshot(refreshed_path), schedule.add_cohorts]
        ):
            if change_records:
                change_records()
            deadline = time.time() + _HEALTH_TIMEOUT
            while not supervisor.is_cluster_healthy() and time.time() < deadline:
                supervisor.wait_and_recover(0.2)
            # A restarted replica needs this long to start its spare worker.
            supervisor.wait_and_recover(3.0)
            leader, prefix = supervisor.find_leader(), "new_records" if change_records else "failover"
            search_id = f"{prefix}-{index}" if index else FIRST_SEARCH_ID
            settings = {"thresholds": {"alpha": 0.01 / (1 + index)}, "quorum": {"record_fraction": 0.6}}
            workload.submit_search(analyst, search_id, settings)
            if index and leader:
                time.sleep(supervisor.random.uniform(0, 0.05))
                supervisor.fault_node(leader, ("pause", "kill")[index % 2], _FAILOVER_DOWNTIME, True)
            _wait_for_search(workload, supervisor, analyst, search_id)


def _wait_for_search(workload: Workload, supervisor: Supervisor, analyst: Analyst, search_id: str) -> None:
    with ThreadPoolExecutor(1) as executor:
        completion = executor.submit(workload.wait_for_search, analyst, search_id)
        deadline = time.time() + _HEALTH_TIMEOUT
        while not completion.done():
            supervisor.wait_and_recover(0.1)
            if time.time() > deadline:
                workload.abort()
                raise TimeoutError(f"search {search_id} did not finish within {_HEALTH_TIMEOUT:g} s")
        completion.result()
