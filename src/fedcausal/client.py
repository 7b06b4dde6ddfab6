"""The Python client for analysts. docs/analysts.md has examples."""

import datetime
import html
import os
import secrets
import time
import warnings
import zipfile
from collections.abc import Callable, Iterable, Sequence
from concurrent import futures
from contextlib import closing
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar, cast

import msgspec

from fedcausal.api import endpoints as api
from fedcausal.api import population_endpoints
from fedcausal.api.graph_parts import (
    LIST_EDGES,
    LIST_SEPARATIONS,
    EdgeList,
    SeparationPage,
    SeparationRequest,
)
from fedcausal.api.population_endpoints import PopulationStatus
from fedcausal.api.study_endpoints import LIST_STUDIES, StudyStatus
from fedcausal.effects.adjustment import Adjustment
from fedcausal.effects.fit_messages import (
    EffectRequest,
    FitEstimate,
    FitRequest,
    FitStatus,
    build_effect_request,
    check_fit_results,
)
from fedcausal.evidence.description.results import Description, DescriptionRequest
from fedcausal.evidence.explanation.explainer import Explanation
from fedcausal.evidence.explanation.graph_diff import GraphDiff
from fedcausal.evidence.explanation.stability import EdgeStability
from fedcausal.evidence.result_files import check_result_files
from fedcausal.export.formats import export_graph
from fedcausal.export.names import ExportFormat, UndeterminedAs
from fedcausal.export.tables import EDGE_COLUMNS, list_edge_rows
from fedcausal.protocol.errors import FedcausalError, InputError, NotFoundError, UnavailableError
from fedcausal.protocol.files import open_download_file, remove_output, write_output
from fedcausal.protocol.graph_document import GraphDocument, MethodName, TestKey, encode_graph
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import SearchSettings, Thresholds, override_settings
from fedcausal.protocol.study_names import check_study_name, get_selected_study
from fedcausal.transport.background import run_in_background
from fedcausal.transport.balanced_connection import BalancedConnection
from fedcausal.transport.connection import STALE_HEADER, Connection, Credential, read_credential
from fedcausal.transport.transfer import Transfer
from fedcausal.transport.witness import open_witness
from fedcausal.web import endpoints
from fedcausal.web.effect_list import EffectList

if TYPE_CHECKING:
    import networkx
    import pandas

CREDENTIAL_VARIABLE = "FEDCAUSAL_CREDENTIAL"
_POLL_SECONDS = 0.25
_PAGE_SIZE = 1000
_RESPONSE_TIMEOUT = 10.0
# A replica may first have to start a worker and load the graph.
_GRAPH_TIMEOUT = 20.0
# For a response that a replica computes from a roster's answers and tests.
_COMPUTE_TIMEOUT = 300.0
# A report explains every listed pair, and stability repeats the search. Each can take many minutes.
_WHOLE_GRAPH_TIMEOUT = 3600.0
# A firewall may silently drop the idle connection of such a request. It is sent again after this delay,
# which then doubles. A replica computes the response once for all copies.
_RESEND_DELAY = 60.0
# Seconds for which a download asks only for the bundle, before it also asks for the report.
_SEQUENTIAL_DOWNLOAD_TIMEOUT = 1.5
_PROBE_INTERVAL = 2.0
_PROBE_TIMEOUT = 5.0

RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")
ProgressCallback = Callable[[api.SearchStatus], None]


class SearchFailedError(FedcausalError):
    """The search failed or was cancelled, so it has no graph."""

    exit_code = 6


class Graph(msgspec.Struct, frozen=True):
    """A published graph. A notebook shows it as a drawing."""

    search_id: str
    published_at: float
    # The replica could not reach a quorum, so a newer official graph may exist.
    possibly_not_latest: bool
    document: GraphDocument

    def export(self, export_format: ExportFormat, undetermined_as: UndeterminedAs = "edge") -> str:
        """Return the text of the format. Warn about whatever the format cannot hold."""
        text, caveats = export_graph(self.document, export_format, undetermined_as)
        for caveat in caveats:
            warnings.warn(caveat, stacklevel=2)
        return text

    def to_frame(self) -> "pandas.DataFrame":
        """Return one row for each pair that is not separated."""
        import pandas

        return pandas.DataFrame(list_edge_rows(self.document), columns=EDGE_COLUMNS)

    def to_networkx(self) -> "networkx.DiGraph":
        """Needs networkx. An edge's marks and status are in its attributes."""
        import networkx

        return networkx.parse_graphml(self.export("graphml"))

    def __repr__(self) -> str:
        adjacent_count = sum(edge.status == "adjacent" for edge in self.document.edges)
        return (
            f"{self.document.format_title(f'Graph {self.search_id}')}: "
            f"{len(self.document.variables)} variables, {adjacent_count} edges, "
            f"{len(self.document.sites)} sites, roster {self.document.roster_version}"
            + (" (possibly not the latest)" if self.possibly_not_latest else "")
        )

    def _repr_html_(self) -> str:
        return f"<p>{html.escape(repr(self))}</p>{self.export('svg')}"


