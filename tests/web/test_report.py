import re
from itertools import pairwise

from msgspec.structs import replace
from playwright.sync_api import expect

from fedcausal.evidence.explanation import publication
from fedcausal.evidence.noise_free import mark_noise_free
from fedcausal.export.layout.geometry import HUB_DEGREE
from fedcausal.protocol.graph_document import MarkReason, TestKey, TestSummary
from fedcausal.protocol.settings import SearchSettings
from fedcausal.web.report import render_report
from testbed.graph_documents import (
    HOSTILE_NAMES,
    build_document,
    build_edge,
    build_hostile_document,
    build_undetermined_document,
)
from tests.support.browser import click_edge, count_drawn, open_page, pick_variables
from tests.support.offline_files import write_page, write_report
from tests.support.signed_search import run_small_search


def test_click_on_an_edge_shows_its_evidence(browser, tmp_path):
    search = run_small_search()
    edge = search.graph.edges[0]
    with open_page(browser, write_report(tmp_path, search.graph, search.roster, search.inspector)) as page:
        expect(page.locator("header")).to_contain_text(search.roster.version[:12])
        assert count_drawn(page, "edge") == sum(item.status == "adjacent" for item in search.graph.edges)
        page.get_by_label("Unresolved: may").check()
        assert count_drawn(page, "edge") == len(search.graph.edges)
        page.select_option(".toolbar select", "1")
        pick_variables(page, edge.source)
        click_edge(page, edge.source, edge.target)
        holding_sites = [
            s.name for s in search.roster.sites if {edge.source, edge.target} <= s.variable_names
        ]
        plot = page.locator(".panel .effect[open]").last
        expect(plot.locator(".plot-row td:first-child")).to_have_text(holding_sites)
        expect(page.locator(".panel .mark")).to_have_count(2)
        page.go_back()
        expect(page.locator(".panel h2")).to_have_text(edge.source)
        page.get_by_role("link", name="edges").click()
        expect(page.locator("tbody tr")).to_have_count(len(search.graph.edges))
        expect(page.locator("tbody")).to_contain_text("tests hold; search not repeated")
        expect(page.locator("tbody")).not_to_contain_text("stable")
        page.get_by_role("link", name="sites").click()
        expect(page.locator("tbody tr")).to_have_count(len(search.roster.sites))


def test_premise_links_to_its_edge(browser, tmp_path):
    reason = MarkReason("R1", ("a", "b", "c"), premises=(("a", "b"),))
    edges = [build_edge("a", "o->", "b"), build_edge("b", "-->", "c", source_reason=reason)]
    with open_page(browser, write_report(tmp_path, build_document(edges))) as page:
        pick_variables(page, "b", "c")
        page.get_by_role("button", name="the mark at b on its edge with a").click()
        expect(page.locator(".panel h2 bdi")).to_have_text(["a", "b"])


def test_pairs_without_an_edge_and_filters(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, build_undetermined_document())) as page:
        for pair, status in {"ca": "separated", "ad": "never observed", "bc": "unresolved"}.items():
            pick_variables(page, *pair)
            expect(page.locator(".panel .badge").first).to_have_text(status)
        page.get_by_label("Unresolved: may").uncheck()
        assert count_drawn(page, "edge") == 1
        pick_variables(page, "zzz")
        expect(page.locator(".panel")).to_contain_text("No variable matches")


def test_names_stay_text(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, build_hostile_document())) as page:
        for name in HOSTILE_NAMES:
            pick_variables(page, name)
            expect(page.locator(".panel h2")).to_have_text(name)
            page.locator(".list-row").first.click()
            expect(page.locator(".panel .mark").first).to_be_visible()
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


def test_every_edge_of_a_large_report_has_its_own_dossier(browser, tmp_path, monkeypatch):
    monkeypatch.setattr(publication, "_MAX_COMPLETE_EDGE_COUNT", 500)
    names = [f"v{index:03d}" for index in range(180)]
    edges = [build_edge(x, "-->", y) for gap in (1, 2, 3) for x, y in zip(names, names[gap:], strict=False)]
    with open_page(browser, write_report(tmp_path, build_document(edges))) as page:
        for index in (0, 31, 32, 499, 500, len(edges) - 1):
            source, target = edges[index].source, edges[index].target
            pick_variables(page, source, target)
            expect(page.locator(".panel .evidence")).to_contain_text(f"{source} is a cause of {target}")
            assert page.locator(".panel .notice").count() == (index >= 500)


def test_variable_without_tests_differs_from_an_independent_one(browser, tmp_path):
    document = build_document([build_edge("a", "-->", "b")], [(name, "d") for name in "abc"])
    with open_page(browser, write_report(tmp_path, document)) as page:
        assert count_drawn(page, "node[!tested_pair_count]") == 1
        pick_variables(page, "d")
        expect(page.locator(".panel")).to_contain_text("no test with 3 of the 3 other variables")


