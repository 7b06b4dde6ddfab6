"""The price table, which divides a site's remaining budget among purposes and periods."""

import math
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from fedcausal.privacy.reservations import FLOOR_SHARE_PER_RHO, MAX_STRATA_PER_COUNT, Account
from fedcausal.protocol.epochs import EPOCH_EXPORT_FLOOR_SHARE, EPOCH_FIT_FLOOR_SHARE, EPOCHS_PER_YEAR, Price
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.study_names import DEFAULT_STUDY

ACCOUNT_SHARES: Mapping[Account, float] = {"graph": 0.75, "fits": 0.1, "studies": 0.15}
# The part of the lifetime budget for one export in each period. The rest of "graph" is for corrections.
_REFRESH_SHARE = 0.625
# Leaves part of the epoch's floor for a correction.
_MAX_EXPORT_FLOOR_SHARE = 0.625
# In epochs. The default is the shortest at which the record count times the export's rho reaches the minimum.
REFRESH_INTERVALS = (1, 2, 4)
_MIN_RECORD_RHO_PRODUCT = 25_000
# A steward can raise `min_record_count`, but never lower it below this value.
MIN_RECORD_COUNT = 10
# A budget is positive. This one covers no answer.
MIN_LIFETIME_RHO = 1e-12
MIN_EXPORT_RHO = 1e-6
# The account "studies" pays for this many populations, or exports of further studies, at the default price.
_STUDY_EXPORT_COUNT = 5


class BudgetOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The steward's options of `site approve`."""

    lifetime_rho: float = 1.0
    year_count: int = 5
    min_record_count: int = MIN_RECORD_COUNT
    # In epochs. By default it follows from the site's size.
    refresh_interval: int | None = None
    # `--search-rho`. By default it follows from `year_count`; a higher value shortens the calendar.
    export_rho: float | None = None
    # Set by `fedcausal run`, whose one export leaves no floor for a correction.
    is_one_off: bool = False

    def __post_init__(self) -> None:
        for name, value, lower, upper in (
            ("lifetime_rho", self.lifetime_rho, MIN_LIFETIME_RHO, 1e9),
            ("years", self.year_count, 1, 50),
            ("min_record_count", self.min_record_count, MIN_RECORD_COUNT, 1_000_000),
            ("search_rho", self.export_rho, MIN_EXPORT_RHO, 1e6),
        ):
            if value is not None and not lower <= value <= upper:
                raise InputError(f"{name} must be {lower:.7g} to {upper:.7g}, not {value}")
        if self.refresh_interval not in (None, *REFRESH_INTERVALS):
            raise InputError(f"refresh_interval must be 1, 2 or 4 quarters, not {self.refresh_interval}")


