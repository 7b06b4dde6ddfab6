"""Open bugs of the coordinator. Each has a file in journal/bugs/."""

import math
import secrets
import shutil
from contextlib import closing

from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup, upgrade
from fedcausal.coordinator.state.machine import encode_state
from fedcausal.transport.connection import Connection
from fedcausal.transport.tokens import hash_token
from fedcausal.transport.witness import Witness
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_replicas import format_address, run_command
from tests.coordinator.test_revoked_access import receive_request
from tests.support.open_bugs import check_promise, expect_input_error, mark_open_bug


@mark_open_bug("until a witness connects, the cluster equals one that never had the lost write")
def test_rolled_back_cluster_refuses_the_id_of_a_lost_search(tmp_path):
    def submit_search(max_depth):
        with closing(Connection(cluster.analyst.credential, TIMEOUT, witness=Witness())) as connection:
            api.SUBMIT_SEARCH.call(connection, api.SearchRequest(max_depth=max_depth), search_id="nightly")

    def copy_disk(source_name, target_name):
        directory = cluster.layout.replica_directories["replica-1"]
        cluster.stop_replica("replica-1")
        shutil.rmtree(directory / target_name, ignore_errors=True)
        shutil.copytree(directory / source_name, directory / target_name)
        cluster.start_replica("replica-1")

    with Cluster(tmp_path, DICTIONARY) as cluster:
        copy_disk("data", "old")
        submit_search(max_depth=0)
        copy_disk("old", "data")
        with expect_input_error():
            submit_search(max_depth=1)


@mark_open_bug("the restore probes only the addresses in the backup and in the operator's files")
def test_restore_is_refused_while_a_replica_that_no_local_file_names_runs(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster:
        run_command(cluster, "backup", tmp_path / "backup")
        directory = shutil.copytree(
            cluster.directory, tmp_path / "operator", ignore=shutil.ignore_patterns("data", "audit")
        )
        address = format_address(cluster.reserve_address())
        run_command(cluster, "create-replica", cluster.directory, "replica-2", address)
        cluster.start_replica("replica-2")
        run_command(cluster, "add-replica", cluster.directory, "replica-2")
        cluster.stop_replica("replica-1")
        option = f"--replica={format_address(cluster.addresses[0])}"
        with expect_input_error():
            run_command(cluster, "restore", tmp_path / "backup", directory, "-o", tmp_path / "new", option)


@mark_open_bug("a token from before state format 7 has no proof, so the client sends the token itself")
def test_unrotated_token_is_not_sent_to_a_removed_key(tmp_path):
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        token = secrets.token_urlsafe(32)
        api.INVITE_IDENTITY.call(cluster.admin, api.InviteRequest(hash_token(token), "analyst"), name="alice")
        credential = replace(cluster.analyst.credential, name="alice", token=token)
        assert api.GET_IDENTITY.call(cluster.connect(credential)).name == "alice"
        cluster.stop_replica("replica-3")
        run_command(cluster, "remove-replica", "replica-3")
        request = receive_request(cluster, credential, cluster.layout.replica_directories["replica-3"])
    check_promise(token.encode() not in request, "the removed replica's key has received the token")


@mark_open_bug("the upgrade from state format 4 keeps the bundle key")
def test_key_in_a_backup_of_state_format_4_signs_no_bundle_after_the_upgrade(tmp_path, monkeypatch):
    monkeypatch.setattr(setup, "encode_state", lambda state: encode_state(replace(state, format_version=4)))
    monkeypatch.setattr(upgrade, "OFFLINE_TIMEOUT", math.inf)
    with Cluster(tmp_path, DICTIONARY) as cluster:
        node = cluster.nodes["replica-1"]
        # Release 0.4.0 recorded the key. This release refuses that command until the upgrade.
        node.store.state.bundle_key = node.services.proposed_bundle_key
        backup_state = api.GET_STATE.call(cluster.admin)
        assert node.store.state.bundle_key.signing_key in backup_state
        monkeypatch.setattr(upgrade, "OFFLINE_TIMEOUT", 0)
        wait_until(lambda: node.store.state.is_upgraded)
        cluster.run_coroutine(node.rotate_bundle_key())
        signing_key = node.store.state.bundle_key.signing_key
    check_promise(signing_key not in backup_state, "the backup holds the current bundle key as plain text")
