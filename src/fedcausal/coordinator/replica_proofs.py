"""Authenticates a replica's requests to another one's API port, whose TLS has no client certificates."""

from collections.abc import Callable, Collection, Mapping
from functools import lru_cache, partial

import msgspec

from fedcausal.transport.credentials import KeyPair, get_replica_name
from fedcausal.transport.statements import sign_statement, verify_statement

_PROOF_HEADER = "Fedcausal-Replica-Proof"


class ReplicaProof(msgspec.Struct, frozen=True):
    # No other replica accepts the proof, so the recipient cannot use it in the sender's name.
    recipient_id: str


class ReplicaProofs:
    def __init__(
        self, key_pair: KeyPair, authority_pem: str, list_members: Callable[[], Collection[str]]
    ) -> None:
        self._name = get_replica_name(key_pair.certificate_pem)
        self._list_members = list_members
        self._sign_statement = lru_cache(maxsize=16)(partial(sign_statement, key_pair))
        self._verify_statement = lru_cache(maxsize=16)(
            partial(verify_statement, record_type=ReplicaProof, authority_pem=authority_pem)
        )

    def build_headers(self, recipient_id: str) -> dict[str, str]:
        return {_PROOF_HEADER: self._sign_statement(ReplicaProof(recipient_id))}

    def is_from_member(self, headers: Mapping[str, str]) -> bool:
        if (verified := self._verify_statement(headers.get(_PROOF_HEADER, ""))) is None:
            return False
        proof, signer = verified
        return (
            proof == ReplicaProof(self._name.replica_id)
            and signer.generation == self._name.generation
            and signer.replica_id in self._list_members()
        )
