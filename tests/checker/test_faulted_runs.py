"""Real processes under seeded faults, and one planted violation for each rule of the checker."""

import copy

import pytest

from checker.history import read_history
from checker.local_run import RunOptions, record_run
from checker.observations import Observations
from checker.plan import RunDirectory
from checker.study import StudySize
from checker.verdict import check_history, list_checks
from tests.checker import planted_violations

SIZE = StudySize(site_count=5, variable_count=8, row_count=150_000)


@pytest.fixture(scope="module")
def faulted_run(tmp_path_factory):
    directory = RunDirectory(tmp_path_factory.mktemp("run"))
    record_run(directory, 2, RunOptions("mixed", duration=10, reader_count=6, size=SIZE))
    return directory, read_history(directory.history_directory)


def test_three_replicas_keep_every_promise_under_faults(faulted_run):
    verdict = check_history(*faulted_run)
    assert verdict.violations == {}
    assert sum(count for name, count in verdict.counts.items() if name.startswith("fault/")) >= 5
    assert verdict.counts["latest_read/served"] and verdict.counts["test_reads"]


@pytest.mark.parametrize("name", planted_violations.VIOLATIONS)
def test_checker_reports_planted_violation(faulted_run, name):
    promise, expected_text, plant_violation = planted_violations.VIOLATIONS[name]
    directory, history = faulted_run[0], copy.deepcopy(faulted_run[1])
    plant_violation(planted_violations.HistoryEditor(directory, history))
    history.exchanges.sort(key=lambda exchange: exchange.start)
    violations = list_checks(Observations(directory, history))[promise]
    assert any(expected_text in violation for violation in violations)


def test_every_promise_has_a_planted_violation():
    promises = {promise for promise, _, _ in planted_violations.VIOLATIONS.values()}
    assert promises == {f"P{number}" for number in range(1, 9)}
