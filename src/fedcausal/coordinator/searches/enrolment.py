"""Requests what the sites owe, and sorts every invited site into ready, pending or excluded."""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

from fedcausal.api.site_messages import Offer, OfferedExport
from fedcausal.coordinator.searches.collection import AnswerCollector, DemandKey, Readiness
from fedcausal.coordinator.searches.planning import Planner
from fedcausal.coordinator.searches.steps import SiteView, Step, decide_step
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.sites.dispatch import MAX_RENEWAL_COUNT
from fedcausal.coordinator.sites.exclusions import (
    find_departure,
    find_offer_exclusion,
    find_population_exclusion,
    find_recovery_exclusion,
)
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.roster import ExcludedSite, Plan, Roster, WaitingRecords
from fedcausal.runtime.calendar_clock import get_today


@dataclass(frozen=True)
class Assessment:
    # Of the ready sites. Its plan can be incomplete.
    roster: Roster
    pending: list[str]
    excluded: list[ExcludedSite]
    # By ready site.
    waiting: dict[str, WaitingRecords]
    # Of the committed plans that the assessment rests on.
    plans_digest: str = ""


class Enrolment:
    """Each site moves on to its next batch as soon as it has answered, whatever the other sites do."""

    def __init__(
        self, services: Services, collector: AnswerCollector, planner: Planner, population_name: str = ""
    ) -> None:
        self.population_name = population_name
        self._services, self._store = services, services.store
        self._collector, self._planner = collector, planner
        self._waiting_since: dict[str, float] = {}
        # By site: since when it has owed answers.
        self._pending_since: dict[str, float] = {}
        # By site: when it first owed answers for each list of cohorts, since no site was pending.
        self._offered_at: dict[str, dict[tuple[str, ...], float]] = {}
        # By dictionary: the sites that had failed at its last assessment.
        self._failed_names: dict[Dictionary, set[str]] = defaultdict(set)
        # By site: its exclusion. That holds while it offers one of the cohort ids, or always without any.
        self._barred: dict[str, tuple[ExcludedSite, str | None]] = {}
        # The requests of the assessments since `finish_check`.
        self._demands: set[tuple[str, DemandKey]] = set()

    def bar_site(self, exclusion: ExcludedSite, cohort_id: str | None = None) -> None:
        """Exclude a site although it owes nothing: for this search, or while it would use `cohort_id`."""
        self._barred[exclusion.name] = exclusion, cohort_id

    def find_bar(self, name: str, cohort_ids: Sequence[str]) -> ExcludedSite | None:
        exclusion, cohort_id = self._barred.get(name, (None, None))
        return exclusion if cohort_id is None or cohort_id in cohort_ids else None

    def finish_check(self, is_pending: bool) -> None:
        """Withdraw the requests that no assessment has repeated since the last call."""
        self._collector.release_demands(self._demands)
        owing_names = {name for name, _ in self._demands}
        self._pending_since = {name: at for name, at in self._pending_since.items() if name in owing_names}
        self._demands = set()
        if not is_pending:
            self._offered_at.clear()

    def reset_timeouts(self) -> None:
        """No site is assessed while a roster is searched, so that time must not count against one."""
        self._pending_since.clear()

    async def assess_sites(
        self,
        dictionary: Dictionary,
        asked_names: Collection[str] | None = None,
        has_too_few_sites: Callable[[Sequence[ExcludedSite]], bool] = lambda _: False,
    ) -> Assessment:
        """With `asked_names`, no other site gets a request. None does if the sites that offer nothing
        usable under `dictionary` satisfy `has_too_few_sites`, because the rest would choose a plan for all.
        """
        plans_digest = self._store.state.get_plan_holder(self.population_name).plans.digest
        names = sorted(self._store.state.sites)
        plans = await self._store.read_plans(plans_digest)
        outcomes = {name: await self._view_site(name) for name in names}
        views = {name: item for name, item in outcomes.items() if isinstance(item, SiteView)}
        assumed_failed = self._failed_names[dictionary]
        step = decide_step(plans, dictionary, views, get_today(), assumed_failed)
        unusable = [item for item in (outcomes | step.exclusions).values() if isinstance(item, ExcludedSite)]
        if has_too_few_sites(unusable):
            asked_names = ()
        assessed = {
            name: await self._assess_site(name, step, plans)
            if asked_names is None or name in asked_names
            else Readiness.READY
            for name in step.exports
        }
        failed = {name for name, outcome in assessed.items() if isinstance(outcome, ExcludedSite)}
        self._failed_names[dictionary] = failed
        # A failure or a return can change the plan, so the next assessment decides.
        assessed |= dict.fromkeys(failed ^ (assumed_failed & assessed.keys()), Readiness.PENDING)
        results = {**outcomes, **step.exclusions, **assessed}
        return Assessment(
            step.roster,
            pending=[name for name in names if results[name] is Readiness.PENDING],
            excluded=[item for item in results.values() if isinstance(item, ExcludedSite)],
            waiting={
                site.name: describe_records(views[site.name].offer, step.exports[site.name])
                for site in step.roster.sites
            },
            plans_digest=plans_digest,
        )

    async def _view_site(self, name: str) -> SiteView | Readiness | ExcludedSite:
        departure = find_departure(self._store.state, name)
        if departure and departure.reason != "unconfirmed":
            return departure
        offer_state = self._store.state.sites[name].offer
        if offer_state is None:
            since = self._waiting_since.setdefault(name, self._collector.get_time())
            return self._collector.check_timeout(name, since, "is invited but sent no offer")
        offer = await self._store.read_offer(offer_state.digest)
        if exclusion := find_recovery_exclusion(name, offer):
            return exclusion
        if obstacle := departure or find_offer_exclusion(name, self._store.state.sites[name], offer):
            since = self._waiting_since.setdefault(name, self._collector.get_time())
            return self._collector.wait_for_contact(obstacle, since)
        self._waiting_since.pop(name, None)
        if exclusion := find_population_exclusion(self._store.state, name, offer, self.population_name):
            return exclusion
        return await build_site_view(self._services, name, offer, self.population_name)

    async def _assess_site(self, name: str, step: Step, plans: Sequence[Plan]) -> Readiness | ExcludedSite:
        cohort_ids = tuple(cohort.cohort_id for cohort in step.exports[name].cohorts)
        if exclusion := self.find_bar(name, cohort_ids):
            return exclusion
        if name not in step.requests:
            return Readiness.READY
        keys = []
        for cohort_id, query_ids in step.requests[name].items():
            queries = await self._planner.encode_queries(query_ids, plans)
            keys.append(await self._collector.request_answers(name, cohort_id, queries))
            self._demands.add((name, keys[-1]))
        outcome = self._collector.assess_site(name, keys)
        if isinstance(outcome, ExcludedSite) and self._is_current(name, cohort_ids):
            return outcome
        # A new cohort has new requests, but does not give the site a new timeout.
        since = self._pending_since.setdefault(name, self._collector.get_time())
        outcome = self._collector.check_timeout(name, since, "made no progress")
        return outcome if isinstance(outcome, ExcludedSite) else self._check_cohort_changes(name, cohort_ids)

    def _is_current(self, name: str, cohort_ids: Sequence[str]) -> bool:
        """A site can send another offer, or fail the count gate, during its assessment."""
        site = self._store.state.sites[name]
        offered_ids = set(site.offer.cohort_ids if site.offer else ())
        return all(key in offered_ids and not site.cohorts[key].has_too_few_records for key in cohort_ids)

    def _check_cohort_changes(self, name: str, cohort_ids: tuple[str, ...]) -> Readiness | ExcludedSite:
        """An answer for a new cohort renews the timeout, so a site that keeps adding them gets a deadline."""
        times, now = self._offered_at.setdefault(name, {}), self._collector.get_time()
        if len(times) <= 1 + MAX_RENEWAL_COUNT and not any(set(cohort_ids).issubset(key) for key in times):
            times[cohort_ids] = now
        is_known = any(set(cohort_ids).issubset(key) for key in times)
        if is_known or now < max(times.values()) + self._collector.site_timeout:
            return Readiness.PENDING
        self.bar_site(describe_changing_site(name))
        return describe_changing_site(name)


