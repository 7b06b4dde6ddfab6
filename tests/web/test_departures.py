"""The app after a site is revoked, and the sign-in form after its replica dies."""

from contextlib import closing

from playwright.sync_api import expect

from fedcausal.api import endpoints as api
from fedcausal.transport.connection import Connection
from tests.support.app_session import start_app


def test_departed_sites_have_no_false_time_and_are_named_by_later_graphs(tmp_path):
    with start_app(tmp_path, replica_count=1) as app:
        with closing(Connection(app.cluster.read_credential("admin"))) as admin:
            api.REVOKE_IDENTITY.call(admin, name="site_02")
        app.client.run_search()
        app.sign_in()
        app.open_tab("sites")
        health, roster = (app.page.locator(".card", has_text=title) for title in ("Sites now", "Roster of"))
        expect(health.locator("tr", has_text="site_01")).to_contain_text("UTC")
        assert "UTC" not in health.locator("tr", has_text="revoked").inner_text()
        assert "site_02 excluded: revoked" in " ".join(roster.inner_text().split())


def test_sign_in_and_sign_out_outlast_the_serving_replica(tmp_path):
    with start_app(tmp_path, replica_count=3) as app:
        page = app.page
        page.get_by_label("Or its token").fill("10€")
        page.get_by_role("button", name="Sign in").click()
        assert "is not a token" in page.get_by_role("alert").inner_text()
        file = {"name": "null.json", "mimeType": "application/json", "buffer": b"null"}
        page.get_by_label("Credential file").set_input_files(file)
        expect(page.get_by_role("alert")).to_contain_text("null.json is not a fedcausal credential file")

        next(iter(app.cluster.replicas.values())).kill()
        app.client.run_search(search_id="first")
        for _ in range(2):
            app.sign_in()
            expect(page.locator("header .badge")).to_have_text("official")
            app.open_tab("edges")
            page.get_by_role("button", name="Sign out").click()
            expect(page.get_by_label("Credential file")).to_be_visible()
            page.go_back()
            assert page.evaluate("sessionStorage.length") == 0
            assert page.get_by_role("navigation").count() == 0
