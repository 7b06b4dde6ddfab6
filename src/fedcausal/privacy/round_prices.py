"""Divides the price of an export among its rounds."""

import math
from collections.abc import Mapping

from fedcausal.protocol.epochs import Price, Round

# Each round's share of the export's rho and of its floor share. Both columns sum to 1. The floor limits the
# families more than rho does, so they get more of it (journal/family-queries.md).
ROUND_SHARES: Mapping[Round, Price] = {
    "schedule": Price(0.005, 0.005),
    "count": Price(0.005, 0.005),
    "marginals": Price(0.09, 0.09),
    "moments": Price(0.45, 0.35),
    "profiles": Price(0.04, 0.03),
    "families": Price(0.28, 0.35),
    "follow_up": Price(0.13, 0.17),
}
_HISTOGRAM_ROUNDS: tuple[Round, ...] = ("schedule", "count", "marginals")
_HISTOGRAM_RHO_SHARE = math.fsum(ROUND_SHARES[name].rho for name in _HISTOGRAM_ROUNDS)
# Histograms give a total with precision up to 2 * rho. A small group is a difference of two totals, so totals
# may have four times the floor's precision. The histograms get three of the four.
_HISTOGRAM_TOTAL_FLOORS = 3


def get_round_price(export_price: Price, round_name: Round, min_record_count: int) -> Price:
    """Return one round's part. The rho that the floor denies to the histograms goes to the other rounds."""
    max_total_precision = _HISTOGRAM_TOTAL_FLOORS * export_price.floor_share / min_record_count**2
    histogram_rho = min(_HISTOGRAM_RHO_SHARE * export_price.rho, max_total_precision / 2)
    if round_name in _HISTOGRAM_ROUNDS:
        unit_rho = histogram_rho / _HISTOGRAM_RHO_SHARE
    else:
        unit_rho = (export_price.rho - histogram_rho) / (1 - _HISTOGRAM_RHO_SHARE)
    shares = ROUND_SHARES[round_name]
    return Price(unit_rho * shares.rho, export_price.floor_share * shares.floor_share)
