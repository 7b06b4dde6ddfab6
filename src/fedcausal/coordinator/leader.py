"""Everything that a replica does only while it leads. It is discarded when the term ends."""

import asyncio
import logging

from fedcausal.coordinator.duties import DUTY_INTERVAL, log_failure, repeat_duty
from fedcausal.coordinator.explanations import ExplanationWriter
from fedcausal.coordinator.fits.run import FitSupervisor
from fedcausal.coordinator.maintenance import Maintenance
from fedcausal.coordinator.notifications.notifier import Notifier
from fedcausal.coordinator.searches.catch_up import CatchUp
from fedcausal.coordinator.searches.planning import Planner
from fedcausal.coordinator.searches.run import SearchRun
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.sites.storage_quota import StorageQuota
from fedcausal.coordinator.state.commands.administration import Seal
from fedcausal.coordinator.state.commands.base import ConflictError
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.upgrade import UPGRADE_PENDING, ClusterUpgrade
from fedcausal.protocol.errors import UnavailableError

logger = logging.getLogger(__name__)

# Searches that hold a worker at once. Exploratory searches cannot delay official ones.
_COMPUTE_SLOT_COUNTS = {"official": 2, "exploratory": 4}


class Leader:
    def __init__(
        self,
        services: Services,
        term: int,
        quota: StorageQuota,
        cluster_id: str,
        default_leader: "Leader | None" = None,
    ) -> None:
        """A further study shares the compute slots of `default_leader`, which has the cluster's duties."""
        self._quota, self._cluster_id = quota, cluster_id
        self._study_leaders: dict[str, Leader] = {}
        self.writer = Writer(services.store, term)
        self.upgrade = ClusterUpgrade(self.writer)
        self.site_service = SiteService(self.writer, services.ledgers, services.answer_index, quota)
        self._services = services
        self._planner = Planner(services, self.writer, self.site_service)
        slots = {kind: asyncio.Semaphore(count) for kind, count in _COMPUTE_SLOT_COUNTS.items()}
        self._compute_slots: dict[str, asyncio.Semaphore] = (
            default_leader._compute_slots if default_leader else slots
        )
        self._runs: dict[str, asyncio.Task[None]] = {}
        self._is_stopping = False
        maintenance = self.maintenance = Maintenance(services, self.writer, self.site_service)
        self.notifier = Notifier(self.writer, cluster_id)
        self.explanation_writer = ExplanationWriter(services, self.writer)
        cluster_duties = (
            maintenance.seal_segments,
            self.upgrade.upgrade_format,
            self.notifier.queue_notifications,
            self.notifier.deliver_notifications,
        )
        duties = (
            *(() if default_leader else cluster_duties),
            maintenance.record_presence,
            maintenance.submit_due_searches,
            maintenance.compact_state,
            self.site_service.clock.tick_continuously,
            self.site_service.discard_idle_uploads,
            self._supervise_searches,
            CatchUp(services, self.site_service, self._planner).request_missed_answers,
            self.explanation_writer.explain_published_graphs,
            FitSupervisor(services, self.writer, self.site_service).supervise_fits,
        )
        self._tasks = [asyncio.create_task(repeat_duty(duty)) for duty in duties]

    def select_study(self, services: Services) -> "Leader":
        """Return the leader of the study of `services`, and start it if this term has none yet."""
        if (name := services.store.study_name) == self.writer.store.study_name:
            return self
        if name not in self._study_leaders:
            self._study_leaders[name] = Leader(
                services, self.writer.term, self._quota, self._cluster_id, self
            )
        return self._study_leaders[name]

    def stop(self) -> None:
        for leader in self._study_leaders.values():
            leader.stop()
        self.site_service.stop()
        self.explanation_writer.stop()
        for task in (*self._tasks, *self._runs.values()):
            task.cancel()

    async def prepare_stop(self) -> None:
        """Publish no further graph, and explain the published ones, because the next release cannot.

        Return early if the term ends.
        """
        leaders = (self, *self._study_leaders.values())
        tasks = [asyncio.create_task(leader._explain_last_graphs()) for leader in leaders]
        self._tasks += tasks
        await asyncio.wait(tasks)

    async def _explain_last_graphs(self) -> None:
        self._is_stopping, runs = True, list(self._runs.values())
        with log_failure("explain_last_graphs"):
            for run in runs:
                run.cancel()
            if runs:
                # An empty command, which is applied after any publication that a run has proposed.
                await self.writer.commit(Seal((), ()))
            await self.explanation_writer.explain_remaining_graphs()

    async def _supervise_searches(self) -> None:
        """Keep exactly one run for each unfinished search, and none while a rollback refuses its writes."""
        store = self._services.store
        while not self._is_stopping:
            searches = () if store.state.log.rollback else store.state.iterate_active_searches()
            active = {search.status.search_id: search.status for search in searches}
            for search_id, run in list(self._runs.items()):
                if search_id not in active or run.done():
                    self._runs.pop(search_id).cancel()
            for search_id, status in active.items():
                if search_id not in self._runs:
                    self._runs[search_id] = asyncio.create_task(
                        self._run_search(search_id, status.settings.kind)
                    )
            await store.changes.wait(DUTY_INTERVAL)

    async def _run_search(self, search_id: str, kind: str) -> None:
        try:
            run = SearchRun(self._services, self.writer, self.site_service, self._planner, search_id)
            while not self._services.store.state.is_upgraded:
                await run.pause_search(self.upgrade.describe_wait())
                await asyncio.sleep(DUTY_INTERVAL)
            status = self._services.store.state.get_search(search_id).status
            if status.pause_reason.startswith(UPGRADE_PENDING):
                await run.pause_search("the replicas are upgraded; waiting for the sites' answers")
            await run.run_search(self._compute_slots["official" if kind == "official" else "exploratory"])
        except (UnavailableError, ConflictError):
            await asyncio.sleep(DUTY_INTERVAL)
        except Exception:
            logger.exception("search run will be restarted", extra={"search_id": search_id})
            await asyncio.sleep(DUTY_INTERVAL)
