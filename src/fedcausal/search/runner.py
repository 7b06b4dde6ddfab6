"""Runs batches of tests for a search, and asks the tester for each key at most once."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.bitsets import pack_rows
from fedcausal.protocol.key_index import ABSENT, KeyIndex, find_first_occurrences, hash_keys
from fedcausal.protocol.tester import (
    NO_VARIABLE,
    TestBatch,
    Tester,
    TestOutcomes,
    Verdict,
    create_batch,
    pad_sets,
)
from fedcausal.search.facts import IndexKey

# A batch is one entry of the replicated log.
MAX_BATCH_TEST_COUNT = 500_000

# The columns of the outcome cache, in the order of the fields of `TestOutcomes`.
_OUTCOME_TYPES = (np.uint8, np.float32, np.float32, np.float32, np.bool_, np.bool_)


def create_moment_batch(keys: Sequence[IndexKey]) -> TestBatch:
    return create_batch(
        [key.x for key in keys],
        [key.y for key in keys],
        pad_sets([key.given for key in keys]),
        pad_sets([key.restriction for key in keys]),
    )


def sort_sets(sets: NDArray[np.integer]) -> NDArray[np.int16]:
    """Lay out rows like `TestBatch.z`. As an unsigned number, NO_VARIABLE sorts last."""
    ordered = np.sort(sets.astype(np.uint16), axis=1).astype(np.int16)
    return ordered[:, : int((ordered != NO_VARIABLE).any(axis=0).sum())]


def unpad_set(row: NDArray[np.int16]) -> tuple[int, ...]:
    return tuple(variable for variable in row.tolist() if variable != NO_VARIABLE)


def unpad_sets(sets: NDArray[np.integer]) -> list[tuple[int, ...]]:
    # Reading by column creates no list for each row, which would keep the garbage collector busy.
    sizes = (sets != NO_VARIABLE).sum(axis=1).tolist()
    return [row[1 : row[0] + 1] for row in zip(sizes, *sets.T.tolist(), strict=True)]


class SiteCoverage:
    """Which sets of variables are observed together."""

    def __init__(self, site_variables: NDArray[np.bool_]) -> None:
        self._variable_sites = pack_rows(site_variables.T)
        site_count, variable_count = site_variables.shape
        padded = np.zeros((variable_count + 1, 64 * (site_count // 64 + 1)), np.bool_)
        padded[:variable_count, :site_count] = site_variables.T
        padded[NO_VARIABLE] = True
        # For each variable, one bit for each site that holds it. The last row serves NO_VARIABLE.
        self.site_words = np.packbits(padded, axis=1).view(np.uint64)

    def get_sites(self, variables: Iterable[int]) -> int:
        """Return the bitset of the sites that hold all `variables`, which must not be empty."""
        sites = -1
        for variable in variables:
            sites &= self._variable_sites[variable]
        return sites

    def find_common_sites(self, batch: TestBatch) -> NDArray[np.uint64]:
        """Return the sites that hold all the variables of each test, laid out like `site_words`."""
        common = self.site_words.take(batch.x, axis=0)
        for column in (batch.y, *batch.z.T, *batch.restriction.T):
            common &= self.site_words.take(column, axis=0)
        return common


class TestRunner:
    def __init__(self, tester: Tester) -> None:
        self._tester = tester
        self.coverage = SiteCoverage(tester.site_variables)
        variable_count = tester.site_variables.shape[1]
        # Indexed by [x, y] with x < y.
        self.pair_test_counts = np.zeros((variable_count, variable_count), np.int64)
        self.pair_depths = np.zeros((variable_count, variable_count), np.int64)
        self._index = KeyIndex()
        # Element i + 1 belongs to position i of the index. Element 0 is for tests that no site can run.
        self._columns: list[NDArray] = [np.zeros(1, column_type) for column_type in _OUTCOME_TYPES]
        self._columns[0][0] = Verdict.UNTESTABLE

    @property
    def test_count(self) -> int:
        return len(self._index)

    def run_tests(self, batch: TestBatch) -> TestOutcomes:
        hashes = hash_keys(batch)
        positions = self._index.find_positions(hashes)
        is_observed = self.coverage.find_common_sites(batch).any(axis=1)
        absent_rows = np.flatnonzero((positions == ABSENT) & is_observed)
        absent_hashes = hashes.take(absent_rows, axis=0)
        new_rows = absent_rows[find_first_occurrences(absent_hashes)]
        for start in range(0, len(new_rows), MAX_BATCH_TEST_COUNT):
            rows = new_rows[start : start + MAX_BATCH_TEST_COUNT]
            part = batch.select_rows(rows)
            self._store_outcomes(self._tester.run_tests(part))
            self._index.append_hashes(hashes.take(rows, axis=0))
            self._count_tests(part)
        positions[absent_rows] = self._index.find_positions(absent_hashes)
        return TestOutcomes(*(column[positions + 1] for column in self._columns))

    def _store_outcomes(self, outcomes: TestOutcomes) -> None:
        start = len(self._index) + 1
        stop = start + len(outcomes.verdict)
        if stop > len(self._columns[0]):
            self._columns = [np.pad(column, (0, 2 * stop - len(column))) for column in self._columns]
        for column, values in zip(self._columns, vars(outcomes).values(), strict=True):
            column[start:stop] = values

    def _count_tests(self, batch: TestBatch) -> None:
        pairs = batch.x.astype(np.intp) * len(self.pair_depths) + batch.y
        np.add.at(self.pair_test_counts.reshape(-1), pairs, 1)
        np.maximum.at(self.pair_depths.reshape(-1), pairs, (batch.z != NO_VARIABLE).sum(axis=1))
