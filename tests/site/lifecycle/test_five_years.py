"""Five simulated years. `Simulation` also asserts each night's invariants as it runs."""

from testbed.epochs import five_years
from testbed.epochs.five_years import Simulation
from testbed.epochs.nodes import DICTIONARY, EXTENDED_DICTIONARY


def test_five_years_of_nightly_graphs_fit_in_one_budget():
    simulation = Simulation(seed=7, site_count=10, is_hostile=True).run_nights()
    results, rosters = simulation.summarize_results(), simulation.rosters
    assert results["graph_count"] == five_years.NIGHT_COUNT and results["paused_hour_count"] > 0
    assert results["plan_count"] >= 5 and results["max_rho"] > 0.7
    # One epoch, and the days for which a refresh can wait for the new plan.
    assert max(results["max_delay_by_refresh_interval"].values()) <= 92 + 14
    assert results["max_delay_by_refresh_interval"].keys() == {1, 2, 4}
    last_names = {site.name for site in rosters[-1].sites}
    assert "site_09" in last_names and "site_03" not in last_names
    assert rosters[five_years.NEW_VARIABLE_NIGHT + 10].dictionary == DICTIONARY
    assert rosters[-1].dictionary == EXTENDED_DICTIONARY
    # Twenty quarterly exports and one replacement.
    charges = simulation.sites[0].charges
    assert len({charge.snapshot_index for charge in charges if charge.purpose == "follow_up"}) == 21


def test_other_requests_change_no_roster():
    quiet, busy = (Simulation(8, 6, is_hostile=is_hostile).run_nights(400) for is_hostile in (False, True))
    assert quiet.rosters == busy.rosters
    assert any(charge.purpose == "fit" for charge in busy.sites[0].charges)


def test_failures_change_no_charge_of_a_site_that_stays_up():
    runs = [Simulation(9, 6, has_failures).run_nights(400) for has_failures in (False, True)]
    first, second = (
        {(item.cohort_id, item.purpose): item.price for item in run.sites[0].charges} for run in runs
    )
    assert first == second and len(runs[1].sites[0].charges) == len(first)
    assert runs[0].rosters != runs[1].rosters
