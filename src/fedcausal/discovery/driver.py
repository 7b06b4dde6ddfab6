"""Advances several runs in lockstep, so that their tests form one batch and one entry of the log."""

from collections.abc import Sequence
from concurrent.futures import Executor
from typing import Any

import numpy as np

from fedcausal.discovery.result import Progress, ProgressCallback
from fedcausal.discovery.skeleton.state import Request, Result, Steps, create_outcomes
from fedcausal.numerics.key_index import KeyIndex, hash_keys
from fedcausal.protocol.tester import NO_VARIABLE, Method, TestBatch, Tester, TestOutcomes


class Driver:
    def __init__(
        self, tester: Tester, pool: Executor | None, report_progress: ProgressCallback | None
    ) -> None:
        self._tester, self._report_progress = tester, report_progress
        self._map = pool.map if pool else map
        variable_count = tester.site_variables.shape[1]
        # Of replicate 0: its distinct tests, and their number and largest set for each pair x < y.
        self.keys = KeyIndex()
        self.pair_test_counts, self.pair_depths = np.zeros((2, variable_count, variable_count), np.int64)
        self.edge_count = 0

    def run_steps(self, steps: Steps[Result]) -> Result:
        """Run `steps` on the data as released."""
        return self.run_replicates({0: steps})[0]

    def run_replicates(self, runs: dict[int, Steps[Result]]) -> dict[int, Result]:
        results: dict[int, Result] = {}

        def advance_run(replicate: int, outcomes: Any) -> Request | None:
            try:
                request = runs[replicate].send(outcomes)
                while not len(request.batch):
                    request = runs[replicate].send(_NO_OUTCOMES)
                return request
            except StopIteration as stop:
                results[replicate] = stop.value
                return None

        pending: dict[int, TestOutcomes | None] = dict.fromkeys(runs)
        while True:
            advanced = zip(
                pending,
                (self._map if len(pending) > 1 else map)(advance_run, pending, pending.values()),
                strict=True,
            )
            requests = {replicate: request for replicate, request in advanced if request is not None}
            if not requests:
                return results
            pending = dict.fromkeys(requests)
            for method in Method:
                if selected := {key: item for key, item in requests.items() if item.batch.method == method}:
                    pending.update(zip(selected, self._run_tests(selected), strict=True))

    def _run_tests(self, requests: dict[int, Request]) -> list[TestOutcomes]:
        batch = _concatenate_batches([request.batch for request in requests.values()])
        if self._report_progress:
            phase = requests[0].phase if 0 in requests else "support"
            self._report_progress(Progress(phase, batch.z.shape[1], len(self.keys), self.edge_count))
        if 0 in requests:
            new = batch.select_rows(self.keys.add_hashes(hash_keys(batch))[1])
            np.add.at(self.pair_test_counts, (new.x, new.y), 1)
            np.maximum.at(self.pair_depths, (new.x, new.y), (new.z != NO_VARIABLE).sum(axis=1))
        sizes = [len(request.batch) for request in requests.values()]
        outcomes = self._tester.run_tests(batch, np.repeat(np.array(list(requests), np.uint8), sizes))
        return [
            outcomes.select_rows(slice(stop - size, stop))
            for size, stop in zip(sizes, np.cumsum(sizes), strict=True)
        ]


_NO_OUTCOMES = create_outcomes(0)


def _concatenate_batches(batches: Sequence[TestBatch]) -> TestBatch:
    if len(batches) == 1:
        return batches[0]
    x, y, *parts = zip(*(batch.get_columns() for batch in batches), strict=True)
    padded = []
    for arrays in parts:
        padded.append(
            np.full((sum(map(len, x)), max(array.shape[1] for array in arrays)), NO_VARIABLE, np.int16)
        )
        for array, stop in zip(arrays, np.cumsum(list(map(len, x))), strict=True):
            padded[-1][stop - len(array) : stop, : array.shape[1]] = array
    return TestBatch(np.concatenate(x), np.concatenate(y), padded[0], padded[1], batches[0].method)
