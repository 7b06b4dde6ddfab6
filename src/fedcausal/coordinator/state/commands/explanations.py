"""The command that stores a published graph's explanations."""

from typing import ClassVar

from msgspec.structs import replace

from fedcausal.coordinator.state.commands.base import Command, ConflictError
from fedcausal.coordinator.state.records import State, StoredExplanations


class RecordExplanations(Command, frozen=True):
    """It keeps the least concealed earlier entry: consent can return when no release can compute it again."""

    search_id: str
    graph_digest: str
    entry: StoredExplanations

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        search = state.get_search(self.search_id)
        if search.publication is None or search.publication.graph_digest != self.graph_digest:
            raise ConflictError(f"search {self.search_id!r} has not published graph {self.graph_digest}")
        withheld_sites = set(self.entry.withheld_sites)
        kept = [i for i in search.publication.explanations[:1] if not withheld_sites <= set(i.withheld_sites)]
        entries = (*kept, self.entry)
        if state.format_version >= 12 and not withheld_sites:
            # The complete explanations are stored while a site still withholds its evidence.
            entries += tuple(item for item in search.publication.explanations[-1:] if item.withheld_sites)
        search.publication = replace(search.publication, explanations=entries)
