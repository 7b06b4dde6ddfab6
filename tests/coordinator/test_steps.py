"""The steps from offers to a roster, with failed, late and withdrawn sites. Each answer is only an id."""

from collections import defaultdict
from dataclasses import dataclass, field
from datetime import date

import msgspec
import pytest

from fedcausal.api.site_messages import Offer, OfferedExport, compute_dictionary_digest
from fedcausal.coordinator.searches.steps import SiteView, decide_step, predict_roster
from fedcausal.independence.engine_cache import compute_engine_key
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import PLAN_ROUNDS, SUMMARY_ROUNDS, get_epoch
from fedcausal.protocol.plans import is_complete, iterate_derivations
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.protocol.roster import Cohort, NoisePlan, Plan, PlanRound

DICTIONARY = Dictionary(tuple(Variable(name, "continuous") for name in "xy"))
EXTENDED_DICTIONARY = Dictionary((*DICTIONARY.variables, Variable("z", "continuous")))
START_DATE = date(2027, 1, 20)


@dataclass
class FakeSite:
    name: str
    exports: list = field(default_factory=list)
    dictionaries: list = field(default_factory=lambda: [DICTIONARY])
    refresh_epoch: int = 0
    charges: dict = field(default_factory=dict)
    stored_ids: dict = field(default_factory=lambda: defaultdict(set))
    gated_ids: set = field(default_factory=set)
    can_sample: bool = True
    record_count: int = 1000

    def refresh(self, today, dictionary=DICTIONARY):
        cohort = Cohort(f"{self.name} {today}", dictionary.names, NoisePlan())
        self.exports = [
            OfferedExport((cohort,), dictionary.select_definitions(dictionary.names), today),
            *self.exports[:1],
        ]
        self.refresh_epoch = get_epoch(today) + 1
        return self

    def build_view(self):
        current, *previous = self.exports
        offer = Offer(
            bytes(32),
            "approved",
            current.cohorts,
            "",
            True,
            1.0,
            definitions=current.definitions,
            sealed_on=current.sealed_on,
            previous_export=next(iter(previous), None),
            dictionary_digests=tuple(map(compute_dictionary_digest, self.dictionaries)),
            refresh_epoch=self.refresh_epoch,
            can_sample=self.can_sample,
        )
        counts = defaultdict(lambda: self.record_count)
        return SiteView(offer, self.charges, self.stored_ids, counts, self.gated_ids)

    def answer_query(self, cohort_id, round_name, query_id):
        """A real site refuses a second query of a round, and a new query of its previous export."""
        is_current = any(cohort.cohort_id == cohort_id for cohort in self.exports[0].cohorts)
        assert is_current or (cohort_id, round_name) in self.charges
        assert self.charges.setdefault((cohort_id, round_name), query_id) == query_id
        self.stored_ids[cohort_id].add(query_id)


class FakeConsortium:
    def __init__(self, names="abcde"):
        self.sites = {name: FakeSite(name).refresh(START_DATE) for name in names}
        self.plans, self.today, self.dictionary = [], START_DATE, DICTIONARY
        self.round_names = dict(zip(SUMMARY_QUERIES, SUMMARY_ROUNDS, strict=True))

    def perform_step(self, failed_names=()):
        """Return the roster, once there is one."""
        views = {name: site.build_view() for name, site in self.sites.items()}
        self.step = step = decide_step(self.plans, self.dictionary, views, self.today, failed_names)
        if requests := {name: item for name, item in step.requests.items() if name not in failed_names}:
            for name, batches in requests.items():
                for cohort_id, query_ids in batches.items():
                    for query_id in query_ids:
                        self.sites[name].answer_query(cohort_id, self.round_names[query_id], query_id)
            return None
        roster, plan = step.roster, step.roster.plan
        if is_complete(plan):
            return roster
        # Any change of the sources gives another query, which is the worst case for the budget.
        query_id = compute_digest(encode_canonical(roster))
        self.round_names[query_id] = PLAN_ROUNDS[len(plan.rounds)]
        rounds = (*plan.rounds, PlanRound(query_id, "content", roster.dictionary, roster.sites))
        plans = [*(item for item in self.plans if item != plan), msgspec.structs.replace(plan, rounds=rounds)]
        # A new leader has only the stored plans.
        self.plans = msgspec.json.decode(encode_canonical(plans), type=list[Plan])
        return None

    def collect_roster(self, failed_names=()):
        return next(filter(None, (self.perform_step(failed_names) for _ in range(20))))

    def refresh_sites(self, names, today):
        self.today = today
        for name in names:
            self.sites[name].refresh(today)

    def list_charges(self, names="abcde"):
        return [key for name in names for key in self.sites[name].charges]


@pytest.fixture
def consortium():
    (consortium := FakeConsortium()).collect_roster()
    return consortium


