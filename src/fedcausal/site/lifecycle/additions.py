"""Decides, from noisy counts alone, when added patients become a cohort.

A patient is in at most two counts: that of the addition, and that of the next count date. Each has half of
the schedule round's rho. A count date draws its noise also if nothing was added.
"""

import math
from datetime import date

import numpy as np
from msgspec.structs import replace

from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism, compute_noise_scale
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.encoding import compute_digest, encode_canonical
from fedcausal.protocol.epochs import Price, get_epoch, get_last_count_date
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.roster import NoisePlan
from fedcausal.site.lifecycle.state import (
    CohortEntry,
    Export,
    SealedCohort,
    SiteConfig,
    Snapshot,
    WaitingAdditions,
)

# Five years of nightly additions.
MAX_ADDITION_COUNT = 2000
# Shares of the records in service. One large addition is sealed at once, and waiting ones on a count date.
_LARGE_ADDITION_SHARE = 1 / 8
_WAITING_GROUP_SHARE = 1 / 16
# In deviations of one draw. It is above the count gate, and noise reaches it with a probability below 3e-18.
_MIN_COHORT_MARGIN = 9
# In deviations of the waiting sum. Accumulated noise then rarely seals a group that fails the count gate.
_WAITING_SUM_MARGIN = 2


def derive_cohort_id(keys: SiteKeys, export: Export, content_digest: str, price: Price) -> str:
    plan = NoisePlan(price.rho, export.min_record_count, price.floor_share)
    dictionary, extraction = export.snapshot.dictionary, export.snapshot.extraction
    return keys.describe_cohort(content_digest, dictionary, export.variable_names, plan, extraction).cohort_id


def draw_noisy_count(noise_key: bytes, row_count: int, rho: float) -> int:
    mechanism = DiscreteGaussianMechanism(noise_key, Price(rho, 1.0), min_record_count=0)
    counts, _ = mechanism.add_noise(
        "records", np.array([row_count], np.int64), l2_sensitivity=1, rho_share=1.0
    )
    return int(counts[0])


def count_entries(export: Export, indices: tuple[int, ...], label: str, keys: SiteKeys) -> int:
    """Return the noisy record count of the entries at `indices`. No `label` may repeat within `export`."""
    row_count = sum(export.snapshot.cohorts[index].row_count for index in indices)
    label = f"schedule {export.reservation.snapshot_index} {label}"
    noise_key = keys.derive_noise_key(export.cohorts[0].cohort_id, label)
    return draw_noisy_count(noise_key, row_count, _get_draw_rho(export))


def get_extensible_export(config: SiteConfig) -> Export | None:
    """Return the export in service, unless it is closed or its price is above the approved `export_rho`."""
    export, max_rho = config.export, config.approval and config.approval.options.export_rho
    if export and (export.is_closed or (max_rho and export.reservation.price.rho > max_rho)):
        return None
    return export


def append_entry(snapshot: Snapshot, entry: CohortEntry) -> Snapshot:
    if len(snapshot.cohorts) > MAX_ADDITION_COUNT:
        raise InputError(f"an export takes at most {MAX_ADDITION_COUNT} additions; freeze a full export")
    return replace(snapshot, cohorts=(*snapshot.cohorts, entry))


def add_entry(export: Export, entry: CohortEntry, today: date, keys: SiteKeys) -> Export:
    index, waiting = len(export.snapshot.cohorts), export.waiting
    export = replace(export, snapshot=append_entry(export.snapshot, entry))
    noisy_count = count_entries(export, (index,), f"entry {index}", keys)
    if noisy_count >= max(get_min_cohort_size(export, 0), _LARGE_ADDITION_SHARE * export.valid_record_count):
        return _seal_cohort(export, (index,), noisy_count, today, keys)
    return replace(export, waiting=replace(waiting, uncounted_indices=(*waiting.uncounted_indices, index)))


def get_group_threshold(export: Export, count_date: date) -> float:
    """Return the noisy count at which the next count, on `count_date`, seals the waiting additions."""
    threshold = get_min_cohort_size(export, export.waiting.draw_count + 1)
    if get_epoch(count_date) != get_epoch(export.last_count_date):
        return threshold
    return max(threshold, _WAITING_GROUP_SHARE * export.valid_record_count)


def process_count_date(export: Export, today: date, keys: SiteKeys) -> Export:
    """Count the new additions if a count date has passed. A new epoch seals any group above the gate."""
    if (count_date := get_last_count_date(today)) == export.last_count_date:
        return export
    export = replace(export, waiting=(waiting := _remove_retracted_additions(export, keys)))
    noisy_count = count_entries(export, waiting.uncounted_indices, f"date {export.count_date_count}", keys)
    indices = (*waiting.counted_indices, *waiting.uncounted_indices)
    waiting = WaitingAdditions((), indices, waiting.noisy_record_count + noisy_count, waiting.draw_count + 1)
    threshold = get_group_threshold(export, count_date)
    export = replace(export, last_count_date=count_date, count_date_count=export.count_date_count + 1)
    if waiting.noisy_record_count < threshold:
        return replace(export, waiting=waiting)
    export = replace(export, waiting=WaitingAdditions())
    return _seal_cohort(export, indices, waiting.noisy_record_count, today, keys)


def _remove_retracted_additions(export: Export, keys: SiteKeys) -> WaitingAdditions:
    """Subtract the count that each counted one got when it was added. That repeats a draw, so it is free."""
    waiting, retracted = export.waiting, set(export.retracted_indices)
    counts = [
        count_entries(export, (index,), f"entry {index}", keys)
        for index in retracted.intersection(waiting.counted_indices)
    ]
    return WaitingAdditions(
        tuple(index for index in waiting.uncounted_indices if index not in retracted),
        tuple(index for index in waiting.counted_indices if index not in retracted),
        waiting.noisy_record_count - sum(counts),
        waiting.draw_count + len(counts),
    )


def _seal_cohort(
    export: Export, indices: tuple[int, ...], noisy_count: int, today: date, keys: SiteKeys
) -> Export:
    digests = [export.snapshot.cohorts[index].content_digest for index in indices]
    # With the position in it, the id does not show whether two additions have equal values.
    position = (export.cohorts[0].cohort_id, export.reservation, len(export.cohorts))
    content_digest = compute_digest(encode_canonical([position, digests]))
    cohort_id = derive_cohort_id(keys, export, content_digest, export.reservation.price)
    cohorts = (*export.cohorts, SealedCohort(cohort_id, indices, today, export.reservation, noisy_count))
    return replace(export, cohorts=cohorts, noisy_record_count=export.noisy_record_count + noisy_count)


def _get_draw_rho(export: Export) -> float:
    return get_round_price(export.reservation.price, "schedule", export.min_record_count).rho / 2


def get_min_cohort_size(export: Export, summed_draw_count: int) -> float:
    margin = _MIN_COHORT_MARGIN + _WAITING_SUM_MARGIN * math.sqrt(summed_draw_count)
    return export.min_record_count + margin * compute_noise_scale(1.0, _get_draw_rho(export))
