"""What the cluster and the sites sign for evidence bundles, beside answers.

The authority issues a replica's certificate, that replica endorses the cluster's bundle key, and the bundle
key signs each manifest. All replicas share the bundle key, so that they serve the same bytes.
The key is replaced after each removal of a replica and each restore.
"""

import secrets

from msgspec import UNSET
from msgspec.structs import replace

from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.endorsement import BundleKey, Endorsement, Revocations
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import Cohort
from fedcausal.transport import credentials
from fedcausal.transport.credentials import KeyPair


def sign_manifest(key: BundleKey, manifest: bytes) -> bytes:
    return credentials.sign_content(key.signing_key, _encode_signed_manifest(manifest))


def create_bundle_key(
    authority_pem: str, replica: KeyPair, revocations: Revocations | None = None
) -> BundleKey:
    signing_key = secrets.token_bytes(32)
    key = BundleKey(signing_key, _endorse_key(signing_key, authority_pem, replica, revocations))
    return add_plain_endorsement(key, replica) if revocations else key


def add_plain_endorsement(key: BundleKey, replica: KeyPair) -> BundleKey:
    """It claims less than `key.endorsement`, so it gives a holder of the key no further authority."""
    endorsement = _endorse_key(key.signing_key, key.endorsement.authority_pem, replica, None)
    return replace(key, plain_endorsement=endorsement)


def _endorse_key(
    signing_key: bytes, authority_pem: str, replica: KeyPair, revocations: Revocations | None
) -> Endorsement:
    public_key = credentials.get_public_key(signing_key)
    signature = credentials.sign_as_replica(replica, _encode_signed_key(public_key, revocations))
    return Endorsement(authority_pem, replica.certificate_pem, public_key, signature, revocations)


def verify_manifest(manifest: bytes, signature: bytes, endorsement: Endorsement) -> str:
    """Return the fingerprint of the authority under which `manifest` is signed, or raise InputError."""
    if not credentials.verify_signature(endorsement.public_key, signature, _encode_signed_manifest(manifest)):
        raise InputError("the cluster's signature does not match the manifest")
    try:
        credentials.verify_replica_signature(
            endorsement.authority_pem,
            endorsement.replica_certificate_pem,
            endorsement.signature,
            _encode_signed_key(endorsement.public_key, endorsement.revocations),
        )
    except ValueError as error:
        raise InputError(f"no replica endorsed the key that signed the manifest: {error}") from error
    signer, revoked = (
        credentials.get_replica_name(endorsement.replica_certificate_pem),
        endorsement.revocations,
    )
    if revoked and (signer.generation != revoked.generation or signer.replica_id in revoked.replica_ids):
        raise InputError(
            f"the former replica {signer.replica_id!r} endorsed the key that signed the manifest"
        )
    return credentials.compute_authority_fingerprint(endorsement.authority_pem)


def sign_cohort(signing_key: bytes, site: str, cohort: Cohort, dictionary: Dictionary) -> bytes:
    """Sign what the cohort's answers mean: its noise plan, its variables' definitions and its extraction."""
    return credentials.sign_content(signing_key, _encode_signed_cohort(site, cohort, dictionary))


def verify_cohort(
    public_key: bytes, signature: bytes, site: str, cohort: Cohort, dictionary: Dictionary
) -> bool:
    return credentials.verify_signature(
        public_key, signature, _encode_signed_cohort(site, cohort, dictionary)
    )


def _encode_signed_cohort(site: str, cohort: Cohort, dictionary: Dictionary) -> bytes:
    variables = [dictionary.get_variable(name) for name in cohort.variable_names]
    # Only a cohort under epochs has a `floor_share`, and answers that depend on declarations.
    has_declarations = cohort.noise_plan.floor_share is not UNSET
    definitions = dictionary.select_definitions(cohort.variable_names) if has_declarations else variables
    content = ["fedcausal cohort", site, cohort.cohort_id, definitions, cohort.noise_plan]
    return encode_canonical([*content, *filter(None, [cohort.extraction])])


def _encode_signed_key(public_key: bytes, revocations: Revocations | None) -> bytes:
    return encode_canonical(
        ["fedcausal bundle key", public_key.hex(), *([revocations] if revocations else [])]
    )


def _encode_signed_manifest(manifest: bytes) -> bytes:
    return encode_canonical(["fedcausal manifest", compute_digest(manifest)])
