"""A graph on disk: graph.json, evidence.zip, or an output directory with both."""

from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING

from fedcausal.effects.fit_records import Fit
from fedcausal.evidence.bundle.archive import ANSWER_PREFIX, GRAPH_NAME, BundleReader
from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.explanation.explainer import Explanation, PairExplainer
from fedcausal.evidence.explanation.published import (
    PublishedExplanations,
    create_explainer,
    read_bundled_explanations,
)
from fedcausal.evidence.releases import is_recomputable
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.files import read_input
from fedcausal.protocol.graph_document import GraphDocument, decode_graph
from fedcausal.protocol.roster import Roster

if TYPE_CHECKING:
    from fedcausal.independence.inspection import Inspector


_MAX_GRAPH_BYTES = 2 << 30


def read_graph_file(path: Path) -> GraphDocument:
    try:
        return decode_graph(read_input(path, _MAX_GRAPH_BYTES))
    except (OSError, InputError) as error:
        raise InputError(f"cannot read graph {path}: {error}") from error


class LocalGraph:
    def __init__(self, path: Path) -> None:
        self.path = path / "graph.json" if path.is_dir() else path
        # Both are None unless a bundle of this very graph is at hand.
        self.bundle_path: Path | None = None
        self.roster: Roster | None = None
        self.withheld_sites: tuple[str, ...] = ()
        self.fits: list[Fit] = []
        is_bundle = self.path.suffix == ".zip"
        if not is_bundle:
            self.document = read_graph_file(self.path)
        bundle_path = self.path if is_bundle else self.path.with_name("evidence.zip")
        if is_bundle or bundle_path.exists():
            with BundleReader(bundle_path) as bundle:
                is_copy = not is_bundle and bundle.read_member(GRAPH_NAME) == self.path.read_bytes()
                bundled_document = self.document if is_copy else bundle.read_graph()
                if is_bundle or is_copy or bundled_document == self.document:
                    self.bundle_path, self.roster = bundle_path, bundle.read_roster()
                    self.withheld_sites, self.fits = bundle.manifest.withheld_sites, bundle.read_fits()
                    # A bundle of format 1 names the withheld sites, but its graph conceals nothing.
                    self.document = Concealment(self.roster, self.withheld_sites).conceal_graph(
                        bundled_document
                    )

    @cached_property
    def inspector(self) -> "Inspector":
        from fedcausal.evidence.bundle.stored_answers import load_inspector

        if self.bundle_path is None:
            raise InputError(f"this needs the graph's evidence.zip, which is not beside {self.path}")
        with BundleReader(self.bundle_path) as bundle:
            return load_inspector(bundle)

    @cached_property
    def explanations(self) -> PublishedExplanations | None:
        if self.bundle_path is None:
            return None
        with BundleReader(self.bundle_path) as bundle:
            return read_bundled_explanations(bundle)

    @cached_property
    def explainer(self) -> PairExplainer:
        if self.roster and is_recomputable(self.roster):
            return PairExplainer(self.document, self.inspector, self.withheld_sites, self.roster, self.fits)
        return create_explainer(
            self.document, None, self.withheld_sites, self.roster, self.fits, self.explanations
        )

    def iterate_answers(self) -> Iterator[tuple[AnswerKey, bytes]]:
        """Yield the key and body of each answer in the bundle, if there is one."""
        if self.bundle_path:
            with BundleReader(self.bundle_path) as bundle:
                for name in bundle.list_members(ANSWER_PREFIX):
                    yield from ((answer.key, answer.body) for answer in bundle.read_answers(name))

    def explain_pair(self, x: str, y: str) -> Explanation:
        """A published explanation needs neither the answers nor the kernels."""
        questions = (fit.plan.estimand.question for fit in self.fits)
        if (
            self.roster
            and is_recomputable(self.roster)
            and self.explanations
            and (pair := self.explanations.find_current_pair(x, y, questions))
        ):
            return pair.read_explanation()
        return self.explainer.explain_pair(x, y)
