"""The form never submits a search at a higher cost than it has shown."""

import re
from itertools import count

from playwright.sync_api import expect

from fedcausal.api.endpoints import Quota, SiteCost
from fedcausal.coordinator.searches.estimate import summarize_estimate
from tests.support.app_session import start_app


def test_form_follows_the_cost_and_stops_if_it_has_risen(tmp_path):
    rhos = count(1)

    def report_higher_cost(route):
        rho = next(rhos)
        route.fulfill(json={"summary": [f"Estimate {rho}."], "sites": [{"planned_rho": rho}]})

    with start_app(tmp_path, replica_count=1) as app:
        page = app.page
        page.route("**/v1/search-estimates", report_higher_cost)
        app.sign_in()
        app.open_tab("searches")
        form, button = page.locator("form"), page.get_by_role("button", name="Submit search")
        expect(form).to_contain_text(re.compile(r"Estimate (?!1\.)"))
        button.click()
        expect(page.get_by_role("alert")).to_contain_text("The cost has risen since it was shown")
        assert app.client.list_searches() == []
        page.unroute("**/v1/search-estimates")
        button.click()
        expect(form).to_contain_text("is submitted")


def test_lowest_remaining_rho_is_the_smallest_amount():
    sites = [
        SiteCost(name, 0.1, quota)
        for name, quota in (("large", Quota(0.147, 1.0)), ("small", Quota(0.06, 0.2)))
    ]
    assert (
        "lifetime rho is 0.06 of 0.2, at small" in summarize_estimate("official", "official", (), sites)[-1]
    )
