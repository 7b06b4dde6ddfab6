"""Two studies and a population request more fits than their one allowance buys, under faults."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from checker import operations
from checker.analyst import Analyst
from checker.fault_schedule import FaultSchedule
from checker.fit_load import FitLoad
from checker.probes import record_final_status
from checker.supervisor import Supervisor
from checker.workload import RECOVERY_TIMEOUT, Workload
from fedcausal.protocol.study_names import DEFAULT_STUDY

_SECOND_STUDY = "second"
_POPULATION, _DEFINITION = "level_a", "planted_rare = a"
# By study and search id: the options of the search.
_SEARCHES: dict[str, dict[str, tuple[str, ...]]] = {
    DEFAULT_STUDY: {"first": ()},
    _SECOND_STUDY: {"whole": (), "part": ("--population", _POPULATION)},
}
# Of a year's allowance, which about six fits use up.
_SHARES = 0.08, 0.15, 0.3
# In seconds.
_MAX_REQUEST_INTERVAL, _SETUP_TIMEOUT = 1.0, 300.0
# Each name is followed by a study's.
FITTER_PREFIX = "fitter-of-"


class SharedAllowanceScenario:
    def __init__(self, supervisor: Supervisor, duration: float) -> None:
        self._supervisor, self._duration = supervisor, duration
        self._directory, self._plan = supervisor.directory, supervisor.plan
        self._stop_requested = threading.Event()
        self._deadline = 0.0

    def run_steps(self) -> None:
        supervisor = self._supervisor
        supervisor.run_concurrently(self._publish_graphs)
        with ThreadPoolExecutor(len(_SEARCHES)) as executor:
            fitters = [executor.submit(self._submit_fits, study) for study in _SEARCHES]
            try:
                end = time.time() + self._duration
                FaultSchedule(supervisor).inject_faults_that_keep_records(lambda: time.time() > end)
                supervisor.end_faults()
                # The faults can refuse most requests, which would leave some of the allowance.
                supervisor.wait_until(supervisor.is_cluster_healthy, RECOVERY_TIMEOUT)
                supervisor.wait_and_recover(self._duration / 2)
                self._deadline = time.time() + RECOVERY_TIMEOUT
            finally:
                self._stop_requested.set()
            for fitter in fitters:
                supervisor.run_concurrently(fitter.result)
        supervisor.run_concurrently(lambda: record_final_status(self._directory, supervisor.recorder))

    def _publish_graphs(self) -> None:
        def run_command(*arguments: object, study: str = "") -> None:
            options = ["--study", study] if study else []
            operations.run_command(self._directory, *arguments, *options, timeout=_SETUP_TIMEOUT)

        def join_study(site: str) -> None:
            path, export_path = (
                self._directory.get_site_directory(site),
                self._directory.get_export_path(site),
            )
            run_command("site", "snapshot", path, export_path, "--one-row-per-patient", study=_SECOND_STUDY)
            run_command("site", "approve", path, "--yes", "--population", _POPULATION, study=_SECOND_STUDY)

        # A site with a tight budget cannot pay for a further study.
        rhos = self._plan.lifetime_rhos
        sites = [site for site in self._plan.eligible_sites if rhos[site] == max(rhos.values())]
        Workload(self._directory, self._supervisor.recorder, 0, None).wait_for_sites()
        run_command("study", "create", _SECOND_STUDY, self._directory.dictionary_path)
        run_command("study", "add", _SECOND_STUDY, *sites, self._directory.read_credential("analyst").name)
        run_command("population", "define", _POPULATION, "--where", _DEFINITION, study=_SECOND_STUDY)
        with ThreadPoolExecutor(len(_SEARCHES)) as executor:
            list(executor.map(join_study, sites))
        for study, searches in _SEARCHES.items():
            for search_id, options in searches.items():
                run_command("search", "submit", "--id", search_id, *options, study=study)

    def _submit_fits(self, study: str) -> None:
        credential, recorder = self._directory.read_credential("analyst"), self._supervisor.recorder
        analyst = Analyst(FITTER_PREFIX + study, credential, recorder, self._plan.seed, study=study)
        fit_loads = [FitLoad(analyst, search_id, _SHARES) for search_id in _SEARCHES[study]]
        with closing(analyst):
            while not self._stop_requested.wait(analyst.random.uniform(0, _MAX_REQUEST_INTERVAL)):
                analyst.random.choice(fit_loads).send_requests(self._list_urls())
            for fit_load in fit_loads:
                fit_load.finish(self._list_urls, lambda: self._deadline)

    def _list_urls(self) -> list[str]:
        return list(self._supervisor.members.values())
