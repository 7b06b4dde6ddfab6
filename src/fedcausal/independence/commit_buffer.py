"""Joins small batches of new tests, because each commit is an entry of the replicated log."""

import numpy as np

from fedcausal.independence.inspection import Inspector
from fedcausal.independence.records import Records
from fedcausal.numerics.structured import store_items
from fedcausal.protocol.tester import Method, TestBatch, concatenate_batches

# Stepwise selection has thousands of batches of a few tests.
_MIN_COMMIT_SIZE = 2000


class CommitBuffer:
    """A record is a function of its key, so a search can use it before it is committed."""

    def __init__(self, inspector: Inspector) -> None:
        self._inspector = inspector
        self._pending: dict[Method, list[tuple[TestBatch, Records]]] = {method: [] for method in Method}

    def decide_batch(self, batch: TestBatch) -> Records:
        if len(batch) >= _MIN_COMMIT_SIZE:
            self.commit_tests()
            return self._inspector.decide_batch(batch)
        is_decided, records = self._inspector.decided_tests.find_records(batch)
        if len(rows := np.flatnonzero(~is_decided)):
            undecided, pending = batch.select_rows(rows), self._pending[batch.method]
            store_items(records, rows, computed := self._inspector.load_engine().compute_records(undecided))
            pending.append((undecided, computed))
            if sum(len(item) for item, _ in pending) >= _MIN_COMMIT_SIZE:
                self.commit_tests()
        return records

    def commit_tests(self) -> None:
        """Add the records that `decide_batch` has returned to the decided tests."""
        for pending in filter(None, self._pending.values()):
            batches, records = zip(*pending, strict=True)
            self._inspector.decided_tests.add_records(concatenate_batches(batches), np.concatenate(records))
            pending.clear()
