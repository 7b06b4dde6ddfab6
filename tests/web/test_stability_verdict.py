"""The list of edges, the pair's panel and the command line give one verdict on an edge's stability."""

from playwright.sync_api import expect

from tests.support.app_session import start_app


def test_list_and_panel_show_the_verdict_of_the_client(tmp_path):
    with start_app(tmp_path, replica_count=1) as app:
        app.client.run_search()
        entries = app.client.get_stability()
        assert entries and all(entry.is_complete for entry in entries)
        app.sign_in()
        for entry in {entry.is_stable: entry for entry in entries}.values():
            app.open_tab("edges")
            buttons = app.page.locator("tbody td:first-child button")
            for name in (entry.test.x, entry.test.y):
                buttons = buttons.filter(has=app.page.get_by_text(name, exact=True))
            cell = buttons.locator("xpath=ancestor::tr/td[last()]")
            expect(cell).not_to_be_empty()
            verdict = cell.text_content()
            assert (verdict == "stable") == entry.is_stable
            assert all(site in verdict for site in entry.critical_sites)
            buttons.click()
            expect(app.page.locator(".panel .stability")).to_have_text(f"Stability{verdict}")
