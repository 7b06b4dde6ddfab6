"""What remains of a site's budget, what it buys, and when added records will count."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date, timedelta
from itertools import count

import msgspec

from fedcausal.privacy.accounting import CONVERSION_DELTA, convert_rho_to_epsilon
from fedcausal.privacy.prices import PriceTable
from fedcausal.privacy.reservations import FLOOR_SHARE_PER_RHO, Charge, sum_committed_rhos
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.epochs import Price, get_epoch, get_epoch_start, get_last_count_date
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.site.lifecycle.additions import get_group_threshold
from fedcausal.site.lifecycle.quotes import is_refresh_included
from fedcausal.site.lifecycle.state import Export

# The moments' bound on a record's squared norm, for each variable. It was 2.6 to 4.2 in three studies.
_SQUARED_NORM_PER_VARIABLE = 3.0


class Calendar(msgspec.Struct, frozen=True):
    lifetime_rho: float
    lifetime_epsilon: float
    # Spent, or reserved for the remaining rounds of a released export.
    committed_rho: float
    export_price: Price
    # The first day of each period that still includes a full export.
    export_dates: tuple[date, ...]
    end_date: date
    # What remains for each purpose.
    correction_rho: float
    fit_rho: float
    study_rho: float
    yearly_fit_allowance: Price
    # Approximate standard deviations, on one export's correlations. The first is None without an export.
    correlation_noise: float | None
    correlation_sampling_error: float
    # The least standard deviations of a small count: in one epoch, and in an average of all epochs.
    count_noise: float
    averaged_count_noise: float
    # The exports of a further study are paid from `study_rho`.
    study_name: str = DEFAULT_STUDY


@dataclass(frozen=True)
class AdditionOutlook:
    """Exact counts predict a decision that noisy ones make, so the date can be wrong near a threshold."""

    waiting_record_count: int
    next_count_date: date
    # Further records that would let the waiting ones count from `next_count_date`.
    missing_record_count: int
    # When they count without further records. None if they are too few for a cohort.
    expected_date: date | None


def build_calendar(
    table: PriceTable, charges: Sequence[Charge], today: date, record_count: int, variable_count: int
) -> Calendar:
    options, epoch, committed = table.options, get_epoch(today), sum_committed_rhos(charges, ())
    first_period = table.get_period(epoch) + (not is_refresh_included(table, charges, epoch))
    periods = range(max(first_period, 0), table.period_count if table.export_rho else 0)
    rhos = {account: max(limit - committed[account], 0.0) for account, limit in table.limits.items()}
    if table.study_name != DEFAULT_STUDY and periods:
        periods = periods[: math.floor(rhos["studies"] / table.export_rho + 1e-6)]
    price, correlation_noise = table.get_export_price(table.export_rho), None
    if price.rho and record_count:
        moment_rho = get_round_price(price, "moments", options.min_record_count).rho
        correlation_noise = (
            _SQUARED_NORM_PER_VARIABLE * variable_count / (2 * math.sqrt(moment_rho) * record_count)
        )
    return Calendar(
        lifetime_rho=options.lifetime_rho,
        lifetime_epsilon=convert_rho_to_epsilon(options.lifetime_rho, CONVERSION_DELTA),
        committed_rho=math.fsum(committed.values()),
        export_price=price,
        export_dates=tuple(get_epoch_start(table.get_first_epoch(period)) for period in periods),
        end_date=get_epoch_start(table.end_epoch) - timedelta(1),
        correction_rho=max(rhos["graph"] - len(periods) * price.rho, 0.0),
        fit_rho=rhos["fits"],
        study_rho=rhos["studies"],
        yearly_fit_allowance=table.fit_allowance,
        correlation_noise=correlation_noise,
        correlation_sampling_error=1 / math.sqrt(max(record_count, 1)),
        count_noise=options.min_record_count,
        averaged_count_noise=options.min_record_count
        / math.sqrt(max(FLOOR_SHARE_PER_RHO * options.lifetime_rho, 1)),
        study_name=table.study_name,
    )


def predict_additions(export: Export, today: date) -> AdditionOutlook:
    indices = (*export.waiting.counted_indices, *export.waiting.uncounted_indices)
    valid_indices = set(indices).difference(export.retracted_indices)
    record_count = sum(export.snapshot.cohorts[index].row_count for index in valid_indices)
    days = (today + timedelta(offset) for offset in count(1))
    count_date = next(day for day in days if get_last_count_date(day) == day)
    dates = (count_date, get_epoch_start(get_epoch(today) + 1))
    return AdditionOutlook(
        record_count,
        count_date,
        max(math.ceil(get_group_threshold(export, count_date)) - record_count, 0),
        next((day for day in dates if record_count >= get_group_threshold(export, day)), None),
    )
