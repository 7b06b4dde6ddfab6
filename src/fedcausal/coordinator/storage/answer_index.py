"""Finds the segments that hold a cohort's answers."""

from collections.abc import Iterable

from fedcausal.coordinator.state.commands.sites import get_cohort
from fedcausal.coordinator.state.store import Store
from fedcausal.coordinator.storage.answer_segments import decode_query_ids
from fedcausal.coordinator.storage.cache import AsyncCache


class AnswerIndex:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._query_ids: AsyncCache[str, frozenset[str]] = AsyncCache(2_000_000, get_size=len)

    def add_segment(self, digest: str, query_ids: Iterable[str]) -> None:
        """Save reading back a segment that this replica has just written."""
        self._query_ids.put_value(digest, frozenset(query_ids))

    async def find_answers(
        self, site: str, cohort_id: str, query_ids: Iterable[str]
    ) -> tuple[list[str], set[str]]:
        """Return the segments with the queries' earliest answers, in log order, and the unanswered ids.

        The result reflects the state at the time of return.
        """
        query_ids = set(query_ids)
        while True:
            digests, missing = [], set(query_ids)
            # The list grows in place. Packing and a snapshot replace it.
            segments = self._get_segments(site, cohort_id)
            for digest in segments:
                if not missing:
                    break
                if found := missing & await self._get_query_ids(digest):
                    digests.append(digest)
                    missing -= found
            if segments is self._get_segments(site, cohort_id):
                return digests, missing

    async def list_query_ids(self, site: str, cohort_id: str) -> set[str]:
        """Return the ids of the cohort's stored answers."""
        digests = list(self._get_segments(site, cohort_id))
        return set().union(*[await self._get_query_ids(digest) for digest in digests])

    def _get_segments(self, site: str, cohort_id: str) -> list[str]:
        return get_cohort(self._store.state.sites[site], cohort_id).answer_segments

    async def _get_query_ids(self, digest: str) -> frozenset[str]:
        async def load() -> frozenset[str]:
            return frozenset(decode_query_ids(await self._store.log.read_segment(digest)))

        return await self._query_ids.get_value(digest, load)
