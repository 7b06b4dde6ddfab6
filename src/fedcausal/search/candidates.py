"""Ranks the variables that may separate a pair, and tests their subsets within a bound."""

from dataclasses import dataclass
from functools import cache, cached_property
from itertools import combinations
from math import comb

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.kernels import compile_cached
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch, create_batch
from fedcausal.search.skeleton import Skeleton

# Up to this many candidates, every subset is tested: at most 924 of one size.
EXHAUSTIVE_CANDIDATE_COUNT = 12
EXHAUSTIVE_SUBSET_COUNT = 1024
# The number of subsets of one size where the search is guided. See journal/search-hubs.md.
GUIDED_SUBSET_COUNT = 128
# The test budget of a search grows with the variable count, from this count on.
MIN_BUDGET_VARIABLE_COUNT = 300
TEST_BUDGET_PER_VARIABLE = 30_000
# One pass may spend this share of the remaining budget. If it would need more, every pair gets fewer subsets.
PASS_BUDGET_SHARE = 0.12


@dataclass(frozen=True)
class CandidateLists:
    """Row i lists variables that may separate x[i] from y[i]. A pair may have several rows."""

    x: NDArray[np.intp]
    y: NDArray[np.intp]
    # The most promising first, then NO_VARIABLE. A list may be cut off at the array's width.
    ranked: NDArray[np.int16]
    # The length of each list before it was cut off.
    counts: NDArray[np.int64]

    def select_rows(self, rows: NDArray[np.bool_]) -> "CandidateLists":
        return CandidateLists(self.x[rows], self.y[rows], self.ranked[rows], self.counts[rows])


@dataclass(frozen=True)
class CandidateRanker:
    skeleton: Skeleton
    # may_precede[a, b] is false if knowledge puts a in a later tier than b.
    may_precede: NDArray[np.bool_]

    @cached_property
    def _may_follow(self) -> NDArray[np.bool_]:
        return np.ascontiguousarray(self.may_precede.T)

    def rank_candidates(
        self,
        x: NDArray[np.intp],
        y: NDArray[np.intp],
        pools: NDArray[np.bool_],
        pool_rows: NDArray[np.intp],
        width: int,
        excluded: NDArray[np.int16] | None = None,
    ) -> CandidateLists:
        """Rank for pair i the variables in any row `pool_rows[i, :]` of `pools`, except `excluded[i]`.

        Leaves out a variable that no site holds with the pair and `excluded[i]`, or that follows both
        ends in time: a minimal separating set holds only ancestors of the pair.
        """
        if excluded is None:
            excluded = np.empty((len(x), 0), np.int16)
        skeleton = self.skeleton
        ranked, counts = _rank_candidates(
            np.column_stack((x, y, excluded)).astype(np.intp),
            pools,
            np.ascontiguousarray(pool_rows),
            self._may_follow,
            skeleton.runner.coverage.site_words,
            skeleton.marginal_effect,
            skeleton.weakest.effect,
            width,
        )
        return CandidateLists(x, y, ranked, counts)


@compile_cached()
def _rank_candidates(
    fixed: NDArray[np.intp],
    pools: NDArray[np.bool_],
    pool_rows: NDArray[np.intp],
    may_follow: NDArray[np.bool_],
    site_words: NDArray[np.uint64],
    marginal_effect: NDArray[np.float32],
    weakest_effect: NDArray[np.float32],
    width: int,
) -> tuple[NDArray[np.int16], NDArray[np.int64]]:
    """A separator is close to one end (its weakest effect is large) and associated with the other."""
    ranked = np.full((len(fixed), width), NO_VARIABLE, np.int16)
    counts = np.zeros(len(fixed), np.int64)
    best_scores = np.empty(width + 1, np.float32)
    best_variables = np.empty(width + 1, np.int16)
    is_candidate = np.empty(pools.shape[1], np.bool_)
    common_sites = np.empty(site_words.shape[1], np.uint64)
    for row in range(len(fixed)):
        x, y = fixed[row, 0], fixed[row, 1]
        is_candidate[:] = False
        for pool in pool_rows[row]:
            for variable in range(len(is_candidate)):
                is_candidate[variable] |= pools[pool, variable]
        common_sites[:] = ~np.uint64(0)
        for variable in fixed[row]:
            if variable != NO_VARIABLE:
                is_candidate[variable] = False
                for word in range(len(common_sites)):
                    common_sites[word] &= site_words[variable, word]
        for z in range(len(is_candidate)):
            if not is_candidate[z] or not (may_follow[x, z] or may_follow[y, z]):
                continue
            shared_sites = np.uint64(0)
            for word in range(len(common_sites)):
                shared_sites |= common_sites[word] & site_words[z, word]
            if not shared_sites:
                continue
            score = max(
                weakest_effect[x, z] * marginal_effect[y, z], marginal_effect[x, z] * weakest_effect[y, z]
            )
            index = min(counts[row], width)
            while index > 0 and best_scores[index - 1] < score:
                best_scores[index], best_variables[index] = best_scores[index - 1], best_variables[index - 1]
                index -= 1
            best_scores[index], best_variables[index] = score, z
            counts[row] += 1
        for index in range(min(counts[row], width)):
            ranked[row, index] = best_variables[index]
    return ranked, counts


