from contextlib import closing

import pytest


@pytest.fixture
def network(tmp_path):
    from tests.support.site_harness import Network

    with closing(Network(tmp_path)) as network:
        yield network
    network.coordinator.check_promises()


@pytest.fixture
def coordinator(network):
    return network.coordinator
