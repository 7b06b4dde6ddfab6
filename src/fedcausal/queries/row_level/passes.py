"""Runs many multi-stage queries in shared passes over a cohort."""

import itertools
import threading
from collections.abc import Callable, Generator, Mapping, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import nullcontext
from typing import NamedTuple

from fedcausal.numerics.products import Codes, Sums
from fedcausal.protocol.encoding import Arrays


class Stage(NamedTuple):
    """One pass of a query: `sum_block` returns the exact sums over one block of codes."""

    # The rows of codes that it reads.
    code_rows: Sequence[int]
    sum_block: Callable[[Codes], tuple[Sums, ...]]


# Yields each stage, receives that stage's sums over the whole cohort, and returns the answer.
Procedure = Generator[Stage, tuple[Sums, ...], Arrays]
# Takes a block index and the rows of codes that must be filled.
BlockReader = Callable[[int, Sequence[int]], Codes]


def run_procedures(
    procedures: Sequence[Procedure], read_codes: BlockReader, block_count: int, thread_count: int
) -> list[Arrays]:
    """Return each procedure's answer. One pass serves the next stage of every unfinished procedure."""
    answers: dict[int, Arrays] = {}
    stages = {index: next(procedure) for index, procedure in enumerate(procedures)}
    with ThreadPoolExecutor(thread_count) if thread_count > 1 else nullcontext() as executor:
        while stages:
            totals = _run_pass(stages, read_codes, block_count, executor, thread_count)
            stages = {}
            for index, sums in sorted(totals.items()):
                try:
                    stages[index] = procedures[index].send(sums)
                except StopIteration as stop:
                    answers[index] = stop.value
    return [answers[index] for index in range(len(procedures))]


def _run_pass(
    stages: Mapping[int, Stage],
    read_codes: BlockReader,
    block_count: int,
    executor: Executor | None,
    thread_count: int,
) -> dict[int, tuple[Sums, ...]]:
    totals: dict[int, tuple[Sums, ...]] = {}
    lock = threading.Lock()

    def add_block(block_index: int, indices: list[int], rows: list[int]) -> None:
        codes = read_codes(block_index, rows)
        for index in indices:
            sums = stages[index].sum_block(codes)
            with lock:
                if totals.setdefault(index, sums) is not sums:
                    for total, part in zip(totals[index], sums, strict=True):
                        total += part

    # A cohort with few blocks is also split by query, so that every thread has work.
    group_count = min(-(-thread_count // block_count), len(stages))
    tasks = []
    for start in range(group_count):
        indices = list(stages)[start::group_count]
        rows = sorted({row for index in indices for row in stages[index].code_rows})
        tasks += [(block_index, indices, rows) for block_index in range(block_count)]
    list(
        executor.map(add_block, *zip(*tasks, strict=True))
        if executor
        else itertools.starmap(add_block, tasks)
    )
    return totals
