"""Finds the separations that hold only because their set excludes the sites that show a dependence.

A site that lacks a member is tested given the members that it holds. Its dependence is a path through the
missing members only if the sites with the whole set show that path too, given the same smaller set.
"""

import math
from collections import Counter
from collections.abc import Iterator

import numpy as np

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.separations import find_separation
from fedcausal.discovery.checks.set_search import Members, Record, Request, Steps, run_searches
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import TestKey, compute_notable_effect
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import measure_effect_norms
from fedcausal.protocol.tester import Verdict

# The case mix can make a path stronger at the sites that lack its member, by a share between these. The first
# applies if the path is equal at the other sites, and grows by this many of its deviations between them.
_MIN_EXCESS_SHARE, _MAX_EXCESS_SHARE, _DEVIATION_COUNT = 0.2, 1.0, 3.0
# A pair is examined if the correlations of all sites leave this share of a notable effect, given the parents.
_MIN_POOLED_SHARE = 0.5
# For each pair: the number of smaller sets, from the one that the most cohorts hold.
_MAX_SUBSET_COUNT = 4


def check_excluded_sites(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The sites that lack the separating set show a notable effect, which that set does not explain."""
    summary, columns = evidence.summary, evidence.test_columns
    if summary.is_held.all():
        return
    effects = np.array(
        [measure_effect_norms(summary, y, evidence.parents[y]) for y in sorted(evidence.order)]
    )
    is_open = (
        effects[columns.y, columns.x] > _MIN_POOLED_SHARE * summary.notable_effects[columns.x, columns.y]
    )
    searches = [
        find_excluded_dependence(summary, test.key._replace(x=x, y=y))
        for x, y in evidence.tests.select_tests(is_open | (columns.verdicts != Verdict.INDEPENDENT))
        if (test := find_separation(evidence, (x, y))) and not test.is_cross_site
    ]
    for key in filter(None, run_searches(evidence.tester, searches)):
        yield Finding(key.pair, UnresolvedReason.MINORITY_OF_SITES, (key,))


def find_excluded_dependence(summary: Summary, separation: TestKey) -> Steps[TestKey | None]:
    """Return a test given a subset of `separation.given`, in which the excluded sites show a dependence."""
    keys = [TestKey(*separation.pair, members) for members in _list_held_subsets(summary, separation)]
    if not keys:
        return None
    limit = compute_notable_effect(summary, *separation.pair)
    records = zip(keys, (yield list(map(Request, keys))), strict=True)
    effects = {
        key: item.shown_effect for key, item in records if item.is_significant and item.shown_effect > limit
    }
    if not effects:
        return None
    holders = yield [Request(key, separation.given - key.given) for key in effects]
    for (key, effect), record in zip(effects.items(), holders, strict=True):
        if record.site_count and effect > _bound_path(record):
            return key
    return None


def _bound_path(record: Record) -> float:
    """Return the largest effect that the path of `record` could have at other sites."""
    path = max(record.effect + parameters.PRECISION_Z * record.error, record.shown_effect)
    deviation = math.sqrt(record.heterogeneity)
    return path * (1 + min(_MIN_EXCESS_SHARE + _DEVIATION_COUNT * deviation, _MAX_EXCESS_SHARE))


def _list_held_subsets(summary: Summary, separation: TestKey) -> list[Members]:
    """Return the members that each cohort with the pair holds, unless it holds all of them."""
    members = np.array(sorted(separation.given), np.int64)
    is_held = summary.is_held[summary.is_held[:, list(separation.pair)].all(axis=1)][:, members]
    counts = Counter(frozenset(members[row].tolist()) for row in is_held if not row.all())
    return [subset for subset, _ in counts.most_common(_MAX_SUBSET_COUNT)]
