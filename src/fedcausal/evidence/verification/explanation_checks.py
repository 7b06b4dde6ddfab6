"""Whether a bundle's published explanations and effects follow from its graph and answers."""

import math
import re
from collections.abc import Collection

import msgspec

from fedcausal.evidence.explanation.publication import compute_explanations
from fedcausal.evidence.explanation.published import PublishedExplanations, PublishedPair
from fedcausal.evidence.verification.checks import Check, build_check
from fedcausal.graph.phrases import format_count, join_names
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.roster import Roster
from fedcausal.runtime.cores import count_usable_cores

# Effects have 5 significant digits and strengths 5 decimals. Another CPU or BLAS may round them differently.
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 2e-4, 1.5e-5
_DECIMAL_NUMBER = re.compile(r"(?<![\w.])(\d+\.\d+)(?!\w)")
# They rest on the summary that is pooled over all sites, or on the plan.
_POOLED_FIELDS = ("tests", "marks", "stability", "stability_sentences")


def check_explanations(
    published: PublishedExplanations,
    graph: GraphDocument,
    roster: Roster,
    inspector: Inspector,
    withheld_sites: Collection[str],
) -> Check:
    """`inspector` has the roster without `withheld_sites`."""
    expected = compute_explanations(graph, roster, inspector, withheld_sites, count_usable_cores())
    problems = []
    if [_identify_pair(pair) for pair in published.pairs] != [
        _identify_pair(pair) for pair in expected.pairs
    ]:
        problems.append("the bundle explains other pairs than those of its graph")
    for actual, recomputed in () if problems else zip(published.pairs, expected.pairs, strict=True):
        if field := _find_differing_field(actual, recomputed, _POOLED_FIELDS if withheld_sites else ()):
            names = join_names([actual.x, actual.y])
            problems.append(f"the explanation of {names} differs from its recomputation in {field!r}")
    summary = (
        f"{format_count(len(expected.pairs), 'explanation')} with their effects, recomputed, are the same"
    )
    if withheld_sites:
        summary += "; their tests, marks and stability need every answer, and are not compared"
    return build_check("explanations", summary, problems, is_partial=bool(withheld_sites))


def _identify_pair(pair: PublishedPair) -> tuple[str, str, bool]:
    return pair.x, pair.y, pair.is_complete


def _find_differing_field(
    actual: PublishedPair, expected: PublishedPair, ignored_fields: Collection[str]
) -> str:
    if actual.content == expected.content:
        return ""
    first, second = (
        msgspec.json.decode(msgspec.json.encode(pair.read_explanation())) for pair in (actual, expected)
    )
    fields = (name for name in second if name not in ignored_fields)
    return str(next((name for name in fields if not _are_close(first[name], second[name])), ""))


def _are_close(first: object, second: object) -> bool:
    if (
        isinstance(first, int | float)
        and isinstance(second, int | float)
        and float in (type(first), type(second))
    ):
        return math.isclose(first, second, rel_tol=_RELATIVE_TOLERANCE, abs_tol=_ABSOLUTE_TOLERANCE)
    if isinstance(first, dict) and isinstance(second, dict):
        return first.keys() == second.keys() and all(_are_close(first[key], second[key]) for key in first)
    if isinstance(first, list) and isinstance(second, list):
        return len(first) == len(second) and all(map(_are_close, first, second))
    if isinstance(first, str) and isinstance(second, str) and first != second:
        return _are_sentences_close(first, second)
    return first == second


def _are_sentences_close(first: str, second: str) -> bool:
    """A number of at least three digits may differ by one unit of its last digit."""
    first_parts, second_parts = _DECIMAL_NUMBER.split(first), _DECIMAL_NUMBER.split(second)
    return first_parts[::2] == second_parts[::2] and all(
        a == b or (len(b) > 3 and abs(float(a) - float(b)) < 1.5 * 10.0 ** -len(b.partition(".")[2]))
        for a, b in zip(first_parts[1::2], second_parts[1::2], strict=True)
    )
