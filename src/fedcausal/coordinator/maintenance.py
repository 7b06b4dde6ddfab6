"""The leader's background duties: sealing, site presence, schedules and retention."""

import asyncio
import logging
import time
from itertools import islice

from fedcausal.coordinator.duties import log_failure
from fedcausal.coordinator.searches.signatures import complete_signatures
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.dispatch import OFFLINE_TIMEOUT
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.state.commands.administration import ExpireUnusedData, Seal
from fedcausal.coordinator.state.commands.searches import RewindSchedule, SubmitScheduledSearch
from fedcausal.coordinator.state.commands.sites import RecordPresence
from fedcausal.coordinator.state.records import ScheduleState
from fedcausal.coordinator.state.schedules import choose_search_id, find_last_occurrence
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.storage import packing
from fedcausal.protocol.study_names import DEFAULT_STUDY

logger = logging.getLogger(__name__)

# How long data that no search rests on is kept, in seconds.
RETENTION = 30 * 86400.0
EXPIRY_INTERVAL = 3600.0
# Seconds from an election to the first expiry.
EXPIRY_DELAY = 60.0
# Keeps a Seal command under the payload limit.
_MAX_SEALED_SEGMENT_COUNT = 10_000
# A published search is sealed at once, and other segments at this interval.
_SEAL_INTERVAL = 60.0
_SEAL_TIMEOUT = 600.0
SEAL_CHECK_INTERVAL = 10.0
# A schedule that is further ahead of the leader's clock was advanced by a wrong clock.
_MAX_CLOCK_SKEW = 3600.0


class Maintenance:
    """Each duty does nothing unless there is work, so it can be called every second."""

    def __init__(self, services: Services, writer: Writer, site_service: SiteService) -> None:
        self._services, self._writer, self._store = services, writer, services.store
        self._site_service = site_service
        self._started_at = self._sealed_at = self._expired_at = time.monotonic()
        self._next_expiry_at = self._started_at + EXPIRY_DELAY
        self._checked_offers: dict[tuple[str, str], str] = {}

    async def seal_segments(self) -> None:
        state = self._store.state
        segments = tuple(islice(state.unsealed_segments, _MAX_SEALED_SEGMENT_COUNT))
        is_complete = len(segments) == len(state.unsealed_segments)
        search_ids = tuple(state.unsealed_searches) if is_complete else ()
        is_due = search_ids or not is_complete or time.monotonic() - self._sealed_at > _SEAL_INTERVAL
        if (segments or search_ids) and is_due and not self._store.log.get_status().unreachable_members:
            live = state.collect_live_segments().intersection(segments)
            if await self._copy_live_segments(live):
                await self._writer.commit(Seal(segments, search_ids))
                self._sealed_at = time.monotonic()

    async def _copy_live_segments(self, digests: set[str]) -> bool:
        """Return False if one of them is no longer live, since every replica may then delete it."""
        copying = asyncio.create_task(self._store.log.ensure_on_all_replicas(digests, _SEAL_TIMEOUT))
        try:
            while not (await asyncio.wait([copying], timeout=SEAL_CHECK_INTERVAL))[0]:
                if not digests <= self._store.state.collect_live_segments():
                    return False
            copying.result()
            return True
        finally:
            copying.cancel()

    async def record_presence(self) -> None:
        now = self._site_service.clock.get_time()
        # Sites need a moment to find a new leader.
        may_be_offline = now - self._started_at > 2 * OFFLINE_TIMEOUT
        changes = {
            name: is_online
            for name, site in self._store.state.sites.items()
            if (is_online := self._site_service.queues[name].is_connected(now)) != site.is_online
            and (is_online or may_be_offline)
        }
        if changes:
            await self._writer.commit(RecordPresence(changes))
            logger.info("site presence changed", extra={"is_online": changes})

    async def submit_due_searches(self) -> None:
        """A search whose time passed during an outage is submitted late, once."""
        for name, entry in list(self._store.state.schedules.items()):
            with log_failure("submit_due_searches", schedule=name):
                await self._submit_due_search(name, entry)

    async def _submit_due_search(self, name: str, entry: ScheduleState) -> None:
        now = time.time()
        due = find_last_occurrence(entry.schedule.utc_time, now)
        if entry.handled_until > now + _MAX_CLOCK_SKEW:
            await self._writer.commit(RewindSchedule(name))
            logger.warning("schedule was ahead of the clock, and is rewound", extra={"schedule": name})
        elif due.timestamp() > entry.handled_until:
            search_id = choose_search_id(self._store.state, name, due)
            await self._writer.commit(SubmitScheduledSearch(name, search_id, due.timestamp()))

    async def compact_state(self) -> None:
        with log_failure("complete_signatures"):
            await complete_signatures(self._writer, self._checked_offers)
        # The studies of a site share its ledger.
        for name in list(self._store.state.sites) if self._store.study_name == DEFAULT_STUDY else ():
            with log_failure("merge_segments", site=name):
                await self._services.ledgers.merge_segments(self._writer, name)
        now = time.monotonic()
        if now > self._next_expiry_at and self._store.state.is_upgraded:
            elapsed, self._expired_at = now - self._expired_at, now
            await self._writer.commit(ExpireUnusedData(RETENTION, elapsed))
            self._next_expiry_at = now + EXPIRY_INTERVAL
            await self.pack_cold_segments()

    async def pack_cold_segments(self) -> None:
        """A segment that no replica can supply is reported as missing, and holds up no other."""
        for roster_version in packing.list_cold_rosters(self._store.state):
            with log_failure("pack_tests", roster_version=roster_version):
                await packing.pack_tests(self._writer, roster_version)
        for name in list(self._store.state.sites):
            for cohort_id in packing.list_cold_cohorts(self._store.state, name):
                with log_failure("pack_answers", site=name):
                    await packing.pack_answers(self._writer, name, cohort_id)
