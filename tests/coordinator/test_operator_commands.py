"""The operator's commands beside further studies, upgrades, expiring tokens and the audit trail."""

import os

import pytest

from fedcausal.api import endpoints as api
from fedcausal.api import webhooks
from fedcausal.api.site_messages import Offer
from fedcausal.coordinator.sites.exclusions import find_offer_exclusion
from fedcausal.coordinator.state.commands.administration import InviteIdentity, SetToken, UpgradeFormat
from fedcausal.coordinator.state.commands.rollbacks import AcceptRollback, RecordWitnessReport
from fedcausal.coordinator.state.commands.sites import RecordOffer
from fedcausal.coordinator.state.commands.studies import CreateStudy, SetMembership
from fedcausal.coordinator.state.machine import CoordinatorStateMachine, encode_entry
from fedcausal.coordinator.state.records import STATE_FORMAT_VERSION
from fedcausal.coordinator.state.site_records import OfferState
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from testbed.coordinator_cluster import Cluster
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_audit import run_audit
from tests.coordinator.test_log_history import copy_machine, publish_graph
from tests.coordinator.test_replicas import format_address
from tests.coordinator.test_studies import KEY, apply_commands
from tests.support.commands import run_command


def report_rollback(machine):
    lost_position = publish_graph(copy_machine(machine), "lost")
    apply_commands(machine, "default", RecordWitnessReport("north", lost_position, ()))


@pytest.mark.parametrize("is_revoked", [False, True])
def test_offer_under_a_new_token_confirms_no_offer_of_another_study(is_revoked):
    machine, offer_state = CoordinatorStateMachine(), OfferState("offer", "approved", ("a",))
    membership = CreateStudy("renal", "dictionary"), SetMembership("renal", "north", True)
    apply_commands(machine, "default", InviteIdentity("north", "site", "token"), *membership)
    apply_commands(machine, "renal", RecordOffer("north", "token", KEY, offer_state))
    rotation = *[SetToken("north", None)] * is_revoked, SetToken("north", "new token")
    apply_commands(machine, "default", *rotation, RecordOffer("north", "new token", KEY, offer_state))
    offer = Offer(KEY, "approved", (), "", True, 1.0, answer_code_version=ANSWER_CODE_VERSION)
    exclusion = find_offer_exclusion("north", machine.state.studies["renal"].sites["north"], offer)
    assert exclusion and exclusion.reason == "unconfirmed"


def test_cluster_with_lost_writes_can_be_upgraded_or_accept_them():
    machine = CoordinatorStateMachine()
    machine.state.format_version = STATE_FORMAT_VERSION - 1
    report_rollback(machine)
    refusal = machine.apply(1, encode_entry(UpgradeFormat(STATE_FORMAT_VERSION), 1000.0))
    assert refusal is None or not AcceptRollback.needs_upgrade


def test_admin_token_that_accepts_a_rollback_keeps_its_expiry():
    machine = CoordinatorStateMachine()
    admins = InviteIdentity("admin", "admin", "permanent"), InviteIdentity("ops", "admin", "expiring", 60.0)
    apply_commands(machine, "default", *admins)
    report_rollback(machine)
    rollback_id = machine.state.log.rollback.rollback_id
    with pytest.raises(InputError, match="an admin token that never expires"):
        apply_commands(machine, "default", AcceptRollback(rollback_id, "ops", "expiring", False, ()))
    apply_commands(machine, "default", AcceptRollback(rollback_id, "ops", "expiring", True, ()))
    assert machine.state.identities["ops"].expires_at == 1060.0


def test_refused_replacement_is_audited_as_refused(cluster):
    address = cluster.reserve_address()
    request = api.MemberRequest(address.url, address.peer_address, cluster.find_leader_id())
    with pytest.raises(InputError, match="is the leader"):
        api.ADD_MEMBER.call(cluster.admin, request, replica_id="replica-4")
    records = run_audit(cluster, "--path", "members", "--json").decode_json()["records"]
    assert [(record["outcome"], record["status"]) for record in records] == [("refused", 400)]


def test_restore_reports_a_truncated_audit_trail(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster:
        admin_path = cluster.layout.get_credential_path("admin")
        if run_command("cluster", "backup", tmp_path / "backup", "-c", admin_path).exit_code:
            pytest.fail("the backup failed")
        cluster.stop_replica("replica-1")
        trail_path = tmp_path / "backup/audit/trail.sqlite3"
        os.truncate(trail_path, trail_path.stat().st_size // 2)
        options = "-o", tmp_path / "restored", "--replica", format_address(cluster.addresses[0])
        result = run_command("cluster", "restore", tmp_path / "backup", cluster.directory, *options)
    assert result.exit_code == 2 and "audit trail" in " ".join(result.stderr.split())
    assert not (tmp_path / "restored").exists()


def test_backup_holds_the_webhook_url_only_for_the_authority(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster:
        url = f"http://127.0.0.1:{cluster.reserve_address().api_port}/receiver-token"
        webhooks.SET_WEBHOOK.call(cluster.admin, webhooks.WebhookRequest(url))
        admin_path = cluster.layout.get_credential_path("admin")
        assert run_command("cluster", "backup", tmp_path / "backup", "-c", admin_path).exit_code == 0
        assert not any(b"receiver-token" in data for data in read_files(tmp_path / "backup"))
        cluster.stop_replica("replica-1")
        options = "-o", tmp_path / "restored", "--replica", format_address(cluster.addresses[0])
        assert (
            run_command("cluster", "restore", tmp_path / "backup", cluster.directory, *options).exit_code == 0
        )
    assert any(url.encode() in data for data in read_files(tmp_path / "restored"))


def read_files(directory):
    return [path.read_bytes() for path in directory.rglob("*") if path.is_file()]
