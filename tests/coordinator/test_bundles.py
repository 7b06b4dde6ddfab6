"""The bundle and the explanations of a published graph verify, and stay as they are."""

import msgspec
import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api.bundle_signing import create_bundle_key, sign_manifest
from fedcausal.coordinator.state.commands.signatures import RecordBundleKey
from fedcausal.coordinator.state.commands.sites import RecordAnswers
from fedcausal.coordinator.storage.answer_segments import encode_answer_segment
from fedcausal.evidence.bundle.archive import ANSWER_PREFIX, MANIFEST_NAME, SIGNATURE_NAME, BundleReader
from fedcausal.evidence.local_graph import LocalGraph
from fedcausal.evidence.verification.trusted_keys import TrustedKey
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.endorsement import Revocations
from fedcausal.protocol.graph_document import TestKey as Key
from fedcausal.protocol.log_position import LogPosition
from fedcausal.protocol.queries import SUMMARY_QUERIES, compute_query_id
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.transport.credentials import KeyPair, compute_authority_fingerprint
from fedcausal.transport.statements import decode_statement
from fedcausal.web import endpoints
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table
from tests.coordinator.test_replicas import run_command
from tests.coordinator.test_roster_life_cycle import script_plan_work, start_sites
from tests.evidence.test_forgeries import read_members
from tests.evidence.test_verification import rewrite_members


def download_bundle(connection, search_id, path):
    path.write_bytes(api.GET_EVIDENCE_BUNDLE.call(connection, search_id=search_id))
    return path


def list_trusted_keys(cluster, sites):
    fingerprint = compute_authority_fingerprint(cluster.admin.credential.authority_pem)
    positions = [decode_statement(site.connection.witness.read_position(), LogPosition) for site in sites]
    return frozenset(
        TrustedKey(site.name, compute_digest(site.public_key), fingerprint, position.revocations)
        for site, position in zip(sites, positions, strict=True)
    )


def test_every_replica_serves_the_same_verified_bundle_after_a_change_of_leader(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY, replica_count=3) as cluster:
        site = ScriptedSite(cluster.invite("north"), create_table(0)).start()
        try:
            cluster.wait_for_graph(search_id := cluster.submit_search(max_depth=1))
            path = download_bundle(cluster.analyst, search_id, tmp_path / "evidence.zip")
            cluster.stop_replica(cluster.find_leader_id())
            cluster.wait_for_graph(cluster.submit_search(max_depth=1))
        finally:
            site.stop()
            site.connection.close()
        for replica_id in cluster.nodes:
            connection = cluster.connect_to(replica_id, retry_timeout=60)
            assert api.GET_EVIDENCE_BUNDLE.call(connection, search_id=search_id) == path.read_bytes()
        assert verify_bundle(path, list_trusted_keys(cluster, [site])).outcome == "verified"


def test_bundle_signed_by_a_removed_replica_is_not_verified(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY, replica_count=3) as cluster:
        cluster.stop_replica("replica-3")
        run_command(cluster, "remove-replica", "replica-3")
        site = ScriptedSite(cluster.invite("north"), create_table(0)).start()
        try:
            cluster.wait_for_graph(search_id := cluster.submit_search(max_depth=0))
            path = download_bundle(cluster.analyst, search_id, tmp_path / "evidence.zip")
        finally:
            site.stop()
            site.connection.close()
        trusted_keys = list_trusted_keys(cluster, [site])
    assert verify_bundle(path, trusted_keys).outcome == "verified"
    directory = cluster.layout.replica_directories["replica-3"]
    removed_replica = KeyPair(*((directory / name).read_text() for name in ("certificate.pem", "key.pem")))
    key = create_bundle_key((directory / "authority.pem").read_text(), removed_replica)
    manifest = msgspec.json.decode(read_members(path)[MANIFEST_NAME])
    manifest["origin"] |= {"search_id": "forged", "endorsement": key.endorsement}
    content = msgspec.json.encode(manifest)
    rewrite_members(path, {MANIFEST_NAME: content, SIGNATURE_NAME: sign_manifest(key, content)})
    assert verify_bundle(path, trusted_keys).outcome == "incomplete"


def test_key_that_an_earlier_release_rotated_gets_a_plain_endorsement(cluster):
    [(replica_id, node)] = cluster.nodes.items()
    directory = cluster.layout.replica_directories[replica_id]
    replica = KeyPair(*((directory / name).read_text() for name in ("certificate.pem", "key.pem")))
    key = create_bundle_key(node.authority_pem, replica, Revocations(0, ("replica-9",)))
    cluster.commit(RecordBundleKey(replace(key, plain_endorsement=None)))

    wait_until(lambda: node.store.state.bundle_key.plain_endorsement)
    stored = node.store.state.bundle_key
    assert (stored.signing_key, stored.endorsement) == (key.signing_key, key.endorsement)
    assert stored.plain_endorsement.public_key == key.endorsement.public_key
    assert stored.plain_endorsement.revocations is None


