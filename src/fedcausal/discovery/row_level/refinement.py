"""Repeats at row level the tests on which additive, pairwise moments are most likely wrong."""

from itertools import compress

import numpy as np

from fedcausal.discovery.row_level.allowance import Allowance
from fedcausal.discovery.row_level.outcomes import RowLevelKey, apply_row_level_tests, request_keys
from fedcausal.discovery.row_level.regressions import RegressionPlanner
from fedcausal.discovery.row_level.tables import TablePlanner, Trial
from fedcausal.discovery.run import Draft
from fedcausal.discovery.skeleton.separators import remove_edges
from fedcausal.discovery.skeleton.state import Skeleton, Steps
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.tester import Method, Tester, Verdict

# The share of the allowance that may be used up to each round trip to the sites.
_ROUND_SHARES = (0.6, 0.85, 1.0)
_MAX_STEP_COUNT = 4


def refine_draft(draft: Draft, dictionary: Dictionary, tester: Tester, allowance: Allowance) -> Steps[Draft]:
    skeleton = draft.skeleton
    level_counts = np.array([len(variable.levels) for variable in dictionary.variables])
    tables = TablePlanner(level_counts, tester.site_variables, tester.table_precisions)
    regressions = RegressionPlanner(dictionary)
    for share in _ROUND_SHARES:
        was_edge = skeleton.is_edge.copy()
        keys = yield from regressions.plan_keys(skeleton, draft.is_parent, draft.graph, allowance, share)
        trials = tables.plan_trials(skeleton, draft.graph, allowance, share)
        trials = yield from _drop_confounded_trials(skeleton, trials)
        keys = yield from _search_tables(skeleton, trials, keys)
        outcomes = yield request_keys(keys, len(was_edge), Method.ROW_LEVEL)
        apply_row_level_tests(skeleton, keys, outcomes)
        tables.record_outcomes(keys, outcomes)
        if not np.array_equal(was_edge, skeleton.is_edge):
            facts, graph = yield from remove_edges(skeleton, draft.is_parent)
            draft = draft._replace(facts=facts, graph=graph)
    return draft


def _drop_confounded_trials(skeleton: Skeleton, trials: list[Trial]) -> Steps[list[Trial]]:
    """A table lacks a separator's continuous members. If moments need those, it refutes no separation."""
    checks = [trial for trial in trials if not skeleton.is_edge[trial.x, trial.y]]
    keys = [RowLevelKey(trial.x, trial.y, trial.members) for trial in checks]
    outcomes = yield request_keys(keys, len(skeleton.is_edge), Method.MOMENT)
    confounded = set(compress(checks, outcomes.verdict == Verdict.DEPENDENT))
    return [trial for trial in trials if trial not in confounded]


def _search_tables(
    skeleton: Skeleton, trials: list[Trial], regressions: list[RowLevelKey]
) -> Steps[list[RowLevelKey]]:
    """Add or remove the member that lowers a pair's upper bound most, while any does.

    Only the first batch needs new answers, so it also has `regressions`. Return the tests to act on.
    """
    pending = {trial: trial.list_first_keys(skeleton) for trial in trials}
    best: dict[Trial, RowLevelKey] = {}
    uppers: dict[RowLevelKey, float] = {}
    for step in range(_MAX_STEP_COUNT):
        keys = [key for group in pending.values() for key in group if key not in uppers]
        keys = list(dict.fromkeys(keys + regressions * (not step)))
        outcomes = yield request_keys(keys, len(skeleton.is_edge), Method.ROW_LEVEL)
        bounds = np.where(outcomes.verdict == Verdict.UNTESTABLE, np.inf, outcomes.effect_upper)
        uppers.update(zip(keys, bounds.tolist(), strict=True))
        least = {trial: min(group, key=uppers.__getitem__) for trial, group in pending.items() if group}
        least = {trial: key for trial, key in least.items() if not step or uppers[key] < uppers[best[trial]]}
        best |= least
        pending = {trial: trial.list_next_keys(key.given) for trial, key in least.items()}
    return list(uppers)
