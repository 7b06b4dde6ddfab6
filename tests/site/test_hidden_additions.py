"""The coordinator cannot tell whether a few patients were added."""

from contextlib import closing
from datetime import date

import pytest

from fedcausal.api import site_messages as messages
from fedcausal.runtime.calendar_clock import get_today
from testbed.calendar import set_date, simulate_calendar
from testbed.coordinator_cluster import wait_until
from tests.support.site_harness import FIT_QUERIES, SEARCH_QUERIES, Network, generate_table
from tests.support.site_steps import add_tables, restart_site

# With two count dates and the start of an epoch.
DATES = (date(2030, 1, 3), date(2030, 1, 11), date(2030, 1, 12), date(2030, 4, 1))


def wait_for_polls(coordinator, count=3):
    def count_polls():
        return sum(target == messages.WORK_PATH for _, target, _ in coordinator.requests)

    expected_count = count_polls() + count
    coordinator.wait_until(lambda: count_polls() >= expected_count)


def list_other_requests(coordinator):
    return [request for request in coordinator.requests if request[1] != messages.WORK_PATH]


def observe_site(directory, addition_sizes):
    """Return what the coordinator holds after each night, on which the steward adds `addition_sizes`."""
    directory.mkdir()
    with simulate_calendar(directory / "date"), closing(Network(directory)) as network:
        site, coordinator, observations = network.create_site().start(), network.coordinator, []
        coordinator.request_answers(SEARCH_QUERIES)
        for day in DATES:
            add_tables(site, *(generate_table(day.toordinal() + size, size) for size in addition_sizes))
            earlier_history = coordinator.history
            set_date(day)
            wait_until(lambda: site.directory.read_config().advanced_on == get_today())
            coordinator.wait_until(lambda earlier=earlier_history: coordinator.history != earlier)
            wait_for_polls(coordinator)
            observations.append(
                (coordinator.offer, coordinator.all_charges, len(coordinator.history.content))
            )
        return observations


def test_offers_ledger_and_history_do_not_show_a_few_added_patients(tmp_path):
    expected = observe_site(tmp_path / "none", [])
    assert observe_site(tmp_path / "one", [1]) == observe_site(tmp_path / "some", [0, 3, 9]) == expected


@pytest.mark.parametrize("row_count", [0, 1, 300])
def test_small_addition_causes_no_request(network, coordinator, tmp_path, monkeypatch, row_count):
    monkeypatch.setattr("fedcausal.site.service.offer_publisher._OFFER_INTERVAL", 3600)
    with simulate_calendar(tmp_path / "date"):
        site = network.create_site().start()
        coordinator.wait_for_offer()
        wait_for_polls(coordinator)
        expected = list_other_requests(coordinator)
        add_tables(site, generate_table(1, row_count))
        wait_for_polls(coordinator)
        assert list_other_requests(coordinator) == expected


def test_coordinator_cannot_provoke_an_upload_that_shows_an_addition(network, coordinator, tmp_path):
    def request_upload():
        """Claim to have lost the history."""
        coordinator.history = None
        site.directory.offer_request_path.touch()
        coordinator.wait_until(lambda: coordinator.history)
        return coordinator.history.content

    with simulate_calendar(tmp_path / "date"):
        site = network.create_site().start()
        coordinator.wait_for_offer()
        history = coordinator.history
        add_tables(site, generate_table(1, 1))
        coordinator.request_answers(FIT_QUERIES[:1])
        coordinator.wait_for_offer(lambda offer: offer.fit_remaining != offer.fit_allowance)
        restart_site(site, coordinator)
        assert coordinator.history == history
        contents = [request_upload(), request_upload()]
        add_tables(site, generate_table(2, 1))
        contents.append(request_upload())
        assert len(set(contents)) == 3 and set(map(len, contents)) == {len(history.content)}