@cache
def get_max_candidate_count(depth: int, subset_count: int) -> int:
    """Return the most candidates that have at most `subset_count` subsets of size `depth`."""
    count = depth
    while comb(count + 1, depth) <= subset_count:
        count += 1
    return count


@cache
def _get_combinations(count: int, sizes: range) -> NDArray[np.intp]:
    """Return rows of indices below `count`, padded with -1 to the largest size."""
    rows = [
        indices + (-1,) * (sizes[-1] - size) for size in sizes for indices in combinations(range(count), size)
    ]
    return np.array(rows, np.intp).reshape(len(rows), sizes[-1])


def _count_subsets(counts: NDArray[np.int64], depth: int) -> int:
    values, repeats = np.unique(counts, return_counts=True)
    return sum(
        comb(value, depth) * repeat for value, repeat in zip(values.tolist(), repeats.tolist(), strict=True)
    )


def create_subset_batch(lists: CandidateLists, used_counts: NDArray[np.int64], sizes: range) -> TestBatch:
    """List the subsets with `sizes` of the first used_counts[i] candidates of each list i."""
    row_parts, subset_parts = [np.empty(0, np.intp)], [np.empty((0, sizes[-1]), np.int16)]
    for count in np.unique(used_counts[used_counts >= sizes[0]]).tolist():
        indices = _get_combinations(count, sizes)
        rows = np.flatnonzero(used_counts == count)
        members = np.pad(np.sort(lists.ranked[rows, :count]), ((0, 0), (0, 1)), constant_values=NO_VARIABLE)
        row_parts.append(np.repeat(rows, len(indices)))
        subset_parts.append(members[:, indices].reshape(len(row_parts[-1]), sizes[-1]))
    rows = np.concatenate(row_parts)
    return create_batch(lists.x[rows], lists.y[rows], np.concatenate(subset_parts))


def get_pass_test_count(skeleton: Skeleton) -> int:
    budget = TEST_BUDGET_PER_VARIABLE * max(MIN_BUDGET_VARIABLE_COUNT, skeleton.variable_count)
    return int(PASS_BUDGET_SHARE * (budget - skeleton.runner.test_count))


def search_subsets(
    skeleton: Skeleton,
    lists: CandidateLists,
    is_guided: NDArray[np.bool_],
    depth: int,
    phase: str,
    subset_count: int,
) -> NDArray[np.bool_]:
    """Test up to `subset_count` subsets of size `depth` of each list's best candidates.

    Return which lists were cut off.
    """
    while True:
        limits = np.where(
            is_guided,
            get_max_candidate_count(depth, min(subset_count, GUIDED_SUBSET_COUNT)),
            get_max_candidate_count(depth, subset_count),
        )
        used_counts = np.minimum(np.minimum(lists.counts, limits), lists.ranked.shape[1])
        if subset_count == 1 or _count_subsets(used_counts, depth) <= get_pass_test_count(skeleton):
            break
        subset_count //= 2
    batch = create_subset_batch(lists, used_counts, range(depth, depth + 1))
    skeleton.record_outcomes(batch, skeleton.run_tests(batch, phase), phase)
    return (used_counts < lists.counts) & (lists.counts >= depth)
