"""After a key's rotation, the release of a graph from before 0.7.0 still accepts the bundle's signature."""

import msgspec
import pytest
from msgspec.structs import replace

from fedcausal.api.bundle_signing import add_plain_endorsement, create_bundle_key, verify_manifest
from fedcausal.evidence.bundle.archive import MANIFEST_NAME, SIGNATURE_NAME
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.endorsement import Endorsement, Revocations
from fedcausal.protocol.roster import TEST_CODE_VERSION
from fedcausal.transport.credentials import create_authority, issue_replica_certificate
from tests.evidence.test_forgeries import read_members
from tests.support.signed_search import run_small_search

REVOCATIONS = Revocations(0, ("replica-2",))


def create_key(authority, revocations=REVOCATIONS):
    replica = issue_replica_certificate(authority, "replica-1")
    return create_bundle_key(authority.certificate_pem, replica, revocations)


def write_bundle(path, key, test_code_version):
    search = run_small_search()
    roster = replace(search.roster, test_code_version=test_code_version)
    return search.write_bundle(path, roster=roster, signing=replace(search.content.signing, key=key))


def get_outcomes(path):
    """Return the outcomes of the checks "origin" and "keys", under lines that revoke the former replica."""
    trusted_keys = frozenset(key._replace(revocations=REVOCATIONS) for key in run_small_search().trusted_keys)
    outcomes = {check.name: check.outcome for check in verify_bundle(path, trusted_keys).checks}
    return outcomes["origin"], outcomes["keys"]


def test_graph_of_release_0_6_0_has_an_endorsement_that_its_release_accepts(tmp_path):
    path = write_bundle(tmp_path / "evidence.zip", create_key(run_small_search().authority), 6)

    members = read_members(path)
    fields = msgspec.json.decode(members[MANIFEST_NAME])["origin"]["endorsement"]
    # Release 0.6.0 does not decode this field, so it checks the replica's signature without it.
    fields.pop("revocations", None)
    verify_manifest(members[MANIFEST_NAME], members[SIGNATURE_NAME], msgspec.convert(fields, Endorsement))
    assert get_outcomes(path) == ("passed", "passed")


@pytest.mark.parametrize("test_code_version", [7, TEST_CODE_VERSION])
def test_graph_of_a_later_release_has_only_the_endorsement_with_revocations(tmp_path, test_code_version):
    key = create_key(run_small_search().authority)
    path = write_bundle(tmp_path / "evidence.zip", key, test_code_version)

    origin = msgspec.json.decode(read_members(path)[MANIFEST_NAME])["origin"]
    assert list(origin) == ["search_id", "published_at", "endorsement"]
    assert msgspec.convert(origin["endorsement"], Endorsement) == key.endorsement


@pytest.mark.parametrize("forgery", ["endorsement_of_the_new_key", "added_revocations", "own_authority"])
def test_holder_of_the_former_key_cannot_claim_the_revocations(tmp_path, forgery):
    authority = run_small_search().authority
    former_key, own_authority = create_key(authority, None), create_authority("own")
    if forgery == "own_authority":
        own_key = create_key(own_authority)
        replica = issue_replica_certificate(authority, "replica-2")
        key = add_plain_endorsement(replace(own_key, endorsement=former_key.endorsement), replica)
        key = replace(key, endorsement=own_key.endorsement)
    else:
        claimed = replace(former_key.endorsement, revocations=REVOCATIONS)
        if forgery == "endorsement_of_the_new_key":
            claimed = create_key(authority).endorsement
        key = replace(former_key, endorsement=claimed, plain_endorsement=former_key.endorsement)

    assert get_outcomes(write_bundle(tmp_path / "evidence.zip", key, 6))[0] == "failed"
