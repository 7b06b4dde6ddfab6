"""A record, a plan and a graph depend on neither the batch, the threads, the cache nor the heap's content."""

import ctypes
import os
import platform
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.pipeline import build_graph
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.family.damping import solve_filtered
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.plans import iterate_derivations
from fedcausal.protocol.tester import Method
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import add_noise, draw_binary, hide_values
from testbed.accuracy_harness import Case, build_study

# The parameter of glibc's `mallopt` that fills allocated and freed memory with a byte.
M_PERTURB = -6


@pytest.fixture
def perturbed_heap():
    """A kernel that reads uninitialized or freed memory then gives another result."""
    if platform.libc_ver()[0] != "glibc":
        pytest.skip("needs glibc")
    ctypes.CDLL(None).mallopt(M_PERTURB, 0x7F)
    yield
    ctypes.CDLL(None).mallopt(M_PERTURB, 0)


@pytest.fixture(scope="module")
def reference():
    def generate_columns(rng, row_count, site_index):
        a, b, c = rng.normal(size=(3, row_count))
        d = add_noise(rng, a + 0.5 * b**2 + 0.4 * a * c)
        e = draw_binary(rng, 0.8 * d - b + 0.5 * c - 1)
        columns = {"a": a, "b": b, "c": hide_values(c, draw_binary(rng, a - 1)), "d": d, "e": e}
        return columns | {"f": add_noise(rng, e + 0.3 * d + 0.2 * site_index * a)}

    study = build_study(Case(generate_columns, ""), (60_000, 100_000, 40_000), 1)
    return run_reference(PooledSites(*study, 1, thread_count=1))


@pytest.mark.parametrize("size", [1, 8, 13, 40])
def test_filtered_solution_follows_its_formula(perturbed_heap, size):
    rng = np.random.default_rng(size)
    rows, factors, targets = rng.normal(size=(200, 45)), rng.uniform(1, 3, 45), rng.normal(size=(3, 45))
    information, indices, solutions = rows.T @ rows, np.sort(rng.permutation(45)[:size]), targets.copy()

    solve_filtered(information, factors, 1.5, indices, solutions)

    scales = 1.5 * factors[indices]
    scaled = information[np.ix_(indices, indices)] / np.outer(scales, scales)
    normal_matrix = scaled @ scaled + 4 * size * np.eye(size)
    expected = np.linalg.solve(normal_matrix, scaled @ (targets[:, indices] / scales).T).T / scales
    np.testing.assert_allclose(solutions[:, indices], expected, rtol=1e-9)


@pytest.mark.parametrize(("thread_count", "part_count"), [(1, 1000), (16, 1), (3, 4)])
def test_records_depend_only_on_their_keys(reference, perturbed_heap, thread_count, part_count):
    inspector, rng = reference.inspector, np.random.default_rng(thread_count)
    engine = TestEngine(inspector.roster, inspector.source, thread_count=thread_count)
    batches = inspector.decided_tests.list_batches(0, len(inspector.decided_tests))

    assert {batch.method for batch in batches} == {Method.MOMENT, Method.FAMILY}
    for batch in batches:
        for rows in np.array_split(rng.permutation(len(batch)), min(part_count, len(batch))):
            part = batch.select_rows(rows)
            expected = inspector.decided_tests.find_records(part)[1]
            assert engine.compute_records(part).tobytes() == expected.tobytes()


def test_plan_and_graph_are_the_same_without_a_cache(reference, perturbed_heap):
    roster, source = reference.inspector.roster, reference.inspector.source

    for sources, plan_round in iterate_derivations(roster):
        assert derive_plan_round(sources, source, 8) == source.get_round_content(plan_round)
    graph = build_graph(Inspector(roster, source, DecidedTests(), 8), (), reference.graph.settings)
    assert graph == reference.graph


SHARED_HEAP_SCRIPT = """
from concurrent.futures import ThreadPoolExecutor
import numpy as np
from fedcausal.independence.family.damping import solve_filtered

def count_solutions(seed):
    rows, results = np.random.default_rng(seed).normal(size=(200, 60)), set()
    information = rows.T @ rows
    for _ in range(500):
        solve_filtered(information, np.ones(60), 1.0, np.arange(60), targets := rows[:3].copy())
        results.add(targets.tobytes())
    return len(results)

print(max(ThreadPoolExecutor(4).map(count_solutions, range(4))))
"""


def test_threads_that_share_one_heap_get_the_same_solutions():
    """With one arena, another thread soon reuses any memory that a kernel has freed too early."""
    environment = os.environ | {"MALLOC_ARENA_MAX": "1"}

    output = subprocess.check_output([sys.executable, "-c", SHARED_HEAP_SCRIPT], env=environment, text=True)

    assert output.strip() == "1"


def test_cache_shares_a_summary_only_between_rosters_with_the_same_cohorts(reference):
    roster, source, cache = reference.inspector.roster, reference.inspector.source, EngineCache()
    [(first_sources, _), _] = iterate_derivations(roster)

    summary = cache.load_engine(first_sources, source).summary
    planned = cache.load_engine(roster, source)
    smaller = cache.load_engine(replace(roster, sites=roster.sites[1:]), source)

    assert planned.summary is summary and len(planned.families.designs) == 2
    assert (len(summary.row_counts), len(smaller.summary.row_counts)) == (3, 2)