def build_supported_document():
    """`a <-o b` is stored in the mirror image of its display, so its leanings must swap ends."""
    leanings = {"source_leaning": "arrow", "source_support": 0.996, "target_leaning": "tail"}
    edges = [
        build_edge("a", "<-o", "b", support=1.0, target_support=0.62, **leanings),
        build_edge("b", "o-o", "c", "unresolved", support=0.3, grade="doubtful"),
        build_edge("c", "--o", "d", support=0.9),
    ]
    return build_document(edges, settings=replace(SearchSettings(), max_depth=None))


def test_support_leanings_and_grades(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, build_supported_document())) as page:
        expect(page.locator(".panel")).to_contain_text("conditioning sets of up to 200 variables")
        expect(page.locator(".legend")).to_contain_text("A causes B, or selection")
        pick_variables(page, "a", "b")
        expect(page.locator(".panel .edge-support")).to_have_text("Support 100%")
        expect(page.locator(".panel .mark-support")).to_have_text(
            [
                "It leans toward a tail, in 62% of the replicates, too few to publish it.",
                re.compile("^Support: "),
            ]
        )
        pick_variables(page, "b", "c")
        expect(page.locator(".panel .badges").first.locator(".badge")).to_have_text(
            ["unresolved", "doubtful"]
        )
        page.get_by_label("doubtful").uncheck()
        assert count_drawn(page, "edge") == 2
        page.get_by_label("Support ≥").fill("95")
        assert count_drawn(page, "edge") == 1
        page.get_by_role("link", name="edges").click()
        page.get_by_label("Order").select_option("Least support first")
        expect(page.locator("tbody .support")).to_have_text(["30%", "90%", "100%"])
        expect(page.locator("tbody tr").last).to_contain_text(
            "Left: circle, leans to tail 62%Right: arrow, support 99%"
        )


def test_graph_without_support_shows_none(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, build_undetermined_document())) as page:
        pick_variables(page, "a", "b")
        expect(page.locator(".panel .mark")).to_have_count(2)
        expect(page.get_by_label("Support ≥")).to_have_count(0)
        expect(page.locator(".support")).to_have_count(0)


def test_noise_free_run_is_not_called_private(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, mark_noise_free(build_undetermined_document()))) as page:
        expect(page.locator("header")).to_contain_text("not private")
        pick_variables(page, "a", "b")
        expect(page.locator(".dossier")).to_contain_text("Not private")
        expect(page.locator(".dossier")).not_to_contain_text("include privacy noise")


def test_unresolved_edge_leads_with_its_doubtful_test(browser, tmp_path):
    search = run_small_search()
    edge = next(edge for edge in search.graph.edges if edge.weakest_test and edge.weakest_test.key.given)
    key = TestKey(edge.weakest_test.key.x, edge.weakest_test.key.y)
    graph = replace(search.graph, edges=(replace(edge, status="unresolved", doubtful_test=key),))
    with open_page(browser, write_report(tmp_path, graph, search.roster, search.inspector)) as page:
        pick_variables(page, edge.source, edge.target)
        section = page.locator(".panel section").first
        expect(section.locator("h3")).to_contain_text("doubt", ignore_case=True)
        expect(section.locator(".name-set").first).to_have_text("Unadjusted.")


def test_withheld_statistics_leave_no_gap_or_false_number(browser, tmp_path):
    search = run_small_search()
    content = render_report(search.graph, search.roster, search.inspector, withheld_sites=search.graph.sites)
    edge, separation = search.graph.edges[0], search.graph.separated[0]
    with open_page(browser, write_page(tmp_path / "report.html", content)) as page:
        for pair in ((edge.source, edge.target), (separation.x, separation.y)):
            pick_variables(page, *pair)
            expect(page.locator(".panel .notice").first).to_contain_text("is withheld")
            assert page.locator(".forest-plot").count() == 0
            assert not re.search(r"null|NaN|undefined|1\.000", page.locator(".panel").inner_text())


def test_doubtful_edges_make_no_hub_and_an_untestable_test_has_no_strength(browser, tmp_path):
    def build_doubtful_edge(name):
        test = TestSummary(TestKey("a", name), "untestable", 0.0, 0.0, 1.0, 0.0, 0.0, 0, 0.0)
        fields = {"grade": "doubtful", "support": 0.1, "target_leaning": "arrow", "target_support": 0.05}
        return build_edge("a", "o-o", name, "unresolved", weakest_test=test, **fields)

    names = [f"v{index}" for index in range(HUB_DEGREE)]
    edges = [*map(build_doubtful_edge, names), *(build_edge("hub", "-->", name) for name in names)]
    with open_page(browser, write_report(tmp_path, build_document(edges))) as page:
        assert count_drawn(page, "node.hub") == 1
        page.get_by_role("link", name="edges").click()
        expect(page.locator("tbody")).to_contain_text("Right: circle, arrow in only 5%")
        expect(page.locator("tbody")).not_to_contain_text("0.000")
