"""The encodings of a history: plain in site.json, and elsewhere compressed, padded, encrypted and signed."""

import secrets
import zlib

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.structs import asdict

from fedcausal.api.site_messages import SealedHistory, encode_signed_history
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.epochs import get_epoch_start
from fedcausal.site.lifecycle.additions import MAX_ADDITION_COUNT
from fedcausal.site.lifecycle.history import History, HistoryEntry
from fedcausal.site.lifecycle.state import SiteConfig
from fedcausal.site.storage import earlier_formats
from fedcausal.transport.credentials import get_public_key, sign_content

# Of site.json and of a sealed history. Versions 1 and 2 held only a configuration, 3 no epochs, and 4 no
# populations.
SITE_FORMAT_VERSION = 5
# Upper estimates of compressed sizes, in bytes.
_BASE_SIZE = 4096
_COHORT_SIZE = 320
_ENTRY_SIZE = 32
# The padding has room for this many additions, and this many more for each day.
_BASE_ADDITION_COUNT = 64
_DAILY_ADDITION_COUNT = 2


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
    if version == 3:
        return earlier_formats.import_history(content)
    if version != 4:
        check_format_version(description, version, SITE_FORMAT_VERSION)
    stored = msgspec.json.decode(content, type=_HistoryFile)
    config = SiteConfig(**{name: getattr(stored, name) for name in SiteConfig.__struct_fields__})
    return History(config, stored.entries)


def seal_history(history: History, keys: SiteKeys) -> SealedHistory:
    """The padding is random, so two uploads do not show whether the history has changed."""
    compressed, size = zlib.compress(encode_history(history)), _compute_padded_size(history)
    # Only far more additions, or paths with hundreds of random characters each, exceed the estimate.
    while size < len(compressed) + _BASE_SIZE // 2:
        size *= 2
    padded = compressed + secrets.token_bytes(size - len(compressed))
    content = AESSIV(keys.history_key).encrypt(padded, [history.config.site_name.encode()])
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
    """Return a size that depends on neither the records nor the deferred entries."""
    config, day_count = history.config, 0
    if config.export and config.advanced_on:
        day_count = max((config.advanced_on - get_epoch_start(config.export.reservation.epoch)).days, 0)
    addition_count = min(_BASE_ADDITION_COUNT + _DAILY_ADDITION_COUNT * day_count, MAX_ADDITION_COUNT)
    public_count = sum(not entry.is_deferred for entry in history.entries)
    snapshots = filter(None, (*config.list_snapshots(), config.conflicting_snapshot))
    return (
        _BASE_SIZE
        + sum(
            len(msgspec.json.encode(item))
            for item in (config.approval.populations if config.approval else ())
        )
        + _ENTRY_SIZE * (_BASE_ADDITION_COUNT + (1 + _DAILY_ADDITION_COUNT) * public_count)
        + sum(len(msgspec.json.encode(item.dictionary)) + _COHORT_SIZE * addition_count for item in snapshots)
    )
