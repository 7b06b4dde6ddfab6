"""Fits and a change of epoch under the faults of the profile "mixed", and under partitions."""

import math
import time

from checker import operations
from checker.calendar import set_run_date
from checker.fault_schedule import FaultSchedule
from checker.history import Fault, Recorder
from checker.impairments import Impairments
from checker.plan import NEXT_YEAR_DATE, RunDirectory
from checker.supervisor import Supervisor
from checker.workload import Workload

# In seconds: until the new year if no graph is published, and for the refreshes.
_MAX_YEAR_DURATION, _MAX_REFRESH_DURATION = 80.0, 60.0
_PARTITION_PROBABILITY = 0.1
_MAX_REFRESHES_PER_FAULT = 3


def start_new_year(directory: RunDirectory, recorder: Recorder) -> None:
    recorder.record_event(Fault(time.time(), "new_year", ""))
    set_run_date(directory, NEXT_YEAR_DATE)


class NewYearScenario:
    """The faults last for `duration` seconds after the first graph, and again after the last refresh."""

    def __init__(self, supervisor: Supervisor, workload: Workload, duration: float) -> None:
        self._supervisor, self._workload, self._duration = supervisor, workload, duration
        self._faults, self._impairments = FaultSchedule(supervisor), Impairments(supervisor)
        self._random = supervisor.random
        sites = supervisor.plan.eligible_sites
        self._due_sites = self._random.sample(sites, len(sites))
        self._new_year_time = self._last_refresh_time = math.inf

    def run_steps(self) -> None:
        self._new_year_time = time.time() + _MAX_YEAR_DURATION
        self._workload.start_writers()
        self._faults.inject_mixed_faults(
            lambda: time.time() > self._last_refresh_time + self._duration, self._run_step
        )

    def _run_step(self) -> None:
        supervisor, directory = self._supervisor, self._supervisor.directory
        if self._random.random() < _PARTITION_PROBABILITY and (leader := supervisor.find_leader()):
            self._impairments.impair_node(leader, "partition", self._random.uniform(1, 6), True)
        self._new_year_time = min(self._new_year_time, self._workload.first_graph_time + self._duration)
        if not self._due_sites or time.time() < self._new_year_time:
            return
        if not directory.run_date_path.exists():
            start_new_year(directory, supervisor.recorder)
        if time.time() > self._new_year_time + _MAX_REFRESH_DURATION:
            supervisor.wait_until(lambda: self._list_ready_sites() == self._due_sites, _MAX_REFRESH_DURATION)
            if unready_sites := set(self._due_sites) - set(self._list_ready_sites()):
                raise TimeoutError(f"sites {sorted(unready_sites)} did not recover their records")
        for site in self._list_ready_sites()[: self._random.randint(0, _MAX_REFRESHES_PER_FAULT)]:
            operations.freeze_next_export(directory, supervisor.recorder, site)
            self._due_sites.remove(site)
        if not self._due_sites:
            self._last_refresh_time = time.time()

    def _list_ready_sites(self) -> list[str]:
        return [site for site in self._due_sites if self._faults.is_site_ready(site)]
