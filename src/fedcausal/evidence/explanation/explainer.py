"""Why a pair of variables has, or lacks, an edge. The command line and the web app show this."""

import difflib
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import cached_property
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from fedcausal.effects.adjustment import Adjustment, AdjustmentFinder
from fedcausal.effects.fit_messages import EffectRequest
from fedcausal.effects.fit_records import Fit
from fedcausal.effects.results import Effect, EffectQuestion, EffectRefusedError
from fedcausal.evidence import wording
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.explanation.findings import (
    Evidence,
    ExplainedMark,
    ExplainedTest,
    Finding,
    list_deciding_tests,
)
from fedcausal.evidence.explanation.stability import EdgeStability, describe_stability
from fedcausal.evidence.noise_free import NOISE_FREE_NOTE, is_noise_free
from fedcausal.evidence.releases import check_recomputable, describe_release, is_recomputable
from fedcausal.graph.pairs import PairStatus, format_edge, format_marks, orient_pair
from fedcausal.graph.phrases import join_names, join_some_names
from fedcausal.protocol.errors import InputError, NotFoundError
from fedcausal.protocol.graph_document import Edge, Grade, GraphDocument, Separation
from fedcausal.protocol.roster import Roster

if TYPE_CHECKING:
    from fedcausal.effects.estimator import EffectEstimator
    from fedcausal.independence.inspection import Inspector

_MAX_CONFLICT_COUNT = 5
_MAX_CONTRAST_COUNT = 8


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    roster_version: str
    x: str
    y: str
    status: PairStatus
    headline: str
    paragraphs: tuple[str, ...]
    # The marks from x to y, such as "o->". Empty without an edge.
    marks_symbol: str = ""
    support: float | None = None
    grade: Grade | None = None
    support_sentence: str = ""
    # The name and definition of the graph's population. Empty for all records.
    population: str = ""
    # What this explanation omits, and why.
    notices: tuple[str, ...] = ()
    # The sites that have a column for both variables.
    holding_sites: tuple[str, ...] = ()
    # Contradictions between tests that involve both variables.
    conflicts: tuple[str, ...] = ()
    marks: tuple[ExplainedMark, ...] = ()
    tests: tuple[ExplainedTest, ...] = ()
    # Adjusted as in the weakest or separating test, then unadjusted. Of x on y, unless only y on x is stored.
    effects: tuple[Effect, ...] = ()
    # Of every stored fit of the pair.
    fitted_effects: tuple[Effect, ...] = ()
    # Of x on y, then of y on x.
    adjustments: tuple[Adjustment, ...] = ()
    stability: EdgeStability | None = None
    stability_sentences: tuple[str, ...] = ()


@contextmanager
def _refuse_failed_estimate() -> Iterator[None]:
    """A numerical failure recurs on the same answers, so it must cost only its own estimate."""
    try:
        yield
    except (ArithmeticError, ValueError) as error:
        raise EffectRefusedError(f"its computation failed with {type(error).__name__}") from error


