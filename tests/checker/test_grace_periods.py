"""The check of the default rule for failed sites."""

from types import SimpleNamespace

import pytest

from checker.history import Exchange, History
from checker.promises.grace_periods import check_grace_periods


@pytest.mark.parametrize(("silence", "is_reported"), [(15, True), (20, False)])
def test_exclusion_needs_the_whole_grace_period(silence, is_reported):
    times = [*range(40), *range(40 + silence, 100)]
    excluded = [{"name": "north", "reason": "timeout"}]
    status = {"state": "published", "settings": {}, "excluded_sites": excluded, "finished_at": 70}
    observations = SimpleNamespace(
        history=History(),
        last_statuses={"first": status},
        get_submission_interval=lambda search_id: (30, 30),
        site_exchanges=[Exchange("north", "POST", "", "", "", b"", time, time + 0.5, 200) for time in times],
    )
    assert bool(list(check_grace_periods(observations))) == is_reported
