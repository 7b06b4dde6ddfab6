"""The leader's run of unfinished fits. A new leader repeats the current round, which is free."""

import asyncio
import logging
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from fedcausal.api.site_messages import Requester
from fedcausal.coordinator.duties import DUTY_INTERVAL, log_failure
from fedcausal.coordinator.fits.replay import PaidQueries
from fedcausal.coordinator.retries import RetryLimitError, RetryPolicy
from fedcausal.coordinator.searches.collection import AnswerCollector
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.service import SiteService
from fedcausal.coordinator.state.commands.fits import UpdateFit
from fedcausal.coordinator.state.records import FitRecord
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.workers import messages
from fedcausal.effects.fit_messages import FitState
from fedcausal.effects.fit_records import Fit, FitResult, decode_fit, encode_fit
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import ExcludedSite

logger = logging.getLogger(__name__)

# Seconds. A cheap round waits only this long for a site that missed the previous one.
_ABSENT_SITE_TIMEOUT = 5.0
# Waiting cannot bring the answer of a site that has failed for one of these reasons.
_FINAL_REASONS = frozenset(
    [
        "revoked",
        "withdrawn",
        "snapshot_changed",
        "over_budget",
        "invalid_query",
        "invalid_answer",
        "too_few_records",
    ]
)
# A cause can quote the sites' messages, and must not make a command too large.
_MAX_CAUSE_LENGTH = 1000


class _AbsentSitesError(Exception):
    """The round lacks too many sites, and those may return."""


class _SiteError(Exception):
    """The round lacks too many sites, because they report errors of their own."""


def _check_quorum(failures: Sequence[ExcludedSite], max_count: int) -> None:
    """Raise unless the round can go without `failures`. InputError means that no retry can change that."""
    failures = sorted(failures, key=lambda item: item.name)
    final = [item for item in failures if item.reason in _FINAL_REASONS]
    failing = [item for item in failures if item in final or item.reason == "site_error"]
    for items, error_type in ((final, InputError), (failing, _SiteError)):
        if len(items) > max_count:
            names = join_some_names([item.name for item in items])
            cause = items[0].detail or items[0].reason
            raise error_type(f"over a fifth of the sites cannot answer: {names} ({items[0].name}: {cause})")
    if len(failures) > max_count:
        raise _AbsentSitesError(
            f"waiting for {join_some_names([i.name for i in failures if i not in final])}"
        )


def _check_paid_sites(failures: Sequence[ExcludedSite]) -> None:
    """A round of a lost fit waits for each site that paid for it. Without one, all later queries are new."""
    reasons = {*_FINAL_REASONS, "site_error"}
    if names := sorted({item.name for item in failures if item.reason not in reasons}):
        raise _AbsentSitesError(f"waiting for {join_some_names(names)}, to repeat paid answers")


