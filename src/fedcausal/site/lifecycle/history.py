"""The ordered list of a site's commands, with the configuration that they lead to."""

import msgspec

from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.site.lifecycle.commands import Command, list_decided_sections
from fedcausal.site.lifecycle.state import Section, SiteConfig
from fedcausal.site.lifecycle.transitions import apply_command

MERGE_NAME = "Merge"
IMPORT_NAME = "Import"


class HistoryEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Unique among all copies of the site's directory.
    entry_id: str
    # The class name of a command, MERGE_NAME, or IMPORT_NAME for a write of an earlier release.
    command_name: str
    # Unix time in seconds. It is only displayed, so no clock error can reorder commands.
    created_at: int
    sections: tuple[Section, ...]


class History(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Entries are never removed, so a history is behind exactly those that have all its entries and more."""

    config: SiteConfig
    entries: tuple[HistoryEntry, ...] = ()

    @property
    def has_merge(self) -> bool:
        """Whether its commands come from more than one directory."""
        return any(entry.command_name == MERGE_NAME for entry in self.entries)

    def append_command(self, command: Command, entry_id: str, created_at: int) -> "History":
        entry = HistoryEntry(entry_id, type(command).__name__, created_at, list_decided_sections(command))
        return History(apply_command(self.config, command), (*self.entries, entry))

    def list_entries_missing_from(self, other: "History") -> list[HistoryEntry]:
        known_ids = {entry.entry_id for entry in other.entries}
        return [entry for entry in self.entries if entry.entry_id not in known_ids]

    def includes_history(self, other: "History") -> bool:
        return not other.list_entries_missing_from(self)

    def compute_head_digest(self) -> str:
        """Return a digest that is equal for histories that include each other."""
        return compute_digest(encode_canonical(sorted(entry.entry_id for entry in self.entries)))
