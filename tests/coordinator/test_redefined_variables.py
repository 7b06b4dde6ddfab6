"""A dictionary change that leaves a `Variable` equal, but changes how sites read it."""

from datetime import timedelta

from msgspec.structs import replace

from fedcausal.protocol.dictionary import Dictionary, FollowUp, Variable
from tests.coordinator.test_steps import START_DATE, FakeConsortium

BINARY_DICTIONARY = Dictionary((Variable("age", "continuous"), Variable("stroke", "binary", ("0", "1"))))
EVENT_DICTIONARY = replace(BINARY_DICTIONARY, follow_ups=(FollowUp("stroke", "stroke_days", 1000.0),))


def test_export_with_a_new_event_answers_no_round_that_models_it_as_binary():
    consortium = FakeConsortium()
    consortium.dictionary = BINARY_DICTIONARY
    for name, site in consortium.sites.items():
        site.exports, site.dictionaries = [], [BINARY_DICTIONARY]
        site.refresh(START_DATE, BINARY_DICTIONARY.select_variables(["age", *["stroke"] * (name in "abc")]))
    consortium.collect_roster()

    consortium.dictionary, consortium.today = EVENT_DICTIONARY, START_DATE + timedelta(days=1)
    for name in "abc":
        consortium.sites[name].refresh(consortium.today, EVENT_DICTIONARY)
    roster = consortium.collect_roster()
    [cohort] = roster.sites[0].cohorts
    follow_ups = {roster.plan_rounds[key].dictionary.follow_ups for key in cohort.query_ids}
    assert EVENT_DICTIONARY.follow_ups in follow_ups