class Client:
    """Connects to whichever replica can serve. `search_id` defaults to the latest official graph."""

    def __init__(
        self,
        credential: Credential | Path | str | None = None,
        retry_timeout: float = 30.0,
        study: str | None = None,
    ) -> None:
        """`credential` defaults to FEDCAUSAL_CREDENTIAL, and `study` to FEDCAUSAL_STUDY."""
        self._study_name = get_selected_study() if study is None else check_study_name(study)
        credential = credential or os.environ.get(CREDENTIAL_VARIABLE)
        if not credential:
            raise InputError(f"no credential file: pass one with --credential, or set {CREDENTIAL_VARIABLE}")
        self._credential_path = None if isinstance(credential, Credential) else Path(credential).absolute()
        self._credential = (
            credential if isinstance(credential, Credential) else read_credential(Path(credential))
        )
        self._retry_timeout = retry_timeout
        # By endpoint path: the ETag and the content of its last response.
        self._tagged_responses: dict[str, tuple[str, Any]] = {}
        # By process id. A forked process that shared a socket would read the other's responses.
        self._connections = {os.getpid(): self._create_connection()}

    def _create_connection(self) -> Connection:
        path, credential = self._credential_path, self._credential
        witness = open_witness(path, credential.cluster_id) if path else None
        return BalancedConnection(credential, self._retry_timeout, witness, self._study_name)

    @property
    def _connection(self) -> Connection:
        process_id = os.getpid()
        return self._connections.get(process_id) or self._connections.setdefault(
            process_id, self._create_connection()
        )

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def run_search(
        self,
        settings: SearchSettings | None = None,
        on_progress: ProgressCallback | None = None,
        **overrides: Any,
    ) -> Graph:
        """Submit a search, wait for it and return its graph."""
        status = self.submit_search(settings, **overrides)
        return self.get_graph(self.wait_for_search(status.search_id, on_progress).search_id)

    def submit_search(
        self,
        settings: SearchSettings | None = None,
        search_id: str | None = None,
        name: str = "",
        changes_official: bool = False,
        **overrides: Any,
    ) -> api.SearchStatus:
        """`overrides` are fields of the settings, such as alpha=0.001. Repeating a `search_id` is safe.

        Settings that differ from the official ones run as exploratory, unless `changes_official`.
        """
        now = datetime.datetime.now(datetime.UTC)
        search_id = search_id or f"{now:%Y%m%d-%H%M%S}-{secrets.token_hex(3)}"
        settings = override_settings(settings or SearchSettings(), **overrides)
        request = api.build_search_request(settings, name, changes_official)
        return self._call(api.SUBMIT_SEARCH, request, search_id=search_id)

    def estimate_search(
        self, settings: SearchSettings | None = None, changes_official: bool = False, **overrides: Any
    ) -> api.SearchEstimate:
        """Return the most that `submit_search` can cost, and what remains of each site's budget."""
        settings = override_settings(settings or SearchSettings(), **overrides)
        return self._call(api.ESTIMATE_SEARCH, api.build_search_request(settings, "", changes_official))

    def list_official_settings(self) -> list[api.OfficialSettings]:
        """Return every change, newest first."""
        return self._call(api.LIST_OFFICIAL_SETTINGS)

    def wait_for_search(
        self,
        search_id: str,
        on_progress: ProgressCallback | None = None,
        timeout: float | None = None,
        on_outage: Callable[[UnavailableError], None] | None = None,
    ) -> api.SearchStatus:
        """Return once the search is published. Waiting outlasts a pause and an outage of the cluster.

        `on_outage` is called instead of `on_progress` while no replica can report the status.
        Raise SearchFailedError if it fails or is cancelled, and UnavailableError after `timeout` seconds.
        """
        deadline = None if timeout is None else time.monotonic() + timeout
        while True:
            try:
                status = self._call(api.GET_SEARCH, api.StatusRequest(_POLL_SECONDS), search_id=search_id)
            except UnavailableError as error:
                if deadline is not None and time.monotonic() >= deadline:
                    raise UnavailableError(
                        f"the state of search {search_id} is unknown after timeout={timeout:g} s: {error}"
                    ) from error
                if on_outage:
                    on_outage(error)
                time.sleep(_POLL_SECONDS)
                continue
            if on_progress:
                on_progress(status)
            if status.state == "published":
                return status
            if status.state in api.FINAL_SEARCH_STATES:
                outcome = f"cancelled by {status.cancelled_by}" if status.cancelled_by else status.state
                raise SearchFailedError(f"search {search_id} ended as {outcome}. {status.error}".strip())
            if deadline is not None and time.monotonic() >= deadline:
                raise UnavailableError(
                    f"search {search_id} is still {status.state} after timeout={timeout:g} s"
                )

    def get_search(self, search_id: str) -> api.SearchStatus:
        return self._call(api.GET_SEARCH, search_id=search_id)

    def list_searches(
        self,
        limit: int | None = None,
        offset: int = 0,
        state: api.SearchState | None = None,
        allow_stale: bool = False,
        on_stale: Callable[[], None] | None = None,
    ) -> list[api.SearchStatus]:
        """Newest first. With `allow_stale`, a replica without a quorum lists its last official search.

        `on_stale` is called if a page is from such a replica.
        """
        statuses: dict[str, api.SearchStatus] = {}
        while limit is None or len(statuses) < limit:
            page_size = _PAGE_SIZE if limit is None else min(_PAGE_SIZE, limit - len(statuses))
            request = api.SearchListRequest(offset, page_size, state, allow_stale)
            response = api.LIST_SEARCHES.send_request(self._connection, request, _RESPONSE_TIMEOUT)
            if on_stale and STALE_HEADER in response.headers:
                on_stale()
            page = api.LIST_SEARCHES.decode_response(response)
            # A search that is submitted meanwhile shifts the pages, so one can repeat.
            statuses |= {status.search_id: status for status in page}
            offset += len(page)
            if len(page) < page_size:
                break
        return list(statuses.values())

    def cancel_search(self, search_id: str) -> api.CancelOutcome:
        """Only the submitter or an admin may cancel. `is_too_late` says that the search had already ended."""
        return self._call(api.CANCEL_SEARCH, search_id=search_id)

    def set_schedule(
        self, name: str, utc_time: str, settings: SearchSettings | None = None, changes_official: bool = False
    ) -> None:
        """Submit a search every day at `utc_time`, such as "02:00"."""
        try:
            schedule = msgspec.convert({"utc_time": utc_time.zfill(len("HH:MM"))}, api.ScheduleRequest)
        except msgspec.ValidationError:
            raise InputError(f"utc_time {utc_time!r} is not a time of day in the form HH:MM") from None
        schedule = msgspec.structs.replace(
            schedule, settings=settings or SearchSettings(), changes_official=changes_official
        )
        self._call(api.SET_SCHEDULE, schedule, name=name)

    def list_schedules(self) -> dict[str, api.Schedule]:
        return self._call(api.LIST_SCHEDULES)

    def delete_schedule(self, name: str) -> None:
        self._call(api.DELETE_SCHEDULE, name=name)

    def list_studies(self) -> list[StudyStatus]:
        return self._call(LIST_STUDIES)

    def define_population(self, name: str, where: str) -> PopulationStatus:
        """`where` is a text such as "female = 1 and age >= 65". Pass `population=name` to a search."""
        request = population_endpoints.PopulationRequest(where)
        return self._call(population_endpoints.DEFINE_POPULATION, request, name=name)

    def get_population(self, name: str) -> PopulationStatus:
        return self._call(population_endpoints.GET_POPULATION, name=name)

    def list_populations(self) -> list[PopulationStatus]:
        return self._call(population_endpoints.LIST_POPULATIONS)

    def list_sites(self) -> list[api.SiteStatus]:
        return self._call(api.LIST_SITES)

    def get_graph(self, search_id: str = api.LATEST) -> Graph:
        """A graph that equals the previous one is not downloaded again."""
        published = self._call_conditionally(api.GET_GRAPH, search_id)
        return Graph(
            published.search_id, published.published_at, published.possibly_not_latest, published.graph
        )

    def list_edges(self, search_id: str = api.LATEST) -> EdgeList:
        """Return the variables and edges, without the separated pairs, which are most of a graph's size."""
        return self._call_conditionally(LIST_EDGES, search_id)

    def list_separations(
        self, x: str = "", y: str = "", search_id: str = api.LATEST, *, limit: int = 1000, offset: int = 0
    ) -> SeparationPage:
        """Return a page of the separated pairs: of all, of those with `x`, or the pair of `x` and `y`."""
        return self._call_slow(LIST_SEPARATIONS, SeparationRequest(x, y, offset, limit), search_id=search_id)

    def get_roster(self, search_id: str = api.LATEST) -> Roster:
        return self._call(api.GET_GRAPH_ROSTER, search_id=search_id)

    def describe_variables(
        self,
        variables: Iterable[str] = (),
        search_id: str = api.LATEST,
        *,
        by_site: bool = False,
        by: str | None = None,
    ) -> Description:
        """Return counts, missing shares, and levels or quartiles, by default of all variables. It is free."""
        names = (variables,) if isinstance(variables, str) else tuple(variables)
        request = DescriptionRequest(names, by_site, by or "")
        return self._call_slow(endpoints.DESCRIBE_VARIABLES, request, search_id=search_id)

    def explain_pair(self, x: str, y: str, search_id: str = api.LATEST) -> Explanation:
        request = api.PairRequest(x, y)
        return self._call_slow(endpoints.EXPLAIN_PAIR, request, search_id=search_id)

    def estimate_effects(
        self,
        exposure: str,
        outcome: str,
        given: Iterable[str] = (),
        search_id: str = api.LATEST,
        *,
        measure: str | None = None,
        by: str | None = None,
        negative_controls: Iterable[str] = (),
        fit: bool = False,
        share: float | None = None,
    ) -> EffectList:
        """Return signed effects in clinical units, by site and combined.

        This costs no budget, unless `fit` asks the sites to fit the model. That takes `share` of their yearly
        allowance, or by default what the width needs. `estimate_fit` returns the price beforehand.
        """
        request = build_effect_request(exposure, outcome, given, measure, by, negative_controls)
        if share is not None and not fit:
            raise InputError(f"share={share} needs fit=True")
        if fit:
            # A newer graph may be published during the fit.
            search_id = self.get_graph(search_id).search_id if search_id == api.LATEST else search_id
            check_fit_results(self.run_fits(FitRequest((request,), share), search_id))
            request = msgspec.structs.replace(request, prefers_fit=True)
        return self.request_effects(request, search_id)

    def request_effects(self, request: EffectRequest, search_id: str = api.LATEST) -> EffectList:
        return EffectList(self._call_slow(endpoints.ESTIMATE_EFFECTS, request, search_id=search_id))

    def estimate_fit(self, request: FitRequest, search_id: str = api.LATEST) -> FitEstimate:
        """Return the price and the predicted widths. Raise InputError if the fit would be refused."""
        return self._call_slow(endpoints.ESTIMATE_FIT, request, search_id=search_id)

    def run_fits(
        self,
        request: FitRequest,
        search_id: str = api.LATEST,
        on_progress: Callable[[FitStatus], None] | None = None,
    ) -> list[FitStatus]:
        """Submit the fits that are not stored yet, and wait for all of them, through any outage.

        Each returned status is "finished", or "failed" with the cause in its `detail`.
        """
        statuses = list(self._call_slow(endpoints.SUBMIT_FIT, request, search_id=search_id).fits)
        for index, status in enumerate(statuses):
            while status.is_active:
                if on_progress:
                    on_progress(status)
                try:
                    status = self._call(
                        endpoints.GET_FIT, api.StatusRequest(_POLL_SECONDS), fit_id=status.fit_id
                    )
                except UnavailableError:
                    time.sleep(_POLL_SECONDS)
            statuses[index] = status
        return statuses

    def list_fits(self) -> list[FitStatus]:
        """Newest first."""
        return self._call(endpoints.LIST_FITS)

    def find_adjustment(
        self,
        exposure: str,
        outcome: str,
        search_id: str = api.LATEST,
        *,
        assume_no_hidden_confounding: bool = False,
    ) -> Adjustment:
        """Return whether the graph identifies the total effect, a valid set and the effect under it."""
        request = endpoints.AdjustmentRequest(exposure, outcome, assume_no_hidden_confounding)
        return self._call_slow(endpoints.FIND_ADJUSTMENT, request, search_id=search_id)

    def get_stability(self, search_id: str = api.LATEST) -> list[EdgeStability]:
        """Assess each adjacent pair. The first call waits for a repeat of the search without each site."""
        return self._call_slow(endpoints.GET_STABILITY, None, search_id=search_id)

    def compare_graphs(self, base_search_id: str, search_id: str = api.LATEST) -> GraphDiff:
        request = endpoints.DiffRequest(base_search_id)
        return self._call_slow(endpoints.COMPARE_GRAPHS, request, search_id=search_id)

    def decide_tests(
        self, roster_version: str, keys: Sequence[TestKey], thresholds: Thresholds | None = None
    ) -> list[api.DecidedTest]:
        """Read each test. An undecided one is computed from stored answers."""
        request = api.TestRequest(tuple(keys), thresholds or Thresholds())
        return self._call_slow(api.DECIDE_TESTS, request, roster_version=roster_version)

    def find_tests(
        self, roster_version: str, keys: Sequence[TestKey], thresholds: Thresholds | None = None
    ) -> list[api.DecidedTest | None]:
        """Read each test. None means that it is not decided."""
        request = api.TestRequest(tuple(keys), thresholds or Thresholds())
        return self._call_slow(api.FIND_TESTS, request, roster_version=roster_version)

    def list_tests(self, roster_version: str, limit: int = 1000, offset: int = 0) -> api.TestPage:
        """Return decided tests in the order of their decision, under the default thresholds."""
        request = api.TestPageRequest(offset, limit)
        return self._call_slow(api.LIST_TESTS, request, roster_version=roster_version)

    def download_evidence(self, path: Path | str, search_id: str = api.LATEST) -> None:
        from fedcausal.evidence.bundle.archive import check_replacement

        with open_download_file(Path(path)) as content:
            self._call_slow(api.GET_EVIDENCE_BUNDLE, None, Transfer(content), search_id=search_id)
            if Path(path).is_file():
                check_replacement(Path(path), content)
            write_output(Path(path), content)

    def download_report(self, path: Path | str, search_id: str = api.LATEST) -> None:
        content = self._call_slow(endpoints.GET_REPORT, None, search_id=search_id)
        write_output(Path(path), content)

    def download_dossier(self, x: str, y: str, path: Path | str, search_id: str = api.LATEST) -> None:
        """Write one printable page with the claim about the pair and all its evidence."""
        write_output(
            Path(path), self._call_slow(endpoints.GET_DOSSIER, api.PairRequest(x, y), search_id=search_id)
        )

    def download_results(
        self,
        search_id: str,
        output_directory: Path | str,
        with_verifier: bool = False,
        on_progress: Callable[[str], None] = lambda text: None,
    ) -> Graph:
        """Write graph.json, report.html and evidence.zip, all of one search, even after an interruption.

        With `with_verifier`, also write the wheel and the requirements that computed the graph to verifier/.
        graph.json is written at once, unless it would stand beside the bundle of an earlier download.
        `on_progress` receives a line of text after each step.
        """
        from fedcausal.evidence.bundle import verifier_files
        from fedcausal.evidence.bundle.archive import check_replacement

        check_result_files(Path(output_directory))
        graph = self.get_graph(search_id)
        if not graph.possibly_not_latest and not Path(output_directory, "evidence.zip").exists():
            remove_output(Path(output_directory, "report.html"))
            write_output(Path(output_directory, "graph.json"), encode_graph(graph.document))
            on_progress("wrote graph.json")
        on_progress("waiting for the explanations, the evidence and the report")
        bundle_path = Path(output_directory, "evidence.zip")
        download = partial(self._call_slow, request=None, search_id=graph.search_id)
        with (
            open_download_file(bundle_path) as evidence,
            closing(Transfer(evidence)) as evidence_transfer,
            closing(Transfer()) as report_transfer,
        ):
            evidence_response = run_in_background(
                partial(download, api.GET_EVIDENCE_BUNDLE, transfer=evidence_transfer)
            )
            # A small graph is faster in turn, because the replica then needs no second worker.
            futures.wait([evidence_response], _SEQUENTIAL_DOWNLOAD_TIMEOUT)
            if evidence_response.done():
                evidence_response.result()
            report_response = run_in_background(
                partial(download, endpoints.GET_REPORT, transfer=report_transfer)
            )
            evidence_response.result()
            on_progress(f"received evidence.zip ({evidence.tell() / 1e6:.1f} MB)")
            report = report_response.result()
            on_progress(f"received report.html ({len(report) / 1e6:.1f} MB)")
            check_replacement(bundle_path, evidence)
            # The bundle's copy, which conceals the same sites even if a steward's consent has just changed.
            with zipfile.ZipFile(evidence) as bundle:
                contents = {"graph.json": bundle.read("graph.json"), "report.html": report}
            # An earlier bundle holds its graph, and is replaced in one step, so nothing is lost before that.
            for name in contents:
                remove_output(Path(output_directory, name))
            write_output(bundle_path, evidence)
        for name, content in contents.items():
            write_output(Path(output_directory, name), content)
        verifier_files.remove_other_verifier(bundle_path)
        if with_verifier:
            if not verifier_files.read_verifier_digests(bundle_path):
                raise NotFoundError(
                    f"the results are saved, but the release that published search {graph.search_id!r} "
                    "stored no verifier; `fedcausal verify` names that release"
                )
            verifier_files.save_verifier(
                bundle_path,
                lambda name: self._call_slow(
                    api.GET_VERIFIER_FILE, None, search_id=graph.search_id, file_name=name
                ),
            )
        return graph

    def _call(
        self, endpoint: api.Endpoint[RequestT, ResponseT], request: RequestT | None = None, **path: str
    ) -> ResponseT:
        return endpoint.call(self._connection, request, _RESPONSE_TIMEOUT, **path)

    def _call_conditionally(self, endpoint: api.Endpoint[None, ResponseT], search_id: str) -> ResponseT:
        """The replica decides whether the previous response is still current."""
        tag, content = self._tagged_responses.get(endpoint.path, ("", None))
        response = endpoint.send_request(self._connection, None, _GRAPH_TIMEOUT, tag, search_id=search_id)
        if response.status_code != HTTPStatus.NOT_MODIFIED:
            content = endpoint.decode_response(response)
            self._tagged_responses[endpoint.path] = response.headers.get("ETag", ""), content
        return cast(ResponseT, content)

    def _call_slow(
        self,
        endpoint: api.Endpoint[RequestT, ResponseT],
        request: RequestT | None,
        transfer: Transfer | None = None,
        **path: str,
    ) -> ResponseT:
        """Probe the replica while it computes. If it fails or is slow, move the request to another.

        A response that is arriving is never interrupted. The pause between two moves doubles.
        """
        connection, slow_ids, transfer = self._connection, set[str](), transfer or Transfer()
        # A bundle waits for the explanations.
        is_whole_graph = endpoint in (endpoints.GET_REPORT, endpoints.GET_STABILITY, api.GET_EVIDENCE_BUNDLE)
        timeout = _WHOLE_GRAPH_TIMEOUT if is_whole_graph else _COMPUTE_TIMEOUT
        started_at = move_at = time.monotonic()
        resend_at = started_at + _RESEND_DELAY
        with closing(transfer):
            response = run_in_background(
                partial(endpoint.send_request, connection, request, timeout, "", transfer, **path)
            )
            while not futures.wait([response], _PROBE_INTERVAL).done:
                if (attempt := transfer.attempt).is_receiving:
                    resend_at = max(resend_at, time.monotonic() + _RESEND_DELAY)
                    continue
                try:
                    health = api.GET_HEALTH.call(connection, None, _PROBE_TIMEOUT)
                except UnavailableError:
                    if response.done() or transfer.attempt.is_receiving:
                        continue
                    raise
                # A replica with a hung disk answers the probe, but not the request.
                if health.replica_id in set(health.slow_replicas) - slow_ids:
                    slow_ids.add(health.replica_id)
                    connection.switch_replica()
                now, has_moved = time.monotonic(), attempt.route is not connection.route
                is_due = (has_moved and now >= move_at) or (is_whole_graph and now >= resend_at)
                # Without a quorum a new attempt would fail, although the accepted one can still succeed.
                if is_due and health.has_quorum and not attempt.is_receiving:
                    move_at = 2 * now - started_at
                    resend_at = max(resend_at, move_at)
                    attempt.restart()
            return endpoint.decode_response(response.result())


def build_test_key(x: str, y: str, given: Iterable[str] = (), method: MethodName = "moment") -> TestKey:
    """Return the canonical key for names in any order.

    With `method` "family", the test uses the plan's regression for the pair and `given` if there is one, and
    otherwise the moments. The decided test's own key says which.
    """
    return TestKey(min(x, y), max(x, y), _sort_names(given), method=method)


def _sort_names(names: Iterable[str]) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else tuple(sorted(set(names)))


def build_test_frame(tests: Iterable[api.DecidedTest]) -> "pandas.DataFrame":
    import pandas

    rows = [msgspec.structs.asdict(test.summary) for test in tests]
    return pandas.DataFrame([msgspec.structs.asdict(row.pop("key")) | row for row in rows])
