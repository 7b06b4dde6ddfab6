"""Divides a batch of moment tests into chunks, which threads take without the interpreter lock."""

import threading
from typing import Any, NamedTuple

import numpy as np
from numba import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.citest.combination import Estimates, allocate_estimates
from fedcausal.citest.compilation import compile_kernel
from fedcausal.citest.covariances import Strata
from fedcausal.citest.workspace import Workspace, allocate_workspace
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch

# Tests times strata in a chunk, which then takes 0.1 to 3 ms. Its last vector of lanes is partly idle.
_MIN_CHUNK_JOB_COUNT, _MAX_CHUNK_JOB_COUNT = 256, 4096
_CHUNKS_PER_THREAD = 32

_thread_state = threading.local()


class Sizes(NamedTuple):
    """Upper bounds over the tests of a batch."""

    position_count: int
    # Features of all conditioners together, of X and of Y.
    given_size: int
    x_size: int
    y_size: int


class Schedule(NamedTuple):
    # The columns of the batch.
    x: NDArray[np.int16]
    y: NDArray[np.int16]
    z: NDArray[np.int16]
    restriction: NDArray[np.int16]
    # The batch's rows, in ascending order of their number of conditioners.
    rows: NDArray[np.int64]
    # For each chunk: its start and stop in `rows`, and the number of conditioners of all its tests.
    chunks: NDArray[np.int64]
    # One element, which the threads increment.
    next_chunk: NDArray[np.int64]
    sizes: Sizes


class Scratch(NamedTuple):
    """The memory of one thread."""

    # One row for each test of a chunk: its Z, X and Y.
    variables: NDArray[np.int16]
    # Shape (2, job): the test's row in `variables`, and a stratum that holds its variables.
    jobs: NDArray[np.int64]
    work: Workspace
    estimates: Estimates


def create_schedule(strata: Strata, batch: TestBatch, thread_count: int) -> Schedule:
    x, y, z, restriction = batch.get_columns()
    stratum_count = max(len(strata.sites), 1)
    job_count = len(batch) * stratum_count // (_CHUNKS_PER_THREAD * thread_count)
    chunk_size = max(min(max(job_count, _MIN_CHUNK_JOB_COUNT), _MAX_CHUNK_JOB_COUNT) // stratum_count, 1)
    given_counts, histogram = np.empty(len(batch), np.int16), np.zeros(z.shape[1] + 1, np.int64)
    sizes = _measure_tests(
        strata.max_feature_counts, strata.target_slot_counts, x, y, z, given_counts, histogram
    )
    rows = np.empty(len(batch), np.int64)
    chunks = np.empty((len(batch) // chunk_size + len(histogram), 3), np.int64)
    chunk_count = _sort_tests(given_counts, histogram, chunk_size, rows, chunks)
    # The tests with most conditioners take longest, so they start first.
    return Schedule(
        x, y, z, restriction, rows, chunks[:chunk_count][::-1].copy(), np.zeros(1, np.int64), sizes
    )


def get_thread_scratch(stratum_count: int, sizes: Sizes) -> Scratch:
    """Return the thread's memory, enlarged if necessary. Allocating it would hold the interpreter lock."""
    required = (stratum_count, *sizes)
    capacities = getattr(_thread_state, "capacities", (-1,) * len(required))
    if (enlarged := tuple(map(max, required, capacities))) != capacities:
        _thread_state.scratch = _allocate_scratch(enlarged[0], Sizes(*enlarged[1:]))
        _thread_state.capacities = enlarged
    scratch: Scratch = _thread_state.scratch
    return scratch


def _allocate_scratch(stratum_count: int, sizes: Sizes) -> Scratch:
    return Scratch(
        np.empty((_MAX_CHUNK_JOB_COUNT, sizes.position_count), np.int16),
        np.empty((2, max(_MAX_CHUNK_JOB_COUNT, stratum_count)), np.int64),
        allocate_workspace(*sizes),
        allocate_estimates(stratum_count, sizes.x_size * sizes.y_size),
    )


@compile_kernel
def _measure_tests(
    feature_counts: NDArray[np.int64],
    slot_counts: NDArray[np.int64],
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
    given_counts: NDArray[np.int16],
    histogram: NDArray[np.int64],
) -> Sizes:
    """Fill each test's number of conditioners, and the histogram of those numbers.

    Lanes are padded to the most features at each position, so `given_size` adds the maxima of the columns.
    """
    x_size = y_size = given_size = 0
    for row in range(len(x)):
        given_count = 0
        for column in range(z.shape[1]):
            given_count += z[row, column] != NO_VARIABLE
        given_counts[row] = given_count
        histogram[given_count] += 1
        x_size, y_size = max(x_size, slot_counts[x[row]]), max(y_size, slot_counts[y[row]])
    for column in range(z.shape[1]):
        column_size = 0
        for row in range(len(x)):
            column_size = max(column_size, feature_counts[z[row, column]] * (z[row, column] != NO_VARIABLE))
        given_size += column_size
    return Sizes(z.shape[1] + 2, given_size, x_size, y_size)


@compile_kernel
def _sort_tests(
    given_counts: NDArray[np.int16],
    histogram: NDArray[np.int64],
    chunk_size: int,
    rows: NDArray[np.int64],
    chunks: NDArray[np.int64],
) -> int:
    """Fill `rows` and `chunks` by a counting sort, which overwrites `histogram`. Return the chunk count."""
    start = chunk_count = 0
    for given_count in range(len(histogram)):
        stop = start + histogram[given_count]
        histogram[given_count] = start
        while start < stop:
            chunks[chunk_count, 0], chunks[chunk_count, 2] = start, given_count
            start = chunks[chunk_count, 1] = min(start + chunk_size, stop)
            chunk_count += 1
    for row in range(len(given_counts)):
        rows[histogram[given_counts[row]]] = row
        histogram[given_counts[row]] += 1
    return chunk_count


@intrinsic
def fetch_and_increment(typing_context: Any, counter_type: Any) -> Any:
    """Atomically add 1 to the first element of an int64 array, and return its previous value."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = context.make_array(counter_type)(context, builder, arguments[0]).data
        return builder.atomic_rmw("add", address, context.get_constant(types.int64, 1), "monotonic")

    return types.int64(counter_type), generate_code
