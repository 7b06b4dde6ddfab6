"""Designs for continual release, beside the one that the product uses. See journal/continual-release.md.

python -m experiments.release_designs [--designs NAME...] and the options of benchmarks.continual_release

- disjoint_pools: additions wait for a release day, and are released once, with the whole search_rho.
- binary_tree: leaves of 7 additions; equal blocks merge, and each of 4 levels has a quarter of search_rho.
- nightly: each addition is released as soon as enough records wait.
- growing_pool_N: N releases of a pool, and no merge.
- merged: the product's design. A pool has 7 releases, and a site that has grown much merges after 84 nights.
- synchronous: the same, with all sites releasing on the same nights.
"""

import math
from dataclasses import replace
from functools import partial

from fedcausal.site.publication.release_plan import combine_cohorts, plan_releases
from fedcausal.site.publication.release_schedule import Policy, get_min_record_count, get_pool_plan

from benchmarks.continual_release import compare_designs
from fedcausal.protocol.queries import RHO_SHARES, CountQuery
from fedcausal.protocol.roster import WaitingRecords

TREE_POLICY = Policy(interval=7, release_count=4)


def plan_binary_tree(frozen, snapshot, keys, approval, accountant, now):
    """A leaf waits until it is large enough. Exact counts decide that here, which a site could not do."""
    plan = plan_releases(frozen[:1], snapshot, keys, approval, accountant, now)
    pool_plan = get_pool_plan(approval.noise_plan, TREE_POLICY)
    min_count = get_min_record_count(
        len(frozen[0].cohort.variable_names), pool_plan, frozen[0].table.row_count
    )
    blocks, waiting = [], []
    for item in frozen[1:]:
        waiting.append(item)
        if (
            len(waiting) >= TREE_POLICY.interval
            and sum(part.table.row_count for part in waiting) >= min_count
        ):
            level, members, waiting = 1, waiting, []
            while blocks and blocks[-1][0] == level < TREE_POLICY.release_count:
                level, members = level + 1, blocks.pop()[1] + members
            blocks.append((level, members))
    pools = [combine_cohorts(members, snapshot.dictionary, keys, pool_plan) for _, members in blocks]
    count_rho = RHO_SHARES[CountQuery] * approval.noise_plan.search_rho
    quotas = [
        plan.budget.create_quota(item.cohort.cohort_id, TREE_POLICY.release_count, count_rho)
        for item in pools
    ]
    return replace(
        plan,
        offered=[*plan.offered, *pools],
        quotas=(*plan.quotas, *quotas),
        waiting=WaitingRecords("next_release", len(waiting), sum(item.table.row_count for item in waiting)),
    )


DESIGNS = {
    "merged": plan_releases,
    "synchronous": partial(plan_releases, policy=Policy(offset=0)),
    "growing_pool_7": partial(plan_releases, policy=Policy(merge_age=math.inf)),
    "growing_pool_3": partial(plan_releases, policy=Policy(release_count=3, merge_age=math.inf)),
    "disjoint_pools": partial(plan_releases, policy=Policy(release_count=1, merge_age=math.inf)),
    "binary_tree": plan_binary_tree,
    "nightly": partial(plan_releases, policy=Policy(interval=1, release_count=1, merge_age=math.inf)),
}

if __name__ == "__main__":
    compare_designs(DESIGNS, __doc__)
