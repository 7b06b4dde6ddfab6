"""Which of a cohort's stored answers belong to one graph's bundle."""

import math
from collections.abc import Collection, Iterable, Iterator

from fedcausal.independence.segments import decode_segment
from fedcausal.protocol.answers import AnswerKey, SignedAnswer
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.plans import collect_cohorts
from fedcausal.protocol.queries import SUMMARY_QUERIES, Query, compute_query_id
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.protocol.test_keys import list_keys
from fedcausal.protocol.tester import Method

# Earlier versions derived other queries from a key. Their cohorts are retired, and gain no answer.
_FIRST_SELECTED_TEST_CODE_VERSION = 3
# The limits of a table in test code versions 3 to 7.
_MAX_TABLE_VARIABLE_COUNT, _MAX_TABLE_CELL_COUNT = 8, 4096


def select_answers(
    answers: Iterable[SignedAnswer],
    roster: Roster,
    test_segments: Iterable[bytes | memoryview],
    fit_keys: Collection[AnswerKey] = (),
) -> Iterator[SignedAnswer]:
    """Yield the earliest answer to each query that the graph, its plan or one of its fits rests on."""
    if roster.test_code_version < _FIRST_SELECTED_TEST_CODE_VERSION:
        yield from answers
        return
    cohorts, seen_keys = collect_cohorts(roster), set[AnswerKey]()
    shared_ids = {*SUMMARY_QUERIES, *(() if roster.plan else _list_row_level_ids(roster, test_segments))}
    query_ids: dict[Query, str] = {}
    for answer in answers:
        key = answer.key
        if key.query not in query_ids:
            query_ids[key.query] = compute_query_id(key.query)
        own_ids = cohorts[key.site, key.cohort_id][0].query_ids
        is_used = query_ids[key.query] in shared_ids or query_ids[key.query] in own_ids or key in fit_keys
        if is_used and key not in seen_keys:
            seen_keys.add(key)
            yield answer


def _list_row_level_ids(roster: Roster, test_segments: Iterable[bytes | memoryview]) -> set[str]:
    return {
        compute_query_id(_build_row_level_query(roster.dictionary, key))
        for batch, _ in map(decode_segment, test_segments)
        if batch.method == Method.ROW_LEVEL
        for key in list_keys(batch, roster.dictionary.names)
    }


def _build_row_level_query(dictionary: Dictionary, key: TestKey) -> RowLevelQuery:
    """Return the table of all the key's variables, whatever their roles, or else the test's own query."""
    x, y, *others = names = sorted({key.x, key.y, *key.given, *key.restriction})
    cell_count = math.prod(len(dictionary.get_variable(name).levels) for name in names)
    is_table = 0 < cell_count <= _MAX_TABLE_CELL_COUNT and len(names) <= _MAX_TABLE_VARIABLE_COUNT
    return RowLevelQuery(x, y, tuple(others)) if is_table else RowLevelQuery(key.x, key.y, key.given)
