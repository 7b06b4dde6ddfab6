import pytest

from fedcausal.api.endpoints import Schedule
from fedcausal.coordinator.state.commands.administration import UpgradeFormat
from fedcausal.coordinator.state.commands.searches import (
    CancelSearch,
    SetSchedule,
    SubmitScheduledSearch,
    SubmitSearch,
)
from fedcausal.coordinator.state.records import Publication, State
from fedcausal.protocol.settings import SearchSettings, Thresholds

STRICT = Thresholds(alpha=0.001)


def submit_search(state, **settings):
    """Return the kind that the search runs as."""
    search_id = f"search-{len(state.searches)}"
    SubmitSearch(search_id, SearchSettings(**settings), "analyst").apply(state)
    return state.searches[search_id].status.settings.kind


def test_cancelled_first_search_sets_no_official_settings():
    state = State("", {}, {}, {})
    assert [submit_search(state, thresholds=STRICT), submit_search(state)] == ["official", "exploratory"]
    CancelSearch("search-0").apply(state)
    assert submit_search(state) == "official"


@pytest.mark.parametrize("has_schedule", [False, True])
def test_upgrade_keeps_the_nightly_search_official(has_schedule):
    state = State("", {}, {}, {}, format_version=1)
    if has_schedule:
        SetSchedule("nightly", Schedule("02:00", SearchSettings(max_depth=6))).apply(state)
    # The earlier release let any search replace the official graph.
    for thresholds in (Thresholds(), STRICT):
        assert submit_search(state, max_depth=6, thresholds=thresholds) == "official"
    for search in state.searches.values():
        search.publication = Publication("digest", 0)
    UpgradeFormat(2).apply(state)
    expected = ["official", "exploratory"] if has_schedule else ["exploratory", "official"]
    assert [submit_search(state), submit_search(state, thresholds=STRICT)] == expected
    if has_schedule:
        SubmitScheduledSearch("nightly", "tonight", due_at=1.0).apply(state)
        assert state.searches["tonight"].replaces_official
