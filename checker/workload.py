"""The analysts' load: two submitters, one who decides ad-hoc tests, and readers of every replica."""

import itertools
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from typing import Any

from checker.analyst import READ_TIMEOUT, Analyst
from checker.fit_load import FitLoad
from checker.history import Recorder
from checker.plan import RunDirectory
from checker.wire import FINAL_STATES, Json, list_graph_tests

FIRST_SEARCH_ID = "official-0"
# Submitted once all nodes are back.
FINAL_SEARCH_ID = "final"
AUDITOR_NAME = "auditor"
WATCHER_NAME = "watcher"
SCHEDULE_NAME = "daily"
# After the last fault, every search must finish within this many seconds.
RECOVERY_TIMEOUT = 120.0
_START_TIMEOUT = 90.0
# Covers the start of a site that was down until the end of the faults.
_FINAL_SITE_TIMEOUT = 60.0
_AUDIT_TIMEOUT = 60.0
_MEAN_READ_INTERVAL = 0.4
_WATCH_INTERVAL = 0.05
_WATCH_TIMEOUT = 1.0
_AUDIT_PAGE_SIZE = 5000
_AUDIT_THREAD_COUNT = 4


class Workload:
    def __init__(
        self,
        directory: RunDirectory,
        recorder: Recorder,
        reader_count: int,
        site_timeout: float | None,
        first_search_index: int = 0,
    ) -> None:
        """Without `site_timeout`, every search but the final one has the default rule for failed sites."""
        self._first_search_index = first_search_index
        self._credential = directory.read_credential("analyst")
        self._directory, self._plan = directory, directory.read_plan()
        self._recorder = recorder
        self._reader_count = reader_count
        self._timeout_settings = {"site_timeout": site_timeout} if site_timeout else {}
        self._executor = ThreadPoolExecutor(reader_count + 5 + 2 * len(self._credential.urls))
        self._writers: list[Future[None]] = []
        self._readers: list[Future[None]] = []
        self._stop_writing, self._stop_reading = threading.Event(), threading.Event()
        self.first_graph_time = math.inf
        self._deadline = math.inf
        # Only a steward could end a pause for these reasons.
        self._lasting_reasons = {"over_budget"}
        self._variables: list[str] = []
        self._member_urls = list(self._credential.urls)
        # The official search that was confirmed last, until it is finished.
        self._watched_id: str | None = None
        # What any analyst has learnt. The lists only grow, so threads read them without a lock.
        self._search_ids: list[str] = []
        self.graph_ids: list[str] = []
        self._test_keys: dict[str, list[Json]] = {}

    def create_analyst(self, name: str) -> Analyst:
        return Analyst(name, self._credential, self._recorder, self._plan.seed)

    def wait_for_sites(self) -> None:
        deadline = time.time() + _START_TIMEOUT
        with closing(self.create_analyst("observer")) as analyst:
            while sites := analyst.retry_request("GET", "/v1/sites", deadline=deadline):
                if all(site["state"] != "invited" for site in sites):
                    dictionary = analyst.retry_request("GET", "/v1/dictionary", deadline=deadline)
                    self._variables = [variable["name"] for variable in dictionary["variables"]]
                    return
                time.sleep(0.2)
        raise TimeoutError(f"not every site sent an offer within {_START_TIMEOUT:g} s")

    def start_readers(self) -> None:
        self._readers = [self._start_analyst(f"reader-{i}", self._read, i) for i in range(self._reader_count)]

        self._readers.append(self._start_analyst("observer", self._follow_members))

    def start_watchers(self) -> None:
        """Poll every replica for the status of the unfinished official search, to time failovers."""
        indices = range(len(self._member_urls))
        self._readers += [self._start_analyst(WATCHER_NAME, self._watch_search, index) for index in indices]

    def start_writers(self) -> None:
        self._writers = [
            self._start_analyst(kind, self._submit, kind) for kind in ("official", "exploratory")
        ]
        self._writers.append(self._start_analyst("tester", self._decide_tests))
        if self._plan.has_next_year:
            self._writers.append(self._start_analyst("fitter", self._submit_fits))

    def start_stored_only_writer(self) -> None:
        def submit_after_first_graph(analyst: Analyst) -> None:
            while not self.graph_ids and not self._stop_writing.wait(0.1):
                pass
            self._submit(analyst, "stored_only")

        self._writers.append(self._start_analyst("stored_only", submit_after_first_graph))

    def finish(self, is_site_withdrawn: bool = False) -> None:
        """Wait for the unfinished searches, run one more, and read everything again from every replica."""
        self._lasting_reasons = {"over_budget", "withdrawn"} if is_site_withdrawn else {"over_budget"}
        self._deadline = time.time() + RECOVERY_TIMEOUT
        self._stop_writing.set()
        try:
            for writer in self._writers:
                writer.result()
            with closing(self.create_analyst("observer")) as analyst:
                # After this quorum read, the replica also knows of every confirmed replacement.
                for status in self._list_searches(analyst):
                    if status["state"] not in FINAL_STATES:
                        self.wait_for_search(analyst, status["search_id"])
                self._learn_members(analyst)
                if not is_site_withdrawn and time.time() < self._deadline:
                    self._wait_for_approvals()
                    settings = self._draw_settings(analyst, "official", is_first=True)
                    self._deadline = time.time() + RECOVERY_TIMEOUT
                    self.submit_search(
                        analyst, FINAL_SEARCH_ID, settings | {"site_timeout": _FINAL_SITE_TIMEOUT}
                    )
                    self.wait_for_search(analyst, FINAL_SEARCH_ID)
                if self._plan.has_next_year:
                    # A submission whose client timed out can be committed after that client's last listing.
                    FitLoad(analyst).finish(lambda: self._member_urls, lambda: self._deadline)
            for audit in [self._start_analyst(AUDITOR_NAME, self._audit, url) for url in self._member_urls]:
                audit.result()
        finally:
            self.abort()
        for reader in self._readers:
            reader.result()

    def abort(self) -> None:
        self._deadline = 0.0
        self._stop_writing.set()
        self._stop_reading.set()
        self._executor.shutdown()

    def submit_search(self, analyst: Analyst, search_id: str, settings: Json) -> None:
        # A third of the searches have the default rule for failed sites, which the earlier release lacks.
        if self._plan.earlier_python or len(self._search_ids) % 3 != 2:
            settings = self._timeout_settings | settings
        # Every second search pauses if it loses any variable, as all searches of the earlier release do.
        if not self._plan.earlier_python and len(self._search_ids) % 2:
            settings = settings | {"quorum": settings.get("quorum", {}) | {"required_variables": ["*"]}}
        is_official = settings.get("kind", "official") == "official"
        # The earlier release refuses this field. Without it, a search with new settings is exploratory.
        if is_official and not self._plan.earlier_python:
            settings["changes_official"] = True
        if self._call_cluster(analyst, "PUT", f"/v1/searches/{search_id}", settings):
            self._search_ids.append(search_id)
            if is_official:
                self._watched_id = search_id

    def try_submission(self, search_id: str, settings: Json) -> None:
        """Send a search that the cluster may refuse, and do not wait for it."""
        with closing(self.create_analyst("observer")) as analyst:
            settings = self._timeout_settings | settings
            analyst.retry_request("PUT", f"/v1/searches/{search_id}", settings, deadline=time.time() + 3)

    def set_schedule(self) -> None:
        """Its searches are exploratory, so that official ones keep the order of their one submitter."""
        settings = {"kind": "exploratory", **self._timeout_settings}
        body = {"utc_time": time.strftime("%H:%M", time.gmtime(time.time() + 3600)), "settings": settings}
        with closing(self.create_analyst("observer")) as analyst:
            self._call_cluster(analyst, "PUT", f"/v1/schedules/{SCHEDULE_NAME}", body)

    def list_scheduled_searches(self) -> list[str]:
        with closing(self.create_analyst("observer")) as analyst:
            search_ids = [status["search_id"] for status in self._list_searches(analyst)]
        return [search_id for search_id in search_ids if search_id.startswith(SCHEDULE_NAME)]

    def get_site_states(self) -> dict[str, str]:
        return {site["name"]: site["state"] for site in self._list_sites()}

    def count_cohorts(self, name: str) -> int:
        return sum(len(site["cohorts"]) for site in self._list_sites() if site["name"] == name)

    def _wait_for_approvals(self) -> None:
        """A withdrawal that ended while the site's service was down lasts until that service has started."""
        deadline = time.time() + _FINAL_SITE_TIMEOUT
        while "withdrawn" in self.get_site_states().values() and time.time() < deadline:
            time.sleep(0.2)

    def _list_sites(self) -> list[Json]:
        with closing(self.create_analyst("observer")) as analyst:
            return analyst.retry_request("GET", "/v1/sites", deadline=time.time() + READ_TIMEOUT) or []

    def _list_searches(self, analyst: Analyst) -> list[Json]:
        deadline = time.time() + _AUDIT_TIMEOUT
        return analyst.retry_request("GET", "/v1/searches?limit=1000", deadline=deadline) or []

    def wait_for_search(self, analyst: Analyst, search_id: str) -> None:
        path = f"/v1/searches/{search_id}"
        is_archived = self._directory.get_archived_bundle_path(search_id).exists
        while status := self._call_cluster(analyst, "GET", f"{path}?wait=0.2", should_stop=is_archived):
            self._learn_status(status)
            if status["state"] in FINAL_STATES:
                return
            reasons = {site["reason"] for site in status["excluded_sites"]} - {"too_few_records"}
            if status["state"] == "paused" and "over_budget" in reasons and reasons <= self._lasting_reasons:
                self._cancel_search(analyst, search_id)
                if self._plan.has_short_retention:
                    return

    def _cancel_search(self, analyst: Analyst, search_id: str) -> None:
        is_archived = self._directory.get_archived_bundle_path(search_id).exists
        self._call_cluster(analyst, "POST", f"/v1/searches/{search_id}/cancel", should_stop=is_archived)

    def _start_analyst(self, name: str, run_analyst: Callable[..., None], *arguments: object) -> Future[None]:
        def run_and_close() -> None:
            with closing(self.create_analyst(name)) as analyst:
                run_analyst(analyst, *arguments)

        return self._executor.submit(run_and_close)

    def _call_cluster(
        self,
        analyst: Analyst,
        method: str,
        path: str,
        body: object = None,
        should_stop: Callable[[], bool] = lambda: False,
    ) -> Any:
        while time.time() < self._deadline:
            # A leader's URL must be reached within one call, so each call covers several timeouts.
            if (result := analyst.retry_request(method, path, body, deadline=time.time() + 15)) is not None:
                return result
            if should_stop():
                break
        return None

    def _submit(self, analyst: Analyst, kind: str) -> None:
        for index in itertools.count(self._first_search_index):
            search_id = f"{kind}-{index}"
            is_first = search_id == FIRST_SEARCH_ID
            if self._stop_writing.wait(0 if is_first else analyst.random.uniform(0.2, 3)):
                return
            self.submit_search(analyst, search_id, self._draw_settings(analyst, kind, is_first))
            if not is_first and analyst.random.random() < 0.2:
                time.sleep(analyst.random.uniform(0, 0.5))
                self._cancel_search(analyst, search_id)
                if self._plan.has_short_retention:
                    continue
            self.wait_for_search(analyst, search_id)

    def _draw_settings(self, analyst: Analyst, kind: str, is_first: bool) -> Json:
        choose = analyst.random.choice
        quorum = {"site_fraction": choose([0.5, 0.7, 0.8]), "record_fraction": choose([0.3, 0.6, 0.7])}
        settings: Json = {"kind": kind, "quorum": quorum}
        if not is_first:
            thresholds = {"alpha": choose([0.001, 0.01, 0.05]), "min_effect": choose([0.002, 0.01, 0.03])}
            settings |= {"thresholds": thresholds, "algorithm": choose(["fci", "fci", "pc"])}
        if kind != "official" and choose([True, False]):
            settings["variables"] = sorted(analyst.random.sample(self._variables, len(self._variables) - 4))
        return settings

    def _decide_tests(self, analyst: Analyst) -> None:
        while not self._stop_writing.wait(analyst.random.uniform(0, 0.6)):
            if versions := list(self._test_keys):
                version = analyst.random.choice(versions)
                keys = [self._draw_key(analyst) for _ in range(8)]
                # Before the request, so that readers race with it and also read an unknown outcome.
                self._test_keys[version] += keys
                path = f"/v1/rosters/{version}/tests/decide"
                analyst.retry_request("POST", path, {"keys": keys}, deadline=time.time() + 3)

    def _submit_fits(self, analyst: Analyst) -> None:
        """Afterwards wait for every fit, and read its effects from every replica."""
        fit_load = FitLoad(analyst)
        while not self._stop_writing.wait(analyst.random.uniform(0, 1.0)):
            fit_load.send_requests(self._member_urls)
        fit_load.finish(lambda: self._member_urls, lambda: self._deadline)

    def _draw_key(self, analyst: Analyst) -> Json:
        x, y, *given = analyst.random.sample(self._variables, analyst.random.randint(2, 5))
        return {"x": min(x, y), "y": max(x, y), "given": sorted(given)}

    def _follow_members(self, analyst: Analyst) -> None:
        while not self._stop_reading.wait(1.0):
            self._learn_members(analyst)

    def _learn_members(self, analyst: Analyst) -> None:
        """A run changes its members at most once, so a view of the founders is never the newer one."""
        if cluster := analyst.retry_request("GET", "/v1/cluster", deadline=time.time() + READ_TIMEOUT):
            urls = [member["url"] for member in cluster["members"]]
            if set(urls) != set(self._credential.urls):
                self._member_urls = urls

    def _watch_search(self, analyst: Analyst, index: int) -> None:
        while not self._stop_reading.wait(_WATCH_INTERVAL):
            if search_id := self._watched_id:
                url, path = self._member_urls[index], f"/v1/searches/{search_id}"
                status = analyst.send_request(url, "GET", path, timeout=_WATCH_TIMEOUT)
                if status and status["state"] in FINAL_STATES and self._watched_id == search_id:
                    self._watched_id = None

    def _read(self, analyst: Analyst, index: int) -> None:
        """Each reader stays on one replica, so that a paused replica does not hold up all of them."""
        choose = analyst.random.choice
        while not self._stop_reading.wait(analyst.random.uniform(0, 2 * _MEAN_READ_INTERVAL)):
            url = self._member_urls[index % len(self._member_urls)]
            action, versions = analyst.random.random(), list(self._test_keys)
            if action < 0.5 or not versions:
                self._learn_graph(analyst.send_request(url, "GET", "/v1/graphs/latest"))
            elif action < 0.6 and self.graph_ids:
                self._learn_graph(analyst.send_request(url, "GET", f"/v1/graphs/{choose(self.graph_ids)}"))
            elif action < 0.7 and self._search_ids:
                # Often unfinished or cancelled, and then it must have no graph.
                analyst.send_request(url, "GET", f"/v1/graphs/{choose(self._search_ids[-3:])}")
                analyst.send_request(url, "GET", f"/v1/searches/{choose(self._search_ids)}")
            elif action < 0.78:
                page = f"offset={analyst.random.randrange(0, 400, 40)}&limit=40"
                analyst.send_request(url, "GET", f"/v1/rosters/{choose(versions)}/tests?{page}")
            elif keys := self._test_keys[version := choose(versions)]:
                body = {"keys": keys[-8:] + analyst.random.choices(keys, k=12)}
                analyst.send_request(url, "POST", f"/v1/rosters/{version}/tests/find", body)

    def _learn_status(self, status: Json) -> None:
        for version in self._list_lasting_versions(status):
            self._test_keys.setdefault(version, [])

    def _list_lasting_versions(self, status: Json) -> list[str]:
        """Return the search's roster versions that cannot expire during the run."""
        if not self._plan.has_short_retention:
            return list(status["roster_versions"])
        return [status["roster_version"]] if status["state"] == "published" else []

    def _learn_graph(self, published: Json | None) -> None:
        if published and published["search_id"] not in self.graph_ids:
            self.graph_ids.append(published["search_id"])
            self.first_graph_time = min(self.first_graph_time, time.time())
            keys = [key for key, _ in list_graph_tests(published["graph"])]
            self._test_keys.setdefault(published["graph"]["roster_version"], []).extend(keys)

    def _audit(self, analyst: Analyst, url: str) -> None:
        has_failed = threading.Event()

        def get_resource(path: str) -> Any:
            """After one resource that the replica does not serve, the rest are skipped."""
            deadline = 0 if has_failed.is_set() else time.time() + _AUDIT_TIMEOUT
            if (content := analyst.retry_request("GET", path, deadline=deadline, urls=[url])) is None:
                has_failed.set()
            return content

        def list_tests(version: str, offset: int = 0) -> bool:
            page = get_resource(f"/v1/rosters/{version}/tests?offset={offset}&limit={_AUDIT_PAGE_SIZE}")
            offset += _AUDIT_PAGE_SIZE
            return page is not None and (offset >= page["total_count"] or list_tests(version, offset))

        if (statuses := get_resource("/v1/searches?limit=1000")) is None:
            return
        published = [status for status in statuses if status["state"] == "published"]
        published.sort(key=lambda status: status["finished_at"])
        paths = [f"/v1/graphs/{status['search_id']}" for status in published]
        listed_versions = {version for status in statuses for version in self._list_lasting_versions(status)}
        # The rosters of archived searches are not listed, but have not expired yet.
        versions = sorted(listed_versions.union(self._test_keys))
        paths += [f"/v1/rosters/{version}" for version in versions]
        paths += [f"/v1/sites/{site}/ledger" for site in self._plan.lifetime_rhos]
        paths.append("/v1/cluster")
        if any(status["settings"]["kind"] == "official" for status in published):
            paths.append("/v1/graphs/latest")
        if published and url == self._member_urls[-1]:
            # The first graph has lived through the most faults, and the last member is the newest.
            paths.append(f"{paths[0]}/evidence.zip")
            # The last graph's bundle has the new year's plan and fits.
            paths += [f"{paths[len(published) - 1]}/evidence.zip"] * self._plan.has_next_year
        with ThreadPoolExecutor(_AUDIT_THREAD_COUNT) as executor:
            results = [executor.map(get_resource, paths), executor.map(list_tests, versions)]
            if all(itertools.chain(*results)):
                # Marks the audit as complete.
                get_resource("/v1/identity")
