"""The decided tests of one roster version, by key."""

import threading
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.records import RECORD_DTYPE, Records
from fedcausal.independence.segments import decode_segment, encode_segment, view_record_bytes
from fedcausal.numerics.key_index import ABSENT, KeyIndex, hash_keys
from fedcausal.protocol.tester import TestBatch

# Bounds a segment's size, and the work that a failover repeats.
MAX_SEGMENT_TEST_COUNT = 250_000


def _discard_segment(segment: bytes) -> None:
    """The `commit_segment` of an index that lives in memory only."""


class DecidedTests:
    """An index over segments in log order. Where a key appears twice, the earliest segment wins.

    Thread-safe. Reads do not wait for a thread that computes tests.
    """

    def __init__(
        self,
        segments: Iterable[bytes | memoryview] = (),
        commit_segment: Callable[[bytes], None] = _discard_segment,
    ) -> None:
        self._commit_segment = commit_segment
        # Held while tests are added. `_lock` guards the fields, and is never held for long.
        self._writer_lock = threading.Lock()
        self._lock = threading.Lock()
        # Positions from `_decided_count` on belong to the tests that `decide_tests` is computing.
        self._index = KeyIndex()
        self._decided_count = 0
        self._segment_starts: list[int] = []
        self._segment_batches: list[TestBatch] = []
        self._segment_records: list[NDArray[np.uint8]] = []
        for segment in segments:
            self.add_segment(segment)

    def __len__(self) -> int:
        return self._decided_count

    def add_segment(self, segment: bytes | memoryview, keeps_repeats: bool = False) -> None:
        """Index the next segment of the log. Its buffer is kept, and copied only if it repeats a key.

        With `keeps_repeats`, a repeated key takes a position too.
        """
        batch, records = decode_segment(segment)
        hashes = hash_keys(batch)
        with self._writer_lock, self._lock:
            if keeps_repeats:
                self._index.append_hashes(hashes)
            elif len(new_rows := self._index.add_hashes(hashes)[1]) < len(batch):
                batch, records = batch.select_rows(new_rows), records[new_rows]
            self._append_segment(batch, records)

    def find_records(self, batch: TestBatch) -> tuple[NDArray[np.bool_], Records]:
        """Return which tests are decided, and their records. The record of any other test is zero."""
        hashes = hash_keys(batch)
        with self._lock:
            positions = self._index.find_positions(hashes)
            positions[positions >= self._decided_count] = ABSENT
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
        with self._writer_lock:
            with self._lock:
                positions, new_rows = self._index.add_hashes(hashes)
            is_all_new = len(new_rows) == len(batch) > 0
            try:
                parts = self._commit_tests(
                    batch if is_all_new else batch.select_rows(new_rows), compute_records
                )
            except BaseException:
                with self._lock:
                    self._index.truncate_positions(self._decided_count)
                raise
        if not is_all_new:
            return self._get_records(positions)
        # In a first search every test is new, so the new segments hold the records in order.
        if len(parts) == 1:
            return parts[0]
        return np.concatenate([view_record_bytes(part) for part in parts]).reshape(-1).view(RECORD_DTYPE)

    def add_records(self, batch: TestBatch, records: Records) -> None:
        """Commit the computed `records` of those tests that are not decided yet. `batch` may repeat a key."""
        index = KeyIndex()
        rows = index.add_hashes(hash_keys(batch))[1]
        self.decide_tests(batch, lambda part: records[rows[index.find_positions(hash_keys(part))]])

    def _commit_tests(
        self, batch: TestBatch, compute_records: Callable[[TestBatch], Records]
    ) -> list[Records]:
        """Return the records of each new segment. `batch` holds the index's undecided keys, in order."""
        parts = []
        for start in range(0, len(batch), MAX_SEGMENT_TEST_COUNT):
            part = batch.select_rows(slice(start, start + MAX_SEGMENT_TEST_COUNT))
            parts.append(compute_records(part))
            segment = encode_segment(part, parts[-1])
            self._commit_segment(segment)
            with self._lock:
                self._append_segment(*decode_segment(segment))
        return parts

    def _append_segment(self, batch: TestBatch, records: Records) -> None:
        self._segment_starts.append(self._decided_count)
        self._segment_batches.append(batch)
        self._segment_records.append(view_record_bytes(records))
        self._decided_count += len(batch)

    def _get_records(self, positions: NDArray[np.intp]) -> Records:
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
