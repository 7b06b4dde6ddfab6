"""Computes test records from a roster's answers."""

import math
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.description import TestDescription, describe_estimates
from fedcausal.citest.kernel import run_chunks
from fedcausal.citest.notes import collect_notes
from fedcausal.citest.records import RECORD_DTYPE, Records
from fedcausal.citest.rowlevel.completeness import find_incomplete_variables
from fedcausal.citest.rowlevel.engine import RowLevelEngine
from fedcausal.citest.schedule import create_schedule
from fedcausal.citest.strata import build_strata, select_strata
from fedcausal.protocol.answers import AnswerKey, AnswerSource
from fedcausal.protocol.cores import count_usable_cores
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.test_keys import build_batch, list_keys
from fedcausal.protocol.tester import Method, TestBatch

# Starting a thread takes about as long as this many (test, stratum) jobs.
_THREAD_START_JOB_COUNT = 250


class TestEngine:
    """A record depends on its key alone, bit for bit. Methods may be called from several threads at once."""

    def __init__(self, roster: Roster, source: AnswerSource, *, thread_count: int | None = None) -> None:
        self.roster = roster
        self.thread_count = thread_count or count_usable_cores()
        self.strata = select_strata(roster)
        keys = [
            AnswerKey(stratum.site_name, stratum.cohort.cohort_id, query)
            for stratum in self.strata
            for query in (MarginalQuery(), MomentQuery())
        ]
        answers = source.get_answers(keys)
        self.marginal_answers = answers[::2]
        # Idle threads of the pool end when the engine is garbage-collected.
        self._pool = ThreadPoolExecutor(self.thread_count, "test-engine")
        self._packed = build_strata(roster.dictionary, self.strata, answers[::2], answers[1::2], self._pool)
        counts = self._packed.layout["count"]
        # Shape (stratum, variable) and (site, variable): which hold usable data on which variables.
        self.stratum_variables = counts > 0
        self.site_variables = np.zeros((len(roster.sites), counts.shape[1]), bool)
        np.logical_or.at(self.site_variables, self._packed.sites, self.stratum_variables)
        self._holders = np.ascontiguousarray(self.stratum_variables.T)
        self._row_level = RowLevelEngine(roster, self.strata, self.stratum_variables, source)

    @cached_property
    def notes(self) -> tuple[str, ...]:
        """Findings about the variables and the noise, for the published graph."""
        return collect_notes(self.roster, self.strata, self._packed)

    @cached_property
    def is_incomplete(self) -> NDArray[np.bool_]:
        """For each variable: whether it is often missing."""
        return find_incomplete_variables(self.roster.dictionary, self.strata, self.marginal_answers)

    def compute_records(self, batch: TestBatch) -> Records:
        if batch.method == Method.ROW_LEVEL:
            return self._row_level.compute_records(list_keys(batch, self.roster.dictionary.names))
        records = np.zeros(len(batch), RECORD_DTYPE)
        # Threads start one after another, so the best number grows with the root of the work.
        thread_count = math.isqrt(len(batch) * len(self.strata) // _THREAD_START_JOB_COUNT)
        thread_count = min(max(thread_count, 1), self.thread_count)
        arguments = self._packed, self._holders, records, create_schedule(self._packed, batch, thread_count)
        futures = [self._pool.submit(run_chunks, *arguments) for _ in range(thread_count - 1)]
        run_chunks(*arguments)
        for future in futures:
            if not future.cancel():
                future.result()
        return records

    def describe_test(self, key: TestKey) -> TestDescription:
        if key.method == "row_level":
            return self._row_level.describe_test(key)
        records = np.zeros(1, RECORD_DTYPE)
        schedule = create_schedule(self._packed, build_batch([key], self.roster.dictionary), 1)
        estimates, shape = run_chunks(self._packed, self._holders, records, schedule)
        site_names = [site.name for site in self.roster.sites]
        return describe_estimates(key, estimates, shape, int(records["component"][0]), site_names)
