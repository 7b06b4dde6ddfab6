import re
import shlex

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from fedcausal.effects.results import AbsentSite, Effect, Interval, SiteInterval
from fedcausal.evidence.explanation.explainer import PairExplainer
from testbed.graph_documents import HOSTILE_NAMES, build_document, build_edge
from tests.support.browser import get_printed_text, open_page, pick_variables
from tests.support.commands import run_command
from tests.support.offline_files import write_dossier, write_page, write_report
from tests.support.signed_search import run_small_search

_LIST_CENTRES = """elements => elements.map((element) => {
  const { left, right } = element.getBoundingClientRect();
  return (left + right) / 2;
})"""


def find_strongest_edge(graph):
    return max((e for e in graph.edges if e.status == "adjacent"), key=lambda e: e.weakest_test.effect)


def write_effect_dossier(directory, measure, sites, combined, given=()):
    effect = Effect(
        measure=measure,
        outcome="b",
        exposure="a",
        title="Effect of a on b",
        given=given,
        sites=tuple(
            SiteInterval(*row, site=f"s{index}", record_count=1e4) for index, row in enumerate(sites)
        ),
        absent_sites=(AbsentSite("rural", "lacks_pair", "does not hold a"),),
        combined=Interval(*combined),
        prediction=None,
        sentence="",
    )
    document = build_document([build_edge("a", "-->", "b")])
    explanation = replace(PairExplainer(document).explain_pair("a", "b"), effects=(effect,))
    return write_dossier(directory, document, explanation)


def measure_offsets(page):
    """Return each marker's distance in pixels to the right of the line of no association."""
    markers, lines = (page.locator(name).evaluate_all(_LIST_CENTRES) for name in (".marker", ".null-line"))
    return [marker - line for marker, line in zip(markers, lines, strict=True)]


def test_forest_plot_keeps_each_sign(browser, tmp_path):
    sites = [(-0.28, -0.3, -0.26), (0.14, 0.1, 0.18)]
    with open_page(browser, write_effect_dossier(tmp_path, "slope", sites, (-0.07, -0.2, 0.06))) as page:
        values = ["-0.28 (-0.3 to -0.26)", "0.14 (0.1 to 0.18)", "-0.07 (-0.2 to 0.06)"]
        expect(page.locator(":is(.plot-row, .combined) td:nth-child(3)")).to_have_text(values)
        expect(page.locator(".absent")).to_have_text("rural does not hold a.")
        expect(page.locator(".result")).to_have_text(values[2])
        negative, positive, combined = measure_offsets(page)
        assert positive > 10
        assert (negative, combined) == pytest.approx((-2 * positive, -positive / 2), abs=1)


def test_odds_ratios_have_a_logarithmic_axis_around_one(browser, tmp_path):
    sites = [(0.25, 0.2, 0.31), (4.0, 3.2, 5.0), (2.0, 1e-9, 1e9)]
    with open_page(browser, write_effect_dossier(tmp_path, "odds_ratio", sites, (1.0, 0.7, 1.4))) as page:
        expect(page.locator(".plot-row")).to_have_count(3)
        quarter, fourfold, twofold, combined = measure_offsets(page)
        assert fourfold > 50
        assert (quarter, twofold, combined) == pytest.approx((-fourfold, fourfold / 2, 0), abs=1)


@pytest.mark.parametrize(
    ("measure", "interval"),
    [
        ("odds_ratio", (1e-200, 0.0, 1e300)),
        ("odds_ratio", (1.0, 1.0, 1.0)),
        ("slope", (3e-15, -1e-15, 7e-15)),
    ],
)
def test_extreme_intervals_stay_on_the_axis(tmp_path, measure, interval):
    write_effect_dossier(tmp_path, measure, [interval], interval)
    positions = re.findall(r' x[12]?="([^"]*)%"', (tmp_path / "dossier.html").read_text("utf-8"))
    assert positions and all(0 <= float(position) <= 100 for position in positions)


def test_dossier_is_readable_without_style_and_drawings(browser, tmp_path):
    """Mail viewers remove both."""
    write_effect_dossier(tmp_path, "slope", [(-0.28, -0.3, -0.26)], (-0.28, -0.3, -0.26))
    content = (tmp_path / "dossier.html").read_text("utf-8")
    url = write_page(tmp_path / "mail.html", re.sub(r"(?s)<style.*?</style>|<svg.*?</td>", "", content))
    with open_page(browser, url, runs_scripts=False) as page:
        printed_text = get_printed_text(page)
    assert "a --> b" in printed_text and "s0 -0.28 (-0.3 to -0.26) 10,000" in printed_text


def test_long_roster_and_conditioning_set_print_whole(browser, tmp_path):
    given = tuple(f"covariate_{index}" for index in range(60))
    interval = (1.5, 1.0, 2.0)
    with open_page(
        browser, write_effect_dossier(tmp_path, "slope", [interval] * 200, interval, given)
    ) as page:
        expect(page.locator(".plot-row")).to_have_count(200)
        words = set(get_printed_text(page).replace(",", " ").split())
        assert words >= {*given, *(f"s{index}" for index in range(200))}


def test_dossier_and_printed_report_hold_the_evidence(browser, tmp_path, monkeypatch):
    search = run_small_search()
    edge = find_strongest_edge(search.graph)
    explanation = PairExplainer(search.graph, search.inspector).explain_pair(edge.source, edge.target)
    expected_texts = [
        explanation.paragraphs[0],
        *(effect.title for effect in explanation.effects),
        *(mark.claim for mark in explanation.marks),
        *(site.name for site in search.roster.sites),
        search.roster.version,
        "fedcausal verify evidence.zip",
    ]
    assert explanation.effects
    with open_page(browser, write_report(tmp_path, search.graph, search.roster, search.inspector)) as page:
        pick_variables(page, edge.source, edge.target)
        expect(page.locator(".panel .mark")).to_have_count(2)
        printed_text = get_printed_text(page)
        assert [text for text in expected_texts if text not in printed_text] == []
    url = write_dossier(tmp_path, search.graph, explanation, search.roster)
    with open_page(browser, url, runs_scripts=False) as page:
        assert page.locator("script, details:not([open])").count() == 0
        expect(page.locator(".adjustment")).to_have_count(2)
        printed_text = get_printed_text(page)
        assert [text for text in expected_texts if text not in printed_text] == []
        _, *arguments = shlex.split(page.locator("pre").last.text_content())
    search.write_bundle(tmp_path / "evidence.zip")
    monkeypatch.chdir(tmp_path)
    assert run_command(*arguments).exit_code == 0


def test_names_stay_text_in_the_page_and_its_commands(browser, tmp_path):
    names = [HOSTILE_NAMES[0], "-it's $(date)"]
    document = build_document([build_edge(names[0], "-->", names[1])])
    explanation = PairExplainer(document).explain_pair(*names)
    with open_page(browser, write_dossier(tmp_path, document, explanation)) as page:
        expect(page.locator("h1")).to_have_text(" --> ".join(names))
        expect(page).to_have_title(f"Dossier: {' --> '.join(names)}")
        assert shlex.split(page.locator("pre").last.text_content())[-3:] == ["--", *names]
        assert page.locator("img").count() == 0
