"""The base class of all commands."""

from typing import ClassVar

import msgspec

from fedcausal.coordinator.state.records import State
from fedcausal.protocol.errors import FedcausalError


class ConflictError(FedcausalError):
    """The state changed after the command was prepared. The command had no effect."""


class Command(msgspec.Struct, frozen=True, tag=True):
    # Set if a replica of the previous release could fail to decode the command, or apply it differently.
    needs_upgrade: ClassVar[bool] = False
    # Any other command is refused while `state.log.rollback` is set.
    is_allowed_after_rollback: ClassVar[bool] = False

    def apply(self, state: State) -> None:
        """Change `state` deterministically, or raise FedcausalError before changing anything."""
        raise NotImplementedError

    def fits_earlier_format(self, format_version: int) -> bool:
        """Return whether a release whose newest state format is `format_version` applies it identically."""
        return not self.needs_upgrade

    def list_affected_paths(self) -> tuple[str, ...]:
        """Return the API paths, apart from that of its request, whose writes conflict with the command."""
        return ()
