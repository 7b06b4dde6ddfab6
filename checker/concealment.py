"""After a restore, reads conceal the statistics of each pair that an unconfirmed site holds.

These functions tell such a read from one that differs in any other way from the complete read.
"""

from collections.abc import Callable

from checker.wire import Json

# Whether an unconfirmed site holds both variables.
PairPredicate = Callable[[str, str], bool]

_STATISTICS = ("effect", "effect_lower", "effect_upper", "log_p", "record_count", "heterogeneity")
_SITE_FLAGS = {"heterogeneous", "site_specific"}


def has_concealed_flag(item: Json) -> bool:
    return "concealed" in item.get("flags", ())


def is_concealed_test(test: Json, complete: Json, may_conceal: PairPredicate) -> bool:
    key, expected = complete["summary"]["key"], _conceal_summary(complete["summary"])
    return test == complete | {"summary": expected, "record": ""} and may_conceal(key["x"], key["y"])


def is_concealed_graph(graph: Json, complete: Json, may_conceal: PairPredicate) -> bool:
    def are_equivalent(actual: object, expected: object) -> bool:
        if actual == expected:
            return True
        if isinstance(actual, list) and isinstance(expected, list):
            return len(actual) == len(expected) and all(map(are_equivalent, actual, expected))
        return isinstance(expected, dict) and actual == _conceal_finding(expected, may_conceal)

    names = ("edges", "separated", "consistent_graphs")
    return graph.keys() == complete.keys() and all(
        are_equivalent(value, complete[name]) if name in names else value == complete[name]
        for name, value in graph.items()
    )


def _conceal_finding(finding: Json, may_conceal: PairPredicate) -> Json:
    if "source" not in finding:
        concealed = {name: value for name, value in finding.items() if name != "site_specific"}
        return concealed | {"effect_upper": 1.0} if may_conceal(finding["x"], finding["y"]) else finding
    if not may_conceal(finding["source"], finding["target"]):
        return finding
    test = finding.get("weakest_test")
    return _conceal_flags(finding) | ({"weakest_test": _conceal_summary(test)} if test else {})


def _conceal_summary(summary: Json) -> Json:
    return _conceal_flags(summary) | dict.fromkeys(_STATISTICS)


def _conceal_flags(item: Json) -> Json:
    return item | {"flags": sorted({"concealed", *item.get("flags", ())} - _SITE_FLAGS)}
