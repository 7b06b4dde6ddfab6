"""The two rounds of family queries: one tests the proposed parents, and one repairs and challenges them."""

from collections import defaultdict
from dataclasses import replace

import numpy as np

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.parent_selection import propose_parents, select_parents
from fedcausal.discovery.skeleton.round_plan import plan_round
from fedcausal.independence.family import parameters
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import TestKey


def gather_evidence(tester: Tester, knowledge: IndexedKnowledge, orders: Orders, rho: float) -> Evidence:
    """Ask both rounds, for `rho` together."""
    order = orders.consensus
    declared = {y: frozenset(np.flatnonzero(knowledge.is_required[:, y]).tolist()) for y in order}
    evidence = Evidence(tester, knowledge, orders, propose_parents(tester, orders, declared))
    for is_repair, share in enumerate((parameters.FIRST_ROUND_SHARE, 1 - parameters.FIRST_ROUND_SHARE)):
        regressions, challenges = plan_round(evidence, bool(is_repair))
        indices = tester.ask_round([*regressions, *challenges], rho * share)
        regression_indices = defaultdict[int, dict[int, int]](dict)
        for index, regression in zip(indices, regressions, strict=False):
            regression_indices[regression.child] |= dict.fromkeys(regression.tested, index)
        parents, parent_keys = dict(evidence.parents), list(evidence.parent_keys)
        for y, own_indices in regression_indices.items():
            parents[y], tests = select_parents(tester, y, own_indices, parents[y], declared[y])
            parent_keys += [test.key for test in tests]
        challenge_keys = [
            TestKey(x, regression.child, regression.members - {x}, index)
            for index, regression in zip(indices[len(regressions) :], challenges, strict=True)
            for x in sorted(regression.tested)
        ]
        evidence = replace(evidence, parents=parents, parent_keys=parent_keys, challenge_keys=challenge_keys)
    return evidence
