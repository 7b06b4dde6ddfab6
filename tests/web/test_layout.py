"""Writing direction, long names, narrow windows, focus and navigation."""

from itertools import pairwise

import pytest
from playwright.sync_api import expect

from testbed.graph_documents import build_document, build_edge
from tests.support.browser import open_page, pick_variables
from tests.support.offline_files import write_report

LONG_NAMES = ("収縮期血圧の過去十二か月間の平均値と最大値の差" * 2, "systolic_blood_pressure_" * 5)

_LIST_LEFT_EDGES = """(element, texts) => texts.map((text) => {
  const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
  while (!walker.nextNode().data.includes(text));
  const [range, node] = [new Range(), walker.currentNode];
  range.setStart(node, node.data.indexOf(text));
  range.setEnd(node, node.data.indexOf(text) + text.length);
  return range.getBoundingClientRect().left;
})"""
_LIST_OVERFLOWING = """() => [...document.querySelectorAll("html, main, .panel, .card")]
  .filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.className)"""
# Cytoscape pads a label's box by 2 pixels on each side.
_LIST_LABEL_OVERHANGS = """() => document.querySelector(".canvas")._cyreg.cy.nodes().map((node) =>
  node.boundingBox().w - node.boundingBox({ includeLabels: false }).w)"""


def build_chain_document():
    return build_document([build_edge(x, "-->", y) for x, y in pairwise(f"v{i:03d}" for i in range(90))])


@pytest.mark.parametrize(("cause", "effect"), [("עישון", "לחץ דם"), ("العمر", "السكري_2")])
def test_right_to_left_names_do_not_reverse_the_arrow(browser, tmp_path, cause, effect):
    def check_order(locator):
        cause_left, effect_left = locator.evaluate(_LIST_LEFT_EDGES, [cause, effect])
        assert cause_left < effect_left

    edges = (build_edge(cause, "-->", effect),)
    with open_page(
        browser, write_report(tmp_path, build_document(edges, consistent_graphs=(edges,)))
    ) as page:
        check_order(page.locator(".panel li", has_text="-->"))
        pick_variables(page, effect, cause)
        check_order(page.locator(".panel h2"))
        page.emulate_media(media="print")
        positions = page.locator(".dossier h1").evaluate(_LIST_LEFT_EDGES, [cause, "--", ">", effect])
        assert positions == sorted(positions)
        page.emulate_media(media="screen")
        page.get_by_role("link", name="edges").click()
        check_order(page.locator("tbody .edge-label"))


@pytest.mark.parametrize("width", [1500, 800, 400])
def test_long_names_fit_and_the_panel_stays_in_view(browser, tmp_path, width):
    document = build_document([build_edge(LONG_NAMES[0], "o->", LONG_NAMES[1])])
    with open_page(browser, write_report(tmp_path, document)) as page:
        page.set_viewport_size({"width": width, "height": 800})
        pick_variables(page, *LONG_NAMES)
        expect(page.locator(".panel h2 bdi")).to_have_count(2)
        expect(page.locator(".panel h2")).to_be_in_viewport(ratio=1)
        expect(page.locator(".canvas")).to_be_in_viewport()
        assert page.evaluate(_LIST_OVERFLOWING) == []
        assert max(page.evaluate(_LIST_LABEL_OVERHANGS)) <= 4
        page.get_by_role("link", name="edges").click()
        assert page.locator("tbody .edge-label").bounding_box()["width"] < width
        assert width < 800 or page.evaluate(_LIST_OVERFLOWING) == []


def test_back_restores_filter_scroll_position_and_focus(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, build_chain_document())) as page:
        page.get_by_role("link", name="edges").press("Enter")
        expect(page.get_by_role("link", name="edges")).to_be_focused()
        page.get_by_label("Filter by variable").fill("v0")
        page.get_by_label("Order").select_option("By name")
        button = page.locator("tbody button").nth(70)
        button.focus()
        scroll_position = page.locator("main").evaluate("main => main.scrollTop")
        assert scroll_position > 0
        page.keyboard.press("Enter")
        expect(page.locator(".panel")).to_be_focused()
        page.go_back()
        expect(page.get_by_label("Filter by variable")).to_have_value("v0")
        expect(page.get_by_label("Order")).to_have_value("By name")
        expect(button).to_be_focused()
        assert page.locator("main").evaluate("main => main.scrollTop") == scroll_position


def test_search_boxes_keep_their_names_and_the_focus(browser, tmp_path):
    with open_page(browser, write_report(tmp_path, build_chain_document())) as page:
        first, second = (page.locator(".toolbar input[type=search]").nth(index) for index in range(2))
        pick_variables(page, "v001", "v002")
        expect(page.locator(".panel h2 bdi")).to_have_count(2)
        expect(first).to_be_focused()
        first.clear()
        expect(page.locator(".panel h2")).to_have_text("v002")
        expect(first).to_have_value("")
        expect(second).to_have_value("v002")
        page.locator(".list-row").first.press("Enter")
        expect(page.locator(".panel h2 bdi")).to_have_count(2)
        expect(page.locator(".panel")).to_be_focused()
