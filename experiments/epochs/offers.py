"""What a site tells the coordinator about one study."""

from datetime import date
from typing import Annotated, Literal

import msgspec

from experiments.epochs.state import Export, SiteState, StudyState
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.epochs import Price


class OfferedExport(msgspec.Struct, frozen=True):
    # By cohort id. The full export is first.
    cohort_prices: Annotated[dict[str, Price], msgspec.Meta(min_length=1)]
    variables: tuple[Variable, ...]
    min_record_count: int
    # Of the newest cohort. No record that was added later counts yet.
    sealed_on: date

    @property
    def first_cohort_id(self) -> str:
        return next(iter(self.cohort_prices))


class Offer(msgspec.Struct, frozen=True):
    """It says nothing about waiting additions."""

    status: Literal["approved", "not_approved", "withdrawn", "no_export"]
    # The export in service, and then the previous one. A roster has at most one of them.
    exports: tuple[OfferedExport, ...] = ()
    dictionary_digests: tuple[str, ...] = ()
    # From this epoch the calendar includes a refresh. None if it has no further period.
    refresh_epoch: int | None = None
    has_waiting_refresh: bool = False


def build_offer(state: SiteState, study_name: str) -> Offer:
    """The offer may leave the site only after the charges of `authorize_offers` are committed."""
    study, table = state.studies.get(study_name, StudyState()), state.table
    if study.is_withdrawn:
        return Offer("withdrawn")
    if table is None or not study.variable_names:
        return Offer("not_approved")

    def is_permitted(export: Export) -> bool:
        names = {variable.name for variable in export.variables}
        return (
            names <= set(study.variable_names) and export.min_record_count >= table.options.min_record_count
        )

    is_waiting = study.waiting_snapshot is not None
    if study.export is None or not is_permitted(study.export):
        return Offer("no_export", has_waiting_refresh=is_waiting)
    exports = tuple(
        OfferedExport(
            {cohort.cohort_id: cohort.reservation.price for cohort in export.list_valid_cohorts()},
            export.variables,
            export.min_record_count,
            export.cohorts[-1].sealed_on,
        )
        for export in (study.export, study.previous_export)
        if export and is_permitted(export)
    )
    epoch = table.get_first_epoch(table.get_period(study.export.reservation.epoch) + 1)
    return Offer(
        "approved", exports, study.dictionary_digests, epoch if epoch < table.end_epoch else None, is_waiting
    )
