import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

import pytest


@pytest.fixture
def network(tmp_path):
    from testbed.calendar import simulate_calendar
    from tests.support.site_harness import Network

    with simulate_calendar(tmp_path / "date"), closing(Network(tmp_path)) as network:
        yield network
    network.coordinator.check_promises()


@pytest.fixture
def coordinator(network):
    return network.coordinator


@pytest.fixture(scope="session")
def object_server():
    """A short path keeps the server's Unix sockets under their length limit."""
    from testbed import object_server

    if not object_server.is_installed():
        pytest.skip("SeaweedFS is not installed")
    with ExitStack() as stack:
        yield object_server.ObjectServer(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