class PriceTable(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A calendar of `period_count` periods of `refresh_interval` epochs, and what each may cost."""

    options: BudgetOptions
    first_epoch: int
    refresh_interval: int
    period_count: int
    # 0 if the budget is spent.
    export_rho: float
    # For all fitted effects on the exports that enter service in one year.
    fit_allowance: Price
    # The most rho of each account, including what it had committed before the table was built.
    limits: dict[Account, float]
    # The epoch after the `year_count` years. A high `export_rho` can end the periods before it.
    horizon_epoch: int
    # The table of a further study has the `limits` of the default study's.
    study_name: str = DEFAULT_STUDY
    # Only in that table: the `default_floor_share`.
    reserved_floor_share: float = 0.0

    @property
    def default_floor_share(self) -> float:
        """What each epoch keeps for an export of the default study."""
        is_default = self.study_name == DEFAULT_STUDY
        return self.get_export_price(self.export_rho).floor_share if is_default else self.reserved_floor_share

    @property
    def end_epoch(self) -> int:
        return self.get_first_epoch(self.period_count)

    def get_period(self, epoch: int) -> int:
        return (epoch - self.first_epoch) // self.refresh_interval

    def get_first_epoch(self, period: int) -> int:
        return self.first_epoch + period * self.refresh_interval

    def get_export_price(self, rho: float) -> Price:
        if self.study_name != DEFAULT_STUDY:
            return self.get_study_price(rho)
        floor_share = min(FLOOR_SHARE_PER_RHO * rho, _MAX_EXPORT_FLOOR_SHARE)
        return Price(rho, EPOCH_EXPORT_FLOOR_SHARE if self.options.is_one_off else floor_share)

    def get_study_price(self, rho: float | None = None) -> Price:
        """Return the price of a population, or of a further study's export.

        Disjoint strata pay one rho and two floor shares, so a rho buys half the floor share of an export's.
        Two such shares fit beside any export of a calendar.
        """
        rho = self.limits["studies"] / _STUDY_EXPORT_COUNT if rho is None else rho
        floor_share = min(FLOOR_SHARE_PER_RHO * rho, EPOCH_EXPORT_FLOOR_SHARE - _MAX_EXPORT_FLOOR_SHARE)
        return Price(rho, floor_share / MAX_STRATA_PER_COUNT)


def build_study_table(
    site_table: PriceTable, study_name: str, options: BudgetOptions, export_rho: float | None, epoch: int
) -> PriceTable:
    """Return the calendar of a further study: one export in each year, while the budget lasts."""
    first_epoch, rho = epoch - epoch % EPOCHS_PER_YEAR, site_table.get_study_price(export_rho).rho
    return replace(
        site_table,
        options=options,
        first_epoch=first_epoch,
        refresh_interval=EPOCHS_PER_YEAR,
        period_count=max(math.ceil((site_table.horizon_epoch - first_epoch) / EPOCHS_PER_YEAR), 1),
        export_rho=rho if rho >= MIN_EXPORT_RHO else 0.0,
        study_name=study_name,
        reserved_floor_share=site_table.default_floor_share,
    )


def choose_refresh_interval(refresh_count: int) -> int:
    """Return the interval that comes closest to `refresh_count` refreshes in the default number of years."""
    epoch_count = EPOCHS_PER_YEAR * BudgetOptions().year_count / (1 + refresh_count)
    return min(REFRESH_INTERVALS, key=lambda interval: abs(interval - epoch_count))


def build_price_table(
    options: BudgetOptions,
    committed_rhos: Mapping[Account, float],
    noisy_record_count: int,
    epoch: int,
    earlier: PriceTable | None = None,
) -> PriceTable:
    """Divide what `committed_rhos` leave over a calendar that starts with the period of `epoch`.

    Periods are aligned with calendar years, so that all sites refresh together each January. The calendar
    ends with that of an `earlier` table, unless `year_count` has changed or that one is over.
    """
    remaining_rho = max(options.lifetime_rho - math.fsum(committed_rhos.values()), 0.0)
    horizon_epoch = epoch + EPOCHS_PER_YEAR * options.year_count
    if earlier and earlier.options.year_count == options.year_count and epoch < earlier.horizon_epoch:
        horizon_epoch = min(horizon_epoch, earlier.horizon_epoch)
    for interval in [options.refresh_interval] if options.refresh_interval else REFRESH_INTERVALS:
        first_epoch = epoch - epoch % interval
        period_count = math.ceil((horizon_epoch - first_epoch) / interval)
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
    fit_rho = rhos["fits"] / math.ceil(min(period_count * interval, horizon_epoch - epoch) / EPOCHS_PER_YEAR)
    return PriceTable(
        options,
        first_epoch,
        interval,
        period_count,
        export_rho if export_rho >= MIN_EXPORT_RHO else 0.0,
        Price(fit_rho, min(FLOOR_SHARE_PER_RHO * fit_rho, EPOCH_FIT_FLOOR_SHARE)),
        {account: committed_rhos.get(account, 0.0) + rho for account, rho in rhos.items()},
        horizon_epoch,
    )
