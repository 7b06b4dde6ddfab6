"""Sentences about tests, edges and marks, for a reader who knows statistics but not FCI."""

import math
from collections.abc import Iterable, Sequence

from fedcausal.graph.pairs import Pair, format_marks, format_support, isolate_name, orient_pair
from fedcausal.graph.phrases import format_count, join_names, join_some_names
from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.protocol.graph_document import (
    Conflict,
    Edge,
    MarkName,
    MarkReason,
    Separation,
    SiteRecords,
    TestKey,
    TestSummary,
)
from fedcausal.protocol.roster import WaitingRecords
from fedcausal.protocol.settings import Thresholds

_WAITING_REASONS = {
    "next_release": "until the site's next release",
    "too_few_records": "until more are added",
    "budget": "for budget",
    "next_search": "until a search asks the site",
}
MARK_LEGEND = (
    "Marks: an arrowhead (> or <) at A says that A is not a cause of the other end; a tail (-), that it is "
    "a cause of the other end or of selection into the data; a circle (o), that the data do not say."
)
_MARK_NOUNS = {"tail": "a tail", "arrow": "an arrowhead", "circle": "a circle"}
_REPLICATES = "of the replicates, in which each test moves by its own error"

_EDGE_MEANINGS = {
    "-->": "{a} is a cause of {b}, directly or indirectly. They may also share an unmeasured cause.",
    "<->": "Neither {a} nor {b} causes the other. They share an unmeasured cause.",
    "o->": "{b} is not a cause of {a}. Either {a} causes {b}, or they share an unmeasured cause, or both.",
    "o-o": "The direction is not determined: either may cause the other, or they share an unmeasured cause.",
    "--o": "{a} is a cause of {b}, or of selection into the data. The circle leaves open whether {b} is one "
    "of those too.",
    "---": "Both {a} and {b} influence selection into the data.",
}
_PC_MEANINGS = {
    "-->": "{a} causes {b}.",
    "o->": "{b} is not a cause of {a}.",
    "--o": "{a} is a cause of {b}.",
}
_PC_UNDIRECTED_MEANING = "One causes the other, but the direction is not determined."

# {0}, {1} and {2} are the triple in `MarkReason.variables`.
_RULE_REASONS = {
    "knowledge_tier": "The background knowledge, or the dictionary, puts the two variables in different "
    "time tiers.",
    "knowledge_forbidden": "The background knowledge forbids this direction of cause.",
    "knowledge_required": "The background knowledge, or the dictionary, requires this directed edge.",
    "ancestry": "It follows from other causal relations that are already established.",
    "descendant": "Otherwise a chain of causes would make it a cause of a variable that it does not cause.",
    "no_confounding": "The other end has an arrowhead, and PC assumes no unmeasured common cause.",
    "iod": "Every graph that is consistent with all the sites' tests has this mark.",
    "R0": "{0} and {2} can be separated without {1}, and adjusting for {1} makes them associated. That "
    "pattern, a collider, needs {1} to cause neither.",
    "R1": "Adjusting for {1} removes the association of {0} and {2}, so {1} causes at least one of them. "
    "It is not a cause of {0}, which leaves {2}.",
    "R2": "The opposite mark would contradict a chain of causes that is already oriented.",
    "R3": "A collider and a non-collider between the same two variables leave no other mark.",
    "R4": "A discriminating path decides it, by whether the variable is in the set that separates the "
    "path's ends.",
    "R5": "It lies on a cycle without chords that only selection into the data can explain.",
    "R6": "The variable already influences selection into the data, so no arrowhead can point at it.",
    "R7": "A neighbouring tail and a non-collider leave no other mark.",
    "R8": "A chain of causes already leads from the one variable to the other.",
    "R9": "An arrowhead here would force a chain of causes that contradicts it.",
    "R10": "Of two paths toward known causes of the other variable, at least one must be a chain of causes.",
}

_METHOD_PHRASES = {"moment": "", "row_level": "", "family": ", in a regression of the query plan"}
_CROSS_SITE_PHRASE = ", and on other sites' correlations, because no site holds all its variables"

_FLAG_SENTENCES = {
    "heterogeneous": "The size or sign of the effect differs between sites.",
    "site_specific": "One site shows a dependence that the others do not, so it does not count as an edge.",
    "borderline": "Without the privacy noise, the result could differ.",
    "cross_site": "No site holds all variables of the test, so it assumes similar effects at all sites.",
    "guided": "There were too many conditioning sets to try, so only the most promising were tested.",
    "required": "The background knowledge, or the dictionary, requires this edge, whatever the tests show.",
    "concealed": "Its statistics are concealed, because they depend on a site that withholds its evidence.",
}


