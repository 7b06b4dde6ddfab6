from contextlib import ExitStack
from functools import partial

import pytest

from fedcausal.simulation.local_study import open_study
from tests.support.deployment import Deployment
from tests.support.system_studies import create_study


@pytest.fixture(scope="session")
def two_site_study(tmp_path_factory):
    directory = tmp_path_factory.mktemp("two-sites") / "study"
    return open_study(create_study(directory, site_count=2, row_count=40_000))


@pytest.fixture
def create_deployment(tmp_path, two_site_study, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with ExitStack() as stack:
        yield partial(Deployment, stack, tmp_path, two_site_study)
