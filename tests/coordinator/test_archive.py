import gzip
import os
import shutil
import time
from contextlib import ExitStack, suppress

import msgspec
import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.client import build_test_key
from fedcausal.coordinator import archive
from fedcausal.coordinator.archive import archive_searches, build_directory_name
from fedcausal.coordinator.evidence_copy import compute_evidence_digest
from fedcausal.coordinator.state.commands.searches import DeleteSearch
from fedcausal.coordinator.storage import bundle_files, free_space
from fedcausal.coordinator.storage.backup import write_backup
from fedcausal.evidence.bundle.archive import EXPLANATIONS_NAME, BundleReader
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.errors import InputError, NotFoundError
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table
from tests.evidence.test_verification import rewrite_members


@pytest.fixture(scope="module")
def site(cluster):
    site = ScriptedSite(cluster.invite("north"), create_table(0)).start()
    cluster.wait_for_graph(cluster.submit_search(max_depth=1))
    yield site
    site.stop()
    site.connection.close()


@pytest.fixture
def search_id(cluster, site):
    """The only search that `archive` selects."""
    yield publish_search(cluster, cluster.create_name("old"))
    site.send_offer()
    for name in list_old_ids(cluster):
        cluster.commit(DeleteSearch(name))


def publish_search(cluster, search_id, max_depth=1):
    request = api.SearchRequest(kind="stored_only", max_depth=max_depth)
    api.SUBMIT_SEARCH.call(cluster.analyst, request, search_id=search_id)
    cluster.wait_for_graph(search_id)
    return search_id


def list_old_ids(cluster):
    return [search.search_id for search in api.LIST_SEARCHES.call(cluster.admin) if not search.is_official]


def run_archive(cluster, directory):
    return archive_searches(cluster.admin, time.time() + 60, directory)


def save_bundle(cluster, search_id, directory):
    path = directory / search_id / "evidence.zip"
    path.parent.mkdir()
    path.write_bytes(api.GET_EVIDENCE_BUNDLE.call(cluster.admin, search_id=search_id))
    return path


def test_search_stays_while_its_answers_are_withheld(cluster, site, search_id, tmp_path):
    site.send_offer(allows_evidence_bundles=False)
    with pytest.raises(InputError, match=f"'{search_id}': its bundle lacks the answers of north"):
        run_archive(cluster, tmp_path)
    assert list_old_ids(cluster) == [search_id] and not list(tmp_path.iterdir())
    site.send_offer()
    assert run_archive(cluster, tmp_path) == [search_id]
    assert {check.outcome for check in verify_bundle(tmp_path / search_id).checks} == {"passed"}


def test_complete_bundle_is_not_replaced_by_one_with_withheld_answers(cluster, site, search_id, tmp_path):
    path = save_bundle(cluster, search_id, tmp_path)
    content = path.read_bytes()
    site.send_offer(allows_evidence_bundles=False)
    assert run_archive(cluster, tmp_path) == [search_id]
    assert path.read_bytes() == content
    assert {check.outcome for check in verify_bundle(path.parent).checks} == {"passed"}


@pytest.mark.parametrize("defect", ["withheld", "damaged"])
def test_defective_bundle_is_replaced_by_a_complete_one(cluster, site, search_id, tmp_path, defect):
    site.send_offer(allows_evidence_bundles=defect != "withheld")
    path = save_bundle(cluster, search_id, tmp_path)
    if defect == "damaged":
        rewrite_members(path, {"tests/000000.msgpack": b"garbage"})
    site.send_offer()
    assert run_archive(cluster, tmp_path) == [search_id]
    assert {check.outcome for check in verify_bundle(path.parent).checks} == {"passed"}


def test_search_stays_if_its_download_fails_verification(cluster, search_id, tmp_path, monkeypatch):
    def verify_damaged_bundle(path):
        rewrite_members(path, {"tests/000000.msgpack": None})
        return verify_bundle(path)

    monkeypatch.setattr(archive, "verify_bundle", verify_damaged_bundle)
    with pytest.raises(InputError, match="fails the check 'files'"):
        run_archive(cluster, tmp_path)
    assert list_old_ids(cluster) == [search_id]


def test_other_graph_is_kept_and_blocks_no_older_search(cluster, search_id, tmp_path):
    newer_id = publish_search(cluster, cluster.create_name("newer"), max_depth=0)
    path = save_bundle(cluster, search_id, tmp_path)
    shutil.copytree(path.parent, tmp_path / newer_id)
    with pytest.raises(InputError, match=f"'{newer_id}': .* holds another graph"):
        run_archive(cluster, tmp_path)
    assert list_old_ids(cluster) == [newer_id]
    assert (tmp_path / newer_id / "evidence.zip").read_bytes() == path.read_bytes()


