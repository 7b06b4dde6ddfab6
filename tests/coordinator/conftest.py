import logging

import pytest

from fedcausal.api import endpoints as api
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.coordinator_cluster import Cluster
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table


@pytest.fixture(autouse=True)
def check_no_error_is_logged(caplog):
    """The event loop and the leader's duties log an unexpected exception and carry on."""
    yield
    assert not [record for record in caplog.get_records("call") if record.levelno >= logging.ERROR]


@pytest.fixture(scope="session", autouse=True)
def compile_site_kernels():
    """A scripted site reports no progress while it compiles, so a first compilation would time it out."""
    tables = {f"site_{index}": create_table(index) for index in range(5)}
    run_reference(PooledSites(DICTIONARY, tables, seed=0, thread_count=1))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One replica that many tests share, because a worker process takes seconds to start."""
    with Cluster(tmp_path_factory.mktemp("cluster"), DICTIONARY) as running_cluster:
        yield running_cluster


@pytest.fixture
def create_site(cluster):
    """Invite a site for this test alone. It is revoked afterwards, so later searches exclude it."""
    sites = []

    def create_scripted_site(*tables):
        credential = cluster.invite(cluster.create_name("site"))
        sites.append(ScriptedSite(credential, *(tables or [create_table(len(sites))])))
        return sites[-1]

    yield create_scripted_site
    for search in api.LIST_SEARCHES.call(cluster.analyst):
        if search.state not in api.FINAL_SEARCH_STATES:
            api.CANCEL_SEARCH.call(cluster.analyst, search_id=search.search_id)
    for site in sites:
        site.request_stop()
        api.REVOKE_IDENTITY.call(cluster.admin, name=site.name)
    for site in sites:
        site.stop()
        site.connection.close()


@pytest.fixture
def sites(create_site):
    """Five sites of equal size, not started. Any four are a quorum."""
    return [create_site() for _ in range(5)]
