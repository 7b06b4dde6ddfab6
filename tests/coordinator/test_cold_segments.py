"""Which rosters' tests may leave the disk for the object store."""

import pytest

from fedcausal.coordinator.state.cold_segments import collect_cold_segments
from fedcausal.coordinator.state.records import RosterState, State
from fedcausal.coordinator.state.site_records import CohortState, OfferState, SiteState


@pytest.mark.parametrize(
    ("offered_numbers", "expected"),
    [((0, 1, 2, 3), {"women-old"}), ((0, 2, 4), {"women-old", "women"})],
    ids=["additions", "refresh of one population"],
)
def test_cohort_of_another_population_makes_no_roster_cold(offered_numbers, expected):
    state, cohorts = State("", {}, {}, {}), {str(number): CohortState(number, b"", 0) for number in range(5)}
    offer = OfferState("digest", "approved", tuple(map(str, offered_numbers)))
    state.sites["north"] = SiteState(offer=offer, cohorts=cohorts)
    for version, population_name, cohort_range in (
        ("all", "", (0, 0)),
        ("women-old", "women", (1, 1)),
        ("men", "men", (2, 2)),
        ("women", "women", (1, 3)),
    ):
        state.rosters[version] = RosterState(
            version, 0, [version], cohort_ranges={"north": cohort_range}, population_name=population_name
        )
    assert collect_cold_segments(state) == expected
