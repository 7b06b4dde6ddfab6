"""After a restore, reads conceal the statistics of each test that depends on an unconfirmed site.

These functions tell such a read from one that differs in any other way from the complete read.
"""

from collections.abc import Callable
from itertools import combinations

from checker.wire import Json

# Whether an unconfirmed site holds both variables.
PairPredicate = Callable[[str, str], bool]

_STATISTICS = ("effect", "effect_lower", "effect_upper", "log_p", "record_count", "heterogeneity")
_SITE_FLAGS = {"heterogeneous", "site_specific"}
# The bound of a separation that the site lacks is rounded up to one of these.
_BOUNDS = (0.0, 0.002, 0.01, 0.02, 0.05, 0.1, 0.2, 1.0)


def has_concealed_flag(item: Json) -> bool:
    return "concealed" in item.get("flags", ())


def is_concealed_test(test: Json, complete: Json, may_conceal: PairPredicate) -> bool:
    key, expected = complete["summary"]["key"], _conceal_summary(complete["summary"])
    return test == complete | {"summary": expected, "record": ""} and _is_covered(key, may_conceal)


def is_concealed_graph(
    graph: Json, complete: Json, may_conceal: PairPredicate, must_conceal: PairPredicate
) -> bool:
    """The predicates differ for a site whose offer overlaps the read, which may be confirmed already."""

    def are_equivalent(actual: object, expected: object) -> bool:
        if actual == expected:
            return True
        if isinstance(actual, list) and isinstance(expected, list):
            return len(actual) == len(expected) and all(map(are_equivalent, actual, expected))
        return isinstance(expected, dict) and any(
            actual == _conceal_finding(expected, may_conceal, is_held)
            for is_held in (may_conceal, must_conceal)
        )

    # These notes compare the sites' values.
    notes = [note for note in complete.get("notes", ()) if not note.startswith("Data check: ")]
    graph, complete = {"notes": []} | graph, complete | {"notes": notes}
    names = ("edges", "separated", "consistent_graphs")
    return graph.keys() == complete.keys() and all(
        are_equivalent(value, complete[name]) if name in names else value == complete[name]
        for name, value in graph.items()
    )


def round_bound(separation: Json) -> float:
    return min(item for item in _BOUNDS if item >= separation.get("effect_upper", 0))


def _conceal_finding(finding: Json, may_conceal: PairPredicate, is_held: PairPredicate) -> Json:
    if "source" not in finding:
        concealed = {name: value for name, value in finding.items() if name != "site_specific"}
        if is_held(finding["x"], finding["y"]):
            return concealed | {"effect_upper": 1.0}
        return finding | {"effect_upper": round_bound(finding)}
    if (test := finding.get("weakest_test")) and _is_covered(test["key"], may_conceal):
        finding = finding | {"weakest_test": _conceal_summary(test)}
    is_concealed = is_held(finding["source"], finding["target"])
    if is_concealed and finding.get("status_reason", "").startswith("the sites disagree"):
        finding = finding | {"status_reason": "the tests show neither a dependence nor its absence"}
    return _conceal_flags(finding) if is_concealed else finding


def _is_covered(key: Json, may_conceal: PairPredicate) -> bool:
    pairs = combinations([key["x"], key["y"], *key.get("given", ())], 2)
    return key.get("method") == "family" or any(may_conceal(*pair) for pair in pairs)


def _conceal_summary(summary: Json) -> Json:
    return _conceal_flags(summary) | dict.fromkeys(_STATISTICS)


def _conceal_flags(item: Json) -> Json:
    return item | {"flags": sorted({"concealed", *item.get("flags", ())} - _SITE_FLAGS)}
