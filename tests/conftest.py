from contextlib import closing

import pytest


@pytest.fixture
def network(tmp_path):
    from tests.support.calendar import simulate_calendar
    from tests.support.site_harness import Network

    with simulate_calendar(tmp_path / "date"), closing(Network(tmp_path)) as network:
        yield network
    network.coordinator.check_promises()


@pytest.fixture
def coordinator(network):
    return network.coordinator
