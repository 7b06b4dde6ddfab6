"""Tokens and replica keys that were withdrawn stay withdrawn, also across a restore."""

import contextlib
import re
import shutil
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup
from fedcausal.coordinator.sites.exclusions import find_departure
from fedcausal.coordinator.state.commands.searches import SubmitSearch
from fedcausal.coordinator.state.commands.sites import AppendLedgerEntry, RecordOffer, get_offer_tag
from fedcausal.coordinator.state.records import Identity, State
from fedcausal.coordinator.state.restoration import mark_restored
from fedcausal.coordinator.state.site_records import LedgerSegment, OfferState, SiteState
from fedcausal.protocol.errors import AuthorizationError, InputError, UnavailableError
from fedcausal.protocol.settings import SearchSettings
from fedcausal.transport.connection import read_credential, write_credential
from testbed.coordinator_cluster import HOST, TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_replicas import format_address, run_command


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


def restore_cluster(cluster, backup_directory):
    """Return the restored directory and its admin's credential file."""
    for replica_id in list(cluster.nodes):
        cluster.stop_replica(replica_id)
    directory = backup_directory.with_name(cluster.create_name("restored"))
    addresses = [f"--replica={format_address(address)}" for address in cluster.addresses]
    run_command(cluster, "restore", backup_directory, cluster.directory, "-o", directory, *addresses)
    for replica_id in cluster.layout.replica_urls:
        cluster.start_replica(replica_id, directory)
    credential_path = setup.get_credential_path(directory, "restore-admin")
    api.LIST_SITES.call(cluster.connect(read_credential(credential_path)))
    return directory, credential_path


