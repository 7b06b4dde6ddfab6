from itertools import pairwise

from msgspec.structs import replace
from playwright.sync_api import expect

from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.roster import Roster
from fedcausal.web.report import render_report
from tests.evidence.signed_search import run_small_search
from tests.graph.formats.documents import (
    HOSTILE_NAMES,
    build_document,
    build_edge,
    build_hostile_document,
    build_undetermined_document,
)
from tests.web.browser import click_edge, count_drawn, open_page, pick_variables


def write_report(directory, document, roster=None, inspector=None):
    roster = roster or Roster(
        build_dictionary(Variable(name, "continuous") for name in document.variables), ()
    )
    (directory / "report.html").write_text(render_report(document, roster, inspector), encoding="utf-8")
    return (directory / "report.html").as_uri()


def test_click_on_an_edge_shows_its_evidence(browser, tmp_path):
    search = run_small_search()
    edge = search.graph.edges[0]
    with open_page(browser, write_report(tmp_path, search.graph, search.roster, search.inspector)) as page:
        expect(page.locator("header")).to_contain_text(search.roster.version[:12])
        assert count_drawn(page, "edge") == len(search.graph.edges)
        page.select_option(".toolbar select", "1")
        pick_variables(page, edge.source)
        click_edge(page, edge.source, edge.target)
        expect(page.locator(".forest-plot").first.locator(".plot-row")).to_have_count(
            edge.weakest_test.site_count + 1
        )
        expect(page.locator(".mark")).to_have_count(2)
        page.go_back()
        expect(page.locator(".panel h2")).to_have_text(edge.source)
        page.get_by_role("link", name="edges").click()
        expect(page.locator("tbody tr")).to_have_count(len(search.graph.edges))
        expect(page.locator("tbody")).to_contain_text("stable")
        page.get_by_role("link", name="sites").click()
        expect(page.locator("tbody tr")).to_have_count(len(search.roster.sites))


def test_pairs_without_an_edge_and_filters(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, build_undetermined_document())) as page:
        for pair, status in {"ca": "separated", "ad": "never observed", "bc": "unresolved"}.items():
            pick_variables(page, *pair)
            expect(page.locator(".panel .badge").first).to_have_text(status)
        page.get_by_label("Unresolved").uncheck()
        assert count_drawn(page, "edge") == 1
        pick_variables(page, "zzz")
        expect(page.locator(".panel")).to_contain_text("No variable matches")


def test_names_stay_text(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, build_hostile_document())) as page:
        for name in HOSTILE_NAMES:
            pick_variables(page, name)
            expect(page.locator(".panel h2")).to_have_text(name)
            page.locator(".list-row").first.click()
            expect(page.locator(".mark").first).to_be_visible()
        assert page.locator("img").count() == 0


def test_large_graph_opens_a_neighbourhood(browser, tmp_path):
    names = [f"v{index:03d}" for index in range(300)]
    edges = [build_edge("hub", "o->", name) for name in names[::5]]
    edges += [build_edge(x, "-->", y) for x, y in pairwise(names)]
    document = build_document(edges)
    document = replace(document, separated=tuple(replace(s, borderline=True) for s in document.separated))
    with open_page(browser, write_report(tmp_path, document)) as page:
        pick_variables(page, "v150")
        assert count_drawn(page, "node") == 4
        page.get_by_label("What to draw").select_option("2")
        assert count_drawn(page, "node") == 6
        page.get_by_label("What to draw").select_option("1")
        pick_variables(page, "hub")
        assert count_drawn(page, "node") == 61
        pick_variables(page, "v297", "v299")
        expect(page.locator(".panel h2")).to_have_text("v297 and v299 are separated")
        expect(page.locator(".panel")).to_contain_text("Without the privacy noise")


def test_variable_without_tests_differs_from_an_independent_one(browser, tmp_path):
    document = build_document([build_edge("a", "-->", "b")], [(name, "d") for name in "abc"])
    with open_page(browser, write_report(tmp_path, document)) as page:
        assert count_drawn(page, "node[!tested_pair_count]") == 1
        pick_variables(page, "d")
        expect(page.locator(".panel")).to_contain_text("no test with 3 of the 3 other variables")
