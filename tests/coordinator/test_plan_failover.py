"""A leader that fails at any step of the collection changes neither the graph nor any site's charges."""

import asyncio
from threading import Event

import pytest

from fedcausal.coordinator.state.commands.base import ConflictError
from fedcausal.coordinator.state.commands.plans import CommitPlans
from fedcausal.coordinator.state.commands.searches import CommitRoster
from fedcausal.coordinator.state.commands.sites import RecordAnswers
from fedcausal.coordinator.state.records import PlanState
from fedcausal.coordinator.state.store import Writer
from fedcausal.protocol.epochs import QUERY_ROUNDS
from fedcausal.replication.interface import NotLeaderError
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, compute_reference, create_table


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


# Each of the two sites records four batches of answers.
@pytest.mark.parametrize(
    ("command_type", "number"),
    [
        (RecordAnswers, 1),
        (RecordAnswers, 4),
        (CommitPlans, 1),
        (RecordAnswers, 5),
        (CommitPlans, 2),
        (RecordAnswers, 8),
        (CommitRoster, 1),
    ],
)
@pytest.mark.parametrize("is_committed", [False, True])
def test_leader_failure_changes_nothing(
    cluster, create_site, monkeypatch, command_type, number, is_committed
):
    is_reached, commands = Event(), []

    def interrupt_method(name):
        commit = getattr(Writer, name)

        async def commit_or_hang(writer, command, *arguments, **options):
            commands.extend([command] * isinstance(command, command_type))
            if not (isinstance(command, command_type) and len(commands) == number):
                return await commit(writer, command, *arguments, **options)
            if is_committed:
                await commit(writer, command, *arguments, **options)
            is_reached.set()
            while writer.store.log.get_leadership().term == writer.term:
                await asyncio.sleep(0.02)
            raise NotLeaderError("the leader has stopped")

        monkeypatch.setattr(Writer, name, commit_or_hang)

    interrupt_method("commit")
    interrupt_method("commit_segments")
    sites = [create_site(create_table(index)).start() for index in range(2)]
    search_id, leader_id = cluster.submit_search(max_depth=1), cluster.find_leader_id()
    wait_until(is_reached.is_set)
    cluster.stop_replica(leader_id)
    graph = cluster.wait_for_graph(search_id)
    cluster.start_replica(leader_id)
    assert graph == compute_reference(sites, graph)
    for site in sites:
        assert {name: count for (_, name), count in site.charge_counts.items()} == dict.fromkeys(
            QUERY_ROUNDS, 1
        )


def test_plan_that_was_derived_from_an_older_one_is_refused(cluster, create_site):
    create_site().start()
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    store = cluster.nodes[cluster.find_leader_id()].store
    committed = store.state.plans
    with pytest.raises(ConflictError, match="no longer"):
        cluster.commit(CommitPlans(PlanState(), "", ()))
    assert store.state.plans == committed
