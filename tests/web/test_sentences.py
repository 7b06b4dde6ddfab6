"""Names and bounds within sentences."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from fedcausal.evidence.explanation import publication
from fedcausal.evidence.explanation.explainer import PairExplainer
from testbed.graph_documents import build_document, build_edge
from tests.support.browser import open_page, pick_variables
from tests.support.offline_files import write_dossier, write_report

NUMERATOR, DENOMINATOR = "אלבומין", "קריאטינין"
_LIST_LEFT_EDGES = """(text) => {
  const [walker, edges] = [document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), []];
  for (let node; (node = walker.nextNode()); ) {
    for (const { index } of node.data.matchAll(text)) {
      const range = new Range();
      range.setStart(node, index);
      range.setEnd(node, index + text.length);
      if (range.getClientRects().length) edges.push(range.getBoundingClientRect().left);
    }
  }
  return edges;
}"""


def check_numerator_is_read_first(page):
    page.evaluate(
        "document.querySelectorAll('*').forEach((element) => (element.style.whiteSpace = 'nowrap'))"
    )
    numerators, denominators = (page.evaluate(_LIST_LEFT_EDGES, word) for word in (NUMERATOR, DENOMINATOR))
    assert numerators and all(a > b for a, b in zip(numerators, denominators, strict=True))


@pytest.mark.parametrize("separator", ["/", "-", " / ", ", "])
def test_right_to_left_name_keeps_the_order_of_its_parts(browser, tmp_path, monkeypatch, separator):
    name = f"{NUMERATOR}{separator}{DENOMINATOR}"
    notes = () if separator == ", " else (f"A note on {name}.",)
    document = build_document([build_edge(name, "-->", "age")], extra_variables=["sex"], notes=notes)
    explanation = PairExplainer(document, None).explain_pair(name, "age")
    with open_page(browser, write_dossier(tmp_path, document, explanation)) as page:
        check_numerator_is_read_first(page)
    monkeypatch.setattr(publication, "_MAX_EXPLAINED_SEPARATION_COUNT", 0)
    with open_page(browser, write_report(tmp_path, document)) as page:
        expect(page.locator(".statistics")).to_be_visible()
        check_numerator_is_read_first(page)
        pick_variables(page, name, "sex")
        expect(page.locator(".panel .evidence")).to_be_visible()
        page.emulate_media(media="print")
        check_numerator_is_read_first(page)


@pytest.mark.parametrize("explained_count", [0, 1])
@pytest.mark.parametrize("bound", [0.015526, 0.0151, 0.016])
def test_upper_bound_is_never_rounded_down(browser, tmp_path, monkeypatch, explained_count, bound):
    monkeypatch.setattr(publication, "_MAX_EXPLAINED_SEPARATION_COUNT", explained_count)
    document = build_document([], extra_variables=["a", "b"])
    document = replace(document, separated=(replace(document.separated[0], effect_upper=bound),))
    with open_page(browser, write_report(tmp_path, document)) as page:
        pick_variables(page, "a", "b")
        assert "at most 0.016 " in page.locator(".panel .evidence").inner_text()
