"""Reads the committed query plans, and derives and commits their next round."""

import asyncio
from collections.abc import Iterable, Sequence

import msgspec

from fedcausal.coordinator.search_admission import estimate_search_bytes
from fedcausal.coordinator.searches.signatures import record_signatures
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.dispatch import EncodedQueries
from fedcausal.coordinator.sites.exclusions import check_consent
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.state.commands.plans import CommitPlans
from fedcausal.coordinator.state.records import PlanInputs, PlanState, State
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.storage.cache import AsyncCache
from fedcausal.coordinator.storage.segment_packs import encode_pack
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.plans import decode_round_content, extend_plan, select_answered_plans
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.protocol.roster import Plan, PlanRound, Roster, RosterSite
from fedcausal.protocol.settings import SearchSettings

_ENCODED_SUMMARIES = {key: msgspec.Raw(msgspec.msgpack.encode(item)) for key, item in SUMMARY_QUERIES.items()}


class _EncodedContent(msgspec.Struct):
    """A `RoundContent`, whose query the leader forwards without decoding."""

    query: msgspec.Raw


class Planner:
    """All searches of one term share it, so that each round is derived once."""

    def __init__(self, services: Services, writer: Writer, site_service: SiteService) -> None:
        self._services, self._store = services, services.store
        self._writer, self._site_service = writer, site_service
        self._lock = asyncio.Lock()
        self._queries: AsyncCache[str, msgspec.Raw] = AsyncCache(capacity=64 << 20, get_size=len)

    async def encode_queries(self, query_ids: Iterable[str], plans: Sequence[Plan]) -> EncodedQueries:
        """Each id is that of a summary, or of a round of `plans`."""
        rounds = {item.query_id: item for plan in plans for item in plan.iterate_rounds()}
        return {key: _ENCODED_SUMMARIES.get(key) or await self._read_query(rounds[key]) for key in query_ids}

    async def derive_round(self, sources: Roster, expected_digest: str, population_name: str) -> None:
        """Commit the next round of `sources.plan`, unless another search has changed the plans."""
        async with self._lock:
            if self._store.state.get_plan_holder(population_name).plans.digest != expected_digest:
                return
            # This replica may have started the derivation as a follower.
            content = await (
                self._services.derivations.pop(sources.version, None) or self._run_derivation(sources)
            )
            plan = await asyncio.to_thread(lambda: extend_plan(sources, decode_round_content(content)))
            earlier_plans = [
                item for item in await self._store.read_plans(expected_digest) if item != sources.plan
            ]
            plans = [*select_answered_plans(await self._list_charged_ids(), plan, earlier_plans), plan]
            document = await asyncio.to_thread(lambda: encode_pack([encode_canonical(plans)]))
            # A source can leave before it is in any roster, and bundles need its signature.
            await record_signatures(self._writer, sources, self._services.proposed_bundle_key)
            names = tuple(site.name for site in sources.sites)
            async with self._site_service.lock_offers(names):
                await check_consent(self._store, sources)
                rounds = [item for kept in plans for item in kept.iterate_rounds()]
                state = PlanState(compute_digest(document), describe_plan_inputs(self._store.state, rounds))
                command = CommitPlans(state, expected_digest, names, population_name)
                await self._writer.commit_segments(command, [document, content])

    async def _run_derivation(self, sources: Roster) -> bytes:
        """It loads the engine of a search. Official graphs rest on every plan, so it has their priority."""
        services, byte_count = self._services, estimate_search_bytes(sources, SearchSettings())
        async with services.search_admission.reserve_memory(byte_count, is_official=True):
            return await services.compute_pool.run_task(
                messages.DeriveRound(sources), services.handle_read_call
            )

    async def _list_charged_ids(self) -> set[str]:
        """Return the queries that were answered by a cohort which can be in a later roster.

        A site that has left can return with the same cohorts.
        """
        query_ids: set[str] = set()
        for name, site in list(self._store.state.sites.items()):
            if site.cohorts:
                cohort_ids = set((site.offer and site.offer.cohort_ids) or site.cohorts)
                charged_ids = await self._services.ledgers.find_round_charges(name)
                query_ids.update(
                    key for (cohort_id, _), key in charged_ids.items() if cohort_id in cohort_ids
                )
        return query_ids

    async def _read_query(self, plan_round: PlanRound) -> msgspec.Raw:
        async def load_query() -> msgspec.Raw:
            content = await self._store.log.read_segment(plan_round.content_digest)
            return msgspec.msgpack.decode(content, type=_EncodedContent).query.copy()

        return await self._queries.get_value(plan_round.content_digest, load_query)


def describe_plan_inputs(state: State, rounds: Iterable[PlanRound]) -> PlanInputs:
    rounds = list(rounds)
    return PlanInputs(
        tuple(dict.fromkeys(item.content_digest for item in rounds)),
        find_cohort_ranges(state, (site for item in rounds for site in item.sources)),
    )


def find_cohort_ranges(state: State, sites: Iterable[RosterSite]) -> dict[str, tuple[int, int]]:
    """Return the first and last number among each site's cohorts."""
    numbers: dict[str, list[int]] = {}
    for site in sites:
        cohorts = state.sites[site.name].cohorts
        numbers.setdefault(site.name, []).extend(cohorts[cohort.cohort_id].number for cohort in site.cohorts)
    return {name: (min(items), max(items)) for name, items in numbers.items()}
