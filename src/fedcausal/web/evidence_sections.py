"""An explanation as HTML, for the dossier. The web app's panel shows the same markup.

Every `details` element is open. The panel closes those with `data-collapsed`, and turns each element with
`data-pair` into a link to that pair.
"""

import json
from collections.abc import Sequence
from itertools import groupby

from fedcausal.effects.adjustment import Adjustment
from fedcausal.effects.results import Effect, Interval, SiteInterval
from fedcausal.effects.wording import format_interval
from fedcausal.evidence.explanation.explainer import Explanation
from fedcausal.evidence.explanation.findings import ExplainedMark, ExplainedTest
from fedcausal.evidence.wording import MARK_LEGEND
from fedcausal.graph.phrases import MAX_LISTED_NAME_COUNT, format_count
from fedcausal.web.forest_plot import create_forest_plot
from fedcausal.web.markup import (
    Content,
    Html,
    create_badge,
    create_bullets,
    create_element,
    create_name,
    create_name_list,
    create_paragraphs,
    create_section,
)
from fedcausal.web.plot_axis import Axis

# Each status's label and tone.
_ADJUSTMENT_BADGES = {
    "identified": ("identified", "published"),
    "no_effect": ("no effect", "plain"),
    "not_identified": ("not identified", "paused"),
    "not_held": ("no site holds the set", "paused"),
}
_EFFECTS_NOTE = (
    "Intervals are 95%. Combined is the mean over sites, allowing for their differences. An association is "
    "a causal effect only under a valid adjustment set."
)
_STRENGTH_CAPTION = (
    "Partial correlation without a sign. A site's interval is 95%; the combined one also allows for the "
    "number of pairs and for imperfect adjustment. Dashed: the minimum effect."
)


def create_evidence(explanation: Explanation, min_effect: float) -> Html:
    tests = [_create_test_section(test, min_effect) for test in explanation.tests]
    effects = _create_effects_section(explanation.effects)
    marks = [*map(_create_mark, explanation.marks)]
    return create_element(
        "div",
        create_paragraphs(explanation.notices, "notice"),
        create_paragraphs([*explanation.paragraphs, explanation.support_sentence]),
        create_section(
            "Fitted models",
            create_effect_groups(explanation.fitted_effects) if explanation.fitted_effects else None,
        ),
        # An unresolved edge leads with the test that put it in doubt, and a separated pair with its test.
        (effects, tests[:1]) if explanation.status == "adjacent" else (tests[:1], effects),
        create_section("Why each mark is there", marks, marks and _create_note(MARK_LEGEND)),
        create_section("Adjustment for a causal effect", map(_create_adjustment, explanation.adjustments)),
        create_section(
            "Stability", create_paragraphs(explanation.stability_sentences), class_name="stability"
        ),
        tests[1:],
        create_section("Conflicts between tests", create_bullets(explanation.conflicts)),
        class_="evidence",
    )


def _create_note(text: str) -> Html:
    return create_element("p", text, class_="muted note")


def _create_details(title: Content, content: Content, class_name: str, is_collapsed: bool = True) -> Html:
    summary, collapsed = create_element("summary", title), "" if is_collapsed else None
    return create_element("details", summary, content, class_=class_name, open="", data_collapsed=collapsed)


def _create_name_set(prefix: str, names: Sequence[str], noun: str = "variable") -> Html | None:
    if len(names) > MAX_LISTED_NAME_COUNT:
        title = f"{prefix} {format_count(len(names), noun)}"
        return _create_details(title, create_name_list(names), "name-set")
    sentence = create_element("p", f"{prefix} ", create_name_list(names), ".", class_="name-set")
    return sentence if names else None


def _create_conditioning_set(given: Sequence[str]) -> Html:
    return _create_name_set("Adjusted for", given) or create_element("p", "Unadjusted.", class_="name-set")


def _count_sites(effects: Sequence[Effect]) -> int:
    return max((len(effect.sites) for effect in effects), default=0)


