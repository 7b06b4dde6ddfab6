"""A quick subset of the random schedules and of the model check, and proof that both find bugs."""

from collections import Counter

import pytest

from testbed.replication.gate_model import Bounds, GateModel, ModelViolation
from testbed.replication.planted_bugs import PLANTED_BUGS
from testbed.replication.random_schedule import RandomSchedule
from testbed.replication.simulated_cluster import SafetyViolation


def test_random_schedules_are_safe_and_make_progress():
    totals = sum((RandomSchedule(seed).run() for seed in range(250)), Counter())
    assert min(totals[name] for name in ("disk_rollbacks", "membership_changes", "leaders", "reads")) > 50


@pytest.mark.parametrize("seed", [5009228, 5016704])
def test_candidates_that_refuse_each_other_still_elect_a_leader(seed):
    assert RandomSchedule(seed).run()["leaders"] > 0


def test_member_that_returns_between_pre_vote_and_vote_does_not_block_the_election():
    assert RandomSchedule(1028289).run()["leaders"] > 0


def test_schedule_is_deterministic():
    assert RandomSchedule(5).run() == RandomSchedule(5).run()


@pytest.mark.parametrize("bug_name", PLANTED_BUGS)
def test_random_schedules_find_a_planted_bug(bug_name):
    with PLANTED_BUGS[bug_name](), pytest.raises(SafetyViolation):
        for seed in range(5000):
            RandomSchedule(seed).run(checks_progress=False)


def test_model_has_no_violation():
    assert (
        GateModel(Bounds(replica_count=3, ballot_count=2, entry_count=2, reboot_count=2)).explore() > 10_000
    )


def test_model_of_a_full_restart_of_five_has_no_violation():
    assert (
        GateModel(Bounds(5, 2, 2, reboot_count=1, has_full_restart=True, campaign_count=1)).explore() > 10_000
    )


def test_model_of_two_campaigns_after_a_full_restart_of_five_has_no_violation():
    bounds = Bounds(5, 2, 2, reboot_count=0, has_full_restart=True, campaign_count=2)
    assert GateModel(bounds).explore() > 8_000


def test_model_check_finds_that_three_of_five_are_too_few_after_a_full_restart():
    with pytest.raises(ModelViolation):
        ModelWithoutGate(Bounds(5, 2, 2, reboot_count=1, has_full_restart=True, campaign_count=1)).explore()


class ModelWithoutGate(GateModel):
    def is_quorum(self, members, standings):
        return 2 * len(standings) > len(members)


class ModelThatOnlyCopiesState(GateModel):
    def can_pass_gate(self, replica, chosen_entries):
        return bool(chosen_entries)


class ModelThatCountsAnyBoot(GateModel):
    def can_count_non_voter(self, was_running):
        return True


@pytest.mark.parametrize("model_class", [ModelWithoutGate, ModelThatOnlyCopiesState, ModelThatCountsAnyBoot])
def test_model_check_finds_a_planted_bug(model_class):
    with pytest.raises(ModelViolation):
        model_class(Bounds(replica_count=3, ballot_count=2, entry_count=2, reboot_count=2)).explore()
