"""Open bugs of the coordinator. Each has a file in journal/bugs/."""

import asyncio
import math
import secrets
import shutil
from contextlib import closing

from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api.study_endpoints import ADD_STUDY_MEMBER, CREATE_STUDY
from fedcausal.client import Client
from fedcausal.coordinator import setup, upgrade
from fedcausal.coordinator.audit import trail
from fedcausal.coordinator.audit.report import list_records
from fedcausal.coordinator.state.machine import encode_state
from fedcausal.coordinator.state.records import State, WebhookState
from fedcausal.coordinator.storage.backup import encode_backup_state
from fedcausal.transport.connection import Connection
from fedcausal.transport.tokens import hash_token
from fedcausal.transport.witness import Witness
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_audit import read_copy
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


@mark_open_bug("a read is answered before its audit entry is on disk")
def test_audit_entry_of_a_served_read_survives_a_crash(tmp_path, monkeypatch):
    async def list_stored_paths(copy_name):
        """A copy of the directory has what a crash would leave."""
        directory = cluster.layout.replica_directories["replica-1"] / "audit"
        directory.mkdir(exist_ok=True)
        stored_trail = trail.AuditTrail(
            shutil.copytree(directory, tmp_path / copy_name), "replica-1", 1 << 30, list
        )
        records = list_records(await read_copy(stored_trail), bool)
        await stored_trail.close()
        return [record.path for record in records]

    # The crash precedes the next periodic flush.
    monkeypatch.setattr(trail, "FLUSH_INTERVAL", 3600)
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster:
        api.LIST_SCHEDULES.call(cluster.analyst)
        paths_after_crash = asyncio.run(list_stored_paths("crashed"))
    assert "/v1/schedules" in asyncio.run(list_stored_paths("stopped"))
    check_promise("/v1/schedules" in paths_after_crash, f"the trail on disk has only {paths_after_crash}")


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


@mark_open_bug("the backup encrypts only the bundle key")
def test_backup_does_not_hold_the_webhook_url():
    url = "https://hooks.example.org/receiver-token"
    content = encode_backup_state(State("", {}, {}, {}, webhook=WebhookState(url, 0.0, set())))
    check_promise(url.encode() not in content, "the backup has the URL as plain text")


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


@mark_open_bug("the metrics read only the default study's state")
def test_metrics_count_the_search_of_a_further_study(tmp_path):
    with Cluster(tmp_path, DICTIONARY) as cluster:
        CREATE_STUDY.call(cluster.admin, DICTIONARY, name="renal")
        ADD_STUDY_MEMBER.call(cluster.admin, name="renal", member="analyst")
        with Client(cluster.analyst.credential, TIMEOUT, study="renal") as client:
            client.submit_search()
        lines = api.GET_METRICS.call(cluster.admin).decode().splitlines()
    counts = [float(line.split()[-1]) for line in lines if line.startswith("fedcausal_searches{")]
    assert counts
    check_promise(sum(counts) == 1, f"the metric fedcausal_searches sums to {sum(counts)}; expected 1")