async def build_site_view(services: Services, name: str, offer: Offer, population_name: str = "") -> SiteView:
    omits_previous_export = bool(population_name and offer.previous_export)
    offer = offer.select_population(population_name)
    cohort_ids = [cohort.cohort_id for export in offer.exports for cohort in export.cohorts]
    # A charge precedes its answer, so in this order every stored answer has its charge.
    stored_ids = {key: await services.answer_index.list_query_ids(name, key) for key in cohort_ids}
    charged_ids = await services.ledgers.find_round_charges(name)
    states = services.store.state.sites[name].cohorts
    counts = {key: states[key].noisy_record_count for key in cohort_ids}
    gated_ids = {key for key in cohort_ids if states[key].has_too_few_records}
    return SiteView(offer, charged_ids, stored_ids, counts, gated_ids, omits_previous_export)


def describe_changing_site(name: str) -> ExcludedSite:
    return ExcludedSite(name, "snapshot_changed", "the site kept changing its cohorts during the search")


def describe_records(offer: Offer, export: OfferedExport) -> WaitingRecords:
    """A one-off export states no date, so that its graph is the same on any day."""
    is_replaced = offer.previous_export is not None and export.cohorts[0] in offer.previous_export.cohorts
    return WaitingRecords(
        has_waiting_refresh=offer.has_waiting_refresh or is_replaced,
        sealed_on=None if offer.is_one_off else export.sealed_on,
    )
