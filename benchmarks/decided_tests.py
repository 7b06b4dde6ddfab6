"""Times storing, indexing and re-reading 10 million decided tests on one core, without computing them."""

import resource
import time

import numpy as np

from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.records import RECORD_DTYPE
from fedcausal.protocol.tester import TestBatch

BATCH_COUNT, BATCH_SIZE = 20, 500_000


def draw_batch(generator: np.random.Generator, count: int) -> TestBatch:
    columns = (generator.integers(60, size=(count, 5)) + 60 * np.arange(5)).astype(np.int16)
    return TestBatch(columns[:, 0].copy(), columns[:, 1].copy(), columns[:, 2:].copy(), columns[:, :0].copy())


def decide_batches(decided: DecidedTests, batches: list[TestBatch]) -> float:
    start_time = time.perf_counter()
    for batch in batches:
        decided.decide_tests(batch, lambda part: np.ones(len(part), RECORD_DTYPE))
    return time.perf_counter() - start_time


def main() -> None:
    generator = np.random.default_rng(0)
    decide_batches(DecidedTests(), [draw_batch(generator, 10)])
    batches = [draw_batch(generator, BATCH_SIZE) for _ in range(BATCH_COUNT)]
    segments: list[bytes] = []
    decided = DecidedTests(commit_segment=segments.append)
    print(f"decide: {decide_batches(decided, batches):.2f} s for {len(decided):,} distinct tests")
    print(f"replay: {decide_batches(decided, batches):.2f} s")
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.2f} GB")
    start_time = time.perf_counter()
    DecidedTests(segments)
    print(
        f"index {sum(map(len, segments)) / 1e6:.0f} MB of segments: {time.perf_counter() - start_time:.2f} s"
    )


if __name__ == "__main__":
    main()
