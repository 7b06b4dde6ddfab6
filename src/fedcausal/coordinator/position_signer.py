"""Signs the response headers that make sites and clients witnesses of the log."""

from collections.abc import Container
from functools import lru_cache, partial

from fedcausal.coordinator.state.log_history import build_position, contains_position, count_entries
from fedcausal.coordinator.state.records import State
from fedcausal.protocol.log_position import LogPosition, SearchReceipt
from fedcausal.protocol.study_names import DEFAULT_STUDY, split_search_id
from fedcausal.transport.credentials import KeyPair
from fedcausal.transport.statements import sign_statement
from fedcausal.transport.witness import POSITION_HEADER, SEARCHES_HEADER


class PositionSigner:
    def __init__(self, replica: KeyPair) -> None:
        # Most witnesses receive the same statements, so each is signed once.
        self._sign_statement = lru_cache(maxsize=16)(partial(sign_statement, replica))
        # A position hashes every identity, so it is built once for each log entry.
        self._position_key: object = None
        self._signed_position = ""

    def build_headers(
        self, state: State, presented: LogPosition | None, study_names: Container[str] = (DEFAULT_STUDY,)
    ) -> dict[str, str]:
        """Return what a witness lacks that holds `presented`, and that belongs to `study_names`.

        A witness receives only positions that extend its own, so it never overwrites the proof of a loss.
        """
        history = state.log
        if history.rollback or (
            presented
            and (presented.index == count_entries(history) or not contains_position(history, presented))
        ):
            return {}
        if (key := (history.generation, history.head_digest, state.clock)) != self._position_key:
            self._position_key, self._signed_position = key, self._sign_statement(build_position(state))
        headers = {POSITION_HEADER: self._signed_position}
        known_index = presented.index if presented else 0
        new_events = (event for event in history.recent_events if event.index > known_index)
        if events := tuple(
            event for event in new_events if split_search_id(event.search_id)[0] in study_names
        ):
            headers[SEARCHES_HEADER] = self._sign_statement(SearchReceipt(events))
        return headers
