"""Commands that record what authenticates evidence bundles."""

from typing import ClassVar

from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import State
from fedcausal.protocol.endorsement import BundleKey


class RecordBundleKey(Command, frozen=True):
    """The first key stays, so that a graph's bundle never changes."""

    key: BundleKey

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        state.bundle_key = state.bundle_key or self.key


class RecordCohortSignatures(Command, frozen=True):
    # By site, then by cohort id.
    signatures: dict[str, dict[str, bytes]]

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        for site, signatures in self.signatures.items():
            for cohort_id, signature in signatures.items():
                if cohort := state.sites[site].cohorts.get(cohort_id):
                    cohort.signature = cohort.signature or signature
