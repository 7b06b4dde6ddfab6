"""The app shows long names and an event's totals whole, and offers no control that would be refused."""

import msgspec
import numpy as np
import pandas as pd
import pytest
from playwright.sync_api import expect

from fedcausal.client import Client
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from tests.support.app_session import AppSession, start_app
from tests.support.browser import launch_browser, open_page, pick_variables, trust_authority
from tests.support.commands import run_command
from tests.web.test_layout import _LIST_OVERFLOWING

LONG_NAME, LONG_LEVEL = "systolic_blood_pressure_" * 5, "A" * 90
DICTIONARY = f"""name,type,levels,time,horizon
{LONG_NAME},continuous,,,
drug,binary,,,
stage,categorical,{LONG_LEVEL}|B,,
stroke,event,,days,1825
"""


def generate_records(seed, row_count=60_000):
    generator = np.random.default_rng(seed)
    pressure = generator.normal(size=row_count)
    drug = generator.logistic(size=row_count) < pressure
    days = generator.exponential(3000 * np.exp(drug / 2 - pressure / 2))
    columns = {LONG_NAME: pressure, "drug": drug, "stage": generator.choice([LONG_LEVEL, "B"], row_count)}
    return pd.DataFrame(columns | {"stroke": days < 1825, "days": days.clip(max=1825)})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("study")
    (directory / "sites").mkdir()
    (directory / "variables.csv").write_text(DICTIONARY)
    for site in range(3):
        generate_records(site).to_parquet(directory / "sites" / f"site{site}.parquet")
    nodes = tmp_path_factory.mktemp("nodes") / "cluster"
    with create_local_cluster(open_study(directory), 1, nodes, 1, thread_count=2) as cluster, cluster:
        with Client(cluster.read_credential()) as client:
            client.run_search()
        yield cluster


@pytest.fixture
def app(cluster, tmp_path):
    credential = cluster.read_credential()
    trust_authority(tmp_path, credential.authority_pem)
    with (
        Client(credential) as client,
        launch_browser(tmp_path) as browser,
        open_page(browser, credential.urls[0], credential.urls) as page,
    ):
        yield AppSession(cluster, client, page)


def test_long_names_and_the_totals_of_an_event_fit(app):
    app.page.set_viewport_size({"width": 1000, "height": 800})
    app.sign_in()
    pick_variables(app.page, "drug", "stroke")
    expect(app.page.locator(".panel .forest-plot").first).to_contain_text("person-time")
    assert app.page.evaluate(_LIST_OVERFLOWING) == []
    app.open_tab("variables")
    expect(app.page.get_by_role("table")).to_contain_text(LONG_LEVEL)
    assert app.page.evaluate(_LIST_OVERFLOWING) == []


def test_forms_offer_only_what_a_variable_supports(app):
    app.sign_in()
    pick_variables(app.page, "stroke")
    expect(app.page.locator(".panel")).to_contain_text("has the type event")
    pick_variables(app.page, "drug", "stroke")
    app.page.get_by_text("Estimate or fit an effect").click()
    assert app.page.get_by_label("In each level of").locator("option").all_inner_texts() == ["None", "stage"]
    assert app.page.get_by_role("combobox", name="Measure").is_disabled()
    app.page.get_by_label("Effect of").select_option(label="stroke on drug")
    expect(app.page.get_by_role("combobox", name="Measure")).to_be_enabled()
    app.open_tab("variables")
    expect(app.page.get_by_label("Groups").locator("option")).to_have_text(
        ["All records", "Site", "drug", "stage"]
    )


def invite_and_sign_in(app, name, role):
    path, admin_path = map(app.cluster.get_credential_path, (name, "admin"))
    result = run_command("cluster", "invite", name, "--role", role, "-o", path, "-c", admin_path)
    assert result.exit_code == 0, result.stderr
    app.page.get_by_label("Credential file").set_input_files(path)
    expect(app.page.locator("body")).to_have_attribute("data-role", role)


@pytest.mark.parametrize("role", ["viewer", "analyst"])
def test_only_an_analyst_is_offered_a_fit(app, role):
    invite_and_sign_in(app, f"new-{role}", role)
    pick_variables(app.page, "drug", "stroke")
    app.page.get_by_text("Estimate or fit an effect").click()
    expect(app.page.get_by_role("button", name="Estimate for free")).to_be_visible()
    assert app.page.get_by_role("button", name="Show the price of a fit").is_visible() == (role == "analyst")


def test_another_analyst_is_not_offered_to_cancel_a_search(tmp_path):
    with start_app(tmp_path, replica_count=1) as app:
        for site in app.cluster.sites.values():
            site.pause()
        try:
            app.client.submit_search(search_id="first", site_timeout=3600)
            invite_and_sign_in(app, "other", "analyst")
            with Client(app.cluster.read_credential("other")) as other:
                other.submit_search(search_id="own", kind="exploratory", site_timeout=3600)
            app.open_tab("searches")
            expect(app.find_search_row("own").get_by_role("button", name="Cancel")).to_be_visible()
            assert app.find_search_row("first").count() == 1
            assert app.page.get_by_role("button", name="Cancel").count() == 1
        finally:
            for site in app.cluster.sites.values():
                site.resume()


def test_only_its_author_is_offered_to_cancel_a_scheduled_search(app):
    """A schedule is due only on a full minute, so the list of searches is supplied."""
    published = app.client.list_searches()[0]
    searches = [
        msgspec.structs.replace(
            published,
            search_id=f"of-{name}",
            state="paused",
            submitted_by="schedule:nightly",
            scheduled_by=name,
        )
        for name in ("author", "colleague")
    ]
    app.page.route("**/v1/searches?*", lambda route: route.fulfill(json=msgspec.to_builtins(searches)))
    invite_and_sign_in(app, "author", "analyst")
    app.open_tab("searches")
    expect(app.find_search_row("of-author").get_by_role("button", name="Cancel")).to_be_visible()
    assert app.find_search_row("of-colleague").count() == 1
    assert app.page.get_by_role("button", name="Cancel").count() == 1
