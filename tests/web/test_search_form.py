"""Submitting and cancelling searches."""

from playwright.sync_api import expect

from fedcausal.client import Client
from fedcausal.protocol.settings import Knowledge
from tests.support.app_session import start_app


def submit_form(app, name):
    """Double-click the button, and return the status of the one search with that name."""
    app.page.get_by_label("Name", exact=True).fill(name)
    button = app.page.get_by_role("button", name="Submit search")
    button.dblclick()
    expect(app.page.locator("form")).to_contain_text(f"Search {name} is submitted")
    with app.page.expect_response(lambda response: response.request.method == "PUT"):
        button.click()
    (search,) = [search for search in app.client.list_searches() if search.name == name]
    return search


def add_names(page, label, text):
    page.get_by_label(label).last.fill(text)
    page.get_by_label(label).last.press("Enter")


def check_invalid_input(app):
    page = app.page
    messages = {
        ("Alpha", "0"): "Alpha must be a number that is above 0 and below 1.",
        ("Largest conditioning set", "1.5"): "Largest conditioning set must be an integer",
        ("Site timeout", "-1"): "Site timeout (s) must be a number that is above 0",
        ("Add variables", "age, absent"): "'absent', which is not in the dictionary",
    }
    for (label, text), message in messages.items():
        page.get_by_label(label).fill(text)
        page.get_by_role("button", name="Submit search").click()
        expect(page.get_by_role("alert")).to_contain_text(message)
        page.get_by_label(label).fill("")
    file = {"name": "tiers.txt", "mimeType": "text/plain", "buffer": b"/knowledge\naddtemporal\nfirst age"}
    page.get_by_label("Or load").set_input_files(file)
    expect(page.get_by_role("alert")).to_contain_text("line 3: expected a tier number")
    assert app.client.list_searches() == []
    page.reload()


def check_first_search_is_official(app):
    page = app.page
    file = {"name": "tiers.txt", "mimeType": "text/plain", "buffer": b"/knowledge\naddtemporal\n1* sex"}
    page.get_by_label("Or load").set_input_files(file)
    expect(page.get_by_label("Remove sex")).to_be_visible()
    page.get_by_role("button", name="Add a tier").click()
    add_names(page, "Add to this tier", "age")
    page.get_by_role("button", name="Add a rule").click()
    page.get_by_label("Cause", exact=True).fill("age")
    page.get_by_label("Effect", exact=True).fill("sex")
    page.get_by_label("Site timeout").fill("900")
    settings = submit_form(app, "第1四半期").settings
    assert (settings.kind, settings.variables, settings.site_timeout) == ("official", None, 900)
    assert settings.knowledge == Knowledge((("sex",), ("age",)), (0,), forbidden=(("age", "sex"),))
    expect(page.locator("header .badge")).to_have_text("official")
    return settings


def check_viewed_subset_is_not_inherited(app, official_settings):
    page = app.page
    page.reload()
    expect(page.get_by_label("Kind")).to_have_value("exploratory")
    add_names(page, "Add variables", "age, sex")
    page.get_by_label("Alpha").fill("0.2")
    assert submit_form(app, "two variables").settings.variables == ("age", "sex")
    app.find_search_row("two variables").get_by_role("button", name="View graph").click()
    expect(page.locator("header .badge")).to_have_text("exploratory, not official")
    app.open_tab("searches")
    page.get_by_label("Kind").select_option("official")
    search = submit_form(app, "again")
    assert search.settings == official_settings
    expect(app.find_search_row("again").locator(".badge").last).to_have_text("official")

    add_names(page, "Add variables", "age, sex")
    expect(page.locator("form")).to_contain_text("in variables, so it runs as exploratory. It costs nothing")
    expect(page.locator("form")).to_contain_text("The lowest remaining lifetime rho is")
    submit_form(app, "official subset")
    expect(page.locator("form")).to_contain_text("it will not replace that graph")
    expect(app.find_search_row("official subset")).to_contain_text("published")
    assert app.client.get_graph().search_id == search.search_id
    page.get_by_label("Change the official settings").check()
    assert submit_form(app, "deliberate subset").replaces_official
    page.get_by_label("Kind").select_option("stored_only")
    expect(page.locator("form")).to_contain_text("It costs nothing")


def cancel_search(app, search_id, before_confirmation=lambda: None):
    def confirm(dialog):
        before_confirmation()
        dialog.accept()

    app.page.once("dialog", confirm)
    app.find_search_row(search_id).get_by_role("button", name="Cancel").click()


def check_cancellations(app):
    """The sites are paused before their first answer, so no search can end."""
    page = app.page
    with Client(app.cluster.read_credential("admin")) as admin:
        admin.submit_search(search_id="foreign", kind="exploratory")
        app.client.submit_search(search_id="own", kind="exploratory")
        expect(app.find_search_row("own").get_by_role("button", name="Cancel")).to_be_visible()
        assert app.find_search_row("foreign").count() == 1
        assert app.find_search_row("foreign").get_by_role("button").count() == 0
        # The cluster refuses this request, as it does for another analyst's scheduled search.
        page.route(
            "**/own/cancel",
            lambda route: route.continue_(url=route.request.url.replace("/own/", "/foreign/")),
            times=1,
        )
        cancel_search(app, "own")
        expect(page.get_by_role("alert")).to_contain_text("was not cancelled")
        admin.cancel_search("foreign")
    expect(app.find_search_row("foreign")).to_contain_text("Cancelled by admin")

    cancel_search(app, "own")
    expect(app.find_search_row("own")).to_contain_text("Cancelled by analyst")

    def finish_search():
        for site in app.cluster.sites.values():
            site.resume()
        app.client.wait_for_search("late")

    app.client.submit_search(search_id="late", kind="exploratory")
    cancel_search(app, "late", finish_search)
    expect(page.locator("main")).to_contain_text("Search late was not cancelled")


def test_form_and_cancellation(tmp_path):
    with start_app(tmp_path, replica_count=1) as app:
        for site in app.cluster.sites.values():
            site.pause()
        app.sign_in()
        app.open_tab("searches")
        check_invalid_input(app)
        check_cancellations(app)
        official_settings = check_first_search_is_official(app)
        check_viewed_subset_is_not_inherited(app, official_settings)


def test_one_click_submits_names_that_were_just_pasted(tmp_path):
    with start_app(tmp_path, replica_count=1) as app:
        app.sign_in()
        app.open_tab("searches")
        app.page.set_viewport_size({"width": 390, "height": 2400})
        names = app.client.run_search().document.variables[1:]
        # The publication changes the header and the form, which must not coincide with the click.
        expect(app.page.get_by_role("button", name="Evidence")).to_be_visible()
        expect(app.page.get_by_label("Kind")).to_have_value("exploratory")
        expect(app.page.locator("form")).to_contain_text("was filled from the official settings")
        app.page.get_by_label("Kind").select_option("official")
        expect(app.page.locator("form")).to_contain_text("It costs nothing")
        app.page.get_by_label("Add variables").fill(", ".join(names))
        app.page.get_by_role("button", name="Submit search").hover()
        app.page.mouse.down()
        expect(app.page.locator("form")).to_contain_text("differs from the official settings in variables")
        app.page.mouse.up()
        expect(app.page.locator("form")).to_contain_text("is submitted")
        assert {search.settings.variables for search in app.client.list_searches()} == {None, names}
