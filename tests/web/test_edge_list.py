"""The list of edges states each edge's stability and weakest test."""

import re

import numpy as np
from playwright.sync_api import expect

from fedcausal.client import build_test_key
from fedcausal.protocol.settings import Knowledge, Thresholds
from testbed.graph_documents import build_document, build_edge
from tests.evidence.test_stability import generate_pairs, run_search
from tests.support.browser import open_page
from tests.support.offline_files import write_report


def open_report(browser, directory, result):
    return open_page(
        browser, write_report(directory, result.graph, result.inspector.roster, result.inspector)
    )


def test_only_an_edge_that_needs_a_site_is_labelled_so(browser, tmp_path):
    generator = np.random.default_rng(7)
    sites = {
        name: generate_pairs(generator, count, [0, 0.05, 0.3])
        for name, count in {"a": 150_000, "b": 10_000}.items()
    }
    result = run_search(sites, knowledge=Knowledge(required=(("x00", "y00"),)))
    with open_report(browser, tmp_path, result) as page:
        page.get_by_role("link", name="edges").click()
        page.get_by_label("Order").select_option("By name")
        cells = page.locator("tbody tr td:last-child")
        expect(cells.nth(2)).to_have_text("tests hold; search not repeated")
        expect(cells.nth(1)).to_have_text(re.compile(r"^a test rests on a (lost|$)"))
        expect(cells.nth(0)).to_have_text("")


def test_weakest_first_uses_the_unadjusted_test_where_paths_partly_cancel(browser, tmp_path):
    generator, sites = np.random.default_rng(7), {}
    for site in "ab":
        age, dose_noise, outcome_noise = generator.normal(size=(3, 50_000))
        dose = 0.7 * age + dose_noise
        sites[site] = {"age": age, "dose": dose, "outcome": 0.6 * dose - 0.6 * age + outcome_noise}
    result = run_search(sites)
    [test] = result.inspector.find_tests([build_test_key("age", "outcome")], Thresholds())
    with open_report(browser, tmp_path, result) as page:
        page.get_by_role("link", name="edges").click()
        page.get_by_label("Order").select_option("Weakest first")
        for text in ("age", "outcome", f"{test.summary.effect:.3f}"):
            expect(page.locator("tbody tr").first).to_contain_text(text)


def test_adjacent_edges_come_first_and_each_status_can_be_listed_alone(browser, tmp_path):
    document = build_document([build_edge("a", "o-o", "b", "unresolved"), build_edge("b", "o->", "c")])
    with open_page(browser, write_report(tmp_path, document)) as page:
        page.get_by_role("link", name="edges").click()
        page.get_by_label("Order").select_option("Weakest first")
        cells = page.locator("tbody tr td:nth-child(2)")
        expect(cells).to_have_text([re.compile("^adjacent"), re.compile("^unresolved")])
        for status in ("adjacent", "unresolved"):
            page.get_by_label("Filter by status").select_option(status)
            expect(cells).to_have_text([re.compile(f"^{status}")])
