"""Pauses in typing, double clicks, slow responses and stale settings."""

import pytest
from playwright.sync_api import expect

from fedcausal.protocol.settings import SearchSettings, override_settings
from tests.support.app_session import start_app


@pytest.fixture(scope="module")
def running_app(tmp_path_factory):
    with start_app(tmp_path_factory.mktemp("app"), replica_count=1) as app:
        app.client.run_search(search_id="first")
        app.sign_in()
        yield app


@pytest.fixture
def app(running_app):
    running_app.page.unroute_all(behavior="ignoreErrors")
    running_app.page.reload()
    running_app.open_tab("searches")
    expect(running_app.page.locator("form")).to_contain_text("It costs nothing")
    return running_app


@pytest.mark.parametrize("label", ["Add variables", "Add to this tier"])
def test_pause_in_typing_does_not_split_a_name(app, label):
    page = app.page
    page.get_by_role("button", name="Add a tier").click()
    with page.expect_response("**/v1/search-estimates"):
        page.get_by_label(label).press_sequentially("ag")
    expect(page.locator("form")).to_contain_text("The cost is unknown")
    page.keyboard.type("e\n")
    assert page.locator(".chip bdi").all_text_contents() == ["age"]


def test_form_keeps_an_empty_tier_of_loaded_knowledge(app):
    page, content = app.page, b'{"tiers": [["sex"], [], ["age"]]}'
    with page.expect_request(
        lambda request: '["sex"]' in (request.post_data or "") and "estimates" in request.url
    ) as estimate:
        page.get_by_label("Or load").set_input_files(
            {"name": "tiers.json", "mimeType": "application/json", "buffer": content}
        )
    assert '"tiers":[["sex"],[],["age"]]' in estimate.value.post_data


def test_only_a_submission_moves_the_focus_to_an_invalid_field(app):
    page = app.page
    page.get_by_label("Site timeout").fill("0")
    page.get_by_label("Minimum effect").fill("0.")
    expect(page.locator("form")).to_contain_text("The cost is unknown")
    assert page.get_by_label("Minimum effect").evaluate("input => input === document.activeElement")
    page.get_by_role("button", name="Submit search").click()
    expect(page.get_by_label("Site timeout")).to_be_focused()


@pytest.mark.parametrize("is_response_between_clicks", [False, True])
def test_double_click_submits_one_copy(app, is_response_between_clicks):
    page, name, urls = app.page, f"copy {is_response_between_clicks}", set()
    page.on("request", lambda request: request.method == "PUT" and urls.add(request.url))
    page.get_by_label("Kind").select_option("stored_only")
    page.get_by_label("Name", exact=True).fill(name)
    page.get_by_role("button", name="Submit search").click()
    button = page.get_by_role("button", name="Submit a copy")
    first_button = button.element_handle()
    if is_response_between_clicks:
        button.click()
        first_button.wait_for_element_state("hidden")
        button.dispatch_event("click", {"detail": 2})
    else:
        button.evaluate("button => { button.click(); button.click(); }")
    expect(app.find_search_row(name).filter(has_text="published").nth(1)).to_be_visible()
    # A third submission would precede the response to a later request.
    with page.expect_response("**/v1/search-estimates"):
        page.get_by_label("Name", exact=True).fill("")
    assert len(urls) == 2


def test_back_cancels_a_slow_change_of_graph(app):
    page, menu, routes = app.page, app.page.get_by_label("Published graph"), []
    app.client.run_search(search_id="slow", kind="stored_only", min_effect=0.2)
    app.open_tab("edges")
    app.open_tab("graph")
    page.route("**/v1/graphs/slow/view", lambda route: routes.append(route))
    menu.select_option("slow")
    expect(page.locator("header")).to_contain_text("Loading")
    assert menu.input_value() == "first"
    page.go_back()
    with page.expect_request_finished(lambda request: request.url.endswith("/slow/view")):
        while not routes:
            page.wait_for_timeout(10)
        routes[0].continue_()
    for _ in range(2):
        page.wait_for_event("response", lambda response: response.url.endswith("/v1/cluster"))
    assert "page=edges&graph=first" in page.url and menu.input_value() == "first"


def test_form_starts_from_the_official_settings_in_force(app):
    page, settings = app.page, override_settings(SearchSettings(), alpha=0.001)
    app.client.set_schedule("nightly", "02:00", settings, changes_official=True)
    try:
        page.reload()
        page.get_by_label("Kind").select_option("official")
        assert page.get_by_label("Alpha").input_value() == "0.001"
        expect(page.locator("form")).to_contain_text("It replaces the official graph.")
        expect(page.locator("form")).to_contain_text("The lowest remaining lifetime rho is")
    finally:
        app.client.delete_schedule("nightly")


def test_slow_request_for_the_official_settings_is_not_repeated(app):
    # The request must not time out on a loaded machine.
    app.page.evaluate("void (AbortSignal.timeout = () => new AbortController().signal)")
    routes = []
    app.page.route("**/v1/official-settings", lambda route: routes.append(route))
    for _ in range(4):
        app.page.wait_for_event("response", lambda response: response.url.endswith("/v1/cluster"))
    assert len(routes) == 1