def test_outdated_copy_of_the_graph_beside_its_bundle_is_replaced(cluster, search_id, tmp_path):
    """Before its DELETE is refused, release 0.3.0 writes graph.json without the fields that it lacks."""
    path = save_bundle(cluster, search_id, tmp_path)
    graph = cluster.wait_for_graph(search_id)
    assert graph.site_records
    path.with_name("graph.json").write_bytes(msgspec.json.encode(replace(graph, site_records=())))
    assert run_archive(cluster, tmp_path) == [search_id]
    assert {check.outcome for check in verify_bundle(path.parent).checks} == {"passed"}


def test_ids_that_exceed_a_file_name_get_distinct_directories(cluster, search_id, tmp_path):
    long_ids = [publish_search(cluster, "\u7cd6" * 90 + suffix) for suffix in "ab"]
    assert set(run_archive(cluster, tmp_path)) == {search_id, *long_ids}
    assert {path.name for path in tmp_path.iterdir()} == {search_id, *map(build_directory_name, long_ids)}
    assert len(list(tmp_path.glob("*/evidence.zip"))) == 3


def test_parents_of_new_directories_are_synced(cluster, search_id, tmp_path, monkeypatch):
    synced_inodes, sync_descriptor = set(), os.fsync

    def record_sync(descriptor):
        synced_inodes.add(os.fstat(descriptor).st_ino)
        sync_descriptor(descriptor)

    monkeypatch.setattr(os, "fsync", record_sync)
    for name in "ab":
        (tmp_path / name).mkdir()
    write_backup(cluster.admin, tmp_path / "a/backups/2027")
    run_archive(cluster, tmp_path / "b/archive/2027")
    directories = [path for path in tmp_path.rglob("*") if path.is_dir()]
    assert [path for path in directories if path.stat().st_ino not in synced_inodes] == []


def test_archive_of_an_earlier_release_cannot_delete_withheld_answers(cluster, site, search_id, tmp_path):
    """These are the requests of `cluster archive` up to release 0.3.0."""
    site.send_offer(allows_evidence_bundles=False)
    save_bundle(cluster, search_id, tmp_path)
    with suppress(InputError):
        api.DELETE_SEARCH.call(cluster.admin, search_id=search_id)
    assert list_old_ids(cluster) == [search_id]


def remove_explanations(path):
    """As release 0.10.0 served the bundle after a worker's crash, but without the cluster's signature."""
    with BundleReader(path) as bundle:
        digests = {name: item for name, item in bundle.manifest.digests.items() if name != EXPLANATIONS_NAME}
        manifest = msgspec.json.encode(replace(bundle.manifest, digests=digests, origin=None))
    rewrite_members(path, {EXPLANATIONS_NAME: None, "manifest.sig": None, "manifest.json": manifest})
    assert verify_bundle(path).outcome == "consistent"


def test_copy_without_explanations_deletes_nothing_and_is_replaced(cluster, search_id, tmp_path):
    expected = (path := save_bundle(cluster, search_id, tmp_path)).read_bytes()
    remove_explanations(path)
    request = api.DeletionRequest(compute_evidence_digest(path))
    with pytest.raises(InputError, match="not that of the complete bundle"):
        api.DELETE_SEARCH.call(cluster.admin, request, search_id=search_id)
    assert run_archive(cluster, tmp_path) == [search_id] and path.read_bytes() == expected


def test_repeated_archive_removes_the_temporary_file_of_a_killed_one(cluster, search_id, tmp_path):
    (directory := save_bundle(cluster, search_id, tmp_path).with_name("verifier")).mkdir()
    (directory / ".requirements.txt.a1_b2c3d.tmp").touch()
    assert run_archive(cluster, tmp_path) == [search_id]
    assert verify_bundle(directory.parent).outcome == "consistent"


@pytest.mark.parametrize("defect", ["withheld", "other_graph"])
def test_deletion_needs_the_digest_of_the_complete_bundle(cluster, site, search_id, tmp_path, defect):
    other_id = publish_search(cluster, cluster.create_name("other"), max_depth=0)
    site.send_offer(allows_evidence_bundles=defect != "withheld")
    path = save_bundle(cluster, search_id if defect == "withheld" else other_id, tmp_path)
    request = api.DeletionRequest(compute_evidence_digest(path))
    with pytest.raises(InputError, match="not that of the complete bundle"):
        api.DELETE_SEARCH.call(cluster.admin, request, search_id=search_id)
    assert search_id in list_old_ids(cluster)


