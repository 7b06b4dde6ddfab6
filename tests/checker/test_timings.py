from types import SimpleNamespace

import pytest

from checker.history import Exchange, Fault, History
from checker.timings import measure_failovers
from checker.workload import WATCHER_NAME

FAULT_TIME = 10.0


def create_read(start, end, test_count, state="running", roster_count=1):
    status = {
        "state": state,
        "progress": {"test_count": test_count},
        "roster_versions": ["version"] * roster_count,
        "submitted_at": 0.0,
        "finished_at": 15.0,
    }
    return Exchange(WATCHER_NAME, "GET", "", "", "", b"", start, end), status


@pytest.mark.parametrize(
    ("later_reads", "expected_seconds"),
    [
        ([create_read(11.5, 12.0, 0), create_read(12.5, 13.0, 200), create_read(13.5, 14.0, 201)], 4.0),
        ([create_read(11.5, 12.0, 0, roster_count=2)], 2.0),
        ([], 5.5),
    ],
    ids=["replayed_tests_do_not_count", "new_roster", "only_the_publication"],
)
def test_continuation_is_the_first_progress_beyond_that_of_the_lost_leader(later_reads, expected_seconds):
    # The second read shows tests that the lost leader had proposed.
    reads = [create_read(9.0, 9.1, 100), create_read(10.1, 11.0, 200), *later_reads]
    reads.append(create_read(15.0, 15.5, 900, "published"))
    observations = SimpleNamespace(
        history=History(faults=[Fault(FAULT_TIME, "pause", "replica-1", was_leader=True)]),
        statuses={"search": reads},
        last_statuses={"search": reads[-1][1]},
    )
    [failover] = measure_failovers(observations)
    assert (failover.continuation_seconds, failover.publication_seconds) == (expected_seconds, 5.0)
