"""The cluster's certificate authority, bearer tokens and signing keys."""

import datetime
import functools
import ipaddress
import ssl
from collections.abc import Callable, Collection

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, InvalidTag, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedcausal.protocol.encoding import compute_digest

# Every replica certificate has this DNS name, beside the replica's own host names.
REPLICA_DNS_NAME = "coordinator.fedcausal.internal"
_CERTIFICATE_LIFETIME = datetime.timedelta(days=3650)
# A client whose clock is behind must still accept a new certificate.
_VALIDITY_START = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
# RFC 5280's value for "no expiry". Every credential file pins the authority's certificate.
_AUTHORITY_EXPIRY = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)
# No certificate begins with these bytes, so a signed statement is never a valid certificate.
_STATEMENT_PREFIX = b"fedcausal statement\0"
# A compressed P-256 point.
_POINT_BYTES = 33
# Each derived key encrypts one message.
_NONCE = bytes(12)


class KeyPair(msgspec.Struct, frozen=True):
    certificate_pem: str
    private_key_pem: str


class ReplicaName(msgspec.Struct, frozen=True):
    """The subject of a replica's certificate."""

    replica_id: str
    # 0 until the first restore. Each restore issues the replica ids again, under a greater generation.
    generation: int = 0


def create_authority(cluster_id: str) -> KeyPair:
    return _sign_authority(_build_name(f"fedcausal {cluster_id}"), ec.generate_private_key(ec.SECP256R1()))


def renew_authority(authority: KeyPair) -> KeyPair:
    """Return the authority without an expiry. Its name and key stay, so either certificate verifies."""
    certificate = _load_certificate(authority.certificate_pem)
    if certificate.not_valid_after_utc == _AUTHORITY_EXPIRY:
        return authority
    return _sign_authority(certificate.subject, _load_private_key(authority))


def _sign_authority(name: x509.Name, key: ec.EllipticCurvePrivateKey) -> KeyPair:
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=True,
        crl_sign=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    builder = (
        _start_certificate(name, name, key.public_key(), _AUTHORITY_EXPIRY)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
    )
    return _encode_key_pair(builder.sign(key, hashes.SHA256()), key)


def issue_replica_certificate(
    authority: KeyPair, replica_id: str, hosts: tuple[str, ...] = (), generation: int = 0
) -> KeyPair:
    """Return a server and client certificate whose common name is `replica_id`."""
    key = ec.generate_private_key(ec.SECP256R1())
    names = x509.SubjectAlternativeName(_build_host_name(host) for host in (REPLICA_DNS_NAME, *hosts))
    subject = _build_name(replica_id, generation)
    return _encode_key_pair(_sign_replica(authority, subject, names, key.public_key()), key)


def renew_replica_certificate(authority: KeyPair, certificate_pem: str) -> str:
    """Return a certificate with the same names and key and a full lifetime. Raises `ValueError`."""
    verify_replica_certificate(authority.certificate_pem, certificate_pem)
    certificate = _load_certificate(certificate_pem)
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    public_key = certificate.public_key()
    assert isinstance(public_key, ec.EllipticCurvePublicKey)
    renewed = _sign_replica(authority, certificate.subject, names, public_key)
    return renewed.public_bytes(serialization.Encoding.PEM).decode()


def verify_replica_certificate(authority_pem: str, certificate_pem: str) -> str:
    """Return the replica id of a certificate that the authority issued. Raises `ValueError`."""
    certificate, issuer = _load_certificate(certificate_pem), _load_certificate(authority_pem)
    if certificate.subject == issuer.subject:
        raise ValueError("it is the authority's certificate, not a replica's")
    try:
        certificate.verify_directly_issued_by(issuer)
    except (InvalidSignature, ValueError) as error:
        raise ValueError(f"the authority {issuer.subject.rfc4514_string()} did not issue it") from error
    return get_replica_name(certificate_pem).replica_id


def sign_as_authority(authority: KeyPair, content: bytes) -> bytes:
    return _load_private_key(authority).sign(_STATEMENT_PREFIX + content, ec.ECDSA(hashes.SHA256()))


def verify_authority_signature(authority_pem: str, signature: bytes, content: bytes) -> bool:
    public_key = _load_certificate(authority_pem).public_key()
    assert isinstance(public_key, ec.EllipticCurvePublicKey)
    try:
        public_key.verify(signature, _STATEMENT_PREFIX + content, ec.ECDSA(hashes.SHA256()))
    except InvalidSignature:
        return False
    return True


def encrypt_for_authority(authority_pem: str, content: bytes) -> bytes:
    """Return an ephemeral public key, followed by the ciphertext."""
    public_key = _load_certificate(authority_pem).public_key()
    assert isinstance(public_key, ec.EllipticCurvePublicKey)
    ephemeral_key = ec.generate_private_key(ec.SECP256R1())
    point = ephemeral_key.public_key().public_bytes(
        serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
    )
    return point + _derive_cipher(ephemeral_key, public_key, point).encrypt(_NONCE, content, None)


def decrypt_as_authority(authority: KeyPair, encrypted: bytes) -> bytes:
    """Raises `ValueError`."""
    point, ciphertext = encrypted[:_POINT_BYTES], encrypted[_POINT_BYTES:]
    public_key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point)
    try:
        return _derive_cipher(_load_private_key(authority), public_key, point).decrypt(
            _NONCE, ciphertext, None
        )
    except InvalidTag as error:
        raise ValueError("it is corrupt, or encrypted for another authority") from error


