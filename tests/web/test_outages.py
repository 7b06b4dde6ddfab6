"""The app while replicas freeze, die and return."""

from playwright.sync_api import expect

from tests.support.app_session import start_app
from tests.support.browser import pick_variables
from tests.support.commands import run_command


def show_pair(page, *pair):
    pick_variables(page)
    expect(page.locator(".statistics")).to_be_visible()
    pick_variables(page, *pair)


def check_failover(app, stop_replica, restore_replica):
    page, banners = app.page, app.page.locator(".banners")
    stop_replica()
    show_pair(page, "age", "sex")
    expect(page.locator(".panel .evidence")).to_be_visible()
    expect(banners).to_contain_text("the page uses another")
    expect(page.locator("header .badge")).to_have_text("official")
    origin, fragment = banners.get_by_role("link").get_attribute("href").split("/#")
    assert origin in app.cluster.read_credential().urls[1:]
    assert fragment == page.url.split("#")[1]
    restore_replica()
    expect(banners).to_be_empty()


def check_lost_quorum(app, other_replicas):
    page = app.page
    for replica in other_replicas:
        replica.kill()
    expect(page.locator(".banners")).to_contain_text("no quorum")
    page.reload()
    expect(page.locator("header .badge")).to_have_text("possibly not the latest")
    app.open_tab("searches")
    expect(page.locator("tbody tr")).to_have_count(1)
    expect(page.locator("main")).to_contain_text("may be out of date")
    result = run_command("search", "list", "--credential", app.cluster.get_credential_path())
    assert (
        "first" in result.stdout and "strict" not in result.stdout and "may be out of date" in result.stderr
    )
    app.open_tab("graph")
    show_pair(page, "age", "sex")
    expect(page.get_by_role("alert")).to_contain_text("quorum")
    for replica in other_replicas:
        replica.start()
    expect(page.locator(".panel .evidence")).to_be_visible()
    app.open_tab("changes")
    expect(page.locator("main")).to_contain_text("min_effect")


def check_total_outage(app):
    page, menu = app.page, app.page.get_by_label("Published graph")
    app.open_tab("graph")
    for replica in app.cluster.replicas.values():
        replica.kill()
    expect(page.locator(".banners")).to_contain_text("No replica responds")
    expect(page.locator(".banners a")).to_have_count(3)
    menu.select_option("strict")
    expect(page.locator(".banners")).to_contain_text("Graph strict could not be opened")
    expect(menu).to_have_value("first")
    assert "graph=first" in page.url
    show_pair(page, "age", "sex")
    expect(page.get_by_role("alert")).to_be_visible()

    for replica in app.cluster.replicas.values():
        replica.start()
    expect(page.locator(".panel .evidence")).to_be_visible()
    expect(page.locator(".banners")).to_be_empty()
    expect(page.locator("header .badge")).to_have_text("official")


def test_page_outlasts_its_replica_and_the_quorum(tmp_path):
    with start_app(tmp_path, replica_count=3) as app:
        app.client.run_search(search_id="first")
        app.client.run_search(search_id="strict", kind="exploratory", min_effect=0.2)
        app.sign_in()
        expect(app.page.locator("header .badge")).to_have_text("official")
        serving_replica, *other_replicas = app.cluster.replicas.values()
        check_failover(app, serving_replica.pause, serving_replica.resume)
        check_failover(app, serving_replica.kill, serving_replica.start)
        check_lost_quorum(app, other_replicas)
        check_total_outage(app)