def collect_query_ids(roster):
    return {cohort.query_ids for site in roster.sites for cohort in site.cohorts}


@pytest.mark.parametrize("failed_names", ["", "b"])
@pytest.mark.parametrize("step_count", [3, 5])
def test_prediction_during_a_round_is_the_roster_after_it_without_that_round(step_count, failed_names):
    consortium = FakeConsortium()
    for _ in range(step_count):
        consortium.perform_step()
    views = {name: site.build_view() for name, site in consortium.sites.items()}
    awaited_names = views.keys() - set(failed_names)

    roster, has_all_summaries = predict_roster(consortium.plans, DICTIONARY, views, START_DATE, awaited_names)
    for _ in range(2):
        consortium.perform_step(failed_names)

    expected = consortium.step.roster
    assert has_all_summaries and roster.plan == expected.plan
    assert compute_engine_key(roster) == compute_engine_key(expected)
    assert collect_query_ids(roster) == {query_ids[:-1] for query_ids in collect_query_ids(expected)}


def test_prediction_has_only_the_sites_whose_summaries_are_stored():
    consortium = FakeConsortium()
    consortium.perform_step()
    consortium.perform_step("bc")
    views = {name: site.build_view() for name, site in consortium.sites.items()}

    roster, has_all_summaries = predict_roster([], DICTIONARY, views, START_DATE, {"b", "c"})

    assert ([site.name for site in roster.sites], has_all_summaries) == (["a", "d", "e"], False)


@pytest.mark.parametrize("step_count", range(6))
def test_failure_at_any_step_charges_no_other_site(consortium, step_count):
    interrupted = FakeConsortium()
    for _ in range(step_count):
        interrupted.perform_step()
    partial = interrupted.collect_roster({"e"})
    assert [site.name for site in partial.sites] == list("abcd")
    assert partial.list_outside_contributors() == (["e"] if step_count > 2 else [])
    roster = interrupted.collect_roster()
    assert roster.plan == partial.plan and len(roster.sites) == 5 and len(collect_query_ids(roster)) == 1
    assert interrupted.list_charges() == consortium.list_charges()


def test_repeat_asks_no_site(consortium):
    assert consortium.perform_step() and not consortium.step.requests


def test_roster_version_covers_the_sources_of_the_plan(consortium):
    (other := FakeConsortium()).collect_roster({"e"})
    assert other.collect_roster().version != consortium.collect_roster().version


def test_departed_site_leaves_the_roster_and_the_plan_stays(consortium):
    plans, charges = consortium.plans, consortium.list_charges("abcd")
    del consortium.sites["e"]
    roster = consortium.perform_step()
    assert roster.list_outside_contributors() == ["e"]
    assert ([roster.plan], consortium.list_charges("abcd")) == (plans, charges)


def test_late_joiner_answers_the_committed_plan(consortium):
    plans, charges = consortium.plans, consortium.list_charges()
    consortium.sites["f"] = FakeSite("f").refresh(START_DATE)
    roster = consortium.collect_roster()
    assert len(roster.sites) == 6 and len(collect_query_ids(roster)) == 1
    assert ([roster.plan], consortium.list_charges()) == (plans, charges)


def test_earlier_exports_serve_until_every_due_site_has_refreshed(consortium):
    first = consortium.collect_roster()
    consortium.refresh_sites("abcd", date(2027, 4, 2))
    assert consortium.collect_roster() == first
    consortium.refresh_sites("e", date(2027, 4, 3))
    second = consortium.collect_roster()
    assert second.plan != first.plan and (second.plan.base, second.earlier_plans) == (None, ())
    assert {site.cohorts[0].cohort_id for site in second.sites}.isdisjoint(
        site.cohorts[0].cohort_id for site in first.sites
    )


def test_late_steward_keeps_earlier_answers_and_then_answers_the_new_plan(consortium):
    first, charges = consortium.collect_roster(), consortium.list_charges("e")
    consortium.refresh_sites("abcd", date(2027, 4, 14))
    assert consortium.collect_roster() == first
    consortium.today = date(2027, 4, 15)
    second = consortium.collect_roster()
    assert second.plan != first.plan and second.sites[-1] == first.sites[-1]
    assert second.earlier_plans == (first.plan,) and consortium.list_charges("e") == charges
    consortium.refresh_sites("e", date(2027, 5, 1))
    third = consortium.collect_roster()
    assert third.plan == second.plan and len(collect_query_ids(third)) == 1


def test_each_round_of_a_roster_has_the_inputs_that_it_was_derived_from(consortium):
    consortium.refresh_sites("abcd", date(2027, 4, 15))
    derivations = list(iterate_derivations(consortium.collect_roster()))
    assert len(derivations) == 4
    for sources, plan_round in derivations:
        assert compute_digest(encode_canonical(sources)) == plan_round.query_id


