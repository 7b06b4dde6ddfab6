"""The quorum of a population's first search, for which no site has a count yet."""

import pytest

from testbed.coordinator_cluster import wait_until
from tests.coordinator import test_real_sites
from tests.site.test_calendar_commands import run_command

model, calendar, consortium = test_real_sites.model, test_real_sites.calendar, test_real_sites.consortium


@pytest.mark.parametrize("has_empty_offer", [False, True])
def test_missing_site_counts_in_proportion_to_its_records(consortium, has_empty_offer):
    client, (large_site, small_site) = consortium.client, consortium.sites.values()
    client.define_population("first_sex", "sex = 1")
    consortium.start_sites()
    for site in (large_site, small_site):
        run_command("approve", site.path, "--yes", "--population", "first_sex")
    if has_empty_offer:
        client.run_search()
    large_site.stop()
    if has_empty_offer:
        assert "No new graph uses this site" in run_command(
            "approve", large_site.path, "--yes", "--no-evidence"
        )
    settings = {"site_fraction": 0.5, "record_fraction": 0.5, "site_timeout": 2}
    search_id = client.submit_search(population="first_sex", **settings).search_id

    def has_outcome():
        status = client.get_search(search_id)
        return status.state == "published" or "too few of the records" in status.pause_reason

    wait_until(has_outcome)
    assert client.get_search(search_id).state != "published"
    large_site.start()
    wait_until(lambda: client.get_search(search_id).state == "published")
