"""The state machine's record of its own history, and the commands that compare a witness with it."""

import pytest

from fedcausal.coordinator.state import log_history
from fedcausal.coordinator.state.commands import searches
from fedcausal.coordinator.state.commands.administration import SetDictionary, UpgradeFormat
from fedcausal.coordinator.state.commands.rollbacks import AcceptRollback, RecordWitnessReport
from fedcausal.coordinator.state.machine import CoordinatorStateMachine, encode_entry
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.protocol.progress import SearchProgress
from fedcausal.protocol.settings import SearchSettings


def apply_commands(machine, *commands):
    """Return the position after the commands. The clock stands still, as in a resumed virtual machine."""
    for command in commands:
        if error := machine.apply(1, encode_entry(command, 1000.0)):
            raise error
    return log_history.build_position(machine.state)


def copy_machine(machine):
    (copy := CoordinatorStateMachine()).restore_snapshot(machine.create_snapshot())
    return copy


def publish_graph(machine, search_id, graph_digest="graph"):
    return apply_commands(
        machine,
        searches.SubmitSearch(search_id, SearchSettings(), "analyst"),
        searches.CommitRoster(search_id, "roster", "digest", {}, ()),
        searches.PublishGraph(search_id, "roster", graph_digest, SearchProgress()),
    )


def test_report_of_any_earlier_position_has_no_effect_after_a_compaction():
    machine = CoordinatorStateMachine()
    positions = [apply_commands(machine), *(publish_graph(machine, f"s{index}") for index in range(3))]
    machine = copy_machine(machine)
    for position in positions:
        apply_commands(
            machine, RecordWitnessReport("north", position, tuple(machine.state.log.recent_events))
        )
    assert (machine.state.log.rollback, machine.state.retired_search_ids) == (None, [])


def test_history_starts_with_the_upgrade_wherever_a_replica_began_to_replay():
    early, late = CoordinatorStateMachine(), CoordinatorStateMachine()
    early.state.format_version = late.state.format_version = 6
    assert apply_commands(early, SetDictionary("")).index == 0
    assert apply_commands(early, UpgradeFormat(7)) == apply_commands(late, UpgradeFormat(7))


def test_replicas_contradict_each_other_only_after_different_writes():
    machine = CoordinatorStateMachine()
    apply_commands(machine, SetDictionary("shared"))
    lagging, diverged = copy_machine(machine), copy_machine(machine)
    apply_commands(machine, SetDictionary("first"), SetDictionary("second"))
    apply_commands(diverged, SetDictionary("other"))
    for other in (CoordinatorStateMachine(), lagging, machine):
        assert not machine.contradicts_history(other.get_history_mark())
        assert not other.contradicts_history(machine.get_history_mark())
    assert machine.contradicts_history(diverged.get_history_mark())


def test_write_that_follows_a_report_in_the_log_is_refused_until_the_acceptance():
    machine, lost_position = CoordinatorStateMachine(), publish_graph(CoordinatorStateMachine(), "lost")
    apply_commands(machine, report := RecordWitnessReport("north", lost_position, ()))
    with pytest.raises(UnavailableError, match=r"has seen write 3 .* ends at write 0"):
        apply_commands(machine, SetDictionary("new"))
    with pytest.raises(InputError, match="rollback_id"):
        apply_commands(machine, AcceptRollback("other", "admin", "hash", True, ()))
    acceptance = AcceptRollback(machine.state.log.rollback.rollback_id, "admin", "hash", True, ())
    generation = apply_commands(machine, acceptance).generation
    assert apply_commands(machine, report, acceptance, SetDictionary("new")).generation == generation > 0


@pytest.mark.parametrize(("graph_digest", "expected"), [("graph", {}), ("other", {"night": ["alice"]})])
def test_id_that_was_published_again_is_ambiguous_only_with_another_graph(graph_digest, expected):
    machine, lost = CoordinatorStateMachine(), CoordinatorStateMachine()
    publish_graph(lost, "night")
    publish_graph(machine, "night", graph_digest)
    apply_commands(machine, RecordWitnessReport("alice", None, tuple(lost.state.log.recent_events)))
    assert machine.state.log.ambiguous_search_ids == expected


def test_running_search_fails_if_a_witness_has_seen_its_graph():
    machine = CoordinatorStateMachine()
    apply_commands(machine, searches.SubmitSearch("night", SearchSettings(), "analyst"))
    publish_graph(lost := copy_machine(machine), "night")
    apply_commands(machine, RecordWitnessReport("alice", None, tuple(lost.state.log.recent_events)))
    assert machine.state.searches["night"].status.state == "failed"


def test_id_of_an_archived_graph_is_refused():
    machine = CoordinatorStateMachine()
    for search_id in ("archived", "newest"):
        publish_graph(machine, search_id)
    apply_commands(machine, searches.DeleteSearch("archived"))
    with pytest.raises(InputError, match="choose another"):
        publish_graph(machine, "archived")
