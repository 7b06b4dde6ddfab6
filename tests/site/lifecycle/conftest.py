import pytest

from tests.support.simulated_sites import release_offer, start_site


@pytest.fixture
def site():
    """A site with the quarterly calendar that has released its first export."""
    release_offer(site := start_site())
    return site