def round_upper_bound(bound: float) -> float:
    """Round up to three decimals, so that the result is still an upper bound."""
    return math.ceil(round(1000 * bound, 6)) / 1000


def describe_waiting(waiting: WaitingRecords) -> str:
    """Return the records that a site has frozen and a graph does not use, or "" if there are none."""
    parts = []
    if waiting.reason:
        count = waiting.noisy_record_count
        amount = "an unstated number" if count is None else f"about {count:,}"
        parts.append(f"{amount}, {_WAITING_REASONS[waiting.reason]}")
    if waiting.has_waiting_refresh:
        parts.append("a refresh, for its period")
    return "; ".join(parts)


def format_record_count(count: int) -> str:
    """A site that answers has over 0 records, so 0 stands for a concealed count."""
    return f"{count:,}" if count else "withheld"


def describe_samples(sites: Iterable[SiteRecords]) -> str:
    """Return which of `sites` answered the query plan's regressions from a sample, or "" if none did."""
    parts = [
        f"{join_names([site.name])} (about {site.sampled_record_count:,} of {site.noisy_record_count:,})"
        for site in sites
        if site.sampled_record_count
    ]
    lead = "The regressions of the query plan, and their effects, use a sample of the records at"
    return f"{lead} {', '.join(parts)}." if parts else ""


def format_p_value(log_p: float) -> str:
    """Format a natural logarithm. A small p-value never rounds to 0."""
    return f"p = {math.exp(log_p):.2g}" if log_p > math.log(1e-300) else "p < 1e-300"


def describe_adjustment(key: TestKey) -> str:
    adjustment = f"adjusted for {join_some_names(key.given)}" if key.given else "unadjusted"
    scope = "in records that also have" if key.method == "row_level" else "at sites that also hold"
    restriction = f", {scope} {join_some_names(key.restriction)}" if key.restriction else ""
    return adjustment + restriction


def describe_key(key: TestKey) -> str:
    return f"{join_names([key.x, key.y])}, {describe_adjustment(key)}"


def describe_test(test: TestSummary, thresholds: Thresholds) -> str:
    if test.verdict == "untestable":
        return "The test could not be run: too few records have all its variables, or the others fix one."
    if test.verdict == "concealed":
        return "A site withholds its evidence, so the verdict under these thresholds is concealed."
    if test.verdict == "independent" and test.record_count == 0:
        return "Nothing was measured: the dictionary derives one of the two variables from the adjusted ones."
    conclusion = {
        "dependent": "credibly above",
        "independent": "not credibly above",
        "inconclusive": "neither clearly above nor clearly under",
    }[test.verdict]
    comparison = f"{conclusion} the minimum effect of {thresholds.min_effect:g}"
    if test.log_p is None or test.record_count is None:
        return f"The dependence is {comparison}. It rests on {format_count(test.site_count, 'site')}."
    method = _CROSS_SITE_PHRASE if "cross_site" in test.flags else _METHOD_PHRASES[test.key.method]
    return (
        f"The dependence has strength {test.effect:.3f} (interval {test.effect_lower:.3f} to "
        f"{test.effect_upper:.3f}), {comparison} ({format_p_value(test.log_p)}, before correcting for the "
        f"number of pairs). It rests on about {format_count(test.record_count, 'record')} at "
        f"{format_count(test.site_count, 'site')}{method}."
    )


def describe_absent_sites(test: TestSummary, holder_count: int, absent_sites: Sequence[str]) -> str:
    if test.site_count >= holder_count:
        return ""
    subject = join_some_names(absent_sites) if absent_sites else "the others"
    cause = "a conditioning variable is absent, or " if test.key.given or test.key.restriction else ""
    return (
        f"The test uses {test.site_count} of the {format_count(holder_count, 'site')} with both variables. "
        f"At {subject}, {cause}the records are too few, or they lack a level that the test compares."
    )


def describe_flags(flags: Sequence[str]) -> list[str]:
    return [_FLAG_SENTENCES.get(flag, f"Flag: {flag}.") for flag in flags]


