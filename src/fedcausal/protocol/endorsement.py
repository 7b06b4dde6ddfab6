"""The bundle key, and its link to the cluster's authority. Reading them needs no cryptography."""

import msgspec


class Endorsement(msgspec.Struct, frozen=True):
    authority_pem: str
    replica_certificate_pem: str
    # The Ed25519 bundle key, and the replica's signature of it.
    public_key: bytes
    signature: bytes


class BundleKey(msgspec.Struct, frozen=True):
    signing_key: bytes
    endorsement: Endorsement
