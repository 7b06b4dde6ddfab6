"""Moves all that grows with the dictionary out of a history, and stores each such value once.

A configuration repeats the variables up to seven times, and each entry lists the columns that it lacks. zlib
finds no repeat beyond 32 KB. What remains has a small, bounded size for each entry.
"""

from functools import cached_property
from typing import Any

import msgspec

# The names of the fields, at any depth, whose value is stored in the table.
_SHARED_FIELDS = {"dictionary", "extraction", "approval", "approved_names", "dictionary_digests"}
# For these, each item is stored, and then the list of their indices.
_SHARED_LIST_FIELDS = {"variables", "approved_variables", "approved_follow_ups"}
# Lists of dictionaries.
_DICTIONARY_LIST_FIELDS = {"addition_dictionaries"}
# These become a bit mask over `column_names`, followed by any other names.
_COLUMN_FIELDS = {"omitted_names", "hidden_names"}


class DefinitionTable(msgspec.Struct, dict=True):
    """Packs and unpacks the result of `msgspec.to_builtins`."""

    format_version: int
    # Ascending.
    column_names: list[str]
    values: list[Any] = []

    def pack_value(self, value: Any, field_name: str = "") -> Any:
        if field_name in _COLUMN_FIELDS:
            mask = sum(self._column_bits.get(name, 0) for name in set(value))
            return [f"{mask:x}", *(name for name in value if name not in self._column_bits)]
        if field_name in _SHARED_LIST_FIELDS:
            return self._store_value(list(map(self._store_value, value)))
        if isinstance(value, dict):
            value = {name: self.pack_value(item, name) for name, item in value.items()}
        elif isinstance(value, list | tuple):
            value = [self.pack_value(item, _get_item_field(field_name)) for item in value]
        return self._store_value(value) if field_name in _SHARED_FIELDS else value

    def unpack_value(self, value: Any, field_name: str = "") -> Any:
        if field_name in _COLUMN_FIELDS:
            bits = reversed(f"{int(value[0], 16):b}")
            names = (name for name, bit in zip(self.column_names, bits, strict=False) if bit == "1")
            return sorted([*names, *value[1:]])
        if field_name in _SHARED_LIST_FIELDS:
            return [self.values[index] for index in self.values[value]]
        if field_name in _SHARED_FIELDS:
            value = self.values[value]
        if isinstance(value, dict):
            return {name: self.unpack_value(item, name) for name, item in value.items()}
        if isinstance(value, list):
            return [self.unpack_value(item, _get_item_field(field_name)) for item in value]
        return value

    @cached_property
    def _column_bits(self) -> dict[str, int]:
        return {name: 1 << index for index, name in enumerate(self.column_names)}

    @cached_property
    def _value_indices(self) -> dict[bytes, int]:
        return {}

    def _store_value(self, value: Any) -> int:
        index = self._value_indices.setdefault(msgspec.json.encode(value), len(self.values))
        if index == len(self.values):
            self.values.append(value)
        return index


def _get_item_field(field_name: str) -> str:
    return "dictionary" if field_name in _DICTIONARY_LIST_FIELDS else ""
