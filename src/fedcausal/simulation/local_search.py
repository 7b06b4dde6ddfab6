"""One search on a local cluster that nobody else operates."""

import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from fedcausal.api.endpoints import SearchStatus
from fedcausal.client import Client
from fedcausal.effects.fit_messages import EffectRequest, FitEstimate, FitRequest, FitStatus
from fedcausal.effects.results import Effect
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.simulation.local_cluster import LocalCluster

SEARCH_ID = "run"
_RETRY_TIMEOUT = 1.0
# Seconds from a request's first failure. A worker that always crashes looks like an outage.
_OUTAGE_TIMEOUT = 300.0
_POLL_INTERVAL = 0.1

T = TypeVar("T")


class LocalSearch:
    """Waits through an outage of the cluster, but raises as soon as a node has exited by itself."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._client = Client(cluster.read_credential(), _RETRY_TIMEOUT, study=DEFAULT_STUDY)

    def __enter__(self) -> "LocalSearch":
        return self

    def __exit__(self, *exception: object) -> None:
        self._client.close()

    def submit(self, settings: SearchSettings) -> None:
        """Wait until every site has frozen its files and offered them, so that none times out meanwhile."""
        while True:
            sites = self._call_cluster(self._client.list_sites)
            if all(site.state != "invited" for site in sites):
                break
            time.sleep(_POLL_INTERVAL)
        self._call_cluster(lambda: self._client.submit_search(settings, SEARCH_ID))

    def wait_for_graph(self, report_status: Callable[[SearchStatus], None]) -> SearchStatus:
        def check_status(status: SearchStatus) -> None:
            report_status(status)
            self._cluster.check_nodes()
            small_count = sum(site.reason == "too_few_records" for site in status.excluded_sites)
            if small_count == len(self._cluster.sites):
                raise InputError("every site has too few records to release an answer")

        return self._call_cluster(
            lambda: self._client.wait_for_search(
                SEARCH_ID, check_status, on_outage=lambda _: self._cluster.check_nodes()
            )
        )

    def estimate_fit(self, request: FitRequest) -> FitEstimate:
        return self._call_cluster(lambda: self._client.estimate_fit(request, SEARCH_ID))

    def run_fits(self, request: FitRequest, report_status: Callable[[FitStatus], None]) -> None:
        def check_status(status: FitStatus) -> None:
            report_status(status)
            self._cluster.check_nodes()

        self._call_cluster(lambda: self._client.run_fits(request, SEARCH_ID, check_status))

    def request_effects(self, request: EffectRequest) -> list[Effect]:
        return self._call_cluster(lambda: self._client.request_effects(request, SEARCH_ID))

    def download_results(
        self, output_directory: Path, on_progress: Callable[[str], None] = lambda text: None
    ) -> GraphDocument:
        return self._call_cluster(
            lambda: self._client.download_results(SEARCH_ID, output_directory, on_progress=on_progress)
        ).document

    def _call_cluster(self, send_request: Callable[[], T]) -> T:
        deadline = math.inf
        while True:
            self._cluster.check_nodes()
            try:
                return send_request()
            except UnavailableError:
                deadline = min(deadline, time.monotonic() + _OUTAGE_TIMEOUT)
                if time.monotonic() > deadline:
                    raise
