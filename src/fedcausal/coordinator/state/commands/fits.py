"""Commands for fitted effects. A round's queries are in the log before any site is asked for them."""

from typing import ClassVar

from msgspec.structs import replace

from fedcausal.coordinator.state.commands.base import Command, ConflictError
from fedcausal.coordinator.state.records import FitRecord, State
from fedcausal.effects.fit_messages import FitStatus


class SubmitFits(Command, frozen=True):
    """A fit's id is a hash of its plan, so a repeat changes nothing, unless it resumes a failed fit."""

    records: tuple[FitRecord, ...]

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        for record in self.records:
            status = replace(record.status, submitted_at=state.clock)
            if status.fit_id not in state.fits or state.fits[status.fit_id].status.state == "failed":
                state.fits[status.fit_id] = replace(record, status=status)


class UpdateFit(Command, frozen=True):
    """Replaces the document `expected_digest`, so that one leader alone decides each round."""

    expected_digest: str
    digest: str
    status: FitStatus
    spent_share: float

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        record = state.fits.get(self.status.fit_id)
        if record is None or record.digest != self.expected_digest or not record.is_active:
            raise ConflictError(f"fit {self.status.fit_id} has changed since document {self.expected_digest}")
        state.fits[self.status.fit_id] = replace(
            record, digest=self.digest, status=self.status, spent_share=self.spent_share
        )
