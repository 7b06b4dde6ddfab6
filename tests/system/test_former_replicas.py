"""What a replica can do once it is cut off or removed. Every node is a real process."""

import httpx
import msgspec

from fedcausal.api.bundle_signing import create_bundle_key, sign_manifest
from fedcausal.evidence.verification.trusted_keys import read_trusted_keys
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.endorsement import Revocations
from fedcausal.transport.credentials import ReplicaName, create_client_context
from fedcausal.transport.tokens import build_authorization, hash_token
from testbed.coordinator_cluster import TIMEOUT, wait_until
from tests.evidence.test_forgeries import read_members
from tests.evidence.test_verification import rewrite_members
from tests.support.deployment import publish_graph, read_key_pair
from tests.support.system_studies import run_fedcausal


def list_effects(graph):
    return [edge.weakest_test.effect for edge in graph.document.edges]


def list_marks(graph):
    return [(edge.source, edge.target, edge.source_mark, edge.target_mark) for edge in graph.document.edges]


def test_lone_replica_serves_edges_but_no_statistic_that_was_withheld_meanwhile(create_deployment):
    deployment = create_deployment()
    deployment.start_sites()
    deployment.start_replicas()
    graph = publish_graph(client := deployment.create_client(), "first")
    assert list_effects(graph) and None not in list_effects(graph)
    wait_until(lambda: client.get_search("first").is_sealed)
    deployment.kill_replicas("replica-3")
    site = next(iter(deployment.cluster.sites.values()))
    run_fedcausal("site", "approve", site.directory, "--no-evidence", "--yes")
    wait_until(lambda: not (read := client.get_graph()).possibly_not_latest and None in list_effects(read))
    deployment.kill_replicas()
    deployment.cluster.replicas["replica-3"].start()
    stale = client.get_graph()
    assert stale.possibly_not_latest and list_marks(stale) == list_marks(graph)
    assert set(list_effects(stale)) == {None}


def test_removed_replica_can_use_no_token_and_sign_no_bundle(create_deployment, tmp_path):
    def read_stewards_lines():
        commands = [
            ("site", "ledger", node.directory, "--fingerprint") for node in deployment.cluster.sites.values()
        ]
        (tmp_path / "keys.txt").write_text("".join(run_fedcausal(*command).stdout for command in commands))
        return read_trusted_keys(tmp_path / "keys.txt")

    deployment = create_deployment()
    deployment.start_sites()
    deployment.start_replicas()
    publish_graph(client := deployment.create_client(), "first")
    client.download_evidence(earlier_path := tmp_path / "earlier.zip")
    earlier_keys = read_stewards_lines()
    deployment.kill_replicas("replica-3")
    deployment.run_operator_command("remove-replica", "replica-3")
    wait_until(lambda: any(key.revocations.replica_ids for key in read_stewards_lines()))
    keys = earlier_keys | read_stewards_lines()
    client.download_evidence(path := tmp_path / "evidence.zip")
    for bundle_path, trusted_keys in ((path, keys), (path, earlier_keys), (earlier_path, earlier_keys)):
        assert verify_bundle(bundle_path, trusted_keys).outcome == "verified"
    # The removed replica's disk holds the key of the earlier bundle.
    assert verify_bundle(earlier_path, keys).outcome == "incomplete"

    credential = deployment.cluster.read_credential()
    removed_replica = read_key_pair(deployment.cluster.replicas["replica-3"])
    manifest = msgspec.json.decode(read_members(path)["manifest.json"])
    for claimed, expected in (
        (None, "incomplete"),
        (Revocations(0, ("replica-2",)), "incomplete"),
        (Revocations(0, ("replica-3",)), "failed"),
        (Revocations(1), "failed"),
    ):
        key = create_bundle_key(credential.authority_pem, removed_replica, claimed)
        manifest["origin"] |= {"search_id": "forged", "endorsement": key.endorsement}
        content = msgspec.json.encode(manifest)
        rewrite_members(path, {"manifest.json": content, "manifest.sig": sign_manifest(key, content)})
        assert verify_bundle(path, keys).outcome == expected

    context = create_client_context(credential.authority_pem)
    with httpx.Client(verify=context, trust_env=False, timeout=TIMEOUT) as http:
        for authorization, expected_status in (
            (build_authorization(credential.token, ReplicaName("replica-1")), 204),
            (build_authorization(credential.token, ReplicaName("replica-1", generation=1)), 503),
            (build_authorization(credential.token, ReplicaName("replica-3")), 503),
            (f"Bearer {hash_token(credential.token)}", 401),
        ):
            url = f"{credential.urls[0]}/v1/schedules/absent"
            assert http.delete(url, headers={"Authorization": authorization}).status_code == expected_status
