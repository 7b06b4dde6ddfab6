"""Records that a replica signs with its certificate's key, in a form that fits an HTTP header.

A statement is RECORD.CERTIFICATE.SIGNATURE, each part in URL-safe Base64. It includes the certificate, so
a cluster can verify it with the authority's certificate alone, whatever its state has forgotten.
"""

import re
import ssl
from base64 import urlsafe_b64decode, urlsafe_b64encode
from typing import TypeVar

import msgspec

from fedcausal.transport import credentials
from fedcausal.transport.credentials import KeyPair, ReplicaName

_Record = TypeVar("_Record", bound=msgspec.Struct)
_STATEMENT = re.compile(r"([\w=-]+)\.[\w=-]+\.[\w=-]+", re.ASCII)


def sign_statement(replica: KeyPair, record: msgspec.Struct) -> str:
    content = msgspec.msgpack.encode(record)
    signature = credentials.sign_as_replica(replica, _add_type_prefix(type(record), content))
    parts = content, ssl.PEM_cert_to_DER_cert(replica.certificate_pem), signature
    return b".".join(map(urlsafe_b64encode, parts)).decode()


def decode_statement(statement: str, record_type: type[_Record]) -> _Record | None:
    """Return the record without verifying its signature, or None if `statement` is malformed."""
    if not (match := _STATEMENT.fullmatch(statement)):
        return None
    try:
        return msgspec.msgpack.decode(urlsafe_b64decode(match[1]), type=record_type)
    except (ValueError, msgspec.DecodeError, RecursionError):
        return None


def verify_statement(
    statement: str, record_type: type[_Record], authority_pem: str
) -> tuple[_Record, ReplicaName] | None:
    """Return the record and its signer, or None unless a replica of this authority signed it."""
    if (record := decode_statement(statement, record_type)) is None:
        return None
    try:
        content, certificate, signature = map(urlsafe_b64decode, statement.split("."))
        certificate_pem = ssl.DER_cert_to_PEM_cert(certificate)
        credentials.verify_replica_signature(
            authority_pem, certificate_pem, signature, _add_type_prefix(record_type, content)
        )
    except ValueError:
        return None
    return record, credentials.get_replica_name(certificate_pem)


def _add_type_prefix(record_type: type, content: bytes) -> bytes:
    """The signature of one type of record is invalid for any other use of the key."""
    return f"fedcausal {record_type.__name__}\0".encode() + content
