"""Which of a cohort's stored answers belong to one graph's bundle."""

from collections.abc import Iterable, Iterator

from fedcausal.independence.row_level.engine import create_query
from fedcausal.independence.segments import decode_segment
from fedcausal.protocol.answers import AnswerKey, SignedAnswer
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery, Query
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.test_keys import list_keys
from fedcausal.protocol.tester import Method

# Earlier versions derived other queries from a key. Their cohorts are retired, and gain no answer.
_FIRST_SELECTED_TEST_CODE_VERSION = 3


def select_answers(
    answers: Iterable[SignedAnswer], roster: Roster, test_segments: Iterable[bytes | memoryview]
) -> Iterator[SignedAnswer]:
    """Yield the earliest answer to each query that the tests rest on. Later searches add other answers."""
    if roster.test_code_version < _FIRST_SELECTED_TEST_CODE_VERSION:
        yield from answers
        return
    queries: set[Query] = {CountQuery(), MarginalQuery(), MomentQuery()}
    for batch, _ in map(decode_segment, test_segments):
        if batch.method == Method.ROW_LEVEL:
            keys = list_keys(batch, roster.dictionary.names)
            queries.update(create_query(roster.dictionary, key) for key in keys)
    seen_keys: set[AnswerKey] = set()
    for answer in answers:
        if answer.key.query in queries and answer.key not in seen_keys:
            seen_keys.add(answer.key)
            yield answer
