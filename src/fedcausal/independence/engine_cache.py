"""Lets the rounds of a plan, and the searches that follow it, share the work on their summaries."""

from collections.abc import Collection

from msgspec.structs import replace

from fedcausal.independence.engine import TestEngine
from fedcausal.independence.stratum_loading import StratumCache
from fedcausal.protocol.plans import StoredInputs
from fedcausal.protocol.roster import Roster


def compute_engine_key(roster: Roster) -> object:
    """Rosters with equal keys have the same summaries, whatever their plans."""
    cohorts = [(site.name, [replace(item, query_ids=()) for item in site.cohorts]) for site in roster.sites]
    return roster.test_code_version, roster.dictionary, cohorts


class EngineCache:
    """Keeps the latest engine. All sources of one cache must give the same answer to the same key."""

    def __init__(self) -> None:
        self._latest: TestEngine | None = None
        self._key: object = None
        self._strata = StratumCache()

    def load_strata(self, roster: Roster, source: StoredInputs, process_count: int) -> None:
        """Convert the cohorts of `roster`, for the engine of a later roster that has further ones."""
        if compute_engine_key(roster) != (self._latest and compute_engine_key(self._latest.roster)):
            self._latest = None
            self._strata.load_strata(roster, source, process_count)

    def load_engine(
        self,
        roster: Roster,
        source: StoredInputs,
        thread_count: int | None = None,
        irregular_names: Collection[str] | None = None,
    ) -> TestEngine:
        """Return the equivalent of a new `TestEngine`."""
        key = compute_engine_key(roster), thread_count, irregular_names
        if self._latest and key == self._key:
            engine = self._latest.replace_plan(roster, source)
        else:
            # Two engines need not fit in memory.
            self._latest = None
            engine = TestEngine(
                roster,
                source,
                thread_count=thread_count,
                irregular_names=irregular_names,
                stratum_cache=self._strata,
            )
        self._latest, self._key = engine, key
        return engine
