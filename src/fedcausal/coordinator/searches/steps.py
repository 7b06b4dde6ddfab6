"""Decides which answers the sites owe, and the roster of those that owe none. No I/O.

No input comes from a search's settings, so no search changes what a site is asked.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from datetime import date
from typing import NamedTuple

from msgspec.structs import replace

from fedcausal.api.site_messages import Offer, OfferedExport, compute_dictionary_digest
from fedcausal.coordinator.searches.quorum import SiteShare, find_quorum_failure
from fedcausal.coordinator.sites.exclusions import find_study_exclusion
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.epochs import PLAN_ROUNDS, get_epoch, get_epoch_start
from fedcausal.protocol.plans import (
    build_roster,
    choose_max_record_count,
    is_complete,
    iterate_plans,
    start_plan,
)
from fedcausal.protocol.queries import COUNT_QUERY_ID, SUMMARY_QUERIES
from fedcausal.protocol.roster import Cohort, ExcludedSite, Plan, Roster, RosterCohort, RosterSite
from fedcausal.protocol.settings import SearchSettings

# For at most this many days of an epoch, refreshed exports wait for the others, to share their new plan.
PLANNING_DAY_COUNT = 14
# A follow-up round from the answers of this share of the records serves a later export of the period too.
_MIN_RENEWAL_SHARE = 0.25

# The count has its own batch: the quorum needs it also from a site that fails during its long pass.
_SUMMARY_BATCHES = ((COUNT_QUERY_ID,), tuple(key for key in SUMMARY_QUERIES if key != COUNT_QUERY_ID))


@dataclass(frozen=True)
class SiteView:
    """A site whose approved offer is confirmed. Each mapping covers all of the offer's cohorts."""

    offer: Offer
    # From the site's replicated ledger: the query id by cohort id and round.
    charged_query_ids: Mapping[tuple[str, str], str]
    # By cohort id.
    stored_query_ids: Mapping[str, Collection[str]]
    record_counts: Mapping[str, int | None]
    # The cohorts that failed the count gate.
    gated_cohort_ids: Collection[str] = ()
    # `offer` is that of a population, and omits the site's previous export.
    omits_previous_export: bool = False


@dataclass(frozen=True)
class Step:
    # Of the sites that owe nothing and have not failed. If its plan is incomplete, the next round is derived
    # from it once no other site is pending.
    roster: Roster
    # By site and cohort id: the ids of the next queries that it owes.
    requests: dict[str, dict[str, tuple[str, ...]]]
    # The export of each site that is not in `exclusions`, with only the cohorts that can be used.
    exports: dict[str, OfferedExport]
    # The sites that offer nothing usable.
    exclusions: dict[str, ExcludedSite]


def decide_step(
    plans: Sequence[Plan],
    dictionary: Dictionary,
    sites: Mapping[str, SiteView],
    today: date,
    failed_names: Collection[str] = (),
) -> Step:
    """`plans` are the committed ones, oldest first. A failed site keeps its requests, so it can return."""
    return _Collection(plans, dictionary, sites).decide_step(today, failed_names)


class RosterPrediction(NamedTuple):
    # Of the sites whose summaries are stored. Each cohort lists the rounds that it has answered so far.
    roster: Roster
    has_all_summaries: bool


def predict_roster(
    plans: Sequence[Plan],
    dictionary: Dictionary,
    sites: Mapping[str, SiteView],
    today: date,
    awaited_names: Collection[str],
) -> RosterPrediction:
    """Predict the roster of `decide_step` once `awaited_names` have answered, and no other site has."""
    return _Collection(plans, dictionary, sites).predict_roster(today, awaited_names)


def _collect_source_ids(plan: Plan | None) -> set[tuple[str, str]]:
    """Return the site and the id of each cohort that a round of `plan` itself was derived from."""
    sites = (site for item in (plan.rounds if plan else ()) for site in item.sources)
    return {(site.name, cohort.cohort_id) for site in sites for cohort in site.cohorts}


