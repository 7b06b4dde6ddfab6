"""The graph that a command names: on the cluster or on disk. Commands import this module when they run."""

from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

from fedcausal.api.endpoints import LATEST
from fedcausal.cli.analyst_output import format_time, print_warning
from fedcausal.client import CREDENTIAL_VARIABLE, Client, Graph
from fedcausal.effects.adjustment import Adjustment
from fedcausal.effects.fit_messages import EffectRequest
from fedcausal.effects.results import Effect
from fedcausal.evidence.concealment import Concealment, list_plan_withholders
from fedcausal.evidence.description.results import Description, DescriptionRequest
from fedcausal.evidence.explanation.explainer import Explanation
from fedcausal.evidence.explanation.stability import EdgeStability, assess_edges
from fedcausal.evidence.local_graph import LocalGraph
from fedcausal.graph.phrases import join_names
from fedcausal.protocol.errors import FedcausalError, InputError, NotFoundError
from fedcausal.protocol.files import write_output
from fedcausal.protocol.graph_document import GraphDocument, TestKey, TestSummary
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import Thresholds

# Seconds. A graph on disk must stay readable while the cluster is unavailable.
_SEARCH_LOOKUP_TIMEOUT = 3.0


class ClusterSource:
    input_paths: tuple[Path, ...] = ()

    def __init__(self, client: Client, search_id: str) -> None:
        self.client, self._requested_id = client, search_id

    @property
    def search_id(self) -> str:
        """Later requests name the search, so that a newer publication cannot mix with this one."""
        return self._graph.search_id

    @property
    def document(self) -> GraphDocument:
        return self._graph.document

    @property
    def title(self) -> str:
        return f"Search {self.search_id}, published {format_time(self._graph.published_at)}"

    @cached_property
    def _graph(self) -> Graph:
        """A command with one request does not download it."""
        graph = self.client.get_graph(self._requested_id)
        self._requested_id = graph.search_id
        if graph.possibly_not_latest:
            print_warning(
                "the cluster has no quorum or has lost writes, so this graph is possibly not the latest, "
                "and its statistics are concealed; `fedcausal cluster status` names the cause"
            )
        return graph

    def get_roster(self) -> Roster | None:
        return self.client.get_roster(self.search_id)

    def describe_variables(self, request: DescriptionRequest) -> Description:
        return self.client.describe_variables(
            request.variables, self.search_id, by_site=request.by_site, by=request.by
        )

    def explain_pair(self, x: str, y: str) -> Explanation:
        return self.client.explain_pair(x, y, self._requested_id)

    def estimate_effects(self, request: EffectRequest) -> list[Effect]:
        return self.client.request_effects(request, self._requested_id)

    def find_adjustment(self, exposure: str, outcome: str, assumes_no_hidden_confounding: bool) -> Adjustment:
        return self.client.find_adjustment(
            exposure, outcome, self._requested_id, assume_no_hidden_confounding=assumes_no_hidden_confounding
        )

    def write_dossier(self, x: str, y: str, path: Path) -> None:
        self.client.download_dossier(x, y, path, self._requested_id)

    def get_stability(self) -> list[EdgeStability]:
        return self.client.get_stability(self.search_id)

    def decide_tests(self, keys: Sequence[TestKey], thresholds: Thresholds) -> list[TestSummary]:
        return [
            test.summary for test in self.client.decide_tests(self.document.roster_version, keys, thresholds)
        ]


class FileSource:
    def __init__(self, path: Path) -> None:
        self._graph = LocalGraph(path)
        self.document = self._graph.document
        self.title = str(self._graph.path)
        self.input_paths = tuple(
            path.resolve() for path in (self._graph.path, self._graph.bundle_path) if path
        )

    def get_roster(self) -> Roster | None:
        return self._graph.roster

    def describe_variables(self, request: DescriptionRequest) -> Description:
        from fedcausal.evidence.description.summaries import describe_variables

        source = self._graph.inspector.source
        assert self._graph.roster
        return describe_variables(self._graph.roster, source, self._graph.withheld_sites, request)

    def explain_pair(self, x: str, y: str) -> Explanation:
        return self._graph.explain_pair(x, y)

    def estimate_effects(self, request: EffectRequest) -> list[Effect]:
        return self._graph.explainer.estimate_effects(request)

    def find_adjustment(self, exposure: str, outcome: str, assumes_no_hidden_confounding: bool) -> Adjustment:
        return self._graph.explainer.find_adjustment(exposure, outcome, assumes_no_hidden_confounding)

    def write_dossier(self, x: str, y: str, path: Path) -> None:
        from fedcausal.web.dossier import render_dossier

        if path.resolve() in self.input_paths:
            raise InputError(f"--output {path} would overwrite the graph that it describes")
        if self._graph.roster is None:
            raise InputError(
                f"a dossier needs the graph's evidence.zip, which is not beside {self._graph.path}"
            )
        write_output(
            path, render_dossier(self.document, self._graph.roster, self.explain_pair(x, y)).encode()
        )

    def get_stability(self) -> list[EdgeStability]:
        concealment = Concealment(self._graph.roster, self._graph.withheld_sites)
        return assess_edges(self.document, self._graph.inspector, concealment)

    def decide_tests(self, keys: Sequence[TestKey], thresholds: Thresholds) -> list[TestSummary]:
        concealment = Concealment(self._graph.roster, self._graph.withheld_sites)
        if key := next((key for key in keys if concealment.covers_test(key)), None):
            raise InputError(
                f"the bundle cannot test {join_names([key.x, key.y])}: a site whose answers the test reads "
                "is withheld"
            )
        roster = self._graph.roster
        withholders = list_plan_withholders(roster, self._graph.withheld_sites) if roster else []
        if withholders and any(key.method != "moment" for key in keys):
            raise InputError(
                f"the bundle lacks the query plan, which {join_names(withholders)} shaped and now withholds, "
                "so it cannot tell which test applies; ask the cluster"
            )
        return [test.summary for test in self._graph.inspector.decide_tests(keys, thresholds)]


def open_source(name: str, credential: Path | None) -> ClusterSource | FileSource:
    """`name` is a path, a search id or "latest"."""
    path = Path(name)
    if name != LATEST and credential and path.name == name and path.is_dir():
        return _open_ambiguous_source(name, credential)
    if name != LATEST and (path.exists() or path.name != name or path.suffix in (".json", ".zip")):
        return FileSource(path)
    if name != LATEST and credential is None:
        raise InputError(
            f"path {name} does not exist; "
            f"to read it as a search id, pass --credential or set {CREDENTIAL_VARIABLE}"
        )
    return ClusterSource(Client(credential), name)


def _open_ambiguous_source(name: str, credential: Path) -> ClusterSource | FileSource:
    """`name` is a directory, and may also be a search id."""
    if not any(Path(name, file_name).exists() for file_name in ("graph.json", "evidence.zip")):
        return ClusterSource(Client(credential), name)
    source = FileSource(Path(name))
    try:
        with Client(credential, retry_timeout=_SEARCH_LOOKUP_TIMEOUT) as client:
            document = client.get_graph(name).document
    except NotFoundError:
        return source
    except FedcausalError as error:
        print_warning(f"reading the directory ./{name}, without checking for a search {name}: {error}")
        return source
    if document != source.document:
        raise InputError(
            f"{name} is both a directory and a search id, and their graphs differ; "
            f"pass ./{name} for the directory, or run the command in another directory for the search"
        )
    return source
