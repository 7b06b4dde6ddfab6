"""Advances several runs in lockstep, so that those with the same tests read their records once."""

from concurrent.futures import Executor
from typing import Any

import numpy as np

from fedcausal.discovery.skeleton.state import Request, Result, Steps, create_outcomes
from fedcausal.protocol.tester import TestBatch, Tester
from fedcausal.runtime.bounded_map import map_on_few_threads


class Driver:
    def __init__(self, tester: Tester, pool: Executor | None = None) -> None:
        """`pool` has no effect on any result."""
        self._tester, self._pool = tester, pool

    def run_steps(self, steps: Steps[Result]) -> Result:
        """Run `steps` on the data as released."""
        return self.run_replicates({0: steps})[0]

    def run_replicates(self, runs: dict[int, Steps[Result]]) -> dict[int, Result]:
        results: dict[int, Result] = {}

        def advance_run(replicate: int) -> Request | None:
            try:
                request = runs[replicate].send(pending[replicate])
                while not len(request.batch):
                    request = runs[replicate].send(_NO_OUTCOMES)
                return request
            except StopIteration as stop:
                results[replicate] = stop.value
                return None

        pending: dict[int, Any] = dict.fromkeys(runs)
        while True:
            advanced = zip(pending, map_on_few_threads(self._pool, advance_run, pending), strict=True)
            requests = {replicate: request for replicate, request in advanced if request is not None}
            if not requests:
                return results
            pending = dict.fromkeys(requests)
            while requests:
                batch = next(iter(requests.values())).batch
                replicates = [key for key, item in requests.items() if _is_same_batch(item.batch, batch)]
                pending.update(zip(replicates, self._tester.run_tests(batch, replicates), strict=True))
                requests = {key: item for key, item in requests.items() if key not in replicates}


def _is_same_batch(first: TestBatch, second: TestBatch) -> bool:
    return first.method == second.method and all(
        map(np.array_equal, first.get_columns(), second.get_columns())
    )


_NO_OUTCOMES = create_outcomes(0)