def receive_request(cluster, credential, replica_directory):
    """Return what a client sends to a server that has the key in `replica_directory`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(replica_directory / "certificate.pem", replica_directory / "key.pem")
    with socket.create_server((HOST, 0)) as listener, ThreadPoolExecutor(1) as executor:
        listener.settimeout(TIMEOUT)
        url = f"https://{HOST}:{listener.getsockname()[1]}"
        call = executor.submit(api.GET_IDENTITY.call, cluster.connect(replace(credential, urls=(url,)), 0))
        content = b""
        with (
            contextlib.suppress(OSError),
            context.wrap_socket(listener.accept()[0], server_side=True) as peer,
        ):
            content = peer.recv(4096)
        assert isinstance(call.exception(), UnavailableError)
    return content


def test_restore_suspends_every_token_until_it_is_reinstated(cluster, tmp_path):
    credentials = {name: cluster.invite(name, "analyst") for name in ("kept", "revoked", "rotated", "former")}
    run_command(cluster, "revoke", "former")
    run_command(cluster, "backup", tmp_path / "backup")
    run_command(cluster, "revoke", "revoked")
    run_command(cluster, "rotate", "rotated", "-o", tmp_path / "rotated.json")
    _, credential_path = restore_cluster(cluster, tmp_path / "backup")

    def get_name(credential):
        return api.GET_IDENTITY.call(cluster.connect(credential, 0)).name

    for credential in (
        cluster.admin.credential,
        *(credentials[name] for name in ("kept", "revoked", "rotated")),
    ):
        with pytest.raises(UnavailableError, match="suspended"):
            get_name(credential)
    assert "suspended" in run_command(cluster, "identities", "-c", credential_path)
    with pytest.raises(InputError, match="last admin"):
        run_command(cluster, "revoke", "restore-admin", "-c", credential_path)
    with pytest.raises(InputError, match="is revoked"):
        run_command(cluster, "reinstate", "kept", "former", "-c", credential_path)
    run_command(cluster, "rotate", "rotated", "-o", tmp_path / "rotated.json", "-c", credential_path)
    assert get_name(credentials["kept"]) == "kept"
    assert get_name(read_credential(tmp_path / "rotated.json")) == "rotated"
    with pytest.raises(AuthorizationError):
        get_name(credentials["rotated"])
    with pytest.raises(UnavailableError, match="suspended"):
        get_name(credentials["revoked"])


def test_restore_asks_for_lost_removals_before_any_token_is_reinstated(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    for replica_id in list(cluster.nodes):
        cluster.stop_replica(replica_id)
    address = f"--replica={format_address(cluster.addresses[0])}"
    output = run_command(
        cluster, "restore", tmp_path / "backup", cluster.directory, "-o", tmp_path / "new", address
    )
    steps, separator, _ = " ".join(output.split()).partition("`cluster reinstate`")
    assert separator and all(f"`{name}`" in steps for name in ("study remove", "revoke", "delete-webhook"))


def test_restore_is_refused_while_a_replica_runs(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    cluster.stop_replica("replica-1")
    address = f"--replica={format_address(cluster.addresses[0])}"
    with pytest.raises(InputError, match="are running at"):
        run_command(
            cluster, "restore", tmp_path / "backup", cluster.directory, "-o", tmp_path / "new", address
        )
    assert not (tmp_path / "new").exists()


def test_restore_is_refused_while_the_replica_of_an_earlier_restore_runs(cluster, tmp_path):
    def restore_backup(directory, output_name):
        option = f"--replica={format_address(cluster.reserve_address())}"
        run_command(cluster, "restore", tmp_path / "backup", directory, "-o", tmp_path / output_name, option)

    run_command(cluster, "backup", tmp_path / "backup")
    for replica_id in list(cluster.nodes):
        cluster.stop_replica(replica_id)
    restore_backup(cluster.directory, "first")
    restore_backup(cluster.directory, "second")
    cluster.start_replica("replica-1", tmp_path / "first")
    for directory in (cluster.directory, tmp_path / "second"):
        with pytest.raises(InputError, match="are running at"):
            restore_backup(directory, "third")


@pytest.mark.parametrize(
    "address_source", ["replicas/replica-4/replica.json", "credentials/admin.json", "replica-urls.txt"]
)
def test_restore_is_refused_while_a_replica_from_after_the_backup_runs(cluster, tmp_path, address_source):
    run_command(cluster, "backup", tmp_path / "backup")
    address = format_address(cluster.reserve_address())
    run_command(cluster, "create-replica", cluster.directory, "replica-4", address)
    cluster.start_replica("replica-4")
    cluster.stop_replica("replica-3")
    run_command(cluster, "replace-replica", cluster.directory, "replica-3", "replica-4")
    for number in (1, 2):
        cluster.stop_replica(f"replica-{number}")
    directory = tmp_path / "operator"
    (directory / address_source).parent.mkdir(parents=True)
    for name in ("authority.json", address_source):
        shutil.copy(cluster.directory / name, directory / name)
    credential = replace(cluster.admin.credential, urls=(f"https://{HOST}:port",))
    (directory / "credentials").mkdir(exist_ok=True)
    write_credential(directory / "credentials/malformed.json", credential)
    option = f"--replica={format_address(cluster.addresses[0])}"
    with pytest.raises(InputError, match="are running at"):
        run_command(cluster, "restore", tmp_path / "backup", directory, "-o", tmp_path / "new", option)


def test_restored_cluster_refuses_the_keys_of_earlier_replicas_and_admits_new_ones(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    _, credential_path = restore_cluster(cluster, tmp_path / "backup")
    credential, earlier_directory = (
        read_credential(credential_path),
        cluster.layout.replica_directories["replica-2"],
    )
    assert not receive_request(cluster, credential, earlier_directory)
    cluster.stop_replica("replica-2")
    shutil.rmtree(earlier_directory / "data")
    cluster.start_replica("replica-2")

    # The directory from before the restore creates replicas that the restored cluster accepts.
    address = format_address(cluster.reserve_address())
    run_command(cluster, "create-replica", cluster.directory, "replica-4", address, "-c", credential_path)
    cluster.start_replica("replica-4")
    run_command(
        cluster, "replace-replica", cluster.directory, "replica-2", "replica-4", "-c", credential_path
    )
    wait_until(lambda: cluster.nodes["replica-4"].store.log.get_status().is_voter)
    assert cluster.nodes["replica-2"].store.log.get_status().applied_slot == 0


def test_new_credential_sends_no_token_to_a_removed_key(cluster, tmp_path):
    cluster.stop_replica("replica-3")
    run_command(cluster, "remove-replica", "replica-3")
    run_command(cluster, "rotate", "analyst", "-o", tmp_path / "analyst.json")
    credential, directories = read_credential(tmp_path / "analyst.json"), cluster.layout.replica_directories
    assert b"Authorization" in receive_request(cluster, credential, directories["replica-2"])
    assert not receive_request(cluster, credential, directories["replica-3"])


@pytest.mark.parametrize("command", ["remove-replica", "replace-replica"])
def test_operator_sends_no_token_to_the_key_that_it_has_removed(cluster, command):
    cluster.stop_replica("replica-3")
    if command == "replace-replica":
        address = format_address(cluster.reserve_address())
        run_command(cluster, "create-replica", cluster.directory, "replica-4", address)
        cluster.start_replica("replica-4")
        run_command(cluster, command, cluster.directory, "replica-3", "replica-4")
    else:
        run_command(cluster, command, "replica-3")
    credential = read_credential(cluster.layout.get_credential_path("admin"))
    directories = cluster.layout.replica_directories
    assert b"Authorization" in receive_request(cluster, credential, directories["replica-2"])
    assert not receive_request(cluster, credential, directories["replica-3"])


def test_removal_before_a_refused_one_is_recorded(cluster):
    cluster.stop_replica("replica-3")
    with pytest.raises(InputError, match="is the leader"):
        run_command(cluster, "remove-replica", "replica-3", cluster.find_leader_id())
    credential = read_credential(cluster.layout.get_credential_path("admin"))
    assert not receive_request(cluster, credential, cluster.layout.replica_directories["replica-3"])


def test_earlier_credential_sends_no_token_to_a_removed_key(cluster):
    cluster.stop_replica("replica-3")
    run_command(cluster, "remove-replica", "replica-3")
    credential = read_credential(cluster.layout.get_credential_path("analyst"))
    for replica_id, expected_status in (("replica-3", 503), ("replica-1", 204)):
        request = receive_request(cluster, credential, cluster.layout.replica_directories[replica_id])
        assert credential.token.encode() not in request
        headers = {"Authorization": re.search(rb"Authorization: (.*)\r", request)[1]}
        url = f"{credential.urls[0]}/v1/schedules/absent"
        api.DELETE_SCHEDULE.call(cluster.connect_to("replica-1", retry_timeout=60), name="absent")
        assert cluster.http.delete(url, headers=headers).status_code == expected_status


def test_id_of_a_search_after_the_backup_is_refused_after_a_restore(cluster, tmp_path):
    run_command(cluster, "backup", tmp_path / "backup")
    api.SUBMIT_SEARCH.call(cluster.analyst, api.SearchRequest(), search_id="later")
    _, credential_path = restore_cluster(cluster, tmp_path / "backup")
    connection = cluster.connect(read_credential(credential_path))
    with pytest.raises(InputError):
        api.SUBMIT_SEARCH.call(connection, api.SearchRequest(max_depth=1), search_id="later")


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_restored_state_counts_the_charges_of_a_cohort_that_is_offered_after_its_ledger(is_in_backup):
    state = State(
        "dictionary", {"site": Identity("site", "hash")}, {"site": SiteState(public_key=b"key")}, {}
    )
    mark_restored(state, now=1.0)
    if not is_in_backup:
        state.sites["site"] = SiteState(public_key=b"key")
    for number in (1, 2):
        previous_digest, segment = state.sites["site"].ledger_head_digest, LedgerSegment("digest", number, 1)
        charges = {"cohort": 0.25}, {"cohort": 0.125}
        AppendLedgerEntry(
            "site", b"key", previous_digest, f"entry {number}", segment, 0.5, *charges, number == 2
        ).apply(state)
    offer = OfferState("offer", "approved", ("cohort",))
    RecordOffer("site", "hash", b"key", offer, get_offer_tag(state.sites["site"])).apply(state)
    cohort = state.sites["site"].cohorts["cohort"]
    assert (cohort.spent_rho, cohort.row_level_rho, cohort.exploratory_rho) == (0.5, 0.25, 0.125)


def restore_state_with_withdrawn_site():
    site = SiteState(public_key=b"key", offer=OfferState("offer", "withdrawn", ()))
    state = State("dictionary", {"site": Identity("site", "hash")}, {"site": site}, {})
    mark_restored(state, now=1.0)
    return state


def test_exclusion_says_that_a_withdrawal_is_from_the_backup():
    state = restore_state_with_withdrawn_site()
    site = state.sites["site"]
    assert "backup" in find_departure(state, "site").detail
    RecordOffer("site", "hash", b"key", site.offer, get_offer_tag(site)).apply(state)
    assert find_departure(state, "site").detail == "the steward withdrew from the study"


def test_site_that_may_have_rejoined_after_the_backup_counts_towards_the_quorum():
    state = restore_state_with_withdrawn_site()
    SubmitSearch("restored", SearchSettings(), "analyst").apply(state)
    assert "site" in state.searches["restored"].baseline
