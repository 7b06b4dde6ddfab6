"""Tests of one roster, read or decided by name."""

import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.description import TestDescription
from fedcausal.independence.earlier_verdicts import LAST_EARLIER_VERSION, summarize_earlier_tests
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.records import RECORD_DTYPE, Records, compute_errors
from fedcausal.independence.segments import get_format_version, get_stored_bytes
from fedcausal.independence.verdicts import VERDICT_NAMES, VerdictRule
from fedcausal.protocol.errors import NotFoundError
from fedcausal.protocol.graph_document import TestKey, TestSummary, VerdictName
from fedcausal.protocol.plans import StoredInputs
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import build_batches
from fedcausal.protocol.tester import TestBatch, TestOutcomes


@dataclass(frozen=True)
class InspectedTest:
    summary: TestSummary
    # The stored statistics, in the format of the roster's release. Every format starts with FORMAT_1_DTYPE.
    record: bytes


class Inspector:
    """Thread-safe. The answers are loaded on the first call that needs them, not for a plain read."""

    def __init__(
        self,
        roster: Roster,
        source: StoredInputs,
        decided_tests: DecidedTests,
        thread_count: int | None = None,
        irregular_names: Sequence[str] | None = None,
        cache: EngineCache | None = None,
    ) -> None:
        self.roster = roster
        self.decided_tests = decided_tests
        self.source = source
        self.thread_count = thread_count
        self._irregular_names, self._cache = irregular_names, cache or EngineCache()
        self._engine: TestEngine | None = None
        self._engine_lock = threading.Lock()

    def load_engine(self) -> TestEngine:
        with self._engine_lock:
            if self._engine is None:
                self._engine = self._cache.load_engine(
                    self.roster, self.source, self.thread_count, self._irregular_names
                )
            return self._engine

    def decide_batch(self, batch: TestBatch) -> Records:
        return self.decided_tests.decide_tests(batch, lambda part: self.load_engine().compute_records(part))

    @cached_property
    def has_families(self) -> bool:
        """A bundle lacks the plan and its answers if one of its sources withholds its evidence."""
        try:
            return bool(self.load_engine().families.designs)
        except NotFoundError:
            return False

    def resolve_key(self, key: TestKey) -> TestKey:
        """Find a family test's regression in the plan. A test outside the plan uses the moments."""
        if key.method == "moment" or self.roster.test_code_version <= LAST_EARLIER_VERSION:
            return key
        if key.method == "family" and key.regression is not None:
            return key
        get_index = self.roster.dictionary.get_index
        given = frozenset(map(get_index, key.given))
        pair = get_index(key.x), get_index(key.y)
        index = self.load_engine().families.find_regression(*pair, given) if self.has_families else None
        if index is None or key.restriction:
            return TestKey(key.x, key.y, key.given, key.restriction)
        return TestKey(key.x, key.y, key.given, (), "family", index)

    def find_tests(self, keys: Sequence[TestKey], thresholds: Thresholds) -> list[InspectedTest | None]:
        """Return each test, or None if it is undecided."""
        tests: list[InspectedTest | None] = [None] * len(keys)
        for rows, batch in build_batches(list(map(self.resolve_key, keys)), self.roster.dictionary):
            found_rows = np.flatnonzero(self.decided_tests.find_records(batch)[0])
            found_tests = self._summarize_batch(batch.select_rows(found_rows), thresholds, self._read_batch)
            for found_row, test in zip(found_rows, found_tests, strict=True):
                tests[rows[found_row]] = test
        return tests

    def find_verdicts(self, keys: Sequence[TestKey], thresholds: Thresholds) -> list[VerdictName]:
        """Return only each test's verdict. An undecided test counts as untestable."""
        verdicts: list[VerdictName] = ["untestable"] * len(keys)
        for rows, batch in build_batches(keys, self.roster.dictionary):
            found_rows = np.flatnonzero(self.decided_tests.find_records(batch)[0])
            outcomes = self.create_verdict_rule(thresholds, self._read_batch).run_tests(
                batch.select_rows(found_rows)
            )
            for found_row, verdict in zip(found_rows.tolist(), outcomes.verdict.tolist(), strict=True):
                verdicts[rows[found_row]] = VERDICT_NAMES[verdict]
        return verdicts

    def decide_tests(self, keys: Sequence[TestKey], thresholds: Thresholds) -> list[InspectedTest]:
        """Return each test, deciding it first if necessary. Its summary has the key of `resolve_key`."""
        tests: dict[int, InspectedTest] = {}
        for rows, batch in build_batches(list(map(self.resolve_key, keys)), self.roster.dictionary):
            tests.update(zip(rows, self._summarize_batch(batch, thresholds, self.decide_batch), strict=True))
        return [tests[row] for row in range(len(keys))]

    def list_tests(self, offset: int, limit: int, thresholds: Thresholds) -> list[InspectedTest]:
        """Return tests in the order of their decision."""
        return [
            test
            for batch in self.decided_tests.list_batches(offset, offset + limit)
            for test in self._summarize_batch(batch, thresholds, self._read_batch)
        ]

    def describe_test(self, key: TestKey) -> TestDescription:
        """Return each contributing site's part in the test, from stored answers."""
        return self.describe_tests([key])[key]

    def describe_tests(self, keys: Sequence[TestKey]) -> dict[TestKey, TestDescription]:
        """Like `describe_test`, with one conversion of all keys."""
        return {
            keys[row]: description
            for rows, batch in build_batches(keys, self.roster.dictionary)
            for row, description in zip(rows, self.load_engine().describe_batch(batch), strict=True)
        }

    def judge_records(
        self, records: Sequence[Records], thresholds: Thresholds, error_count: float = 0.0
    ) -> list[TestOutcomes]:
        """Judge each array of records, such as those of a test without one site.

        Each effect first shrinks by `error_count` standard errors.
        """
        rule = self.create_verdict_rule(thresholds, self._read_batch)
        joined = np.concatenate([np.zeros(0, RECORD_DTYPE), *records])
        judged = rule.judge_records(
            joined, -np.minimum(error_count * compute_errors(joined), joined["effect"])
        )
        stops = np.cumsum([len(item) for item in records])
        return [
            judged.select_rows(slice(stop - len(item), stop))
            for item, stop in zip(records, stops, strict=True)
        ]

    def _read_batch(self, batch: TestBatch) -> Records:
        return self.decided_tests.find_records(batch)[1]

    def create_verdict_rule(
        self,
        thresholds: Thresholds,
        get_records: Callable[[TestBatch], Records],
        is_usable: NDArray[np.bool_] | None = None,
    ) -> VerdictRule:
        return VerdictRule(len(self.roster.dictionary.names), get_records, thresholds, is_usable)

    def _summarize_batch(
        self, batch: TestBatch, thresholds: Thresholds, get_records: Callable[[TestBatch], Records]
    ) -> list[InspectedTest]:
        version, dictionary = self.roster.test_code_version, self.roster.dictionary
        if version <= LAST_EARLIER_VERSION:
            summaries = summarize_earlier_tests(version, batch, dictionary.names, get_records, thresholds)
        else:
            summaries = self.create_verdict_rule(thresholds, get_records).summarize_tests(batch, dictionary)
        records = get_stored_bytes(get_records(batch), get_format_version(version))
        return [
            InspectedTest(summary, record.tobytes())
            for summary, record in zip(summaries, records, strict=True)
        ]
