"""A button acts on the present state, and not on that of its first use."""

import pytest
from playwright.sync_api import expect

from testbed.coordinator_cluster import wait_until
from tests.support.app_session import start_app

TIMEOUT_MS = 120_000


@pytest.fixture(scope="module")
def app(tmp_path_factory):
    with start_app(tmp_path_factory.mktemp("actions"), replica_count=1) as session:
        yield session


def test_submit_after_a_cancellation_starts_another_search(app):
    for site in app.cluster.sites.values():
        site.pause()
    try:
        app.sign_in()
        app.open_tab("searches")
        for count in (1, 2):
            app.page.get_by_role("button", name="Submit search").click()
            wait_until(
                lambda count=count: app.page.wait_for_timeout(20) or len(app.client.list_searches()) == count,
                60,
            )
            expect(app.page.locator("form")).to_contain_text("is submitted", timeout=TIMEOUT_MS)
            app.client.cancel_search(app.client.list_searches()[0].search_id)
    finally:
        for site in app.cluster.sites.values():
            site.resume()


def test_printout_is_the_present_dossier(app):
    def add_fit(route):
        route.fulfill(content_type="text/html", body="<article>A later fit</article>")

    edge, page = app.client.run_search().document.edges[0], app.page
    page.evaluate("sessionStorage.clear()")
    page.goto("about:blank")
    # One navigation, so that no second request for the panel is in flight.
    page.goto(f"{app.cluster.read_credential().urls[0]}/#page=graph&v={edge.source}&v={edge.target}")
    app.sign_in()
    expect(page.locator(".panel .evidence")).to_be_visible(timeout=TIMEOUT_MS)
    page.route("**/panel.html*", add_fit)
    page.evaluate(
        "() => { window.print = () => (window.printed = document.querySelector('.printout').textContent); }"
    )
    page.get_by_role("button", name="Print dossier").click()
    assert wait_until(lambda: page.evaluate("window.printed"), 60) == "A later fit"


def test_price_names_the_model_and_the_fit_outlasts_an_outage(app):
    """The fit's requests are answered here, so that the outage falls within it."""
    status, polls = {"fit_id": "f", "state": "running", "round_count": 1, "detail": ""}, []

    def answer_poll(route):
        polls.append(route)
        if len(polls) <= 4:
            return route.abort()
        return route.fulfill(json=status | {"state": "finished"})

    graph, page = app.client.run_search().document, app.page
    x, y = graph.edges[0].source, graph.edges[0].target
    covariate = min(set(graph.variables) - {x, y})
    page.unroute_all()
    page.goto(app.cluster.read_credential().urls[0])
    page.evaluate("sessionStorage.clear()")
    page.goto("about:blank")
    page.goto(f"{app.cluster.read_credential().urls[0]}/#page=graph&v={x}&v={y}")
    app.sign_in()
    page.route("**/fit-estimate", lambda route: route.fulfill(json={"share": 0.1, "sentences": []}))
    page.route("**/fits", lambda route: route.fulfill(json={"fits": [status]}))
    page.route("**/v1/fits/f*", answer_poll)
    page.route("**/effects.html", lambda route: route.fulfill(body="<p>The fitted effect</p>"))
    panel = page.get_by_role("complementary")
    panel.get_by_text("Estimate or fit an effect").click()
    panel.get_by_label("Adjusted for").select_option(covariate)
    panel.get_by_role("button", name="Show the price of a fit").click()
    expect(panel.get_by_role("status")).to_contain_text(f"adjusted for {covariate}.", timeout=TIMEOUT_MS)
    panel.get_by_role("button", name="Spend it and fit").click()
    expect(panel.get_by_role("status")).to_contain_text("The fitted effect", timeout=TIMEOUT_MS)
