"""The Changes page calls two graphs' inputs the same only if they are."""

import re

from msgspec.structs import replace
from playwright.sync_api import expect

from testbed.coordinator_cluster import wait_until
from tests.support.app_session import start_app


def compare_graphs(app, old_id, new_id):
    app.page.get_by_label("Published graph").select_option(new_id)
    # Opening a tab cancels the request for a graph. The URL changes once that has loaded.
    expect(app.page).to_have_url(re.compile(new_id))
    app.open_tab("changes")
    base_select = app.page.get_by_label("Compare this graph with")
    # Once the graph has loaded, the page resets this selection and stops listing `new_id`.
    expect(base_select.locator(f"option[value={old_id}]")).to_be_attached()
    expect(base_select.locator(f"option[value={new_id}]")).to_have_count(0)
    base_select.select_option(old_id)
    expect(app.page.locator("main")).to_contain_text(f"From {old_id} to {new_id}")
    expect(app.page.locator("main")).to_contain_text("What differs in the inputs")
    expect(base_select).to_have_value(old_id)


def test_neither_the_kind_of_search_nor_the_order_of_variables_is_a_difference(tmp_path):
    with start_app(tmp_path, replica_count=1) as app:
        client, main = app.client, app.page.locator("main")
        # Each site freezes and approves its snapshot after the cluster has started.
        wait_until(lambda: all(site.cohorts for site in client.list_sites()))
        exploratory = client.run_search(search_id="exploratory", kind="exploratory").document
        complete = client.run_search(search_id="complete").document
        assert replace(exploratory, settings=complete.settings) == complete
        names = list(complete.variables[:3])
        client.run_search(search_id="ascending", kind="stored_only", variables=names)
        client.run_search(search_id="descending", kind="stored_only", variables=names[::-1])
        app.sign_in()

        compare_graphs(app, "exploratory", "complete")
        expect(main).to_contain_text("The data, the roster and the settings are the same.")

        compare_graphs(app, "complete", "ascending")
        expect(main).not_to_contain_text("are the same")

        compare_graphs(app, "ascending", "descending")
        expect(main).to_contain_text("The data, the roster and the settings are the same.")
