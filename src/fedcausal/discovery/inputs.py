"""All that the method reads of a roster. The plan and a search share this, and an oracle can replace it."""

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.pinning import resolve_orders
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.search import gather_evidence
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.family.design import RoundDesign
from fedcausal.independence.family.terms import Term
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.records import Records
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.test_keys import MAX_GIVEN_COUNT
from fedcausal.protocol.tester import TestBatch


@dataclass(frozen=True)
class SearchInputs:
    summary: Summary
    # The rounds of the plan that have answers.
    designs: Sequence[RoundDesign]
    # See `protocol.tester.Tester`.
    site_variables: NDArray[np.bool_]
    is_irregular: NDArray[np.bool_]
    get_records: Callable[[TestBatch], Records]
    # Its threads have no effect on any result.
    pool: Executor | None = None
    # By the index of a regression of `designs`: see `FamilyFit.term_effects`.
    get_term_effects: Callable[[int], Mapping[Term, float]] = lambda _: {}
    # Computes and keeps the notes that every graph states.
    load_notes: Callable[[], object] = tuple

    @property
    def is_usable(self) -> NDArray[np.bool_]:
        """By variable: some site has data on it."""
        return np.asarray(self.site_variables.any(axis=0))


def read_inputs(engine: TestEngine, get_records: Callable[[TestBatch], Records]) -> SearchInputs:
    designs = engine.families.designs
    return SearchInputs(
        engine.summary,
        designs,
        engine.site_variables,
        engine.is_irregular,
        get_records,
        engine.pool,
        engine.families.get_term_effects,
        lambda: engine.notes,
    )


def load_evidence(
    inputs: SearchInputs,
    rule: VerdictRule,
    knowledge: IndexedKnowledge,
    variables: Sequence[int],
    max_depth: int = MAX_GIVEN_COUNT,
) -> Evidence:
    """Variable i of the result is `variables[i]` of the dictionary, which `knowledge` spans."""
    rounds = [item.regressions for item in inputs.designs]
    tester = Tester(inputs.summary, variables, rounds, inputs.get_term_effects, rule, max_depth)
    selected = knowledge.select_variables(variables, tester.summary.dictionary)
    pinned = inputs.designs[0].orders if inputs.designs else None
    side_tasks = (lambda: tester.summary.subgroup_matrices), inputs.load_notes
    orders = resolve_orders(tester.summary, selected, variables, pinned, inputs.pool, side_tasks)
    return gather_evidence(tester, selected, orders)
