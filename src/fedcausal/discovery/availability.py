"""A search's inputs besides roster and settings: waiting records and skipped row-level tests.

Like the excluded sites, these are inputs that the graph states, so that a replay can repeat them. None
changes a record: a row-level test is decided from every stratum that holds its variables, or not at all.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from fedcausal.independence.inspection import Inspector
from fedcausal.independence.records import RECORD_DTYPE, Records
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.graph_document import GraphDocument, SiteRecords, TestKey
from fedcausal.protocol.roster import Roster, WaitingRecords
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.test_keys import list_keys
from fedcausal.protocol.tester import Method, TestBatch

# Called with row-level tests, most important first, and the answers that each needs.
SkipSelector = Callable[[Mapping[TestKey, Sequence[AnswerKey]]], Collection[TestKey]]


@dataclass(frozen=True)
class Availability:
    # By site name.
    waiting: Mapping[str, WaitingRecords] = field(default_factory=dict)
    select_skipped_tests: SkipSelector | None = None

    @classmethod
    def from_graph(cls, graph: GraphDocument) -> "Availability":
        skipped_tests = frozenset(graph.skipped_tests or ())
        waiting = {site.name: site.waiting for site in graph.site_records or ()}
        return cls(waiting, lambda _: skipped_tests)

    def list_site_records(self, roster: Roster) -> tuple[SiteRecords, ...]:
        return tuple(
            SiteRecords(site.name, site.noisy_record_count, self.waiting.get(site.name, WaitingRecords()))
            for site in roster.sites
        )


class SkippingDecider:
    """Decides tests, except the skipped ones, which get the record of an untestable test."""

    def __init__(self, inspector: Inspector, select_skipped_tests: SkipSelector | None) -> None:
        self._inspector, self._select_skipped_tests = inspector, select_skipped_tests
        self._is_skipped: dict[TestKey, bool] = {}

    @property
    def skipped_tests(self) -> tuple[TestKey, ...]:
        return tuple(key for key, is_skipped in self._is_skipped.items() if is_skipped)

    def decide_batch(self, batch: TestBatch) -> Records:
        if batch.method != Method.ROW_LEVEL or self._select_skipped_tests is None:
            return self._inspector.decide_batch(batch)
        keys, engine = (
            list_keys(batch, self._inspector.roster.dictionary.names),
            self._inspector.load_engine(),
        )
        if new := {
            key: engine.row_level.list_answer_keys(key) for key in keys if key not in self._is_skipped
        }:
            skipped = set(self._select_skipped_tests(new))
            self._is_skipped.update((key, key in skipped) for key in new)
        records, rows = (
            np.zeros(len(keys), RECORD_DTYPE),
            np.flatnonzero([not self._is_skipped[key] for key in keys]),
        )
        if len(rows):
            records[rows] = self._inspector.decide_batch(batch.select_rows(rows))
        return records


def describe_availability(
    settings: SearchSettings, sites: Sequence[SiteRecords], skipped_tests: Sequence[TestKey]
) -> list[str]:
    """Return notes for the graph."""
    notes, is_stored_only = [], settings.kind == "stored_only"
    if is_stored_only:
        notes.append("This search used stored answers only, and cost no privacy budget.")
    if skipped_tests:
        cause = "their answers are not stored" if is_stored_only else "a site's quota does not cover them"
        notes.append(
            f"Row-level tests that were skipped because {cause}: {len(skipped_tests)}. "
            "Their pairs rest on moment tests."
        )
    if waiting := [site.waiting for site in sites if site.waiting.reason]:
        counts = [item.noisy_record_count for item in waiting if item.noisy_record_count is not None]
        text = f"Sites with added records that do not count yet: {len(waiting)}."
        total = sum(site.noisy_record_count for site in sites)
        amounts = f" About {sum(counts):,} wait at {len(counts)} of them; the graph rests on about {total:,}."
        notes.append(text + amounts if counts else text)
    if names := [site.name for site in sites if site.waiting.has_waiting_refresh]:
        notes.append(
            f"A newer snapshot is waiting for privacy budget at {', '.join(map(repr, names))}, "
            "so the graph rests on the previous one."
        )
    return notes
