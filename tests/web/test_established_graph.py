"""The drawing opens on the adjacent edges, and stays readable beside many unresolved pairs."""

import pytest
from playwright.sync_api import expect

from fedcausal.export.layout.drawing import compute_layout
from fedcausal.export.layout.geometry import HUB_DEGREE
from testbed.graph_documents import build_document, build_edge
from tests.support.browser import count_drawn, open_page, pick_variables
from tests.support.offline_files import write_report

NAMES = [f"variable_{index}" for index in range(2 * HUB_DEGREE)]


def test_unresolved_pairs_are_one_click_away_and_fade_no_edge(browser, tmp_path):
    edges = [build_edge("a", "-->", "b"), *(build_edge("a", "o-o", name, "unresolved") for name in NAMES)]
    with open_page(browser, write_report(tmp_path, build_document(edges))) as page:
        assert (count_drawn(page, "edge"), count_drawn(page, "edge.faint")) == (1, 0)
        page.get_by_label("Unresolved: may").check()
        assert (count_drawn(page, "edge"), count_drawn(page, "edge.faint")) == (len(edges), 0)
        page.get_by_label("Unresolved: may").uncheck()
        pick_variables(page, "a", NAMES[0])
        expect(page.get_by_label("Unresolved: may")).to_be_checked()
        assert count_drawn(page, "edge.chosen") == 1


@pytest.mark.parametrize("width", [800, 390])
def test_neighbourhood_in_a_narrow_window_has_readable_labels_and_zoom_buttons(browser, tmp_path, width):
    edges = [build_edge(cause, "-->", f"{cause}_{name}") for cause in "abc" for name in NAMES]
    with open_page(browser, write_report(tmp_path, build_document(edges))) as page:
        page.set_viewport_size({"width": width, "height": 800})
        pick_variables(page, "a")
        expect(page.locator(".panel h2")).to_have_text("a")
        expect(page.get_by_label("Zoom in")).to_be_in_viewport()
        assert count_drawn(page, "node") == 1 + len(NAMES)
        font_size = page.evaluate(
            "document.querySelector('.canvas')._cyreg.cy.nodes('.chosen').renderedStyle('font-size')"
        )
        assert float(font_size.removesuffix("px")) > 8.9


def test_required_edge_says_so_and_shows_no_support(browser, tmp_path):
    edges = [build_edge("sex", "-->", "pregnancy", flags=("required",), support=0.0)]
    with open_page(browser, write_report(tmp_path, build_document(edges))) as page:
        pick_variables(page, "sex", "pregnancy")
        expect(page.locator(".panel")).to_contain_text("requires this edge")
        expect(page.locator(".panel .edge-support")).to_have_count(0)


def test_long_names_get_distinct_labels():
    prefix = "systolic_blood_pressure_in_the_year_"
    names = [f"{prefix}before", f"{prefix}after", f"{prefix}1_{prefix}", f"{prefix}2_{prefix}"]
    labels = [
        node.label for node in compute_layout(build_document([build_edge("a", "-->", n) for n in names]))
    ]

    assert len(set(labels)) == len(labels)
    assert sum("…" in label for label in labels) == 2
