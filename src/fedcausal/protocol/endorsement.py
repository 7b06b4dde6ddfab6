"""The bundle key, and its link to the cluster's authority. Reading them needs no cryptography."""

import msgspec


class Revocations(msgspec.Struct, frozen=True):
    """The former replicas of a cluster: all before `generation`, and those of it in `replica_ids`."""

    # Of the replicas' certificates.
    generation: int = 0
    replica_ids: tuple[str, ...] = ()

    def includes_all(self, other: "Revocations") -> bool:
        if self.generation != other.generation:
            return self.generation > other.generation
        return set(self.replica_ids).issuperset(other.replica_ids)


class Endorsement(msgspec.Struct, frozen=True, omit_defaults=True):
    authority_pem: str
    replica_certificate_pem: str
    # The Ed25519 bundle key, and the replica's signature of it.
    public_key: bytes
    signature: bytes
    # These replicas had left before the key was created, so they never had it. The signature covers this.
    revocations: Revocations | None = None

    def excludes_replicas(self, revocations: Revocations) -> bool:
        return (self.revocations or Revocations()).includes_all(revocations)


class BundleKey(msgspec.Struct, frozen=True, omit_defaults=True):
    signing_key: bytes
    endorsement: Endorsement
    # Only if `endorsement` has revocations: one of the same key without them.
    # The releases before 0.7.0, which alone recompute their graphs, accept no other.
    plain_endorsement: Endorsement | None = None

    @property
    def lacks_plain_endorsement(self) -> bool:
        return self.endorsement.revocations is not None and self.plain_endorsement is None
