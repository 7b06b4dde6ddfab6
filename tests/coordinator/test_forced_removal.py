"""Only the holder of the authority's key can remove replicas without a quorum."""

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup
from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.transport.credentials import create_authority, sign_as_authority
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_replicas import run_command

GONE_IDS = ("replica-2", "replica-3")


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


def sign_request(key_pair, replica_id, applied_slot):
    request = api.ForcedRemovalRequest(GONE_IDS, applied_slot)
    return replace(request, signature=sign_as_authority(key_pair, request.encode_statement(replica_id)).hex())


def test_forced_removal_needs_a_current_signature_of_the_authority(cluster, tmp_path):
    for replica_id in GONE_IDS:
        cluster.stop_replica(replica_id)
    wait_until(lambda: api.GET_CLUSTER.call(cluster.admin).leader_id is None)
    slot = api.GET_CLUSTER.call(cluster.admin).applied_slot
    key_pair = setup.read_authority(cluster.directory).key_pair
    for request in (
        api.ForcedRemovalRequest(GONE_IDS),
        sign_request(create_authority("other"), "replica-1", slot),
        sign_request(key_pair, "replica-2", slot),
        replace(sign_request(key_pair, "replica-1", slot - 1), applied_slot=slot),
        replace(sign_request(key_pair, "replica-1", slot), replica_ids=GONE_IDS[:1]),
    ):
        with pytest.raises(AuthorizationError, match="signature of the cluster's authority"):
            api.FORCE_REMOVAL.call(cluster.admin, request)
    with pytest.raises(InputError, match="was signed at slot"):
        api.FORCE_REMOVAL.call(cluster.admin, sign_request(key_pair, "replica-1", slot - 1))
    with pytest.raises(InputError, match="pass --cluster-directory"):
        run_command(cluster, "remove-replica", *GONE_IDS, "--force", "--cluster-directory", tmp_path)
    assert len(api.GET_CLUSTER.call(cluster.admin).members) == 3
    for _ in range(2):
        run_command(cluster, "remove-replica", *GONE_IDS, "--force")
    assert api.GET_CLUSTER.call(cluster.admin).forced_removals == GONE_IDS


def test_forced_removal_is_refused_if_the_operator_reaches_a_named_replica(cluster, monkeypatch):
    async def drop_message(peer_id, message):
        pass

    for node in cluster.nodes.values():
        monkeypatch.setattr(node.store.log._driver, "receive_message", drop_message)
    log = cluster.nodes["replica-1"].store.log
    wait_until(lambda: log.get_status().unreachable_members == GONE_IDS and not log.get_status().leader_id)
    with pytest.raises(InputError, match="are running"):
        run_command(cluster, "remove-replica", *GONE_IDS, "--force")
