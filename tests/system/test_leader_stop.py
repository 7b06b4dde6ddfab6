"""An upgrade stops the leader with SIGTERM, and the next release cannot explain the graphs of this one."""

import os
import signal

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator.state.machine import decode_state
from testbed.coordinator_cluster import wait_until
from tests.support.deployment import publish_graph


@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
def test_stopped_leader_explains_its_last_graph_before_it_exits(create_deployment, send_signal):
    deployment = create_deployment()
    deployment.start_sites()
    deployment.start_replicas()
    reports = deployment.cluster.get_health(5).values()
    leader = deployment.cluster.replicas[next(item.replica_id for item in reports if item.role == "leader")]
    publish_graph(deployment.create_client(), "last")
    send_signal(leader.get_pid(), signal.SIGTERM)
    wait_until(lambda: leader.get_exit_code() is not None)
    assert leader.get_exit_code() == 0
    state = decode_state(api.GET_STATE.call(deployment.connect("admin")))
    assert [entry.withheld_sites for entry in state.searches["last"].publication.explanations] == [()]