class _Collection:
    def __init__(self, plans: Sequence[Plan], dictionary: Dictionary, sites: Mapping[str, SiteView]) -> None:
        self._dictionary, self._sites = dictionary, sites
        self._plans = list(iterate_plans(plans))
        self._known_ids = {item.query_id for plan in self._plans for item in plan.rounds}
        self._answerable_ids = {
            item.query_id for plan in filter(self._is_answerable, self._plans) for item in plan.rounds
        }
        self._candidates, self._exclusions = self._list_candidates()
        self._current_plan = next(filter(self._is_in_use, reversed(self._plans)), None)
        self._source_ids = _collect_source_ids(self._current_plan)

    def decide_step(self, today: date, failed_names: Collection[str]) -> Step:
        exports, needs_new_plan = self._select_exports(self._candidates, today)
        available = {name: export for name, export in exports.items() if name not in failed_names}
        plan = self._choose_plan(available, needs_new_plan)
        requests, sites = {}, []
        for name, export in exports.items():
            # A failed site is asked only for what it would owe if it returned.
            own_plan = (
                plan if name in available else self._choose_plan(available | {name: export}, needs_new_plan)
            )
            query_ids = {
                item.cohort_id: self._list_query_ids(name, item, own_plan) for item in export.cohorts
            }
            if owed := self._find_owed_batches(name, query_ids):
                requests[name] = owed
            elif name in available:
                cohorts = (self._pin_cohort(name, item, query_ids[item.cohort_id]) for item in export.cohorts)
                sites.append(RosterSite(name, tuple(cohorts)))
        roster = build_roster(self._dictionary, sites, plan, self._plans)
        return Step(roster, requests, exports, self._exclusions)

    def predict_roster(self, today: date, awaited_names: Collection[str]) -> RosterPrediction:
        failed_names = self.decide_step(today, ()).requests.keys() - awaited_names
        step = self.decide_step(today, failed_names)
        plan, sites = step.roster.plan, []
        assert plan is not None
        exports = {name: item for name, item in step.exports.items() if name not in failed_names}
        for name, export in exports.items():
            cohorts = []
            for cohort in export.cohorts:
                stored_ids = self._sites[name].stored_query_ids[cohort.cohort_id]
                if all(key in stored_ids for key in SUMMARY_QUERIES):
                    query_ids = (key for key in self._list_query_ids(name, cohort, plan) if key in stored_ids)
                    cohorts.append(self._pin_cohort(name, cohort, tuple(query_ids)))
            if len(cohorts) == len(export.cohorts):
                sites.append(RosterSite(name, tuple(cohorts)))
        roster = build_roster(self._dictionary, sites, plan, self._plans)
        return RosterPrediction(roster, len(sites) == len(exports))

    def _list_candidates(self) -> tuple[dict[str, list[OfferedExport]], dict[str, ExcludedSite]]:
        """Return each site's usable exports, newest first, or else its exclusion."""
        digest = compute_dictionary_digest(self._dictionary)
        candidates, exclusions = {}, {}
        for name, site in sorted(self._sites.items()):
            permitted = [item for item in site.offer.exports if item.is_defined_by(self._dictionary)]
            if not permitted and (exclusion := find_study_exclusion(name, site.offer, self._dictionary)):
                exclusions[name] = exclusion
            elif digest not in site.offer.dictionary_digests or not permitted:
                detail = "the steward has not approved the current dictionary"
                exclusions[name] = ExcludedSite(name, "not_approved", detail)
            elif site.gated_cohort_ids and not self._list_usable_cohorts(name, permitted[0]):
                exclusions[name] = ExcludedSite(name, "too_few_records")
            elif exports := [
                replace(item, cohorts=cohorts)
                for item in permitted
                if (cohorts := self._list_usable_cohorts(name, item))
            ]:
                candidates[name] = exports
            else:
                detail = "the site's export is for a newer dictionary, and its previous one has no answers"
                exclusions[name] = ExcludedSite(name, "snapshot_changed", detail)
        return candidates, exclusions

    def _list_usable_cohorts(self, name: str, export: OfferedExport) -> tuple[Cohort, ...]:
        gated_ids = self._sites[name].gated_cohort_ids
        cohorts = tuple(cohort for cohort in export.cohorts if cohort.cohort_id not in gated_ids)
        if not self._is_previous(name, export.cohorts[0]):
            return cohorts
        complete = tuple(cohort for cohort in cohorts if self._has_all_answers(name, cohort))
        return complete if export.cohorts[0] in complete else ()

    def _has_all_answers(self, name: str, cohort: Cohort) -> bool:
        """A refresh can come between two rounds of a plan, and the second is then never answered."""
        site, query_ids = self._sites[name], set(SUMMARY_QUERIES)
        charged_id = site.charged_query_ids.get((cohort.cohort_id, PLAN_ROUNDS[0]))
        for plan in self._plans:
            if plan.rounds and plan.rounds[0].query_id == charged_id:
                if not is_complete(plan):
                    return False
                query_ids.update(item.query_id for item in plan.rounds if item.has_query)
        return query_ids.issubset(site.stored_query_ids[cohort.cohort_id])

    def _is_previous(self, name: str, cohort: Cohort) -> bool:
        """The previous export gives no new answers."""
        previous = self._sites[name].offer.previous_export
        return previous is not None and cohort in previous.cohorts

    def _select_exports(
        self, candidates: Mapping[str, Sequence[OfferedExport]], today: date
    ) -> tuple[dict[str, OfferedExport], bool]:
        """Return each site's export, and whether the unplanned ones get a new plan.

        Failures play no part in either, so that they cause no charge at another site.
        """
        selected, epoch = {name: exports[0] for name, exports in candidates.items()}, get_epoch(today)
        shares = {
            name: SiteShare(self._sites[name].offer.noisy_record_count or 1, frozenset()) for name in selected
        }

        def is_quorum(names: set[str]) -> bool:
            return not find_quorum_failure(shares, {name: shares[name] for name in names}, SearchSettings())

        unplanned = {name for name, export in selected.items() if self._is_unplanned(name, export)}
        due = {name for name in selected if (self._sites[name].offer.refresh_epoch or epoch + 1) <= epoch}
        is_early = (today - get_epoch_start(epoch)).days < PLANNING_DAY_COUNT
        if not (is_early and due - unplanned and is_quorum(due | unplanned)):
            return selected, self._is_plan_outdated(selected)
        for name in unplanned:
            if not self._is_unplanned(name, candidates[name][-1]):
                selected[name] = candidates[name][-1]
        # A correction has no previous export with which it could wait.
        return selected, self._has_retracted_source()

    def _is_unplanned(self, name: str, export: OfferedExport) -> bool:
        """A restore can lose the plan that a cohort has answered. The same sources then give it again."""
        charged_id = self._sites[name].charged_query_ids.get((export.first_cohort_id, PLAN_ROUNDS[0]))
        return charged_id not in self._known_ids and (name, export.first_cohort_id) not in self._source_ids

    def _is_in_use(self, plan: Plan) -> bool:
        """An offered cohort has answered a complete plan in use, or is a source that has yet to."""
        if not is_complete(plan):
            return self._is_answerable(plan)
        query_ids, source_ids = {item.query_id for item in plan.rounds}, _collect_source_ids(plan)
        return any(
            charged_id in query_ids or (charged_id not in self._known_ids and (name, cohort_id) in source_ids)
            for name, exports in self._candidates.items()
            for cohort_id in (cohort.cohort_id for export in exports for cohort in export.cohorts)
            for charged_id in [self._sites[name].charged_query_ids.get((cohort_id, PLAN_ROUNDS[0]))]
        )

    def _is_answerable(self, plan: Plan) -> bool:
        """Return whether the dictionary has neither dropped nor redefined a variable of `plan`."""
        names = {item.name for item in plan.variables}
        return all(names <= self._dictionary.list_shared_names(item.dictionary) for item in plan.rounds)

    def _is_plan_outdated(self, exports: Mapping[str, OfferedExport]) -> bool:
        """Return whether a source was retracted, or half of the sites or records are of other exports.

        An export that has answered the plan without being its source counts too, so the order and the days
        of the refreshes do not matter.
        """
        if self._has_retracted_source():
            return True
        counts = {name: self._sites[name].offer.noisy_record_count or 1 for name in exports}
        if self._is_renewed_for_period(exports, counts):
            return False
        new_counts = [
            counts[name]
            for name, export in exports.items()
            if (name, export.first_cohort_id) not in self._source_ids
        ]
        return 2 * len(new_counts) >= len(counts) or 2 * sum(new_counts) >= sum(counts.values())

    def _is_renewed_for_period(self, exports: Mapping[str, OfferedExport], counts: Mapping[str, int]) -> bool:
        """Return whether the only unplanned export follows refreshes of its period that renewed the plan.

        No other cohort would answer a further plan, so two sites would never share one again.
        """
        plan_ids = {item.query_id for item in (self._current_plan.rounds if self._current_plan else ())}

        def has_answered(name: str, export: OfferedExport) -> bool:
            charged_ids = self._sites[name].charged_query_ids
            return charged_ids.get((export.first_cohort_id, PLAN_ROUNDS[0])) in plan_ids

        unplanned = [name for name, export in exports.items() if self._is_unplanned(name, export)]
        if len(unplanned) != 1:
            return False
        offer = self._sites[unplanned[0]].offer
        if not (offer.previous_export and offer.refresh_epoch) or has_answered(
            unplanned[0], offer.previous_export
        ):
            return False
        renewed_count = sum(
            counts[name]
            for name, export in exports.items()
            if (name, export.first_cohort_id) in self._source_ids
            and has_answered(name, export)
            and (self._sites[name].offer.refresh_epoch or 0) >= offer.refresh_epoch
        )
        return renewed_count >= _MIN_RENEWAL_SHARE * sum(counts.values())

    def _has_retracted_source(self) -> bool:
        rounds = self._current_plan.rounds if self._current_plan else ()
        return any(self._is_retracted(name, cohort_id) for name, cohort_id in self._source_ids) or any(
            self._has_retracted_addition(source) for item in rounds for source in item.sources
        )

    def _has_retracted_addition(self, source: RosterSite) -> bool:
        """Return whether the export of `source` is still offered, without an addition that has answered."""
        first, *additions = source.cohorts
        if not additions or (site := self._sites.get(source.name)) is None:
            return False
        charged_ids = {
            item.cohort_id for item in additions if (item.cohort_id, PLAN_ROUNDS[0]) in site.charged_query_ids
        }
        offered = ({cohort.cohort_id for cohort in export.cohorts} for export in site.offer.exports)
        return any(first.cohort_id in cohort_ids and not charged_ids <= cohort_ids for cohort_ids in offered)

    def _is_retracted(self, name: str, cohort_id: str) -> bool:
        """A refresh leaves a previous export in the offer, and a full export's retraction leaves none.

        Nor does a refresh before the cohort's first answer to a plan, which must not interrupt that plan.
        """
        site = self._sites.get(name)
        if site is None or site.offer.previous_export or site.omits_previous_export:
            return False
        assert self._current_plan
        if not is_complete(self._current_plan) and (cohort_id, PLAN_ROUNDS[0]) not in site.charged_query_ids:
            return False
        return all(cohort.cohort_id != cohort_id for cohort in site.offer.cohorts)

    def _choose_plan(self, exports: Mapping[str, OfferedExport], needs_new_plan: bool) -> Plan:
        unplanned = [export for name, export in exports.items() if self._is_unplanned(name, export)]
        base = None if unplanned and needs_new_plan else self._current_plan
        if base and (not is_complete(base) or self._can_serve(base, exports, unplanned)):
            return base
        cohorts = [cohort for export in exports.values() for cohort in export.cohorts]
        plan, sites = start_plan(self._dictionary, cohorts, base), self._sites.values()
        counts = (site.record_counts[item.cohort_id] or 0 for site in sites for item in site.offer.cohorts)
        if not all(site.offer.can_sample for site in sites) and choose_max_record_count(
            self._dictionary, counts
        ):
            return replace(plan, uses_all_records=True)
        return plan

    def _can_serve(
        self, plan: Plan, exports: Mapping[str, OfferedExport], unplanned: Sequence[OfferedExport]
    ) -> bool:
        """Return whether every cohort that has yet to answer a plan can answer `plan` with all variables."""
        if self._is_answerable(plan):
            return all(set(plan.variables).issuperset(item.variables) for item in unplanned)
        return all(
            (cohort.cohort_id, PLAN_ROUNDS[0]) in self._sites[name].charged_query_ids
            for name, export in exports.items()
            for cohort in export.cohorts
        )

    def _list_query_ids(self, name: str, cohort: Cohort, plan: Plan) -> tuple[str, ...]:
        """A cohort answers each round once, so the query that it was charged for overrides that of `plan`.

        The sources of a derivation list only the queries of `plan`. Otherwise each plan would keep all
        earlier ones in its rosters and bundles.
        """
        site, query_ids = self._sites[name], []
        usable_ids = self._known_ids if is_complete(plan) else {item.query_id for item in plan.rounds}
        for round_name, plan_round in zip(PLAN_ROUNDS, plan.rounds, strict=False):
            charged_id = site.charged_query_ids.get((cohort.cohort_id, round_name))
            if charged_id is None and plan_round.has_query:
                query_ids.append(plan_round.query_id)
            elif charged_id in usable_ids:
                query_ids.append(charged_id)
        stored_ids = site.stored_query_ids[cohort.cohort_id]
        if self._is_previous(name, cohort):
            return tuple(key for key in query_ids if key in stored_ids)
        return tuple(key for key in query_ids if key in stored_ids or key in self._answerable_ids)

    def _find_owed_batches(
        self, name: str, query_ids: Mapping[str, tuple[str, ...]]
    ) -> dict[str, tuple[str, ...]]:
        owed: dict[str, tuple[str, ...]] = {}
        for cohort_id, plan_ids in query_ids.items():
            stored_ids = self._sites[name].stored_query_ids[cohort_id]
            for batch in (*_SUMMARY_BATCHES, *((query_id,) for query_id in plan_ids)):
                if any(query_id not in stored_ids for query_id in batch):
                    owed.setdefault(cohort_id, batch)
        return owed

    def _pin_cohort(self, name: str, cohort: Cohort, query_ids: tuple[str, ...]) -> RosterCohort:
        record_count = self._sites[name].record_counts[cohort.cohort_id]
        assert record_count is not None
        return RosterCohort(
            cohort.cohort_id,
            cohort.variable_names,
            cohort.noise_plan,
            record_count,
            query_ids,
            extraction=cohort.extraction,
        )