def _create_effect_block(effect: Effect, is_collapsed: bool) -> Html:
    """The heading holds the combined estimate, so that it is visible while the plot is collapsed."""
    axis = Axis([*effect.sites, effect.combined], effect.is_ratio)
    plot = create_forest_plot(
        axis, effect.sites, effect.combined, effect.sentence, effect.prediction, effect.absent_sites
    )
    result = create_element("span", format_interval(effect.combined), class_="result")
    return _create_details((effect.title, ": ", result), plot, "effect", is_collapsed)


def _create_effect_blocks(effects: Sequence[Effect], is_one_open: bool) -> list[Html]:
    """`effects` have one conditioning set. Those in clinical units come first."""
    effects = sorted(effects, key=lambda effect: effect.measure == "correlation")
    open_effect = max(effects, key=lambda effect: len(effect.sites), default=None) if is_one_open else None
    return [_create_effect_block(effect, effect is not open_effect) for effect in effects]


def create_effect_groups(effects: Sequence[Effect]) -> Html:
    """Return an open forest plot for each effect, after each change of the covariates."""
    blocks = [
        (_create_conditioning_set(given), [_create_effect_block(effect, False) for effect in group])
        for given, group in groupby(effects, key=lambda effect: effect.given)
    ]
    return create_element("div", blocks, class_="evidence")


def _create_effects_section(effects: Sequence[Effect]) -> Html | None:
    """The unadjusted plot starts open only if it adds sites, since it is the more confounded one."""
    adjusted = [effect for effect in effects if effect.given]
    unadjusted = [effect for effect in effects if not effect.given]
    groups = (adjusted, True), (unadjusted, _count_sites(unadjusted) > _count_sites(adjusted))
    blocks = [
        (_create_conditioning_set(group[0].given), _create_effect_blocks(group, is_one_open))
        for group, is_one_open in groups
        if group
    ]
    return create_section("Association at each site", blocks and _create_note(_EFFECTS_NOTE), blocks)


def _create_strength_plot(test: ExplainedTest, min_effect: float) -> Html | None:
    effect, lower, upper = test.summary.effect, test.summary.effect_lower, test.summary.effect_upper
    if not test.site_effects or effect is None or lower is None or upper is None:
        return None
    sites = [
        SiteInterval(row.effect, row.effect_lower, row.effect_upper, row.site, row.record_count)
        for row in test.site_effects
    ]
    combined = Interval(effect, lower, upper)
    plot = create_forest_plot(Axis([*sites, combined], False, min_effect), sites, combined, _STRENGTH_CAPTION)
    return _create_details("Strength at each site", plot, "effect strength")


def _create_test_section(test: ExplainedTest, min_effect: float) -> Html | None:
    return create_section(
        (test.title, " ", create_badge(test.summary.verdict)),
        _create_conditioning_set(test.summary.key.given),
        _create_name_set("At the sites that also hold", test.summary.key.restriction),
        create_paragraphs([test.sentence, test.site_sentence]),
        _create_strength_plot(test, min_effect),
        class_name="test",
    )


def _create_premise(other: str, variable: str) -> Content:
    label = "the mark at ", create_name(variable), " on its edge with ", create_name(other)
    return "Uses ", create_element("span", label, data_pair=json.dumps([other, variable]))


def _create_mark(mark: ExplainedMark) -> Html:
    return create_element(
        "div",
        create_element("p", create_badge(mark.mark, "mark"), " ", mark.claim, class_="strong"),
        create_paragraphs([mark.support_sentence], "muted mark-support"),
        create_paragraphs([mark.reason]),
        create_bullets([*mark.tests, *(_create_premise(*premise) for premise in mark.premises)]),
        class_="mark",
    )


def _create_adjustment(adjustment: Adjustment) -> Html:
    title = "Effect of ", create_name(adjustment.exposure), " on ", create_name(adjustment.outcome), " "
    return create_element(
        "div",
        create_element("p", title, create_badge(*_ADJUSTMENT_BADGES[adjustment.status]), class_="strong"),
        create_paragraphs(adjustment.sentences),
        _create_name_set("Adjust for", adjustment.given),
        _create_name_set("Held by", adjustment.sites, "site"),
        _create_effect_blocks(adjustment.effects, is_one_open=False),
        class_="adjustment",
    )
