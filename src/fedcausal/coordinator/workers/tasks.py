"""What a worker does for each kind of task."""

import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import lru_cache

import msgspec

from fedcausal.api import endpoints as api
from fedcausal.api.graph_parts import EdgeList, SeparationPage
from fedcausal.coordinator.storage.answer_segments import decode_answer_segment
from fedcausal.coordinator.storage.free_space import open_export_file
from fedcausal.coordinator.storage.segment_packs import unpack_document, unpack_segments
from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.channel import Channel, ReplicaAnswerSource, check_test_code_version
from fedcausal.coordinator.workers.concurrent_tests import agrees_with_log
from fedcausal.coordinator.workers.following import FollowedTests
from fedcausal.coordinator.workers.separation_index import SeparationIndex
from fedcausal.discovery.pipeline import run_analysis
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.discovery.precomputation import precompute_next_stage
from fedcausal.discovery.result import Progress
from fedcausal.effects.fit import advance_fit, read_answers
from fedcausal.effects.fit_records import Fit, decode_fit, encode_fit
from fedcausal.effects.planning import prepare_fits
from fedcausal.evidence.bundle.answer_selection import select_answers
from fedcausal.evidence.bundle.archive import (
    BundleContent,
    UnfinishedBundle,
    compute_head_digests,
    start_bundle,
)
from fedcausal.evidence.bundle.stored_answers import list_irregular_names
from fedcausal.evidence.concealment import Concealment, is_standard
from fedcausal.evidence.description.summaries import describe_variables
from fedcausal.evidence.explanation.explainer import PairExplainer
from fedcausal.evidence.explanation.graph_diff import compare_graphs
from fedcausal.evidence.explanation.publication import compute_part
from fedcausal.evidence.explanation.published import (
    PublishedExplanations,
    PublishedPair,
    create_explainer,
    decode_explanations,
    encode_explanations,
    merge_parts,
)
from fedcausal.evidence.explanation.stability import assess_edges
from fedcausal.evidence.releases import is_recomputable
from fedcausal.export.formats import export_graph
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.inspection import InspectedTest, Inspector
from fedcausal.independence.segments import encode_segment
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.graph_document import GraphDocument, TestKey, decode_graph, encode_graph
from fedcausal.protocol.plans import encode_round_content
from fedcausal.protocol.roster import TEST_CODE_VERSION, Roster
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import build_batches
from fedcausal.runtime.background_task import BackgroundTask
from fedcausal.web.endpoints import ExportResponse
from fedcausal.web.graph_view import Publication, build_graph_view
from fedcausal.web.report import render_report

_CACHED_ROSTER_COUNT = 3
# Of variables times sites. Each takes about 0.3 ms, and reads wait meanwhile.
_MAX_PRELOADED_MARGINAL_COUNT = 40_000


@dataclass
class _CachedRoster:
    inspector: Inspector
    test_segments: list[str]


