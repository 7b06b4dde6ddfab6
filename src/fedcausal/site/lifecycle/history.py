"""The ordered list of a site's commands, with the configuration that they lead to."""

import msgspec

from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.site.lifecycle.commands import Add, AdvanceDate, Command, list_decided_sections
from fedcausal.site.lifecycle.state import Section, SiteConfig
from fedcausal.site.lifecycle.transitions import apply_command

MERGE_NAME = "Merge"
IMPORT_NAME = "Import"
ADVANCE_NAME = AdvanceDate.__name__


class HistoryEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    # Unique among all copies of the site's directory.
    entry_id: str
    # The class name of a command, MERGE_NAME, or IMPORT_NAME for a write of an earlier release.
    command_name: str
    # Unix time in seconds. It is only displayed, so no clock error can reorder commands.
    created_at: int
    sections: tuple[Section, ...]
    # An addition that changed no offer. It is uploaded with the next other entry, at the latest the next day.
    is_deferred: bool = False


class History(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Entries are never removed, so a history is behind exactly those that have all its entries and more."""

    config: SiteConfig
    entries: tuple[HistoryEntry, ...] = ()

    @property
    def has_merge(self) -> bool:
        """Whether its commands come from more than one directory."""
        return any(entry.command_name == MERGE_NAME for entry in self.entries)

    def append_command(self, command: Command, entry_id: str, created_at: int) -> "History":
        config, sections = apply_command(self.config, command), list_decided_sections(command)
        cohorts = [item.export and item.export.cohorts for item in (self.config, config)]
        # An AdvanceDate that seals no cohort can be lost in a merge, because the next one repeats its effect.
        if (has_sealed := cohorts[0] != cohorts[1]) and isinstance(command, AdvanceDate):
            sections = ("records",)
        is_deferred = isinstance(command, Add) and not (has_sealed or command.is_public)
        entry = HistoryEntry(entry_id, type(command).__name__, created_at, sections, is_deferred)
        return History(config, (*self.entries, entry))

    def list_entries_missing_from(self, other: "History") -> list[HistoryEntry]:
        known_ids = {entry.entry_id for entry in other.entries}
        return [entry for entry in self.entries if entry.entry_id not in known_ids]

    def includes_history(self, other: "History") -> bool:
        return not other.list_entries_missing_from(self)

    def needs_upload(self, stored: "History | None") -> bool:
        """Return whether `stored` lacks an entry whose time the coordinator may learn."""
        return stored is None or not all(item.is_deferred for item in self.list_entries_missing_from(stored))

    def has_decision_since(self, earlier: "History") -> bool:
        return any(item.command_name != ADVANCE_NAME for item in self.list_entries_missing_from(earlier))

    def compute_head_digest(self) -> str:
        """Return a digest that is equal for histories that include each other."""
        return compute_digest(encode_canonical(sorted(entry.entry_id for entry in self.entries)))