def test_refreshes_of_a_minority_answer_the_committed_plan(consortium):
    plans = consortium.plans
    consortium.refresh_sites("ab", date(2027, 4, 15))
    roster = consortium.collect_roster()
    assert [roster.plan] == plans and roster.sites[0].cohorts[0].cohort_id == "a 2027-04-15"


def test_failure_of_a_refreshed_site_does_not_make_the_others_answer_the_earlier_plan(consortium):
    first = consortium.collect_roster()
    consortium.refresh_sites("abcd", date(2027, 4, 15))
    assert consortium.collect_roster({"a"}).plan != first.plan
    assert collect_query_ids(consortium.collect_roster()) - collect_query_ids(first) == {
        tuple(item.query_id for item in consortium.plans[-1].rounds)
    }


def test_failed_sites_alone_cause_no_new_plan():
    consortium = FakeConsortium()
    roster = consortium.collect_roster(set("bcde"))
    assert consortium.perform_step(set("bcde")) == roster and len(consortium.plans) == 1


def test_lost_answer_is_requested_with_the_query_that_was_charged(consortium):
    site, charges = consortium.collect_roster().sites[-1], consortium.list_charges("e")
    consortium.sites["e"].stored_ids[site.cohorts[0].cohort_id].remove(site.cohorts[0].query_ids[0])
    consortium.refresh_sites("abcd", date(2027, 4, 15))
    assert consortium.collect_roster().sites[-1] == site and consortium.list_charges("e") == charges


def test_plan_that_a_restore_lost_is_derived_again_without_a_charge(consortium):
    roster, charges, consortium.plans = consortium.collect_roster(), consortium.list_charges(), []
    for site in consortium.sites.values():
        site.stored_ids.clear()
    assert consortium.collect_roster() == roster and consortium.list_charges() == charges


def test_site_below_the_count_gate_is_asked_for_nothing_more(consortium):
    site = consortium.sites["f"] = FakeSite("f").refresh(START_DATE)
    site.gated_ids.add(site.exports[0].first_cohort_id)
    assert len(consortium.collect_roster().sites) == 5 and not site.charges
    assert [item.reason for item in consortium.step.exclusions.values()] == ["too_few_records"]


def test_new_variable_extends_the_plan_and_charges_only_its_holder(consortium):
    first, charges = consortium.collect_roster(), consortium.list_charges("bcde")
    for name in "abcd":
        consortium.sites[name].dictionaries.append(EXTENDED_DICTIONARY)
    consortium.sites["a"].refresh(date(2027, 2, 1), EXTENDED_DICTIONARY)
    assert consortium.collect_roster() == first
    consortium.dictionary = EXTENDED_DICTIONARY
    roster = consortium.collect_roster()
    assert {name: item.reason for name, item in consortium.step.exclusions.items()} == {"e": "not_approved"}
    assert (roster.plan.base, roster.plan.variables) == (first.plan, EXTENDED_DICTIONARY.variables)
    assert consortium.list_charges("bcde") == charges
    consortium.dictionary = DICTIONARY
    assert consortium.collect_roster() == first


def test_previous_export_without_its_follow_up_does_not_serve(consortium):
    first, site = consortium.collect_roster(), consortium.sites["a"]
    cohort_id = site.exports[0].first_cohort_id
    site.stored_ids[cohort_id].remove(site.charges.pop((cohort_id, "follow_up")))
    consortium.refresh_sites("a", date(2027, 4, 2))
    roster = consortium.collect_roster()
    assert roster.sites[0].cohorts[0].cohort_id != cohort_id and roster.sites[1:] == first.sites[1:]
    assert roster.sites[0].cohorts[0].query_ids == first.sites[0].cohorts[0].query_ids


@pytest.mark.parametrize(
    ("can_sample", "record_count", "expected"),
    [(True, 10**10, False), (False, 1000, False), (False, 10**10, True)],
)
def test_plan_uses_all_records_while_a_failed_site_cannot_sample(can_sample, record_count, expected):
    consortium = FakeConsortium()
    consortium.sites["a"].record_count, consortium.sites["e"].can_sample = record_count, can_sample
    assert bool(consortium.collect_roster({"e"}).plan.uses_all_records) == expected


@pytest.mark.parametrize("groups", [("abcd", "ef"), ("ab", "cd", "ef"), ("abc", "def"), tuple("abcdef")])
def test_plan_is_renewed_however_the_refreshes_are_spread(groups):
    consortium = FakeConsortium("abcdef")
    consortium.collect_roster()
    for year in (2028, 2029, 2030):
        for month, names in enumerate(groups, 2):
            consortium.refresh_sites(names, date(year, month, 20))
            roster = consortium.collect_roster()
        source_ids = [site.cohorts[0].cohort_id for site in roster.plan.rounds[0].sources]
        assert sum(str(year) in cohort_id for cohort_id in source_ids) >= 4
        # No plan keeps its predecessors in the roster.
        assert len(roster.earlier_plans) < len(collect_query_ids(roster))


