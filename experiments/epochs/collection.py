"""Decides the coordinator's next step towards a roster. The caller performs the step, and asks again.

No input comes from a search, so no search changes what a site is asked.
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from datetime import date

from msgspec.structs import replace

from experiments.epochs.offers import Offer, OfferedExport
from experiments.epochs.plans import (
    PLAN_ROUNDS,
    QUERY_ROUNDS,
    SUMMARY_ROUNDS,
    PinnedCohort,
    Plan,
    PlanRound,
    Roster,
)
from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.epochs import Round, get_epoch, get_epoch_start

# For at most this many days of an epoch, refreshed exports wait for the others, to share their new plan.
PLANNING_DAY_COUNT = 14

# Returns why the named sites are not a quorum under the official settings, or None if they are.
FindQuorumFailure = Callable[[Collection[str]], str | None]


@dataclass(frozen=True)
class SiteView:
    offer: Offer
    # From the site's replicated ledger: the query id by cohort id and round.
    charged_query_ids: Mapping[tuple[str, str], str]
    # The cohort id and round of each stored answer.
    stored_rounds: Collection[tuple[str, str]]
    # The cohorts that failed the count gate.
    gated_cohort_ids: Collection[str] = ()
    # Such as "timeout". It matters only if the site owes an answer.
    failure_reason: str | None = None

    def has_all_answers(self, cohort_id: str) -> bool:
        return all((cohort_id, name) in self.stored_rounds for name in QUERY_ROUNDS)


@dataclass(frozen=True)
class RequestAnswers:
    # Site, cohort id, round and query id.
    requests: list[tuple[str, str, Round, str]]


@dataclass(frozen=True)
class DeriveRound:
    """Derive the next query of `plan`, and commit `extend_plan` if the committed plan has not changed."""

    plan: Plan
    dictionary: Dictionary
    sources: tuple[PinnedCohort, ...]

    def extend_plan(self, query_id: str) -> Plan:
        return replace(
            self.plan, rounds=(*self.plan.rounds, PlanRound(query_id, self.dictionary, self.sources))
        )


@dataclass(frozen=True)
class UseRoster:
    """Once an official graph of `roster` is published, its dictionary is the one in service."""

    roster: Roster
    exclusion_reasons: dict[str, str]


@dataclass(frozen=True)
class Pause:
    reason: str
    exclusion_reasons: dict[str, str]


Step = RequestAnswers | DeriveRound | UseRoster | Pause


def decide_step(
    plan: Plan | None,
    dictionaries: tuple[Dictionary, ...],
    sites: Mapping[str, SiteView],
    today: date,
    find_quorum_failure: FindQuorumFailure,
) -> Step:
    """`dictionaries` has any proposed one, and last the one in service. The first with a quorum is used."""
    for dictionary in dictionaries:
        step = _Collection(plan, dictionary, sites, today, find_quorum_failure).decide_step()
        if not isinstance(step, Pause):
            break
    return step


@dataclass(frozen=True)
class _Collection:
    plan: Plan | None
    dictionary: Dictionary
    sites: Mapping[str, SiteView]
    today: date
    find_quorum_failure: FindQuorumFailure

    def decide_step(self) -> Step:
        exports, needs_new_plan = self._select_exports()
        cohort_ids = {name: self._list_cohort_ids(name, export) for name, export in exports.items()}
        reasons = {
            name: reason
            for name in self.sites
            if (reason := self._find_exclusion_reason(name, cohort_ids.get(name)))
        }
        exports = {name: export for name, export in sorted(exports.items()) if name not in reasons}
        if failure := self.find_quorum_failure(exports):
            return Pause(failure, reasons)
        plan = self._choose_plan(exports, needs_new_plan)
        cohorts = tuple(
            PinnedCohort(
                name, cohort_id, export.cohort_prices[cohort_id], self._list_query_ids(name, cohort_id, plan)
            )
            for name, export in exports.items()
            for cohort_id in cohort_ids[name]
        )
        requests = [
            (cohort.site, cohort.cohort_id, round_name, query_id)
            for cohort in cohorts
            for round_name, query_id in zip(QUERY_ROUNDS, cohort.query_ids, strict=False)
            if (cohort.cohort_id, round_name) not in self.sites[cohort.site].stored_rounds
        ]
        if requests:
            return RequestAnswers(requests)
        if len(plan.rounds) < len(PLAN_ROUNDS):
            return DeriveRound(plan, self.dictionary, cohorts)
        return UseRoster(Roster(self.dictionary, plan, cohorts), reasons)

    def _select_exports(self) -> tuple[dict[str, OfferedExport], bool]:
        """Return each site's export, and whether enough of them are unplanned for a new plan.

        Failures play no part in either, so that they cause no charge at another site.
        """
        digest, variables = compute_dictionary_digest(self.dictionary), set(self.dictionary.variables)
        candidates = {
            name: exports
            for name, site in self.sites.items()
            if digest in site.offer.dictionary_digests
            and (exports := [item for item in site.offer.exports if variables.issuperset(item.variables)])
        }
        selected, epoch = {name: exports[0] for name, exports in candidates.items()}, get_epoch(self.today)
        unplanned = {name for name, export in selected.items() if self._is_unplanned(name, export)}
        due = {name for name in selected if (self.sites[name].offer.refresh_epoch or epoch + 1) <= epoch}
        is_early = (self.today - get_epoch_start(epoch)).days < PLANNING_DAY_COUNT
        if not (is_early and due - unplanned) or self.find_quorum_failure(due | unplanned):
            return selected, not self.find_quorum_failure(unplanned)
        for name in unplanned:
            if self.sites[name].has_all_answers(candidates[name][-1].first_cohort_id):
                selected[name] = candidates[name][-1]
        return selected, False

    def _is_unplanned(self, name: str, export: OfferedExport) -> bool:
        cohort_id = export.first_cohort_id
        if (cohort_id, "families") in self.sites[name].charged_query_ids:
            return False
        return not self.plan or all(source.cohort_id != cohort_id for source in self.plan.iterate_sources())

    def _list_cohort_ids(self, name: str, export: OfferedExport) -> list[str]:
        site = self.sites[name]
        if export is site.offer.exports[0]:
            return [cohort_id for cohort_id in export.cohort_prices if cohort_id not in site.gated_cohort_ids]
        return list(filter(site.has_all_answers, export.cohort_prices))

    def _find_exclusion_reason(self, name: str, cohort_ids: list[str] | None) -> str | None:
        site = self.sites[name]
        if cohort_ids is None:
            return "not_approved" if site.offer.status == "approved" else site.offer.status
        if not cohort_ids:
            return "too_few_records" if site.gated_cohort_ids else "snapshot_changed"
        return None if all(map(site.has_all_answers, cohort_ids)) else site.failure_reason

    def _choose_plan(self, exports: Mapping[str, OfferedExport], needs_new_plan: bool) -> Plan:
        unplanned = (export for name, export in exports.items() if self._is_unplanned(name, export))
        variables = {variable for export in unplanned for variable in export.variables}
        if self.plan and (len(self.plan.rounds) < len(PLAN_ROUNDS) or not variables):
            return self.plan
        base = None if needs_new_plan else self.plan
        if base and variables.issubset(base.variables):
            return base
        variables.update(base.variables if base else ())
        return Plan(
            get_epoch(self.today),
            tuple(item for item in self.dictionary.variables if item in variables),
            base,
        )

    def _list_query_ids(self, name: str, cohort_id: str, plan: Plan) -> tuple[str, ...]:
        """A cohort answers each round once, so the query that it was charged for overrides that of `plan`."""
        planned = zip(QUERY_ROUNDS, (*SUMMARY_ROUNDS, *(item.query_id for item in plan.rounds)), strict=False)
        charged = self.sites[name].charged_query_ids
        return tuple(charged.get((cohort_id, round_name), query_id) for round_name, query_id in planned)