class PairExplainer:
    """Without an inspector, or for another test code version, it has only what graph.json holds."""

    def __init__(
        self,
        graph: GraphDocument,
        inspector: "Inspector | None" = None,
        withheld_sites: Collection[str] = (),
        roster: Roster | None = None,
        fits: Sequence[Fit] = (),
    ) -> None:
        """Give `roster` if the inspector's roster lacks the withheld sites, or if there is no inspector."""
        self._roster = roster or (inspector.roster if inspector else None)
        self._inspector = inspector if inspector and is_recomputable(inspector.roster) else None
        self._fits = fits
        self._withheld_sites = withheld_sites
        self._concealment = Concealment(self._roster, withheld_sites)
        self._graph = self._concealment.conceal_graph(graph)
        self._site_variables = {
            s.name: s.variable_names for s in (self._roster.sites if self._roster else ())
        }
        self._conflict_indices: dict[str, set[int]] = {name: set() for name in graph.variables}
        for index, conflict in enumerate(graph.conflicts):
            for name in conflict.variables:
                self._conflict_indices.setdefault(name, set()).add(index)

    @cached_property
    def _findings(self) -> dict[tuple[str, str], Finding]:
        """A pair is listed in one of its two orders."""
        findings: dict[tuple[str, str], Finding] = {(test.x, test.y): test for test in self._graph.separated}
        return findings | {(edge.source, edge.target): edge for edge in self._graph.edges}

    @cached_property
    def _adjustment_finder(self) -> AdjustmentFinder:
        return AdjustmentFinder(self._graph, self._roster)

    @cached_property
    def _estimator(self) -> "EffectEstimator | None":
        if self._inspector is None or self._roster is None:
            return None
        # Imports numba, which the client does not need otherwise.
        from fedcausal.effects.estimator import EffectEstimator

        return EffectEstimator(self._roster, self._inspector.source, self._withheld_sites, self._fits)

    @contextmanager
    def load_inputs(self, process_count: int) -> Iterator[None]:
        """Load what all explanations share, so that no forked process calls the source.

        With a `process_count` above 1, that includes all variables, which other processes build while the
        context runs. Otherwise an estimate builds those that it needs.
        """
        with ExitStack() as stack:
            if self._inspector and self._estimator and self._estimator.consortium.cohorts:
                self._estimator.load_answers()
                if process_count > 1:
                    stack.enter_context(self._estimator.load_variables(process_count))
                _ = self._inspector.load_engine().summary.subgroup_matrices, self._inspector.has_families
            _ = self._adjustment_finder
            yield

    def predict_outcome(self, edge: Edge) -> str:
        """Return the end whose regression will probably give the edge's effects."""
        pair = orient_pair(edge)
        sets = self._estimator.families.list_regressor_sets(pair.target) if self._estimator else []
        return pair.target if any(pair.source in names for names in sets) else pair.source

    def explain_pair(self, x: str, y: str) -> Explanation:
        check_pair(x, y, self._graph.variables)
        finding = self._findings.get((x, y)) or self._findings.get((y, x))
        if finding is None:
            return self._complete_explanation(self._explain_absence(x, y), None)
        return self.explain_findings([finding], is_complete=True)[0]

    def explain_findings(self, findings: Sequence[Finding], is_complete: bool = False) -> list[Explanation]:
        """Unless `is_complete`, omit adjustments, unadjusted effects and the effects of separated pairs."""
        evidence = self.load_evidence(findings)
        return [self.explain_finding(finding, evidence, is_complete) for finding in findings]

    def load_evidence(self, findings: Sequence[Finding]) -> Evidence:
        """Read the tests and scales of many findings at once."""
        findings = list(map(self._concealment.conceal_finding, findings))
        if self._estimator:
            self._estimator.moments.load_scales(
                {n for f in findings if isinstance(f, Edge) for n in (f.source, f.target)}
            )
        thresholds = self._graph.settings.thresholds
        return Evidence(findings, thresholds, self._inspector, self._concealment)

    def explain_finding(self, finding: Finding, evidence: Evidence, is_complete: bool) -> Explanation:
        finding = self._concealment.conceal_finding(finding)
        explanation = (
            self._explain_edge(finding, evidence)
            if isinstance(finding, Edge)
            else self._explain_separation(finding, evidence)
        )
        return self._complete_explanation(explanation, finding) if is_complete else explanation

    def get_estimator(self, requests: Sequence[EffectRequest]) -> "EffectEstimator":
        """Raise InputError if there are no answers to estimate from, or if a request names no variable."""
        if self._roster is None or self._estimator is None:
            if self._roster:
                check_recomputable(self._roster)
            raise InputError("effects need the sites' answers, which only a cluster or evidence.zip holds")
        names = [name for request in requests for item in request.list_questions() for name in item.names]
        check_variables(names, self._roster.dictionary.names)
        return self._estimator

    def estimate_effects(self, request: EffectRequest) -> list[Effect]:
        """Raise InputError, with the cause, if no stored answer gives an estimate."""
        estimator = self.get_estimator([request])
        with _refuse_failed_estimate():
            return estimator.answer_questions(request.list_questions(), request.prefers_fit)

    def find_adjustment(
        self, exposure: str, outcome: str, assumes_no_hidden_confounding: bool = False
    ) -> Adjustment:
        """Also estimate the effect, if it is identified."""
        check_pair(exposure, outcome, self._graph.variables)
        if assumes_no_hidden_confounding:
            adjustment = self._add_adjusted_effects(
                self._adjustment_finder.assume_adjustment(exposure, outcome)
            )
        else:
            adjustment = self._estimate_adjustment(exposure, outcome)
        return replace(adjustment, sentences=(*adjustment.sentences, *self._list_notices(exposure, outcome)))

    def _estimate_adjustment(self, exposure: str, outcome: str) -> Adjustment:
        """Prefer the minimal set, unless only a larger valid one has a free estimate."""
        minimal = self._add_adjusted_effects(self._adjustment_finder.find_adjustment(exposure, outcome))
        if self._estimator is None or minimal.status != "identified":
            return minimal
        if minimal.effects and minimal.effects[0].source != "family":
            return minimal
        free_sets = self._estimator.list_free_sets(exposure, outcome)
        other = self._adjustment_finder.find_adjustment(exposure, outcome, free_sets)
        if other.given == minimal.given:
            return minimal
        other = self._add_adjusted_effects(other)
        return other if other.effects else minimal

    def _add_adjusted_effects(self, adjustment: Adjustment) -> Adjustment:
        if adjustment.status != "identified" or self._estimator is None:
            return adjustment
        question = EffectQuestion(adjustment.exposure, adjustment.outcome, adjustment.given)
        try:
            with _refuse_failed_estimate():
                effects = self._estimator.estimate_effects(question, _MAX_CONTRAST_COUNT)
        except EffectRefusedError as error:
            return adjustment.add_refusal(str(error))
        return replace(adjustment, effects=tuple(effects))

    def _complete_explanation(self, explanation: Explanation, finding: Finding | None) -> Explanation:
        x, y = explanation.x, explanation.y
        if isinstance(finding, Separation):
            explanation = self._add_effects(explanation, finding.given)
        if finding and _get_adjusted_set(finding):
            explanation = self._add_effects(explanation, ())
        adjustments = self._estimate_adjustment(x, y), self._estimate_adjustment(y, x)
        return replace(explanation, adjustments=adjustments)

    def _add_effects(self, explanation: Explanation, given: Sequence[str]) -> Explanation:
        """Add the effects, or else the cause for which `estimate_effects` would refuse them."""
        if self._estimator is None:
            return explanation
        pair, errors = (explanation.x, explanation.y), []
        # The search regressed only one of the two on the other.
        for exposure, outcome in (pair, pair[::-1]):
            try:
                question = EffectQuestion(exposure, outcome, tuple(given))
                with _refuse_failed_estimate():
                    effects = self._estimator.estimate_effects(
                        question, _MAX_CONTRAST_COUNT, suggests_set=False
                    )
                return replace(explanation, effects=(*explanation.effects, *effects))
            except EffectRefusedError as error:
                errors.append(error)
                if not given:
                    break
        subject = f"estimate adjusted for {join_some_names(given)}" if given else "unadjusted estimate"
        sentence = f"There is no {subject}: {errors[0]}."
        if explanation.status == "separated":
            # A separation rarely has an estimate. A notice would precede the claim, and seem to weaken it.
            return replace(explanation, paragraphs=(*explanation.paragraphs, sentence))
        return replace(explanation, notices=(*explanation.notices, sentence))

    def _explain_edge(self, edge: Edge, evidence: Evidence) -> Explanation:
        pair, marks = orient_pair(edge), evidence.explain_marks(edge)
        if pair.source != edge.source:
            marks.reverse()
        if edge.source_reason and edge.source_reason == edge.target_reason:
            marks[1] = replace(marks[1], reason="For the same reason.", tests=(), premises=())
        stability = evidence.stabilities.get(edge.weakest_test.key) if edge.weakest_test else None
        paragraphs = wording.describe_edge(edge, self._graph.settings.algorithm)
        if latent_variables := self._graph.latent_variables:
            paragraphs = [
                *paragraphs,
                f"The edge may also stand for a path through {join_some_names(latent_variables)}. "
                "A variable without any test is latent in this graph.",
            ]
        explanation = self._start_explanation(
            pair.source, pair.target, edge.status, format_edge(pair), paragraphs
        )
        return replace(
            self._add_effects(explanation, _get_adjusted_set(edge)),
            marks_symbol=format_marks(pair.source_mark, pair.target_mark),
            support=edge.support,
            grade=edge.grade,
            support_sentence=wording.describe_edge_support(edge),
            marks=tuple(marks),
            tests=evidence.explain_tests(edge, explanation.holding_sites),
            stability=stability,
            stability_sentences=tuple(describe_stability(stability)) if stability else (),
        )

    def _explain_separation(self, separation: Separation, evidence: Evidence) -> Explanation:
        x, y = separation.x, separation.y
        headline, paragraphs = (
            f"{join_names([x, y])} are separated",
            wording.describe_separation(separation),
        )
        explanation = self._start_explanation(x, y, "separated", headline, paragraphs)
        return replace(explanation, tests=evidence.explain_tests(separation, explanation.holding_sites))

    def _explain_absence(self, x: str, y: str) -> Explanation:
        headline = f"{join_names([x, y])} have no test with enough power"
        paragraph = (
            "No site holds usable data on both, or their test cannot exclude a notable effect. "
            "The missing edge is not evidence that they are unrelated."
        )
        return self._start_explanation(x, y, "never_observed", headline, [paragraph])

    def _start_explanation(
        self, x: str, y: str, status: PairStatus, headline: str, paragraphs: Sequence[str]
    ) -> Explanation:
        conflicts = [
            self._graph.conflicts[i] for i in sorted(self._conflict_indices[x] & self._conflict_indices[y])
        ]
        return Explanation(
            roster_version=self._graph.roster_version,
            x=x,
            y=y,
            status=status,
            headline=headline,
            paragraphs=tuple(paragraphs),
            notices=tuple(self._list_notices(x, y)),
            population=self._graph.population.format_title() if self._graph.population else "",
            holding_sites=self._list_holding_sites(x, y),
            fitted_effects=tuple(self._estimator.fitted.list_pair_effects(x, y)) if self._estimator else (),
            conflicts=wording.describe_conflicts(conflicts, _MAX_CONFLICT_COUNT),
        )

    def _list_holding_sites(self, x: str, y: str) -> tuple[str, ...]:
        return tuple(site for site, names in self._site_variables.items() if x in names and y in names)

    def _list_notices(self, x: str, y: str) -> list[str]:
        notices = [NOISE_FREE_NOTE] if is_noise_free(self._graph) else []
        if sampled_sites := [site for site in self._graph.site_records or () if site.sampled_record_count]:
            holders = self._list_holding_sites(x, y) if self._roster else self._graph.sites
            notices += filter(None, [wording.describe_samples(s for s in sampled_sites if s.name in holders)])
        if self._roster and not is_recomputable(self._roster):
            notices.append(f"Only the values in graph.json are shown: {describe_release(self._roster)}.")
        if self._concealment.covers_pair(x, y):
            sites = [
                site for site in self._list_holding_sites(x, y) if site in self._concealment.withheld_sites
            ]
            notices.append(
                f"The evidence of {join_some_names(sites)} is withheld. The verdicts rest on all "
                "sites, but their statistics are concealed, and effects come from the other sites alone."
            )
        return notices


def _get_adjusted_set(finding: Finding) -> tuple[str, ...]:
    """Prefer the weakest test to the doubtful one, which often has too few records for an estimate."""
    if isinstance(finding, Edge) and finding.adjusted_test:
        return finding.adjusted_test.given
    return next((key.given for key in reversed(list_deciding_tests(finding))), ())


def check_pair(x: str, y: str, variables: Sequence[str]) -> None:
    check_variables((x, y), variables)
    if x == y:
        raise InputError(f"x and y are both {x!r}; name two different variables")


def check_variables(names: Sequence[str], variables: Sequence[str]) -> None:
    for name in names:
        if name not in variables:
            by_lower_case = {variable.lower(): variable for variable in variables}
            matches = difflib.get_close_matches(name.lower()[:200], by_lower_case, n=1)
            suggestion = f"; did you mean {by_lower_case[matches[0]]!r}?" if matches else ""
            raise NotFoundError(f"variable {name!r} is not in the graph{suggestion}")
