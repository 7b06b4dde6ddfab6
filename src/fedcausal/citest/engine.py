"""Computes test records from a roster's answers."""

import os
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property

import numpy as np

from fedcausal.citest.combination import Estimates, Shape
from fedcausal.citest.description import TestDescription, describe_estimates
from fedcausal.citest.kernel import allocate_workspace, compute_tests
from fedcausal.citest.notes import collect_notes
from fedcausal.citest.records import RECORD_DTYPE, Records
from fedcausal.citest.rowlevel.engine import RowLevelEngine
from fedcausal.citest.strata import build_strata, select_strata
from fedcausal.protocol.answers import AnswerKey, AnswerSource
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.test_keys import build_batch, list_keys
from fedcausal.protocol.tester import Method, TestBatch

# Tests times strata in one call of the kernel: a few milliseconds of work.
_CHUNK_SIZE = 16384


class TestEngine:
    """A record depends on its key alone, bit for bit. Methods may be called from several threads at once."""

    def __init__(self, roster: Roster, source: AnswerSource, *, thread_count: int | None = None) -> None:
        self.roster = roster
        self.thread_count = thread_count or os.cpu_count() or 1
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
        self._feature_counts = np.append(counts.max(axis=0, initial=0), 0).astype(np.int64)
        # Shape (stratum, variable) and (site, variable): which hold usable data on which variables.
        self.stratum_variables = counts > 0
        self.site_variables = np.zeros((len(roster.sites), counts.shape[1]), bool)
        np.logical_or.at(self.site_variables, self._packed.sites, self.stratum_variables)
        self._row_level = RowLevelEngine(roster, self.strata, self.stratum_variables, source)

    @cached_property
    def notes(self) -> tuple[str, ...]:
        """Findings about the variables and the noise, for the published graph."""
        return collect_notes(self.roster, self.strata, self._packed)

    def compute_records(self, batch: TestBatch) -> Records:
        if batch.method == Method.ROW_LEVEL:
            return self._row_level.compute_records(list_keys(batch, self.roster.dictionary.names))
        records = np.zeros(len(batch), RECORD_DTYPE)
        chunk_size = max(_CHUNK_SIZE // max(len(self.strata), 1), 16)
        chunks = [slice(start, start + chunk_size) for start in range(0, len(batch), chunk_size)]
        map_chunks = self._pool.map if len(chunks) > 1 and self.thread_count > 1 else map
        list(map_chunks(lambda rows: self._run_kernel(batch.select_rows(rows), records[rows]), chunks))
        return records

    def describe_test(self, key: TestKey) -> TestDescription:
        if key.method == "row_level":
            return self._row_level.describe_test(key)
        records = np.zeros(1, RECORD_DTYPE)
        estimates, shape = self._run_kernel(build_batch([key], self.roster.dictionary), records)
        site_names = [site.name for site in self.roster.sites]
        return describe_estimates(key, estimates, shape, int(records["component"][0]), site_names)

    def _run_kernel(self, batch: TestBatch, records: Records) -> tuple[Estimates, Shape]:
        workspace, estimates = allocate_workspace(self._packed, batch, self._feature_counts)
        # Copies give the kernel one array type, so that it is compiled once.
        x, y, z, restriction = (
            np.array(indices, np.int16, order="C")
            for indices in (batch.x, batch.y, batch.z, batch.restriction)
        )
        return estimates, compute_tests(self._packed, x, y, z, restriction, workspace, estimates, records)