def describe_conflicts(conflicts: Sequence[Conflict], max_count: int) -> tuple[str, ...]:
    listed = tuple(conflict.description for conflict in conflicts[:max_count])
    omitted_count = len(conflicts) - len(listed)
    return (*listed, f"graph.json lists {omitted_count:,} more.") if omitted_count else listed


def describe_separation(separation: Separation) -> list[str]:
    condition = (
        f"After adjusting for {join_some_names(separation.given)}" if separation.given else "Unadjusted"
    )
    bound = f"at most {round_upper_bound(separation.effect_upper):.3f} on the scale of a partial correlation"
    if separation.effect_upper >= 1:
        bound = "not credibly above the minimum effect"
    finding = (
        f"{condition}, they show no association, so the graph has no edge between them. "
        f"A direct relation is {bound}. A weaker one is not ruled out."
    )
    flags = [flag for flag in ("borderline", "site_specific") if getattr(separation, flag)]
    return [finding, *describe_flags(flags)]


def describe_edge(edge: Edge, algorithm: str) -> list[str]:
    paragraphs = [_describe_meaning(orient_pair(edge), algorithm)]
    if edge.status == "unresolved":
        doubt = f"The data cannot settle whether this edge exists: {edge.status_reason.rstrip('.')}."
        if edge.support is None and edge.doubtful_test is None:
            doubt += " The graph does not record the test that put it in doubt."
        paragraphs = [doubt, f"If it exists: {paragraphs[0]}"]
    search = (
        f"The search ran {format_count(edge.test_count, 'test')} of this pair, adjusting for up to "
        f"{format_count(edge.searched_depth, 'variable')} at once."
    )
    # A test may have separated an unresolved pair, or one whose edge is required.
    if edge.status == "adjacent" and "required" not in edge.flags:
        is_independent = edge.weakest_test is not None and edge.weakest_test.verdict == "independent"
        search += (
            " The weakest test finds no dependence, but other tests do, so it was not taken as a separation."
            if is_independent
            else " None separated it."
        )
    return [*paragraphs, search, *describe_flags(edge.flags)]


def describe_edge_support(edge: Edge) -> str:
    if edge.support is None:
        return ""
    grade = f" The edge is graded {edge.grade}." if edge.grade else ""
    part = "a part" if edge.doubtful_test else "half"
    undecided = f" That counts {part} of the {format_support(edge.undecided_share)} without a verdict."
    sentence = f"The pair has an edge in {format_support(edge.support)} {_REPLICATES}."
    return sentence + (undecided if edge.undecided_share else "") + grade


def describe_mark_support(mark: MarkName, leaning: MarkName | None, support: float | None) -> str:
    if leaning is None or support is None:
        return ""
    share = f"{format_support(support)} of the replicates"
    if leaning == mark:
        return f"Support: {share}."
    consequence = ", too few to publish it" if mark == "circle" else ""
    if consequence and support >= MIN_SUPPORT:
        consequence = ", but no published marks and tests imply it"
    return f"It leans toward {_MARK_NOUNS[leaning]}, in {share}{consequence}."


def _describe_meaning(pair: Pair, algorithm: str) -> str:
    marks, (a, b) = format_marks(pair.source_mark, pair.target_mark), map(isolate_name, pair[:2])
    if algorithm == "pc" and marks != "<->":
        meaning = _PC_MEANINGS.get(marks, _PC_UNDIRECTED_MEANING).format(a=a, b=b)
        return f"{meaning} The PC algorithm assumes that there is no unmeasured common cause."
    return _EDGE_MEANINGS[marks].format(a=a, b=b)


def describe_mark_claim(variable: str, other: str, mark: MarkName) -> str:
    variable, other = isolate_name(variable), isolate_name(other)
    return {
        "arrow": f"{variable} is not a cause of {other}.",
        "tail": f"{variable} is a cause of {other}, or of selection into the data.",
        "circle": f"The data do not say whether {variable} is a cause of {other}.",
    }[mark]


def describe_mark_reason(reason: MarkReason | None, leaning: MarkName | None) -> str:
    if reason is None:
        return f"No orientation rule decides this end{' with enough evidence' if leaning else ''}."
    sentence = _RULE_REASONS.get(reason.rule, "")
    if "{" in sentence:
        return f"{sentence.format(*map(isolate_name, reason.variables))} (Rule {reason.rule}.)"
    variables = f", on {', '.join(map(isolate_name, reason.variables))}" if reason.variables else ""
    return f"{sentence} (Rule {reason.rule}{variables}.)".lstrip()