def _derive_cipher(
    private_key: ec.EllipticCurvePrivateKey, public_key: ec.EllipticCurvePublicKey, point: bytes
) -> AESGCM:
    derivation = HKDF(hashes.SHA256(), length=32, salt=None, info=b"fedcausal encryption\0" + point)
    return AESGCM(derivation.derive(private_key.exchange(ec.ECDH(), public_key)))


def get_replica_name(certificate_pem: str) -> ReplicaName:
    subject = _load_certificate(certificate_pem).subject
    units = subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    common_name = subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0]
    return ReplicaName(str(common_name.value), int(units[0].value) if units else 0)


def get_expiry_time(certificate_pem: str) -> float:
    return _load_certificate(certificate_pem).not_valid_after_utc.timestamp()


def _sign_replica(
    authority: KeyPair,
    subject: x509.Name,
    names: x509.SubjectAlternativeName,
    public_key: ec.EllipticCurvePublicKey,
) -> x509.Certificate:
    issuer, issuer_key = _load_certificate(authority.certificate_pem), _load_private_key(authority)
    expiry = datetime.datetime.now(datetime.UTC) + _CERTIFICATE_LIFETIME
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        _start_certificate(subject, issuer.subject, public_key, expiry)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(names, critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), critical=False
        )
    )
    return builder.sign(issuer_key, hashes.SHA256())


def create_client_context(
    authority_pem: str, generation: int = 0, removed_ids: Collection[str] = ()
) -> ssl.SSLContext:
    """Return a context that trusts the cluster's authority alone.

    It refuses the replicas before `generation`, and those of `generation` in `removed_ids`.
    The authority signs only replicas and any replica may serve a client, so the host name adds
    nothing. Not checking it lets a site reach a replica through address translation or a tunnel.
    """
    context = ssl.create_default_context(cadata=authority_pem)
    context.check_hostname = False
    restrict_replicas(
        context,
        lambda name: (
            name.generation > generation
            or (name.generation == generation and name.replica_id not in removed_ids)
        ),
    )
    return context


def restrict_replicas(context: ssl.SSLContext, is_trusted: Callable[[ReplicaName], bool]) -> None:
    """Fail the handshake with any other replica, so that no request and no token reaches it."""

    def check_peer(connection: ssl.SSLSocket | ssl.SSLObject) -> None:
        name = get_replica_name(ssl.DER_cert_to_PEM_cert(connection.getpeercert(binary_form=True) or b""))
        if not is_trusted(name):
            raise ssl.SSLCertVerificationError(
                ssl.SSL_ERROR_SSL,
                f"the certificate of {name.replica_id!r} (generation {name.generation}) is of a removed "
                "replica, or is from the other side of a restore",
            )

    class CheckedSocket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            check_peer(self)

    class CheckedObject(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            check_peer(self)

    context.sslsocket_class, context.sslobject_class = CheckedSocket, CheckedObject


def get_public_key(signing_key: bytes) -> bytes:
    return ed25519.Ed25519PrivateKey.from_private_bytes(signing_key).public_key().public_bytes_raw()


def sign_content(signing_key: bytes, content: bytes) -> bytes:
    """Sign with a 32-byte Ed25519 key. The signature is deterministic."""
    return ed25519.Ed25519PrivateKey.from_private_bytes(signing_key).sign(content)


def verify_signature(public_key: bytes, signature: bytes, content: bytes) -> bool:
    try:
        ed25519.Ed25519PublicKey.from_public_bytes(public_key).verify(signature, content)
    except (InvalidSignature, ValueError):
        return False
    return True


def compute_authority_fingerprint(authority_pem: str) -> str:
    """Return the digest of the authority's public key, which a renewal or a restore does not change."""
    key = _load_certificate(authority_pem).public_key()
    return compute_digest(
        key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
    )


def sign_as_replica(replica: KeyPair, content: bytes) -> bytes:
    return _load_private_key(replica).sign(content, ec.ECDSA(hashes.SHA256()))


def verify_replica_signature(
    authority_pem: str, certificate_pem: str, signature: bytes, content: bytes
) -> None:
    """Raises `ValueError`. Dates are not checked, because a signature must outlast the certificate."""
    try:
        verify_replica_certificate(authority_pem, certificate_pem)
        key = _load_certificate(certificate_pem).public_key()
        if not isinstance(key, ec.EllipticCurvePublicKey):
            raise InvalidSignature
        key.verify(signature, content, ec.ECDSA(hashes.SHA256()))
    except (InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion, IndexError, TypeError) as error:
        raise ValueError("the certificate or its signature is invalid") from error


def _load_certificate(certificate_pem: str) -> x509.Certificate:
    return x509.load_pem_x509_certificate(certificate_pem.encode())


@functools.lru_cache(maxsize=8)
def _load_private_key(key_pair: KeyPair) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(key_pair.private_key_pem.encode(), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _build_name(common_name: str, generation: int = 0) -> x509.Name:
    units = [x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, str(generation))] if generation else []
    return x509.Name([*units, x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, public_key: ec.EllipticCurvePublicKey, expiry: datetime.datetime
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALIDITY_START)
        .not_valid_after(expiry)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _encode_key_pair(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> KeyPair:
    private_key = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return KeyPair(certificate.public_bytes(serialization.Encoding.PEM).decode(), private_key.decode())
