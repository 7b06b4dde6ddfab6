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
from fedcausal.site.lifecycle.state import SiteConfig, Snapshot, list_columns
from fedcausal.site.storage import earlier_formats
from fedcausal.site.storage.definition_table import DefinitionTable
from fedcausal.transport.credentials import get_public_key, sign_content

# Of site.json and of a sealed history. Versions 1 and 2 held only a configuration, 3 no epochs, 4 no
# populations, and 5 no retractions.
SITE_FORMAT_VERSION = 6
# Upper estimates of compressed sizes, in bytes.
_BASE_SIZE = 4096
_COHORT_SIZE = 320
_ENTRY_SIZE = 32
# A bit mask in hexadecimal digits compresses to a little over one byte for 8 columns.
_COLUMNS_PER_BYTE = 6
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
    return msgspec.json.encode(_build_file(history))


def _build_file(history: History) -> _HistoryFile:
    return _HistoryFile(**asdict(history.config), entries=history.entries)


def decode_history(content: bytes, description: str) -> History:
    version = msgspec.json.decode(content, type=VersionedFile).format_version
    if version == 3:
        return earlier_formats.import_history(content)
    if version not in (4, 5):
        check_format_version(description, version, SITE_FORMAT_VERSION)
    stored = msgspec.json.decode(content, type=_HistoryFile)
    config = SiteConfig(**{name: getattr(stored, name) for name in SiteConfig.__struct_fields__})
    return History(config, stored.entries)


def seal_history(history: History, keys: SiteKeys) -> SealedHistory:
    """The padding is random, so two uploads do not show whether the history has changed."""
    table = DefinitionTable(SITE_FORMAT_VERSION, column_names=_list_column_names(history.config))
    remainder = zlib.compress(
        msgspec.json.encode(table.pack_value(msgspec.to_builtins(_build_file(history))))
    )
    size = _compute_padded_size(history, len(table.column_names))
    # Only far more additions, or paths with hundreds of random characters each, exceed the estimate.
    while size < len(remainder) + _BASE_SIZE // 2:
        size *= 2
    # The table depends on no record and no addition, so it needs no padding.
    padded = (
        zlib.compress(msgspec.json.encode(table)) + remainder + secrets.token_bytes(size - len(remainder))
    )
    content = AESSIV(keys.history_key).encrypt(padded, [history.config.site_name.encode()])
    signature = sign_content(keys.signing_key, encode_signed_history(content))
    return SealedHistory(content, get_public_key(keys.signing_key), signature)


def unseal_history(sealed: SealedHistory, keys: SiteKeys, site_name: str) -> History | None:
    """Return None if it was altered, or sealed under another secret or site name."""
    try:
        padded = AESSIV(keys.history_key).decrypt(sealed.content, [site_name.encode()])
    except InvalidTag:
        return None
    decompressor, description = zlib.decompressobj(), f"the history of site {site_name!r}"
    content = decompressor.decompress(padded)
    if (version := msgspec.json.decode(content, type=VersionedFile).format_version) > 5:
        check_format_version(description, version, SITE_FORMAT_VERSION)
        packed = msgspec.json.decode(zlib.decompressobj().decompress(decompressor.unused_data))
        content = msgspec.json.encode(msgspec.json.decode(content, type=DefinitionTable).unpack_value(packed))
    return decode_history(content, description)


def _list_snapshots(config: SiteConfig) -> list[Snapshot]:
    previous = config.previous_export.snapshot if config.previous_export else None
    return list(filter(None, (*config.list_snapshots(), config.conflicting_snapshot, previous)))


def _list_column_names(config: SiteConfig) -> list[str]:
    """Return all that an entry can omit or hide. No addition changes the result."""
    dictionaries = (item for snapshot in _list_snapshots(config) for item in snapshot.list_dictionaries())
    names = {name for dictionary in dictionaries for name in list_columns(dictionary, dictionary.names)}
    return sorted(names.union(*(item.entry.omitted_names for item in config.retractions)))


def _compute_padded_size(history: History, column_count: int) -> int:
    """Return a size, without the table, that depends on neither the records nor the deferred entries."""
    config, day_count = history.config, 0
    epochs = [export.reservation.epoch for export in (config.export, config.previous_export) if export]
    if epochs and config.advanced_on:
        day_count = max((config.advanced_on - get_epoch_start(min(epochs))).days, 0)
    addition_count = min(_BASE_ADDITION_COUNT + _DAILY_ADDITION_COUNT * day_count, MAX_ADDITION_COUNT)
    cohort_count = addition_count * len(_list_snapshots(config)) + len(config.retractions)
    public_count = sum(not entry.is_deferred for entry in history.entries)
    return (
        _BASE_SIZE
        + _ENTRY_SIZE * (_BASE_ADDITION_COUNT + (1 + _DAILY_ADDITION_COUNT) * public_count)
        + (_COHORT_SIZE + column_count // _COLUMNS_PER_BYTE) * cohort_count
    )
