"""Counts the distinct tests of one search, and reports its progress."""

from collections.abc import Callable

import numpy as np

from fedcausal.discovery.result import Progress, ProgressCallback
from fedcausal.independence.records import Records
from fedcausal.numerics.key_index import KeyIndex, hash_keys
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch

# The number of new tests between two reports within a phase.
_REPORT_INTERVAL = 500


class TestCounter:
    def __init__(
        self,
        variable_count: int,
        get_records: Callable[[TestBatch], Records],
        report_progress: ProgressCallback | None,
    ) -> None:
        self._get_records, self._report_progress = get_records, report_progress
        self._keys, self._progress = KeyIndex(), Progress("", 0, 0, 0)
        # For each pair x < y: the number of its tests, and their largest set.
        self.pair_test_counts, self.pair_depths = np.zeros((2, variable_count, variable_count), np.int64)

    @property
    def test_count(self) -> int:
        return len(self._keys)

    def start_phase(self, phase: str, edge_count: int) -> None:
        self._report(phase, edge_count)

    def get_records(self, batch: TestBatch) -> Records:
        records = self._get_records(batch)
        new = batch.select_rows(self._keys.add_hashes(hash_keys(batch))[1])
        np.add.at(self.pair_test_counts, (new.x, new.y), 1)
        np.maximum.at(self.pair_depths, (new.x, new.y), (new.z != NO_VARIABLE).sum(axis=1))
        if self.test_count >= self._progress.test_count + _REPORT_INTERVAL:
            self._report(self._progress.phase, self._progress.edge_count)
        return records

    def _report(self, phase: str, edge_count: int) -> None:
        self._progress = Progress(phase, int(self.pair_depths.max()), self.test_count, edge_count)
        if self._report_progress:
            self._report_progress(self._progress)
