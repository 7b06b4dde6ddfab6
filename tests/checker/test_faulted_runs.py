"""Real processes under seeded faults, and one planted violation for each rule of the checker."""

import copy

from msgspec.structs import replace

from checker.history import History, read_history
from checker.local_run import RunOptions, record_run
from checker.observations import Observations
from checker.plan import RunDirectory
from checker.study import StudySize
from checker.verdict import check_history, list_checks
from tests.support import planted_fits, planted_rollbacks, planted_violations

SIZE = StudySize(site_count=5, variable_count=8, row_count=150_000)


def is_reported(directory, history, promise, expected_text, plant_violation):
    exchanges = [copy.copy(exchange) for exchange in history.exchanges]
    events = history.heartbeats, history.faults, history.conditions, history.reports
    history = History(exchanges, *map(list, events))
    plant_violation(editor := planted_violations.HistoryEditor(directory, history))
    history.exchanges.sort(key=lambda exchange: exchange.start)
    observations = Observations(directory, history)
    observations.plan = replace(observations.plan, **editor.plan_changes)
    violations = list_checks(observations)[promise]
    return any(expected_text in violation for violation in violations)


# One test, because each pytest-xdist worker would record a fixture's run again.
def test_faulted_run_keeps_every_promise_and_each_planted_violation_is_reported(tmp_path):
    directory = RunDirectory(tmp_path)
    record_run(directory, 2, RunOptions("mixed", duration=10, reader_count=6, size=SIZE))
    history = read_history(directory.history_directory)

    verdict = check_history(directory, history)
    assert verdict.violations == {}
    assert sum(count for name, count in verdict.counts.items() if name.startswith("fault/")) >= 5
    assert verdict.counts["latest_read/served"] and verdict.counts["test_reads"]
    assert verdict.counts["answers/family"] and verdict.counts["answers/profile"]

    violations = planted_violations.VIOLATIONS
    assert [name for name, case in violations.items() if not is_reported(directory, history, *case)] == []
    for promise, text in (("P1", "'concealed'"), ("P2", "returned another graph")):
        assert not is_reported(
            directory, history, promise, text, planted_violations.conceal_unconfirmed_sites
        )
    assert not is_reported(directory, history, "P11", "", planted_rollbacks.stop_cluster)
    assert not is_reported(directory, history, "P12", "", planted_rollbacks.restore_site)
    assert not is_reported(directory, history, "P7", "", planted_fits.append_true_effect)


def test_rollbacks_of_sites_and_all_replicas_keep_every_promise(tmp_path):
    directory = RunDirectory(tmp_path)
    record_run(directory, 6, RunOptions("rollbacks", reader_count=6, size=SIZE))

    verdict = check_history(directory, read_history(directory.history_directory))
    assert verdict.violations == {}
    assert verdict.counts["fault/site/old_directory"] == 2 * (SIZE.site_count + 1)
    assert verdict.counts["demands_for_witness_report"] and verdict.counts["fault/site/added_cohort"]


def test_every_promise_has_a_planted_violation():
    promises = {promise for promise, _, _ in planted_violations.VIOLATIONS.values()}
    assert promises == {f"P{number}" for number in range(1, 13)} | {"slow_parts"}
