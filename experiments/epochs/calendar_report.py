"""The calendar and the prices as `site approve` prints them."""

from datetime import timedelta

from experiments.epochs.prices import FLOOR_SHARE_PER_RHO, Account, PriceTable
from fedcausal.privacy.accounting import CONVERSION_DELTA, convert_rho_to_epsilon
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.epochs import get_epoch_start

# The moments' bound on a record's squared norm, for each variable. It was 2.6 to 4.2 in three studies.
_SQUARED_NORM_PER_VARIABLE = 3.0


def estimate_correlation_noise(table: PriceTable, record_count: int, variable_count: int) -> float:
    """Return the approximate standard deviation of the privacy noise on one export's correlations."""
    price = get_round_price(
        table.get_export_price(table.export_rho), "moments", table.options.min_record_count
    )
    return _SQUARED_NORM_PER_VARIABLE * variable_count / (2 * price.rho**0.5 * record_count)


def format_calendar(
    table: PriceTable, committed_rhos: dict[Account, float], record_count: int, variable_count: int
) -> str:
    """Describe `table`, which was built from `committed_rhos`."""
    options, export_rho = table.options, table.export_rho
    if not export_rho:
        return f"The lifetime budget of rho {options.lifetime_rho:g} is spent. No further export is released."
    rhos = {account: limit - committed_rhos.get(account, 0.0) for account, limit in table.limits.items()}
    rows = {
        "Already spent or reserved": sum(committed_rhos.values()),
        f"{table.period_count} exports at {export_rho:.4g}": table.period_count * export_rho,
        f"Corrections at {export_rho:.4g}": rhos["graph"] - table.period_count * export_rho,
        f"Fitted effects, {table.fit_allowance.rho:.4g} for each period": rhos["fits"],
        "Populations and further studies": rhos["studies"],
    }
    epsilon = convert_rho_to_epsilon(options.lifetime_rho, CONVERSION_DELTA)
    starts = [get_epoch_start(table.get_first_epoch(period)) for period in range(table.period_count)]
    noise = estimate_correlation_noise(table, record_count, variable_count)
    averaged_floor = options.min_record_count / max(FLOOR_SHARE_PER_RHO * options.lifetime_rho, 1) ** 0.5
    lines = [
        f"Lifetime budget: rho {options.lifetime_rho:g} (epsilon {epsilon:.2f} at delta {CONVERSION_DELTA})",
        *(f"  {label:<42}{rho:.4f}" for label, rho in rows.items()),
        "One full export is included from each of these dates:",
        *("  " + "  ".join(map(str, starts[index : index + 4])) for index in range(0, len(starts), 4)),
        f"The budget ends on {get_epoch_start(table.end_epoch) - timedelta(1)}. The last export serves on.",
        f"Noise on a correlation: about {noise:.2g}, beside a sampling error of {record_count**-0.5:.2g}.",
        f"Noise on a small count: at least {options.min_record_count} records in an epoch, "
        f"and {averaged_floor:.1f} in an average of all epochs.",
    ]
    return "\n".join(lines)