class TaskRunner:
    def __init__(self, channel: Channel, thread_count: int) -> None:
        self._channel = channel
        self._thread_count, self._engines = thread_count, EngineCache()
        self._precomputation = BackgroundTask()
        self._rosters: OrderedDict[str, _CachedRoster] = OrderedDict()
        self._read_graph = lru_cache(_CACHED_ROSTER_COUNT)(self._load_graph)
        self._index_separations = lru_cache(_CACHED_ROSTER_COUNT)(
            lambda digest: SeparationIndex(self._read_graph(digest))
        )
        self._get_concealment = lru_cache(_CACHED_ROSTER_COUNT)(
            lambda view: Concealment(self._read_roster(view), view.withheld_sites)
        )
        self._get_explainer = lru_cache(_CACHED_ROSTER_COUNT)(self._create_explainer)
        # Returns that of the last `_load_shared_data`.
        self._shared_explainer: Callable[[], PairExplainer | None] = lambda: None

    def run_task(self, task: messages.Task) -> bytes:
        """Return the result, which is JSON unless it is a report or a plan's round."""
        self._precomputation.cancel_function()
        try:
            return self._compute_result(task)
        finally:
            self._channel.finish_task()

    def _compute_result(self, task: messages.Task) -> bytes:
        match task:
            case messages.DeriveRound(sources):
                _check_release(sources)
                source = ReplicaAnswerSource(self._channel, sources)
                return encode_round_content(
                    derive_plan_round(sources, source, self._thread_count, self._engines)
                )
            case messages.LoadEngine():
                self._load_engine(task)
            case messages.RunSearch():
                return self._run_search(task)
            case messages.FindTests(roster, request):
                inspector = self._get_inspector(roster)
                found = inspector.find_tests(request.keys, request.thresholds)
                return msgspec.json.encode(
                    _convert_tests(found, inspector.roster, roster, request.thresholds)
                )
            case messages.ListTests(roster, page):
                inspector = self._get_inspector(roster)
                listed = inspector.list_tests(page.offset, page.limit, Thresholds())
                tests = tuple(filter(None, _convert_tests(listed, inspector.roster, roster, Thresholds())))
                return msgspec.json.encode(api.TestPage(len(inspector.decided_tests), tests))
            case messages.ComputeTests(roster, request):
                self._compute_tests(self._get_inspector(roster), request.keys)
            case messages.DescribeVariables(graph, description_request):
                inspector, withheld_sites = self._get_graph_inspector(graph), graph.roster.withheld_sites
                return msgspec.json.encode(
                    describe_variables(
                        inspector.roster, inspector.source, withheld_sites, description_request
                    )
                )
            case messages.ExplainPair(graph, pair):
                return msgspec.json.encode(self._find_explainer(graph).explain_pair(pair.x, pair.y))
            case messages.FindAdjustment(graph, pair):
                explainer = self._find_explainer(graph)
                return msgspec.json.encode(
                    explainer.find_adjustment(pair.x, pair.y, pair.assumes_no_hidden_confounding)
                )
            case messages.EstimateEffects(graph, effect_request):
                return msgspec.json.encode(self._find_explainer(graph).estimate_effects(effect_request))
            case messages.PlanFits():
                return msgspec.json.encode(self._plan_fits(task))
            case messages.AdvanceFit():
                return encode_fit(self._advance_fit(task))
            case messages.ExplainGraph(graph):
                return encode_explanations(merge_parts([self._explain_part(graph, 0, 1)]))
            case messages.ExplainPart(graph, part_index, part_count):
                return msgspec.msgpack.encode(self._explain_part(graph, part_index, part_count))
            case messages.ListEdges(graph):
                return msgspec.json.encode(self._list_edges(graph))
            case messages.ListSeparations(graph, separation_request):
                count, found_pairs = self._index_separations(graph.digest).find_page(separation_request)
                concealed = tuple(map(self._get_concealment(graph.roster).conceal_finding, found_pairs))
                return msgspec.json.encode(SeparationPage(graph.search_id, count, concealed))
            case messages.LoadGraph() | messages.ForkReader() if task.graph:
                self._load_shared_data(task.graph)
            case messages.PresentGraph():
                return self._present_graph(task)
            case messages.ExportGraph(graph, options):
                export = export_graph(self._conceal_graph(graph), options.format, options.undetermined_as)
                return msgspec.json.encode(ExportResponse(*export))
            case messages.CompareGraphs(base, graph):
                graphs = self._read_graph(base.digest), self._read_graph(graph.digest)
                rosters = self._conceal_roster(base.roster), self._conceal_roster(graph.roster)
                return msgspec.json.encode(compare_graphs(*graphs, *rosters))
            case messages.WriteBundle():
                return msgspec.json.encode(self._write_bundle(task))
        return b""

    def _load_engine(self, task: messages.LoadEngine) -> None:
        source, settings = ReplicaAnswerSource(self._channel, task.roster), task.settings
        if settings is None:
            return self._engines.load_strata(task.roster, source, self._thread_count)
        engine = self._engines.load_engine(task.roster, source, self._thread_count)
        # This reads the remaining answers. The replica serves calls only during a task.
        _ = engine.families
        self._precomputation.start_function(lambda: precompute_next_stage(engine, settings))

    def _run_search(self, task: messages.RunSearch) -> bytes:
        def report_progress(progress: Progress) -> None:
            call = messages.ShowProgress(
                progress.phase, progress.depth, progress.test_count, progress.edge_count
            )
            self._channel.post_progress(call)

        self._rosters.clear()
        self._get_explainer.cache_clear()
        roster = self._read_roster(task.roster)
        _check_release(roster)
        source = ReplicaAnswerSource(self._channel, roster)
        segments = unpack_segments(self._channel.read_segments(task.roster.test_segments))
        decided_tests = (
            FollowedTests(segments, self._channel)
            if task.is_following
            else DecidedTests(segments, self._channel.commit_tests)
        )
        graph = run_analysis(
            roster,
            task.excluded_sites,
            task.settings,
            source,
            decided_tests,
            report_progress,
            self._thread_count,
            task.waiting,
            self._engines,
        )
        is_valid = not self._channel.has_committed_tests or agrees_with_log(decided_tests, self._channel)
        return encode_graph(graph) if is_valid else b""

    def _compute_tests(self, inspector: Inspector, keys: tuple[TestKey, ...]) -> None:
        """The new segments reach the inspector only through a later task, once they are decided."""
        if inspector.roster.test_code_version != TEST_CODE_VERSION:
            if all(inspector.find_tests(keys, Thresholds())):
                return
            check_test_code_version(inspector.roster)
        # A verdict also depends on the pair's unconditional test, so that one is decided first.
        all_keys = list(
            dict.fromkeys([*(TestKey(key.x, key.y) for key in keys), *map(inspector.resolve_key, keys)])
        )
        for _, batch in build_batches(all_keys, inspector.roster.dictionary):
            undecided = batch.select_rows(~inspector.decided_tests.find_records(batch)[0])
            if len(undecided):
                records = inspector.load_engine().compute_records(undecided)
                self._channel.commit_tests(encode_segment(undecided, records))

    def _plan_fits(self, task: messages.PlanFits) -> list[Fit]:
        request = task.request
        estimator = self._find_explainer(task.graph).get_estimator(request.effects)
        questions = [question for item in request.effects for question in item.list_questions()]
        return prepare_fits(
            estimator.consortium, questions, task.budgets, estimator.fits, request.share, task.refreshed_sites
        )

    def _advance_fit(self, task: messages.AdvanceFit) -> Fit:
        fit = decode_fit(self._channel.read_segment(task.fit_digest))
        roster = self._read_roster(messages.RosterView(task.roster_digest, ()))
        # A round reads only the fit's own answers, so it can follow an upgrade that changes the tests.
        roster = msgspec.structs.replace(roster, test_code_version=TEST_CODE_VERSION)
        source = ReplicaAnswerSource(self._channel, roster)
        return advance_fit(fit, read_answers(fit.plan, fit.rounds[-1], task.answered_indices, source))

    def _read_fits(self, digests: Sequence[str]) -> list[Fit]:
        return list(map(decode_fit, self._channel.read_segments(digests)))

    def _explain_part(
        self, reference: messages.GraphReference, part_index: int, part_count: int
    ) -> list[list[PublishedPair]]:
        graph, inspector = self._read_graph(reference.digest), self._get_graph_inspector(reference)
        withheld_sites = reference.roster.withheld_sites
        return compute_part(
            graph,
            inspector.roster,
            inspector,
            withheld_sites,
            self._thread_count,
            slice(part_index, None, part_count),
        )

    def _read_explanations(self, digest: str) -> PublishedExplanations | None:
        return decode_explanations(self._channel.read_segment(digest)) if digest else None

    def _present_graph(self, task: messages.PresentGraph) -> bytes:
        reference, graph = task.graph, self._conceal_graph(task.graph)
        publication = Publication(reference.search_id, reference.published_at, reference.possibly_not_latest)
        if task.presentation == "view":
            return msgspec.json.encode(
                build_graph_view(graph, self._conceal_roster(reference.roster), publication)
            )
        inspector = self._get_graph_inspector(reference)
        if task.presentation == "stability":
            concealment = Concealment(inspector.roster, reference.roster.withheld_sites)
            return msgspec.json.encode(assess_edges(graph, inspector, concealment))
        return render_report(
            graph,
            inspector.roster,
            inspector,
            publication,
            reference.roster.withheld_sites,
            self._read_fits(reference.fit_digests),
            self._read_explanations(reference.explanations_digest),
            self._thread_count,
        ).encode()

    def _write_bundle(self, task: messages.WriteBundle) -> UnfinishedBundle | dict[str, str]:
        answer_segments = self._channel.read_segments(task.answer_segments)
        answers = (item for segment in answer_segments for item in decode_answer_segment(segment).values())
        roster = self._read_roster(task.graph.roster)

        def read_test_segments() -> Iterable[bytes | memoryview]:
            return unpack_segments(self._channel.read_segments(task.graph.roster.test_segments))

        plan_digests = [item.content_digest for item in roster.plan_rounds.values()]
        irregular_names = None
        if 0 < sum(s.name in task.withheld_sites for s in roster.sites) < len(
            roster.sites
        ) and is_recomputable(roster):
            irregular_names = list_irregular_names(self._get_graph_inspector(task.graph), task.withheld_sites)
        fits = self._read_fits(task.graph.fit_digests)
        fits = [fit for fit in fits if fit.plan.applies_to(roster, task.withheld_sites)]
        fit_keys = {key for fit in fits for key in fit.iterate_answered_keys()}
        content = BundleContent(
            graph=self._read_graph(task.graph.digest),
            roster=roster,
            keys=task.keys,
            withheld_sites=task.withheld_sites,
            answers=select_answers(answers, roster, read_test_segments(), fit_keys),
            test_segments=read_test_segments(),
            signing=task.signing,
            irregular_names=irregular_names,
            plan_contents=self._channel.read_segments(plan_digests),
            fits=fits,
            verifier=dict(task.graph.verifier),
        )
        if not task.output_path:
            return compute_head_digests(content)
        with open_export_file(task.output_path, task.is_for_admin) as file:
            return start_bundle(file, content)

    def _get_graph_inspector(self, graph: messages.GraphReference) -> Inspector:
        """Return an inspector with exactly the tests of the graph's bundle. No later test changes it."""
        return self._get_inspector(graph.roster, f":{len(graph.roster.test_segments)}")

    def _get_inspector(self, view: messages.RosterView, key_suffix: str = "") -> Inspector:
        """Return a cached inspector that has indexed at least the view's segments."""
        cached = self._rosters.pop(view.digest + key_suffix, None)
        # The segments differ if the roster expired and was used again.
        if cached is None or any(
            old != new for old, new in zip(cached.test_segments, view.test_segments, strict=False)
        ):
            roster = self._read_roster(view)
            source = ReplicaAnswerSource(self._channel, roster)
            decided_tests = DecidedTests(commit_segment=_refuse_segment)
            cached = _CachedRoster(
                Inspector(roster, source, decided_tests, self._thread_count, cache=self._engines), []
            )
        self._rosters[view.digest + key_suffix] = cached
        if len(self._rosters) > _CACHED_ROSTER_COUNT + 1:
            self._rosters.popitem(last=False)
        digests = view.test_segments[len(cached.test_segments) :]
        for digest, content in zip(digests, self._channel.read_segments(digests), strict=True):
            for segment in unpack_segments([content]):
                # Earlier releases listed repeats, and an upgrade must not shift the pages of their rosters.
                keeps_repeats = cached.inspector.roster.test_code_version < 4
                cached.inspector.decided_tests.add_segment(segment, keeps_repeats)
            cached.test_segments.append(digest)
        return cached.inspector

    def _read_roster(self, view: messages.RosterView) -> Roster:
        return msgspec.json.decode(unpack_document(self._channel.read_segment(view.digest)), type=Roster)

    def _load_graph(self, digest: str) -> GraphDocument:
        return decode_graph(unpack_document(self._channel.read_segment(digest)))

    def _conceal_roster(self, view: messages.RosterView) -> Roster:
        return self._get_concealment(view).conceal_roster(self._read_roster(view))

    def _conceal_graph(self, graph: messages.GraphReference) -> GraphDocument:
        return self._get_concealment(graph.roster).conceal_graph(self._read_graph(graph.digest))

    def _list_edges(self, reference: messages.GraphReference) -> EdgeList:
        graph = self._read_graph(reference.digest)
        edges = tuple(map(self._get_concealment(reference.roster).conceal_finding, graph.edges))
        return EdgeList(
            reference.search_id, reference.published_at, graph.roster_version, graph.variables, edges
        )

    def _load_shared_data(self, reference: messages.GraphReference) -> None:
        """Load the answers and indices that any read needs. Explaining two pairs loads the kernels."""
        graph, explainer = self._read_graph(reference.digest), self._find_explainer(reference)
        if explainer is self._shared_explainer():
            return
        is_small = len(graph.variables) * len(graph.sites) <= _MAX_PRELOADED_MARGINAL_COUNT
        with ExitStack() as stack:
            with suppress(InputError, NotFoundError):
                stack.enter_context(explainer.load_inputs(self._thread_count if is_small else 1))
            self._index_separations(reference.digest)
            self._get_inspector(reference.roster)
            pairs = [(edge.source, edge.target) for edge in graph.edges[:1]]
            for x, y in (*pairs, *((item.x, item.y) for item in graph.separated[:1])):
                with suppress(InputError, NotFoundError):
                    explainer.explain_pair(x, y)
        self._shared_explainer = weakref.ref(explainer)

    def _find_explainer(self, graph: messages.GraphReference) -> PairExplainer:
        return self._get_explainer(
            graph.digest,
            self._get_graph_inspector(graph),
            graph.roster,
            graph.fit_digests,
            graph.explanations_digest,
        )

    def _create_explainer(
        self,
        graph_digest: str,
        inspector: Inspector,
        view: messages.RosterView,
        fit_digests: tuple[str, ...],
        explanations_digest: str,
    ) -> PairExplainer:
        graph, fits = self._read_graph(graph_digest), self._read_fits(fit_digests)
        graph = self._get_concealment(view).conceal_record_counts(graph)
        explanations = self._read_explanations(explanations_digest)
        return create_explainer(graph, inspector, view.withheld_sites, inspector.roster, fits, explanations)


def _check_release(roster: Roster) -> None:
    """A replica runs only rosters of its own version, and starts workers from the installed files."""
    if roster.test_code_version != TEST_CODE_VERSION:
        raise messages.WorkerStarvedError(messages.OTHER_RELEASE_DESCRIPTION)


def _convert_tests(
    tests: Sequence[InspectedTest | None], roster: Roster, view: messages.RosterView, thresholds: Thresholds
) -> list[api.DecidedTest | None]:
    concealment = Concealment(roster, view.withheld_sites)
    has_verdicts = is_standard(thresholds) or thresholds in view.published_thresholds

    def convert_test(test: InspectedTest) -> api.DecidedTest:
        summary = concealment.conceal_test(test.summary, has_verdicts)
        return api.DecidedTest(summary, "" if summary.effect is None else test.record.hex())

    return [convert_test(test) if test else None for test in tests]


def _refuse_segment(segment: bytes) -> None:
    raise RuntimeError("a read must not decide tests")
