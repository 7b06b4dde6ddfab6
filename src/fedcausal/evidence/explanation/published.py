"""The explanations and effects that a graph was published with. Every later release reads them.

They leave out the fits, which are stored by themselves and can be added after the publication.
"""

import zlib
from collections.abc import Collection, Iterable, Sequence
from functools import cached_property
from itertools import chain, zip_longest
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from fedcausal.effects.adjustment import Adjustment
from fedcausal.effects.fit_messages import EffectRequest
from fedcausal.effects.fit_records import Fit
from fedcausal.effects.results import Effect, EffectQuestion, EffectRefusedError
from fedcausal.effects.sensitivity import calibrate_effect
from fedcausal.effects.stored_effects import FittedEffects
from fedcausal.evidence.bundle.archive import EXPLANATIONS_NAME, BundleReader
from fedcausal.evidence.explanation.explainer import Explanation, PairExplainer, check_variables
from fedcausal.evidence.releases import describe_release, is_recomputable
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.roster import Roster

if TYPE_CHECKING:
    from fedcausal.independence.inspection import Inspector

EXPLANATIONS_FORMAT_VERSION = 1
_COMPRESSION_LEVEL = 4
_MAX_EXPLANATION_BYTES = 64 << 20


class PublishedPair(msgspec.Struct, frozen=True, array_like=True):
    x: str
    y: str
    # As in `PairExplainer.explain_findings`.
    is_complete: bool
    # The `Explanation` as JSON, compressed with zlib.
    content: bytes

    def read_json(self) -> bytes:
        try:
            return zlib.decompressobj().decompress(self.content, _MAX_EXPLANATION_BYTES)
        except zlib.error as error:
            raise InputError(f"the explanation of {self.x!r} and {self.y!r} is corrupt: {error}") from error

    def read_explanation(self) -> Explanation:
        try:
            return msgspec.json.decode(self.read_json(), type=Explanation)
        except msgspec.DecodeError as error:
            raise InputError(f"the explanation of {self.x!r} and {self.y!r} is malformed: {error}") from error


class PublishedExplanations(msgspec.Struct, frozen=True, dict=True):
    format_version: int
    pairs: list[PublishedPair]

    @cached_property
    def _pairs_by_names(self) -> dict[frozenset[str], PublishedPair]:
        return {frozenset((pair.x, pair.y)): pair for pair in self.pairs}

    def find_pair(self, x: str, y: str) -> PublishedPair | None:
        return self._pairs_by_names.get(frozenset((x, y)))

    def find_current_pair(self, x: str, y: str, questions: Iterable[EffectQuestion]) -> PublishedPair | None:
        """Return the pair only if computing it again adds nothing. `questions` are those of the fits."""
        pair = self.find_pair(x, y)
        is_fitted = any({question.exposure, question.outcome} == {x, y} for question in questions)
        return pair if pair and pair.is_complete and not is_fitted else None


def compress_explanation(explanation: Explanation, is_complete: bool) -> PublishedPair:
    content = zlib.compress(msgspec.json.encode(explanation), _COMPRESSION_LEVEL)
    return PublishedPair(explanation.x, explanation.y, is_complete, content)


def merge_parts(parts: Sequence[Sequence[list[PublishedPair]]]) -> PublishedExplanations:
    """Part `i` has the batches `i`, `i + len(parts)` and so on."""
    batches = chain.from_iterable(zip_longest(*parts, fillvalue=list[PublishedPair]()))
    return PublishedExplanations(EXPLANATIONS_FORMAT_VERSION, list(chain.from_iterable(batches)))


def encode_explanations(explanations: PublishedExplanations) -> bytes:
    return msgspec.msgpack.encode(explanations)


def decode_explanations(content: bytes) -> PublishedExplanations:
    try:
        explanations = msgspec.msgpack.decode(content, type=PublishedExplanations)
    except msgspec.DecodeError as error:
        raise InputError(f"the published explanations are malformed: {error}") from error
    check_format_version("published explanations", explanations.format_version, EXPLANATIONS_FORMAT_VERSION)
    return explanations


