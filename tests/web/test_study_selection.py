import re

import pytest
from playwright.sync_api import expect

from fedcausal.api.study_endpoints import ADD_STUDY_MEMBER, CREATE_STUDY, REMOVE_STUDY_MEMBER
from fedcausal.client import Client
from fedcausal.transport.connection import open_connection
from tests.coordinator.test_studies import RENAL_DICTIONARY
from tests.support.app_session import start_app

TIMEOUT_MS = 30_000


@pytest.fixture(scope="module")
def app(tmp_path_factory):
    with start_app(tmp_path_factory.mktemp("studies"), replica_count=3) as session:
        admin, credential = connect_as_admin(session), session.cluster.read_credential()
        CREATE_STUDY.call(admin, RENAL_DICTIONARY, name="renal")
        ADD_STUDY_MEMBER.call(admin, name="renal", member=credential.name)
        Client(credential, study="renal").submit_search(search_id="renal-search")
        session.client.submit_search(search_id="default-search")
        yield session


def connect_as_admin(session):
    return open_connection(session.cluster.get_credential_path("admin"))


def open_address(app, query):
    """Each replica's origin has its own token, and an earlier test can have left the page at any of them."""
    app.page.goto(url := f"{app.cluster.read_credential().urls[0]}/{query}")
    app.page.evaluate("sessionStorage.removeItem('fedcausal-token')")
    app.page.goto("about:blank")
    app.page.goto(url)
    app.sign_in()


def expect_study(app, name, other_name):
    app.open_tab("Searches")
    expect(app.find_search_row(f"{name}-search")).to_be_visible(timeout=TIMEOUT_MS)
    expect(app.find_search_row(f"{other_name}-search")).to_have_count(0)
    expect(app.page.get_by_role("banner")).to_contain_text(f"Study {name}", timeout=TIMEOUT_MS)
    expect(app.page).to_have_title(re.compile(name))


def test_address_selects_the_study_of_the_tab(app):
    open_address(app, "?study=renal")
    expect_study(app, "renal", "default")
    expect(app.page.get_by_text("Change the official settings")).to_contain_text("of study renal")
    open_address(app, "")
    expect_study(app, "default", "renal")


def test_link_to_another_replica_keeps_the_study(app):
    open_address(app, "?study=renal")
    app.open_tab("Sites")
    app.page.get_by_role("link", name=app.cluster.read_credential().urls[1]).click(timeout=TIMEOUT_MS)
    app.sign_in()
    expect_study(app, "renal", "default")


def test_removal_from_the_study_is_named_with_a_link_to_the_others(app):
    admin, name = connect_as_admin(app), app.cluster.read_credential().name
    open_address(app, "?study=renal")
    expect_study(app, "renal", "default")
    REMOVE_STUDY_MEMBER.call(admin, name="renal", member=name)
    try:
        banner = app.page.locator(".banner", has_text="You are not a member of study renal")
        banner.get_by_role("link", name="default").click(timeout=TIMEOUT_MS)
        expect_study(app, "default", "renal")
    finally:
        ADD_STUDY_MEMBER.call(admin, name="renal", member=name)
