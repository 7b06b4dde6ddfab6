"""The public calendar. It follows from the UTC date alone, so a coordinator cannot advance a site's."""

from datetime import date

EPOCHS_PER_YEAR = 4
# The days of each month on which a site counts its waiting additions. They are at most 11 days apart.
_COUNT_DAYS = (1, 11, 21)


def get_epoch(day: date) -> int:
    """Return the number of the calendar quarter that contains `day`."""
    return EPOCHS_PER_YEAR * day.year + (day.month - 1) // 3


def get_epoch_start(epoch: int) -> date:
    year, quarter = divmod(epoch, EPOCHS_PER_YEAR)
    return date(year, 3 * quarter + 1, 1)


def get_last_count_date(day: date) -> date:
    return day.replace(day=max(count_day for count_day in _COUNT_DAYS if count_day <= day.day))
