"""The public calendar, the rounds of an export, and their prices.

The calendar follows from the UTC date alone, so a coordinator cannot advance a site's.
"""

from datetime import date
from typing import Literal

import msgspec

# "schedule" is the noisy counts that decide when additions are released. Their values stay at the site.
Round = Literal["schedule", "count", "marginals", "moments", "profiles", "families", "follow_up"]
# What a query is charged for. A cohort answers one query in each round, and fits within their allowance.
Purpose = Round | Literal["fit"]

# Their queries have no parameters.
SUMMARY_ROUNDS: tuple[Round, ...] = ("count", "marginals", "moments", "profiles")
# Their queries come from the coordinator's plan.
PLAN_ROUNDS: tuple[Round, ...] = ("families", "follow_up")
QUERY_ROUNDS = SUMMARY_ROUNDS + PLAN_ROUNDS

# An epoch has one floor. Fits have a fixed part of it, so that they never change the price of an export.
EPOCH_FIT_FLOOR_SHARE = 0.1
EPOCH_EXPORT_FLOOR_SHARE = 1 - EPOCH_FIT_FLOOR_SHARE
# Of one cohort. A fit can be almost free, so only this bounds the ledger entries and passes that a
# coordinator can cause.
MAX_FIT_QUERY_COUNT = 1000
# The default `export_rho` of `fedcausal run`.
ONE_OFF_EXPORT_RHO = 0.125

EPOCHS_PER_YEAR = 4
# The days of each month on which a site counts its waiting additions. They are at most 11 days apart.
_COUNT_DAYS = (1, 11, 21)


class Price(msgspec.Struct, frozen=True):
    rho: float
    # The most precision (1 / variance) that the release gives a count, times `min_record_count` squared.
    floor_share: float

    def scale_by(self, factor: float) -> "Price":
        return Price(self.rho * factor, self.floor_share * factor)


def get_epoch(day: date) -> int:
    """Return the number of the calendar quarter that contains `day`."""
    return EPOCHS_PER_YEAR * day.year + (day.month - 1) // 3


def get_epoch_start(epoch: int) -> date:
    year, quarter = divmod(epoch, EPOCHS_PER_YEAR)
    return date(year, 3 * quarter + 1, 1)


def get_last_count_date(day: date) -> date:
    return day.replace(day=max(count_day for count_day in _COUNT_DAYS if count_day <= day.day))
