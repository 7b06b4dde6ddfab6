"""Decides the tests of one search, counts them, and reports its progress."""

import numpy as np

from fedcausal.discovery.result import Progress, ProgressCallback
from fedcausal.independence.inspection import Inspector
from fedcausal.independence.records import Records
from fedcausal.numerics.key_index import KeyIndex, hash_keys
from fedcausal.protocol.tester import NO_VARIABLE, Method, TestBatch, concatenate_batches

# Each commit is an entry of the replicated log, and stepwise selection has thousands of small batches.
_MIN_COMMIT_SIZE = 2000


class Decider:
    """A record is a function of its key, so a small batch can be used before it is committed."""

    def __init__(self, inspector: Inspector, report_progress: ProgressCallback | None = None) -> None:
        self._inspector, self._report_progress = inspector, report_progress
        self._pending: dict[Method, list[tuple[TestBatch, Records]]] = {method: [] for method in Method}
        self._keys, size = KeyIndex(), len(inspector.roster.dictionary.names)
        # For each pair x < y: the number of its distinct tests, and their largest set.
        self.pair_test_counts, self.pair_depths = np.zeros((2, size, size), np.int64)
        self.phase, self.edge_count = "order", 0

    @property
    def test_count(self) -> int:
        return len(self._keys)

    def start_phase(self, phase: str) -> None:
        self.commit_tests()
        self.phase = phase
        self._report(0)

    def decide_batch(self, batch: TestBatch) -> Records:
        new = batch.select_rows(self._keys.add_hashes(hash_keys(batch))[1])
        np.add.at(self.pair_test_counts, (new.x, new.y), 1)
        np.maximum.at(self.pair_depths, (new.x, new.y), (new.z != NO_VARIABLE).sum(axis=1))
        if len(batch) >= _MIN_COMMIT_SIZE:
            self._report(batch.z.shape[1])
            return self._inspector.decide_batch(batch)
        is_decided, records = self._inspector.decided_tests.find_records(batch)
        if len(rows := np.flatnonzero(~is_decided)):
            undecided, pending = batch.select_rows(rows), self._pending[batch.method]
            records[rows] = computed = self._inspector.load_engine().compute_records(undecided)
            pending.append((undecided, computed))
            if sum(len(item) for item, _ in pending) >= _MIN_COMMIT_SIZE:
                self.commit_tests()
                self._report(batch.z.shape[1])
        return records

    def commit_tests(self) -> None:
        """Add the records that `decide_batch` has returned to the decided tests."""
        for pending in filter(None, self._pending.values()):
            batches, records = zip(*pending, strict=True)
            self._inspector.decided_tests.add_records(concatenate_batches(batches), np.concatenate(records))
            pending.clear()

    def _report(self, depth: int) -> None:
        if self._report_progress:
            self._report_progress(Progress(self.phase, depth, self.test_count, self.edge_count))