def test_two_sites_that_refresh_on_different_nights_share_a_new_plan_in_each_period():
    consortium = FakeConsortium("ab")
    plan = consortium.collect_roster().plan
    for year in (2028, 2029, 2030):
        for day, name in enumerate("ab", 20):
            consortium.refresh_sites(name, date(year, 1, day))
            roster = consortium.collect_roster()
        assert roster.plan != plan and len(collect_query_ids(roster)) == 1
        plan = roster.plan


def test_refresh_of_a_later_period_gets_its_own_plan():
    consortium = FakeConsortium("ab")
    consortium.collect_roster()
    consortium.refresh_sites("a", date(2028, 1, 20))
    plan = consortium.collect_roster().plan
    consortium.refresh_sites("b", date(2029, 1, 20))

    assert consortium.collect_roster().plan != plan


def test_correction_of_a_retracted_export_gets_a_new_plan(consortium):
    first, charges = consortium.collect_roster(), consortium.list_charges("bcde")
    consortium.sites["a"].exports.clear()
    consortium.refresh_sites("a", date(2027, 1, 21))
    roster = consortium.collect_roster()
    assert (roster.plan.base, roster.earlier_plans) == (None, (first.plan,))
    assert roster.sites[1:] == first.sites[1:] and consortium.list_charges("bcde") == charges
    assert roster.list_outside_contributors() == ["a"]


@pytest.mark.parametrize("is_retracted", [False, True])
@pytest.mark.parametrize("refreshed_name", ["a", "b"])
def test_retracted_addition_renews_the_plan_beside_a_previous_export(is_retracted, refreshed_name):
    site = (consortium := FakeConsortium()).sites["a"].refresh(date(2027, 1, 21))
    export = site.exports[0]
    addition = Cohort("addition", DICTIONARY.names, NoisePlan())
    site.exports[0] = msgspec.structs.replace(export, cohorts=(*export.cohorts, addition))
    plan = consortium.collect_roster().plan
    if is_retracted:
        site.exports[0] = export
    consortium.refresh_sites(refreshed_name, date(2027, 4, 20))
    assert (consortium.collect_roster().plan != plan) == is_retracted


def test_correction_gets_a_new_plan_while_refreshed_exports_wait_for_the_others(consortium):
    first, charges = consortium.collect_roster(), consortium.list_charges("bcde")
    consortium.sites["a"].exports.clear()
    consortium.refresh_sites("ab", date(2027, 4, 5))
    roster = consortium.collect_roster()
    assert (roster.plan.base, roster.earlier_plans) == (None, (first.plan,))
    assert roster.sites[1:] == first.sites[1:] and consortium.list_charges("bcde") == charges
    consortium.refresh_sites("cde", date(2027, 4, 6))
    refreshed = consortium.collect_roster()
    assert refreshed.plan.rounds[0].sources[1].cohorts[0].cohort_id == "b 2027-04-05"
    assert refreshed.earlier_plans == (roster.plan,)


def test_removed_variable_leaves_the_answers_to_its_plan():
    consortium = FakeConsortium()
    for site in consortium.sites.values():
        site.dictionaries.append(EXTENDED_DICTIONARY)
    consortium.dictionary = EXTENDED_DICTIONARY
    consortium.sites["a"].refresh(date(2027, 1, 21), EXTENDED_DICTIONARY)
    first, charges = consortium.collect_roster(), consortium.list_charges("bcde")
    consortium.dictionary = DICTIONARY
    assert consortium.collect_roster().sites == first.sites[1:]
    # No site can answer a query that names the removed variable.
    consortium.refresh_sites("a", date(2027, 2, 1))
    roster = consortium.collect_roster()
    assert (roster.plan.base, roster.plan.variables) == (first.plan, DICTIONARY.variables)
    assert roster.sites[1:] == first.sites[1:] and consortium.list_charges("bcde") == charges


def test_extension_ends_with_the_only_cohort_that_answered_it(consortium):
    consortium.dictionary = EXTENDED_DICTIONARY
    consortium.sites["f"] = joiner = FakeSite("f").refresh(START_DATE, EXTENDED_DICTIONARY)
    for site in consortium.sites.values():
        site.dictionaries.append(EXTENDED_DICTIONARY)
    extended = consortium.collect_roster()
    consortium.plans = consortium.plans[-1:]
    del consortium.sites["f"]
    assert consortium.collect_roster().plan == extended.plan.base
    consortium.sites["f"] = joiner
    assert consortium.collect_roster() == extended