class FitSupervisor:
    def __init__(self, services: Services, writer: Writer, site_service: SiteService) -> None:
        self._services, self._store, self._writer = services, services.store, writer
        self._site_service = site_service

    async def supervise_fits(self) -> None:
        """Keep exactly one run for each unfinished fit, and none while a rollback refuses its writes."""
        runs: dict[str, asyncio.Task[None]] = {}
        try:
            while True:
                state = self._store.state
                active_ids = {
                    key for key, fit in state.fits.items() if fit.is_active and not state.log.rollback
                }
                for fit_id in runs.keys() - active_ids:
                    runs.pop(fit_id).cancel()
                for fit_id in active_ids - runs.keys():
                    runs[fit_id] = asyncio.create_task(self._run_fit(fit_id))
                await self._store.changes.wait(DUTY_INTERVAL)
        finally:
            for run in runs.values():
                run.cancel()

    async def _run_fit(self, fit_id: str) -> None:
        retries = RetryPolicy()
        while (record := self._store.state.fits.get(fit_id)) and record.is_active:
            with log_failure("run_fit", fit_id=fit_id):
                await self._run_round(record, retries)
                continue
            await asyncio.sleep(DUTY_INTERVAL)

    async def _run_round(self, record: FitRecord, retries: RetryPolicy) -> None:
        """Commit the next round, the result, the cause of a failure, or what the fit waits for."""
        fit = decode_fit(await self._store.log.read_segment(record.digest))

        async def report_pause(detail: str) -> None:
            if detail != record.status.detail:
                await self._commit_fit(record, fit, detail)

        try:
            try:
                await self._commit_fit(record, await self._advance_fit(record, fit))
            except _AbsentSitesError as error:
                await report_pause(str(error))
                await asyncio.sleep(DUTY_INTERVAL)
            except (messages.WorkerCrashedError, _SiteError) as error:
                await retries.wait_for_retry(f"round {len(fit.rounds)}", error, record.digest, report_pause)
        except (InputError, RetryLimitError) as error:
            logger.warning("fit failed", extra={"fit_id": fit.plan.fit_id, "error": str(error)})
            refusal = (
                f"{str(error)[:_MAX_CAUSE_LENGTH]}; the same request continues the fit from its paid answers"
            )
            await self._commit_fit(record, replace(fit, result=FitResult(refusal=refusal)))

    async def _advance_fit(self, record: FitRecord, fit: Fit) -> Fit:
        keys = fit.rounds[-1].list_keys(fit.plan)
        requester = Requester("fit", fit.plan.fit_id, record.status.submitted_by)
        site_timeout = record.site_timeout or self._services.default_site_timeout
        ledgers = {site: await self._services.ledgers.list_charges(site) for site in fit.plan.site_names}
        paid = await asyncio.to_thread(PaidQueries, fit, ledgers)
        absent_sets = await asyncio.to_thread(paid.list_absent_sets)
        # A site that missed this round of a lost fit is not charged for it now, unless another site fails.
        skipped_sites = absent_sets[0] if absent_sets else set()
        asked_keys = [key for key in keys if key.site not in skipped_sites]
        failures = await self._collect_answers(fit, asked_keys, site_timeout, requester)
        if absent_sets:
            _check_paid_sites(failures)
        if failures and skipped_sites:
            skipped_keys, skipped_sites = [key for key in keys if key.site in skipped_sites], set()
            failures += await self._collect_answers(fit, skipped_keys, site_timeout, requester)

        async def compute_round(absent_sites: Collection[str]) -> Fit:
            indices = tuple(index for index, key in enumerate(keys) if key.site not in absent_sites)
            task = messages.AdvanceFit(record.roster_digest, record.digest, indices)
            return decode_fit(await self._services.run_fit_task(task))

        while True:
            _check_quorum(failures, fit.plan.max_absent_count)
            failed_sites = {item.name for item in failures} | skipped_sites
            try:
                for absent_sites in filter(failed_sites.issubset, absent_sets):
                    advanced = await compute_round(absent_sites)
                    if not advanced.result and await asyncio.to_thread(paid.has_round, advanced.rounds[-1]):
                        return advanced
                return await compute_round(failed_sites)
            except messages.InvalidAnswerError as error:
                logger.warning("a fit's answer is invalid", extra={"site": error.site, "error": str(error)})
                failures.append(ExcludedSite(error.site, "invalid_answer", str(error)))

    async def _collect_answers(
        self, fit: Fit, keys: Sequence[AnswerKey], timeout: float | None, requester: Requester
    ) -> list[ExcludedSite]:
        expected_sites = set(fit.plan.site_names)
        if len(fit.rounds) > 1 and not fit.rounds[-1].is_last:
            expected_sites = {key.site for key in fit.rounds[-2].list_answered_keys(fit.plan)}
        absent_site_timeout = min(timeout or _ABSENT_SITE_TIMEOUT, _ABSENT_SITE_TIMEOUT)
        collectors = {
            is_expected: AnswerCollector(self._store, self._site_service, site_timeout, requester)
            for is_expected, site_timeout in ((True, timeout), (False, absent_site_timeout))
        }
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [
                    group.create_task(
                        collector.collect_answers(
                            [key for key in keys if (key.site in expected_sites) == flag]
                        )
                    )
                    for flag, collector in collectors.items()
                ]
            return [failure for task in tasks for failure in task.result()]
        finally:
            for collector in collectors.values():
                collector.release_demands()

    async def _commit_fit(self, record: FitRecord, fit: Fit, pause_detail: str = "") -> None:
        content = encode_fit(fit)
        digest, detail = compute_digest(content), fit.result.refusal if fit.result else pause_detail
        state: FitState = "waiting" if pause_detail else "running"
        if fit.result:
            state = "failed" if fit.has_failed else "finished"
        status = replace(record.status, state=state, round_count=len(fit.rounds), detail=detail)
        ended_rounds = [item for item in fit.rounds if item.answered_indices is not None]
        spent_share = fit.plan.share * sum(item.share for item in ended_rounds)
        await self._writer.commit(UpdateFit(record.digest, digest, status, spent_share), content, digest)
