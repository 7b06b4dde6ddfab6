"""Advances several runs in lockstep, so that their tests form one batch and one entry of the log."""

from concurrent.futures import Executor
from typing import Any

import numpy as np

from fedcausal.discovery.skeleton.state import Request, Result, Steps, create_outcomes
from fedcausal.protocol.tester import (
    Method,
    Tester,
    TestOutcomes,
    concatenate_batches,
)


class Driver:
    def __init__(self, tester: Tester, pool: Executor | None = None) -> None:
        """`pool` has no effect on any result."""
        self._tester, self._map = tester, pool.map if pool else map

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
        batch = concatenate_batches([request.batch for request in requests.values()])
        sizes = [len(request.batch) for request in requests.values()]
        outcomes = self._tester.run_tests(batch, np.repeat(np.array(list(requests), np.uint8), sizes))
        return [
            outcomes.select_rows(slice(stop - size, stop))
            for size, stop in zip(sizes, np.cumsum(sizes), strict=True)
        ]


_NO_OUTCOMES = create_outcomes(0)
