from base64 import urlsafe_b64encode

import msgspec
import pytest
from msgspec.structs import replace

from fedcausal.protocol.encoding import compute_digest
from fedcausal.transport.credentials import ReplicaName
from fedcausal.transport.tokens import build_authorization, create_token, hash_token, verify_proof


def test_recipient_cannot_address_a_proof_to_another_replica():
    token = create_token()
    proof = verify_proof(build_authorization(token, ReplicaName("replica-3")).split()[1])
    assert (proof.token_hash, proof.recipient.replica_id) == (hash_token(token), "replica-3")
    forged = msgspec.msgpack.encode(replace(proof, recipient=ReplicaName("replica-1")))
    assert verify_proof(urlsafe_b64encode(forged).decode()) is None


@pytest.mark.parametrize("text", ["", "a", "é", "kwECAw=="])
def test_malformed_proof_is_invalid(text):
    assert verify_proof(text) is None


def test_token_of_an_earlier_release_keeps_its_hash_and_header():
    token = create_token(has_key=False)
    assert hash_token(token) == compute_digest(token.encode())
    assert build_authorization(token, ReplicaName("replica-1")) == f"Bearer {token}"
