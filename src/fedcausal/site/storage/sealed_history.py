"""The encodings of a history: plain in site.json, and elsewhere compressed, padded, encrypted and signed."""

import zlib

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import asdict

from fedcausal.api.site_messages import SealedHistory, encode_signed_history
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.encoding import check_format_version
from fedcausal.site.lifecycle.history import History, HistoryEntry
from fedcausal.site.lifecycle.state import SiteConfig
from fedcausal.transport.credentials import get_public_key, sign_content

# Of site.json and of a sealed history. Versions 1 and 2 held only a configuration.
SITE_FORMAT_VERSION = 3
# Upper estimates of compressed sizes, in bytes.
_BASE_SIZE = 4096
_COHORT_SIZE = 320
_ENTRY_SIZE = 32


class VersionedFile(msgspec.Struct):
    format_version: int


class _HistoryFile(SiteConfig, frozen=True):
    """The configuration's fields are at the top level, as in the earlier formats."""

    entries: tuple[HistoryEntry, ...] = ()
    format_version: int = SITE_FORMAT_VERSION


def encode_history(history: History) -> bytes:
    return msgspec.json.encode(_HistoryFile(**asdict(history.config), entries=history.entries))


def decode_history(content: bytes, description: str) -> History:
    version = msgspec.json.decode(content, type=VersionedFile).format_version
    check_format_version(description, version, SITE_FORMAT_VERSION)
    stored = msgspec.json.decode(content, type=_HistoryFile)
    config = SiteConfig(**{name: getattr(stored, name) for name in SiteConfig.__struct_fields__})
    return History(config, stored.entries)


def seal_history(history: History, keys: SiteKeys) -> SealedHistory:
    """AES-SIV is deterministic, so two processes that upload one history send the same bytes."""
    compressed, size = zlib.compress(encode_history(history)), _compute_padded_size(history)
    # Only paths with hundreds of random characters each exceed the estimate.
    while size < len(compressed):
        size *= 2
    content = AESSIV(keys.history_key).encrypt(
        compressed.ljust(size, b"\0"), [history.config.site_name.encode()]
    )
    signature = sign_content(keys.signing_key, encode_signed_history(content))
    return SealedHistory(content, get_public_key(keys.signing_key), signature)


def unseal_history(sealed: SealedHistory, keys: SiteKeys, site_name: str) -> History | None:
    """Return None if it was altered, or sealed under another secret or site name."""
    try:
        padded = AESSIV(keys.history_key).decrypt(sealed.content, [site_name.encode()])
    except InvalidTag:
        return None
    return decode_history(zlib.decompressobj().decompress(padded), f"the history of site {site_name!r}")


def _compute_padded_size(history: History) -> int:
    """Return a size that depends only on the dictionaries and on the numbers of commands and cohorts.

    The compressed size would show which columns an addition has, and whether it equals another.
    """
    config = history.config
    snapshots = filter(None, (*config.list_snapshots(), config.conflicting_snapshot))
    return (
        _BASE_SIZE
        + _ENTRY_SIZE * len(history.entries)
        + sum(
            len(msgspec.json.encode(item.dictionary)) + _COHORT_SIZE * len(item.cohorts) for item in snapshots
        )
    )
