"""After a restore, a site's evidence is concealed until the site or an admin confirms its consent."""

import io
import zipfile
from contextlib import ExitStack

import msgspec
import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api import site_messages
from fedcausal.protocol.errors import InputError
from fedcausal.transport.connection import read_credential
from fedcausal.transport.tokens import create_token, hash_token
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table
from tests.coordinator.test_replicas import run_command
from tests.coordinator.test_revoked_access import restore_cluster


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY) as running_cluster:
        yield running_cluster


@pytest.fixture
def site(cluster):
    """A stopped site whose answers are in the official graph."""
    site = ScriptedSite(cluster.invite("north"), create_table(0)).start()
    try:
        cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    finally:
        site.stop()
    yield site
    site.connection.close()


def download_bundle(cluster):
    return api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, None, 300, search_id=api.LATEST)


def download_unsigned_members(cluster):
    """Return all of the bundle but its key and signature, which a restore replaces."""
    with zipfile.ZipFile(io.BytesIO(download_bundle(cluster))) as bundle:
        members = {name: bundle.read(name) for name in bundle.namelist() if name != "manifest.sig"}
    manifest = msgspec.json.decode(members["manifest.json"])
    del manifest["origin"]["endorsement"]
    return members | {"manifest.json": manifest}


def list_withheld_sites(cluster):
    with zipfile.ZipFile(io.BytesIO(download_bundle(cluster))) as bundle:
        return msgspec.json.decode(bundle.read("manifest.json")).get("withheld_sites", [])


def back_up_and_restore(cluster, backup_directory):
    run_command(cluster, "backup", backup_directory)
    _, credential_path = restore_cluster(cluster, backup_directory)
    connection = cluster.connect(read_credential(credential_path))
    for identity in api.LIST_IDENTITIES.call(connection):
        if identity.is_suspended:
            api.REINSTATE_IDENTITY.call(connection, name=identity.name)


@pytest.mark.parametrize("departure", ["revoked", "withdrawn"])
def test_departed_site_is_concealed_after_each_restore_until_an_admin_confirms(
    cluster, site, tmp_path, departure
):
    if departure == "revoked":
        run_command(cluster, "revoke", site.name)
    else:
        site.send_offer(status="withdrawn")
    expected_bundle = download_unsigned_members(cluster)
    assert not list_withheld_sites(cluster)
    for backup_name in ("first", "second"):
        back_up_and_restore(cluster, tmp_path / backup_name)
        assert list_withheld_sites(cluster) == [site.name]
        run_command(cluster, "confirm-consent", site.name)
        assert download_unsigned_members(cluster) == expected_bundle


def test_admin_overrides_neither_a_member_nor_withheld_evidence(cluster, site, tmp_path):
    site.send_offer(allows_evidence_bundles=False)
    back_up_and_restore(cluster, tmp_path / "backup")
    with pytest.raises(InputError, match="neither withdrawn nor been revoked"):
        run_command(cluster, "confirm-consent", site.name)
    run_command(cluster, "revoke", site.name)
    run_command(cluster, "confirm-consent", site.name)
    assert list_withheld_sites(cluster) == [site.name]


def test_backup_holds_the_bundle_key_only_for_the_authority(cluster, site, tmp_path):
    key = cluster.nodes["replica-1"].store.state.bundle_key
    back_up_and_restore(cluster, tmp_path / "backup")
    download_bundle(cluster)
    new_key = cluster.nodes["replica-1"].store.state.bundle_key
    assert new_key.signing_key not in api.GET_STATE.call(cluster.admin)
    paths = [path for path in (tmp_path / "backup").rglob("*") if path.is_file()]
    assert paths and not any(key.signing_key in path.read_bytes() for path in paths)
    assert new_key.signing_key != key.signing_key


@pytest.mark.parametrize(
    ("backup_status", "resolution"),
    [
        *(("withdrawn", item) for item in ("approved", "withdrawn", "confirm-consent", "revoke")),
        ("not_approved", "approved"),
    ],
)
def test_search_pauses_for_a_site_that_may_have_approved_since_the_backup(
    cluster, site, tmp_path, backup_status, resolution
):
    site.send_offer(status=backup_status)
    back_up_and_restore(cluster, tmp_path / "backup")
    assert [item.state for item in api.LIST_SITES.call(cluster.admin)] == ["unconfirmed"]
    other = ScriptedSite(cluster.invite("south"), create_table(1)).start()
    try:
        search_id = cluster.submit_search(max_depth=0, site_timeout=1)
        exclusions = cluster.wait_for_state(search_id, "paused").excluded_sites
        assert (exclusions[0].name, exclusions[0].reason) == (site.name, "unconfirmed")
        if resolution == "approved":
            site.start()
        elif resolution == "withdrawn":
            site.send_offer(status="withdrawn")
        else:
            run_command(cluster, resolution, site.name)
        expected_sites = ("north", "south") if resolution == "approved" else ("south",)
        assert cluster.wait_for_graph(search_id).sites == expected_sites
    finally:
        site.stop()
        other.stop()
        other.connection.close()


def test_withdrawal_confirms_a_restored_ledger_only_with_its_head(cluster, site, tmp_path):
    def send_withdrawal(head_digest):
        fields = msgspec.structs.asdict(site.build_offer("withdrawn"))
        offer = site_messages.OrderedOffer(**fields, ledger_head_digest=head_digest)
        site.send_message("PUT", site_messages.OFFER_PATH, offer)
        return api.GET_SITE_LEDGER.call(cluster.admin, name=site.name)

    back_up_and_restore(cluster, tmp_path / "backup")
    later_entry = site.build_entry()
    assert send_withdrawal(None).may_be_incomplete
    assert send_withdrawal(later_entry.digest).may_be_incomplete
    assert site.append_entry(later_entry) == 204
    assert not send_withdrawal(later_entry.digest).may_be_incomplete


def test_first_readmitted_site_is_no_quorum_after_a_restore(cluster, site, tmp_path):
    with ExitStack() as stack:

        def start_site(credential, seed):
            started = ScriptedSite(credential, create_table(seed)).start()
            stack.callback(started.connection.close)
            stack.callback(started.stop)
            return started

        def get_settled_status():
            status = cluster.get_status(search_id)
            return status if status.finished_at or "1 of 2" in status.pause_reason else None

        sites = site.start(), start_site(credential := cluster.invite("south"), 1)
        cluster.wait_for_graph(cluster.submit_search(max_depth=0))
        for item in sites:
            item.stop()
        back_up_and_restore(cluster, tmp_path / "backup")
        search_id = cluster.submit_search(max_depth=0)
        for item in sites:
            run_command(cluster, "revoke", item.name)
        api.ROTATE_TOKEN.call(
            cluster.admin, api.TokenRequest(hash_token(token := create_token())), name="south"
        )
        start_site(replace(credential, token=token), 1)
        assert wait_until(get_settled_status).state == "paused"
