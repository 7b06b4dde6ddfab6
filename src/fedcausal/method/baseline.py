"""Derives a search's baseline from an earlier official graph. See journal/nightly-stability.md."""

from collections import defaultdict
from itertools import chain

from fedcausal.protocol.baseline import Baseline, Variables
from fedcausal.protocol.graph_document import GraphDocument, TestKey
from fedcausal.protocol.roster import Roster

# With this many times the records, a search chooses a new order.
_MAX_RECORD_GROWTH = 4


def select_baseline(roster: Roster, previous_roster: Roster, previous: GraphDocument) -> Baseline | None:
    """`previous` has the settings of the search. Until a site adds a cohort, there is no baseline."""
    if roster.version == previous_roster.version:
        return previous.baseline or None
    order_record_count = (
        previous.baseline.order_record_count if previous.baseline else _count_records(previous_roster)
    )
    if (
        not previous.search_state
        or previous.settings.algorithm == "iod"
        or not (previous.baseline or any(len(site.cohorts) > 1 for site in roster.sites))
        or roster.test_code_version != previous_roster.test_code_version
        or roster.dictionary != previous_roster.dictionary
        or _list_variables(roster) - _list_variables(previous_roster)
        or _has_lost_variable(roster, previous_roster)
        or _count_records(roster) > _MAX_RECORD_GROWTH * order_record_count
    ):
        return None
    get_index = roster.dictionary.get_index
    weakest_tests = (
        edge.weakest_test for edge in previous.edges if edge.weakest_test and not edge.adjusted_test
    )
    # A pair stays listed if replicates dispute its separation.
    disputed: list[TestKey] = [test.key for test in weakest_tests if test.verdict == "independent"]
    separators: dict[tuple[str, ...], list[int]] = defaultdict(list)
    for key in chain(previous.separated, disputed):
        if key.method == "moment":
            separators[key.given] += get_index(key.x), get_index(key.y)

    def list_ends(mark: str) -> Variables:
        ends = [(edge.source, edge.target) for edge in previous.edges if edge.target_mark == mark]
        ends += [(edge.target, edge.source) for edge in previous.edges if edge.source_mark == mark]
        return tuple(map(get_index, chain(*ends)))

    return Baseline(
        roster_version=previous.roster_version,
        order_record_count=order_record_count,
        state=previous.search_state,
        separators=tuple((tuple(map(get_index, given)), tuple(pairs)) for given, pairs in separators.items()),
        row_level_separations=tuple(
            get_index(name) for key in previous.separated if key.method != "moment" for name in (key.x, key.y)
        ),
        edges=tuple(get_index(name) for edge in previous.edges for name in (edge.source, edge.target)),
        arrows=list_ends("arrow"),
        tails=list_ends("tail"),
    )


def _count_records(roster: Roster) -> int:
    return sum(site.noisy_record_count for site in roster.sites)


def _has_lost_variable(roster: Roster, previous_roster: Roster) -> bool:
    """A site that withholds a variable no longer answers the baseline's row-level queries that have it."""
    previous = {site.name: set(site.variable_names) for site in previous_roster.sites}
    return any(previous.get(site.name, set()) - set(site.variable_names) for site in roster.sites)


def _list_variables(roster: Roster) -> set[str]:
    return {name for site in roster.sites for name in site.variable_names}