def read_bundled_explanations(bundle: BundleReader) -> PublishedExplanations | None:
    is_listed = EXPLANATIONS_NAME in bundle.manifest.digests
    return decode_explanations(bundle.read_member(EXPLANATIONS_NAME)) if is_listed else None


class PublishedExplainer(PairExplainer):
    """For a graph of an earlier test code version: it shows what was published, and estimates nothing."""

    def __init__(
        self,
        graph: GraphDocument,
        explanations: PublishedExplanations,
        withheld_sites: Collection[str],
        roster: Roster,
        fits: Sequence[Fit],
    ) -> None:
        super().__init__(graph, None, withheld_sites, roster)
        self._explanations, self._release = explanations, describe_release(roster)
        self._names = roster.dictionary.names
        self._fitted = FittedEffects(fits, roster, withheld_sites)

    def explain_pair(self, x: str, y: str) -> Explanation:
        explanation = self._find_explanation(x, y) or super().explain_pair(x, y)
        return replace(explanation, fitted_effects=tuple(self._fitted.list_pair_effects(x, y)))

    def estimate_effects(self, request: EffectRequest) -> list[Effect]:
        questions = request.list_questions()
        check_variables([name for question in questions for name in question.names], self._names)
        effects, *groups = map(self._find_effects, questions)
        controls = [effect for group in groups for effect in group]
        return [*(calibrate_effect(effect, controls) for effect in effects), *controls]

    def find_adjustment(
        self, exposure: str, outcome: str, assumes_no_hidden_confounding: bool = False
    ) -> Adjustment:
        explanation = None if assumes_no_hidden_confounding else self._find_explanation(exposure, outcome)
        for adjustment in explanation.adjustments if explanation else ():
            if adjustment.exposure == exposure:
                return replace(adjustment, sentences=(*adjustment.sentences, self._format_notice()))
        return super().find_adjustment(exposure, outcome, assumes_no_hidden_confounding)

    def _find_explanation(self, x: str, y: str) -> Explanation | None:
        if (pair := self._explanations.find_pair(x, y)) is None:
            return None
        explanation = pair.read_explanation()
        return replace(explanation, notices=(*explanation.notices, self._format_notice()))

    def _format_notice(self) -> str:
        return f"This is shown as it was published: {self._release}."

    def _find_effects(self, question: EffectQuestion) -> list[Effect]:
        if effects := self._fitted.list_effects(question):
            return effects
        explanation = self._find_explanation(question.exposure, question.outcome)
        groups = [explanation.effects, *(i.effects for i in explanation.adjustments)] if explanation else []
        published = list(dict.fromkeys(effect for group in groups for effect in group))
        if matches := [effect for effect in published if _answers_question(effect, question)]:
            return matches
        if omission := self._fitted.omissions.get(question):
            raise EffectRefusedError(omission)
        choices = dict.fromkeys(
            f"{effect.exposure} on {effect.outcome} "
            + (f"given {join_some_names(effect.given)}" if effect.given else "unadjusted")
            for effect in published
        )
        advice = f". The published effects of this pair are: {'; '.join(choices)}" if choices else ""
        raise EffectRefusedError(f"this effect was not published with the graph, and {self._release}{advice}")


def create_explainer(
    graph: GraphDocument,
    inspector: "Inspector | None",
    withheld_sites: Collection[str],
    roster: Roster | None,
    fits: Sequence[Fit],
    explanations: PublishedExplanations | None,
) -> PairExplainer:
    if explanations and roster and not is_recomputable(roster):
        return PublishedExplainer(graph, explanations, withheld_sites, roster, fits)
    return PairExplainer(graph, inspector, withheld_sites, roster, fits)


def _answers_question(effect: Effect, question: EffectQuestion) -> bool:
    return (
        (effect.exposure, effect.outcome, effect.given)
        == (question.exposure, question.outcome, question.given)
        and question.measure in ("", effect.measure)
        and not question.by
    )
