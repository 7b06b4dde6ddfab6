"""Commands that record what authenticates evidence bundles."""

from typing import ClassVar

from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import State
from fedcausal.protocol.endorsement import BundleKey, Revocations

# In an earlier state format, no bundle key can be replaced.
FIRST_ROTATING_FORMAT_VERSION = 7


class RecordBundleKey(Command, frozen=True):
    """A key stays until a replica that has it leaves, so that nothing else changes a graph's bundle."""

    key: BundleKey

    def fits_earlier_format(self, format_version: int) -> bool:
        return format_version >= FIRST_ROTATING_FORMAT_VERSION and self.key.plain_endorsement is None

    def apply(self, state: State) -> None:
        revocations = self.key.endorsement.revocations or Revocations()
        stored = state.bundle_key
        if (
            stored is None
            or not stored.endorsement.excludes_replicas(revocations)
            or (stored.lacks_plain_endorsement and stored.endorsement == self.key.endorsement)
        ):
            state.bundle_key = self.key


class RecordVerifier(Command, frozen=True):
    """The graphs that are published from now on name these segments."""

    digests: dict[str, str]

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        state.verifier = self.digests


class RecordCohortSignatures(Command, frozen=True):
    # By site, then by cohort id.
    signatures: dict[str, dict[str, bytes]]

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        for site, signatures in self.signatures.items():
            for cohort_id, signature in signatures.items():
                if cohort := state.sites[site].cohorts.get(cohort_id):
                    cohort.signature = cohort.signature or signature
