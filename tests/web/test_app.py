"""Choosing, comparing and downloading graphs."""

from typing import get_args

from playwright.sync_api import expect

from fedcausal.export.formats import export_graph
from fedcausal.export.names import ExportFormat
from tests.support.app_session import start_app
from tests.support.browser import count_drawn, download_file, get_printed_text, open_page, pick_variables


def check_sign_in(app):
    app.page.get_by_label("Or its token").fill("not a token")
    app.page.get_by_role("button", name="Sign in").click()
    expect(app.page.get_by_role("alert")).to_be_visible()
    app.sign_in()


def check_first_graph_appears(app):
    page = app.page
    expect(page.locator("main")).to_contain_text("No official graph")
    for site in app.cluster.sites.values():
        site.pause()
    app.client.submit_search(search_id="first")
    expect(page.locator(".banners")).to_contain_text("It has no graph yet")
    for site in app.cluster.sites.values():
        site.resume()
    expect(page.locator("header .badge")).to_have_text("official")
    page.get_by_label("Unresolved: may").check()
    assert count_drawn(page, "edge") == len(app.client.get_graph().document.edges)
    app.open_tab("sites")
    expect(page.locator("main")).to_contain_text("2 of 2 are online")
    app.open_tab("graph")


def check_downloads(app):
    page, graph = app.page, app.client.get_graph().document
    assert download_file(page, page.get_by_role("button", name="Evidence")).read_bytes().startswith(b"PK")
    downloads = []
    page.on("download", lambda download: downloads.append(download.suggested_filename))
    menu = page.locator(".menu summary")
    menu.focus()
    for key in ["ArrowDown"] * 3 + ["ArrowUp"]:
        page.keyboard.press(key)
    with page.expect_download():
        page.keyboard.press("Enter")
    expect(menu).to_be_focused()
    for export_format in get_args(ExportFormat):
        menu.click()
        path = download_file(page, page.locator(f"[data-format={export_format}]"))
        assert path.read_bytes() == export_graph(graph, export_format)[0].encode()
    assert downloads[0] == "graph.svg"
    assert len(downloads) == 1 + len(get_args(ExportFormat))


def check_dossier(app, edge, directory):
    pick_variables(app.page, edge.source, edge.target)
    path = download_file(app.page, app.page.get_by_role("button", name="Download dossier"))
    (directory / "dossier.html").write_bytes(path.read_bytes())
    printed_text = get_printed_text(app.page)
    assert "Search first, published" in printed_text
    assert "Association at each site".upper() in printed_text
    with open_page(app.page.context.browser, (directory / "dossier.html").as_uri()) as page:
        expect(page.locator(".dossier")).to_be_visible()
        assert get_printed_text(page) == printed_text


def check_url_keeps_graph_and_pair(app, pair):
    page, menu = app.page, app.page.get_by_label("Published graph")
    app.client.run_search(search_id="subset", kind="exploratory", variables=pair)
    menu.select_option("subset")
    expect(page.locator("header .badge")).to_have_text("exploratory, not official")
    pick_variables(page, *pair)
    page.reload()
    expect(page.locator(".panel h2 bdi")).to_have_count(2)
    expect(menu).to_have_value("subset")
    assert count_drawn(page, "node") == 2

    app.open_tab("changes")
    expect(page.locator("main")).to_contain_text("Not compared")
    expect(page.locator("[data-tone=removed]")).to_have_count(0)

    page.goto(page.url.split("#")[0] + "#graph=absent")
    expect(page.locator("main")).to_contain_text("Graph absent could not be opened")
    expect(menu).to_have_value("")
    expect(page.locator("header .badge")).to_have_count(0)
    menu.select_option("first")
    expect(page.locator("header .badge")).to_have_text("official")


def check_newer_official_graph(app):
    page, label = app.page, app.page.locator("header .badge")
    app.client.run_search(search_id="second", min_effect=0.2, changes_official=True)
    expect(label).to_have_text("superseded")
    page.get_by_role("button", name="Show it").click()
    expect(label).to_have_text("official")
    app.open_tab("changes")
    expect(page.locator("main")).to_contain_text("From first to second")
    expect(page.locator("main")).to_contain_text("min_effect")
    page.go_back()
    page.go_back()
    expect(page.get_by_label("Published graph")).to_have_value("first")


def check_lists_hold_every_search(app):
    page = app.page
    for site in app.cluster.sites.values():
        site.pause()
    for index in range(105):
        app.client.submit_search(search_id=f"trial-{index}", kind="exploratory")
        app.client.cancel_search(f"trial-{index}")
    assert len(app.client.list_searches()) == 108
    app.open_tab("searches")
    page.reload()
    page.get_by_role("button", name="Show more").click()
    expect(page.locator("tbody tr")).to_have_count(108)
    for search_id, role in {"first": "superseded", "second": "official", "subset": "exploratory"}.items():
        expect(app.find_search_row(search_id).locator(".badge").last).to_have_text(role)
        expect(page.locator(f"header option[value={search_id}]")).to_contain_text(role)


def test_graphs_from_sign_in_to_a_long_history(tmp_path):
    with start_app(tmp_path, replica_count=1) as app:
        check_sign_in(app)
        check_first_graph_appears(app)
        check_downloads(app)
        edges = [edge for edge in app.client.get_graph().document.edges if edge.status == "adjacent"]
        edge = max(edges, key=lambda edge: edge.weakest_test.effect)
        check_dossier(app, edge, tmp_path)
        check_url_keeps_graph_and_pair(app, [edge.source, edge.target])
        check_newer_official_graph(app)
        check_lists_hold_every_search(app)