@pytest.mark.parametrize("signature", [b"", bytes(64)], ids=["earlier release", "invalid"])
def test_bundle_is_unchecked_until_the_site_signs_its_cohorts(cluster, create_site, tmp_path, signature):
    site = create_site()
    signed_offer = site.build_offer()
    offer = replace(signed_offer, cohort_signatures=dict.fromkeys(site.answerers, signature))
    site.build_offer = lambda: offer
    site.start()
    cluster.wait_for_graph(search_id := cluster.submit_search(max_depth=1))
    path = download_bundle(cluster.analyst, search_id, tmp_path / "evidence.zip")
    assert verify_bundle(path, list_trusted_keys(cluster, [site])).outcome == "incomplete"
    content, offer = path.read_bytes(), signed_offer
    site.send_offer()
    wait_until(lambda: download_bundle(cluster.analyst, search_id, path).read_bytes() != content)
    assert verify_bundle(path, list_trusted_keys(cluster, [site])).outcome == "verified"


@pytest.mark.parametrize("repeated_index", [0, 1, 2])
def test_restriction_that_repeats_a_variable_verifies(cluster, create_site, tmp_path, repeated_index):
    site = create_site().start()
    graph = cluster.wait_for_graph(cluster.submit_search(max_depth=1))
    x, y, z = names = graph.variables[:3]
    request = api.TestRequest((Key(x, y, (z,), (names[repeated_index],)),))
    api.DECIDE_TESTS.call(cluster.analyst, request, roster_version=graph.roster_version)
    search_id = cluster.submit_search(max_depth=1)
    assert cluster.wait_for_graph(search_id).roster_version == graph.roster_version
    path = download_bundle(cluster.analyst, search_id, tmp_path / "evidence.zip")
    assert verify_bundle(path, list_trusted_keys(cluster, [site])).outcome == "verified"


def test_stored_answer_that_no_test_needs_changes_no_bundle(cluster, create_site, tmp_path):
    site = create_site().start()
    cluster.wait_for_graph(search_id := cluster.submit_search(max_depth=1))
    path = download_bundle(cluster.analyst, search_id, tmp_path / "evidence.zip")
    [cohort_id], (x, y, *given) = site.answerers, DICTIONARY.names
    query = RowLevelQuery(x, y, tuple(given))
    answer = site.sign_answer(cohort_id, query, b"\xc1").answer
    segment = encode_answer_segment({compute_query_id(query): answer})
    command = RecordAnswers(site.name, cohort_id, compute_digest(segment), None, len(segment))
    cluster.run_coroutine(cluster.nodes["replica-1"].get_leader().writer.commit(command, segment))
    assert api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, search_id=search_id) == path.read_bytes()


def test_later_search_changes_no_bundle_and_no_explanation(cluster, create_site, tmp_path):
    for _ in range(3):
        create_site().start()
    cluster.wait_for_graph(cluster.submit_search(max_depth=0, variables=DICTIONARY.names[:2]))
    graph = cluster.wait_for_graph(search_id := cluster.submit_search(kind="stored_only", max_depth=1))
    path = download_bundle(cluster.analyst, search_id, tmp_path / "evidence.zip")
    assert cluster.wait_for_graph(later_id := cluster.submit_search()).roster_version == graph.roster_version

    def explain_edges(search_id):
        requests = [api.PairRequest(edge.source, edge.target) for edge in graph.edges]
        return [endpoints.EXPLAIN_PAIR.call(cluster.analyst, item, search_id=search_id) for item in requests]

    assert explain_edges(later_id) != explain_edges(search_id)
    explainer = LocalGraph(path).explainer
    assert explain_edges(search_id) == [explainer.explain_pair(e.source, e.target) for e in graph.edges]
    assert api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, search_id=search_id) == path.read_bytes()


@pytest.mark.parametrize("has_withdrawn", [False, True])
def test_bundle_has_the_plan_only_while_its_outside_contributor_consents(
    cluster, sites, tmp_path, has_withdrawn
):
    script_plan_work(sites[0], "site_error")
    start_sites(sites)
    graph = cluster.wait_for_graph(search_id := cluster.submit_search(max_depth=1))
    assert graph.outside_contributors == (sites[0].name,)
    status, keys = "withdrawn" if has_withdrawn else "approved", list_trusted_keys(cluster, sites)
    sites[0].send_offer(status)
    path = download_bundle(cluster.analyst, search_id, tmp_path / "evidence.zip")
    assert verify_bundle(path, keys).outcome == "verified"
    sites[0].send_offer(status, allows_evidence_bundles=False)
    report = verify_bundle(download_bundle(cluster.analyst, search_id, path), keys)
    assert report.outcome == "incomplete" and f"withheld answers of {sites[0].name}" in report.conclusion
    with BundleReader(path) as bundle:
        answers = [
            item.key for name in bundle.list_members(ANSWER_PREFIX) for item in bundle.read_answers(name)
        ]
        assert not bundle.read_plan_contents()
    assert {key.site for key in answers} == set(graph.sites)
    assert all(
        LocalGraph(path).explainer.explain_pair(edge.source, edge.target).tests for edge in graph.edges
    )
    assert {key.query for key in answers} == set(SUMMARY_QUERIES.values())
