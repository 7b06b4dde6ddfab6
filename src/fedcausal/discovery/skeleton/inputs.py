"""Gathers the evidence on some variables from a roster's answers. The plan and a search share this."""

from collections.abc import Sequence

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.pinning import resolve_orders
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.search import gather_evidence
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.test_keys import MAX_GIVEN_COUNT


def load_evidence(
    engine: TestEngine,
    rule: VerdictRule,
    knowledge: IndexedKnowledge,
    variables: Sequence[int],
    max_depth: int = MAX_GIVEN_COUNT,
) -> Evidence:
    """Variable i of the result is `variables[i]` of the dictionary, which `knowledge` spans."""
    designs = engine.families.designs
    tester = Tester(engine.summary, variables, [item.regressions for item in designs], rule, max_depth)
    selected = knowledge.select_variables(variables, tester.summary.dictionary)
    pinned = designs[0].orders if designs else None
    orders = resolve_orders(tester.summary, selected, variables, pinned, engine.pool)
    return gather_evidence(tester, selected, orders)
