"""The decided tests of one roster version, by key."""

import threading
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

from fedcausal.analysis.segments import decode_segment, encode_segment, view_record_bytes
from fedcausal.citest.records import RECORD_DTYPE, Records
from fedcausal.protocol.key_index import ABSENT, KeyIndex, find_first_occurrences, hash_keys
from fedcausal.protocol.tester import Method, TestBatch

# Bounds a segment's size, and the work that a failover repeats.
MAX_SEGMENT_TEST_COUNT = 250_000


def _discard_segment(segment: bytes) -> None:
    """The `commit_segment` of an index that lives in memory only."""


class DecidedTests:
    """An index over segments in log order. Where a key appears twice, the earliest segment wins.

    Any number of threads may read while one thread adds segments or decides tests.
    """

    def __init__(
        self,
        segments: Iterable[bytes | memoryview] = (),
        commit_segment: Callable[[bytes], None] = _discard_segment,
    ) -> None:
        self._commit_segment = commit_segment
        self._lock = threading.Lock()
        self._index = KeyIndex()
        self._segment_starts: list[int] = []
        self._segment_batches: list[TestBatch] = []
        self._segment_records: list[NDArray[np.uint8]] = []
        for segment in segments:
            self.add_segment(segment)

    def __len__(self) -> int:
        return len(self._index)

    def add_segment(self, segment: bytes | memoryview) -> None:
        """Index the next segment of the log. Its buffer is kept, not copied."""
        batch, records = decode_segment(segment)
        hashes = hash_keys(batch)
        with self._lock:
            self._segment_starts.append(len(self._index))
            self._segment_batches.append(batch)
            self._segment_records.append(view_record_bytes(records))
            self._index.append_hashes(hashes)

    def find_records(self, batch: TestBatch) -> tuple[NDArray[np.bool_], Records]:
        """Return which tests are decided, and their records. The record of any other test is zero."""
        positions = self._find_positions(hash_keys(batch))
        return positions != ABSENT, self._get_records(positions)

    def list_batches(self, start: int, stop: int) -> list[TestBatch]:
        """Return the keys at positions `start` to `stop - 1`."""
        with self._lock:
            segments = list(zip(self._segment_starts, self._segment_batches, strict=True))
        return [
            batch.select_rows(slice(max(0, start - offset), stop - offset))
            for offset, batch in segments
            if offset < stop and start < offset + len(batch)
        ]

    def decide_tests(self, batch: TestBatch, compute_records: Callable[[TestBatch], Records]) -> Records:
        """Compute and commit the tests that are not decided yet. Return the record of every test."""
        hashes = hash_keys(batch)
        positions = self._find_positions(hashes)
        absent_rows = np.flatnonzero(positions == ABSENT)
        absent_hashes = hashes.take(absent_rows, axis=0)
        new_rows = absent_rows[find_first_occurrences(absent_hashes)]
        # Splitting a row-level batch would add a round trip to the sites for each part.
        step = MAX_SEGMENT_TEST_COUNT if batch.method == Method.MOMENT else max(1, len(new_rows))
        first_segment_index = len(self._segment_records)
        for start in range(0, len(new_rows), step):
            part = batch.select_rows(new_rows[start : start + step])
            segment = encode_segment(part, compute_records(part))
            self._commit_segment(segment)
            self.add_segment(segment)
        if len(new_rows) == len(batch) > 0:
            # In a first search every test is new, so the new segments hold the records in order.
            return np.concatenate(self._segment_records[first_segment_index:]).reshape(-1).view(RECORD_DTYPE)
        positions[absent_rows] = self._find_positions(absent_hashes)
        return self._get_records(positions)

    def _get_records(self, positions: NDArray[np.int32]) -> Records:
        with self._lock:
            starts, segment_records = np.array(self._segment_starts), list(self._segment_records)
        records = np.zeros(len(positions), RECORD_DTYPE)
        record_bytes = view_record_bytes(records)
        # ABSENT sorts before the first segment, into group 0.
        groups = np.searchsorted(starts, positions, side="right")
        rows = np.argsort(groups, kind="stable")
        bounds = np.searchsorted(groups[rows], np.arange(1, len(starts) + 2))
        for segment_index in np.flatnonzero(np.diff(bounds)):
            selected = rows[bounds[segment_index] : bounds[segment_index + 1]]
            offsets = positions[selected] - starts[segment_index]
            record_bytes[selected] = segment_records[segment_index].take(offsets, axis=0)
        return records

    def _find_positions(self, hashes: NDArray[np.uint64]) -> NDArray[np.int32]:
        with self._lock:
            return self._index.find_positions(hashes)
