"""The price table, which divides a site's remaining budget among purposes, periods and rounds."""

import math
from collections.abc import Mapping
from typing import Literal

import msgspec

from fedcausal.protocol.epochs import EPOCHS_PER_YEAR, Price
from fedcausal.protocol.errors import InputError

# "graph" pays for the main study's exports and their corrections, and "studies" for populations and further
# studies. No account can use another's budget.
Account = Literal["graph", "fits", "studies"]

ACCOUNT_SHARES: Mapping[Account, float] = {"graph": 0.75, "fits": 0.1, "studies": 0.15}
# The part of the lifetime budget for one export in each period. The rest of "graph" is for corrections.
_REFRESH_SHARE = 0.625

# A lifetime rho of 1 buys five floors, so an average over all epochs keeps min_record_count / sqrt(5).
FLOOR_SHARE_PER_RHO = 5.0
# An epoch has one floor. Fits have a fixed part of it, so that they never change the price of an export.
EPOCH_FIT_FLOOR_SHARE = 0.1
EPOCH_EXPORT_FLOOR_SHARE = 1 - EPOCH_FIT_FLOOR_SHARE
# Leaves part of the epoch's floor for a correction or a population.
_MAX_EXPORT_FLOOR_SHARE = 0.625
# In epochs. The default is the shortest at which the record count times the export's rho reaches the minimum.
REFRESH_INTERVALS = (1, 2, 4)
_MIN_RECORD_RHO_PRODUCT = 25_000


class BudgetOptions(msgspec.Struct, frozen=True):
    """The steward's options of `site approve`, which apply to all studies of the site."""

    lifetime_rho: float = 1.0
    year_count: int = 5
    min_record_count: int = 10
    # In epochs. By default it follows from the site's size.
    refresh_interval: int | None = None
    # `--search-rho`. By default it follows from `year_count`; a higher value shortens the calendar.
    export_rho: float | None = None
    # Set by `fedcausal run`, whose one export leaves no floor for a correction.
    is_one_off: bool = False

    def __post_init__(self) -> None:
        for name, lower, upper in (
            ("lifetime_rho", 1e-12, 1e9),
            ("year_count", 1, 50),
            ("min_record_count", 10, 1_000_000),
            ("export_rho", 1e-6, 1e6),
        ):
            if (value := getattr(self, name)) is not None and not lower <= value <= upper:
                raise InputError(f"{name} must be {lower:g} to {upper:g}, not {value}")
        if self.refresh_interval not in (None, *REFRESH_INTERVALS):
            raise InputError(f"refresh_interval must be 1, 2 or 4 quarters, not {self.refresh_interval}")


class PriceTable(msgspec.Struct, frozen=True):
    """A calendar of `period_count` periods of `refresh_interval` epochs, and what each may cost."""

    options: BudgetOptions
    first_epoch: int
    refresh_interval: int
    period_count: int
    export_rho: float
    # For all fitted effects on the exports of one period.
    fit_allowance: Price
    # The most rho of each account, including what it had committed before the table was built.
    limits: dict[Account, float]

    @property
    def end_epoch(self) -> int:
        return self.get_first_epoch(self.period_count)

    def get_period(self, epoch: int) -> int:
        return (epoch - self.first_epoch) // self.refresh_interval

    def get_first_epoch(self, period: int) -> int:
        return self.first_epoch + period * self.refresh_interval

    def get_export_price(self, rho: float) -> Price:
        floor_share = min(FLOOR_SHARE_PER_RHO * rho, _MAX_EXPORT_FLOOR_SHARE)
        return Price(rho, EPOCH_EXPORT_FLOOR_SHARE if self.options.is_one_off else floor_share)


def build_price_table(
    options: BudgetOptions,
    committed_rhos: Mapping[Account, float],
    noisy_record_count: int,
    epoch: int,
    origin_epoch: int,
) -> PriceTable:
    """Divide what `committed_rhos` leave over a calendar that starts with the period of `epoch`.

    Periods are aligned with the consortium's `origin_epoch`, so that all sites refresh together once a year.
    """
    remaining_rho = max(options.lifetime_rho - math.fsum(committed_rhos.values()), 0.0)
    for interval in [options.refresh_interval] if options.refresh_interval else REFRESH_INTERVALS:
        elapsed_count = (epoch - origin_epoch) % interval
        period_count = math.ceil((elapsed_count + EPOCHS_PER_YEAR * options.year_count) / interval)
        export_rho = _REFRESH_SHARE * remaining_rho / period_count
        if export_rho >= (options.export_rho or _MIN_RECORD_RHO_PRODUCT / max(noisy_record_count, 1)):
            break
    graph_rho = ACCOUNT_SHARES["graph"] * remaining_rho
    if options.export_rho:
        export_rho = min(options.export_rho, remaining_rho)
        graph_rho = max(graph_rho, export_rho)
        period_count = min(period_count, max(math.floor(graph_rho / options.export_rho), 1))
    unit_rho = (remaining_rho - graph_rho) / (1 - ACCOUNT_SHARES["graph"])
    rhos = {
        name: graph_rho if name == "graph" else share * unit_rho for name, share in ACCOUNT_SHARES.items()
    }
    fit_rho = rhos["fits"] / period_count
    fit_allowance = Price(fit_rho, min(FLOOR_SHARE_PER_RHO * fit_rho, EPOCH_FIT_FLOOR_SHARE))
    limits = {account: committed_rhos.get(account, 0.0) + rho for account, rho in rhos.items()}
    return PriceTable(
        options, epoch - elapsed_count, interval, period_count, export_rho, fit_allowance, limits
    )