def test_archive_keeps_the_tests_that_were_decided_after_the_publication(tmp_path, monkeypatch):
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster, ExitStack() as stack:
        search_ids = []
        for index in range(2):
            site = ScriptedSite(cluster.invite(f"site-{index}"), create_table(index)).start()
            stack.callback(site.connection.close)
            stack.callback(site.stop)
            search_ids.append(cluster.submit_search(max_depth=0, variables=DICTIONARY.names[:2]))
            cluster.wait_for_graph(search_ids[-1])
        version = cluster.get_status(search_ids[0]).roster_version
        x, y, z = DICTIONARY.names[:3]
        decided_tests = []

        def decide_test(*names):
            request = api.TestRequest((build_test_key(*names),))
            decided_tests.extend(api.DECIDE_TESTS.call(cluster.analyst, request, 300, roster_version=version))

        def decide_after_copy(path):
            decide_test(x, z, y)
            return compute_evidence_digest(path)

        decide_test(x, y, z)
        with monkeypatch.context() as patch, pytest.raises(InputError, match="but test_counts has"):
            patch.setattr(archive, "compute_evidence_digest", decide_after_copy)
            run_archive(cluster, tmp_path / "archive")
        assert run_archive(cluster, tmp_path / "archive") == search_ids[:1]
        archived_tests = [
            test
            for path in tmp_path.glob(f"archive/*/tests-{version}-*.json.gz")
            for test in msgspec.json.decode(gzip.decompress(path.read_bytes()), type=list[api.DecidedTest])
        ]
        assert len(decided_tests) == 2 and all(test in archived_tests for test in decided_tests)
        with pytest.raises(NotFoundError, match="was deleted"):
            decide_test(y, z, x)


def test_search_stays_until_its_cohorts_are_signed(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster, ExitStack() as stack:
        site = ScriptedSite(cluster.invite("north"), create_table(0))
        signed_offer = site.build_offer()
        offer = replace(signed_offer, cohort_signatures={})
        site.build_offer = lambda: offer
        stack.callback(site.connection.close)
        stack.callback(site.start().stop)
        cluster.wait_for_graph(cluster.submit_search(max_depth=1))
        publish_search(cluster, "old")
        with pytest.raises(InputError, match="lacks the cohort signatures of north"):
            run_archive(cluster, tmp_path / "archive")
        assert list_old_ids(cluster) == ["old"]
        content, offer = api.GET_EVIDENCE_BUNDLE.call(cluster.admin, search_id="old"), signed_offer
        site.send_offer()
        wait_until(lambda: api.GET_EVIDENCE_BUNDLE.call(cluster.admin, search_id="old") != content)
        assert run_archive(cluster, tmp_path / "archive") == ["old"]


@pytest.mark.parametrize("change", ["superseded", "replaced", "revoked", "withdrawn"])
def test_search_of_an_earlier_roster_gets_its_signatures_or_moves_without_them(tmp_path, change):
    """The site signs its offers only after the search "old". It still signs a superseded pool."""
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster, ExitStack() as stack:
        site = ScriptedSite(cluster.invite("north"), create_table(0))
        build_offer, old_offer = site.build_offer, site.build_offer()
        site.build_offer = lambda: replace(build_offer(), cohort_signatures={})
        stack.callback(site.connection.close)
        stack.callback(site.start().stop)
        cluster.wait_for_graph(cluster.submit_search(max_depth=1))
        publish_search(cluster, "old")
        site.stop()
        site.set_tables(create_table(1))
        site.start()
        cluster.wait_for_graph(cluster.submit_search(max_depth=1))
        site.stop()
        content = api.GET_EVIDENCE_BUNDLE.call(cluster.admin, search_id="old")
        if change == "withdrawn":
            site.send_message("PUT", "/v1/site/offer", build_offer("withdrawn"))
            with pytest.raises(InputError, match="lacks the cohort signatures of north"):
                run_archive(cluster, tmp_path / "archive")
        if change in ("revoked", "withdrawn"):
            api.REVOKE_IDENTITY.call(cluster.admin, name=site.name)
        else:
            earlier_signatures = old_offer.cohort_signatures if change == "superseded" else {}
            signatures = build_offer().cohort_signatures | earlier_signatures
            site.build_offer = lambda: replace(build_offer(), cohort_signatures=signatures)
            site.send_offer()
        if change == "superseded":
            wait_until(lambda: api.GET_EVIDENCE_BUNDLE.call(cluster.admin, search_id="old") != content, 60)
        assert "old" in run_archive(cluster, tmp_path / "archive")


def test_search_is_archived_from_a_volume_that_refuses_analysts(cluster, search_id, tmp_path, monkeypatch):
    """Only the replica's own process sees this volume: 72 MiB are free, and 1 GiB is reserved."""
    for module in (bundle_files, free_space):
        monkeypatch.setattr(module, "measure_free_space", lambda path: (72 << 20, 1 << 30))
    path = api.GET_EVIDENCE_BUNDLE.path.format(search_id=search_id)
    headers = {"Authorization": f"Bearer {cluster.analyst.credential.token}"}
    assert cluster.http.get(cluster.analyst.url + path, headers=headers).status_code == 503
    assert run_archive(cluster, tmp_path) == [search_id]


def test_deletion_needs_no_slot_of_the_downloads(cluster, search_id, tmp_path, monkeypatch):
    request = api.DeletionRequest(compute_evidence_digest(save_bundle(cluster, search_id, tmp_path)))
    monkeypatch.setattr(bundle_files, "MAX_REQUEST_COUNT", 0)
    api.DELETE_SEARCH.call(cluster.admin, request, search_id=search_id)
    assert not list_old_ids(cluster)
