"""Tokens, and the proofs that sites and clients send in their place.

A token is the seed of an Ed25519 key, and the replicas store only the public key. A proof signs the name of
the replica that receives it, so what a replica collects is worthless once that replica is removed.
Tokens from before state format 7 have no key: the replicas store their SHA-256, and receive the token itself.
"""

import functools
import hashlib
import secrets
from base64 import urlsafe_b64decode, urlsafe_b64encode

import msgspec

from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.transport.credentials import ReplicaName, get_public_key, sign_content, verify_signature

# In the Authorization header.
PROOF_SCHEME = "Fedcausal-Proof"
# No token without a key has a dot.
_KEY_PREFIX = "fc1."


class TokenProof(msgspec.Struct, frozen=True, array_like=True):
    public_key: bytes
    recipient: ReplicaName
    signature: bytes

    @property
    def token_hash(self) -> str:
        return self.public_key.hex()


def create_token(has_key: bool = True) -> str:
    return (_KEY_PREFIX if has_key else "") + secrets.token_urlsafe(32)


def hash_token(token: str) -> str:
    """Replicas store this one-way function of a token, never the token."""
    if token.startswith(_KEY_PREFIX):
        return get_public_key(_derive_signing_key(token)).hex()
    return compute_digest(token.encode())


def build_authorization(token: str, recipient: ReplicaName) -> str:
    """Return the value of the Authorization header for a TLS connection to `recipient`."""
    if not token.startswith(_KEY_PREFIX):
        return f"Bearer {token}"
    key = _derive_signing_key(token)
    proof = TokenProof(get_public_key(key), recipient, sign_content(key, _encode_recipient(recipient)))
    return f"{PROOF_SCHEME} {urlsafe_b64encode(msgspec.msgpack.encode(proof)).decode()}"


# A client sends the same proof with every request to one replica.
@functools.lru_cache(maxsize=2048)
def verify_proof(encoded_proof: str) -> TokenProof | None:
    try:
        proof = msgspec.msgpack.decode(urlsafe_b64decode(encoded_proof), type=TokenProof)
    except (ValueError, msgspec.DecodeError, RecursionError):
        return None
    is_valid = verify_signature(proof.public_key, proof.signature, _encode_recipient(proof.recipient))
    return proof if is_valid else None


def _derive_signing_key(token: str) -> bytes:
    return hashlib.sha256(b"fedcausal token key\0" + token.encode()).digest()


def _encode_recipient(recipient: ReplicaName) -> bytes:
    return encode_canonical(["fedcausal token proof", recipient])
