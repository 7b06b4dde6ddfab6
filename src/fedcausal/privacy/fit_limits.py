"""The limits on a site's fits. The site enforces them, and the coordinator admits only fits within them."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from fedcausal.privacy.reservations import FLOOR_SHARE_PER_RHO, Charge, Reservation, compose_charges
from fedcausal.protocol.epochs import EPOCH_FIT_FLOOR_SHARE, EPOCHS_PER_YEAR, Price


class FitLimits(NamedTuple):
    # For the fits on the exports of one calendar year, for all fits, and for all charges.
    allowance: Price
    account_rho: float
    lifetime_rho: float

    def list_totals(self, charges: Sequence[Charge], epoch: int) -> list[tuple[str, Price, Price]]:
        """Return the description, the total and the limit of each group of fits that one in `epoch` is in."""
        fits = [
            (item, item.reservation.epoch) for item in charges if item.purpose == "fit" and item.reservation
        ]
        # Years are calendar years, so a new price table starts no new allowance.
        year = epoch // EPOCHS_PER_YEAR
        return [
            (
                "the fits on this year's exports",
                compose_charges(item for item, other in fits if other // EPOCHS_PER_YEAR == year),
                self.allowance,
            ),
            (
                "the fits on this epoch's exports",
                compose_charges(item for item, other in fits if other == epoch),
                Price(self.account_rho, EPOCH_FIT_FLOOR_SHARE),
            ),
            (
                "all fits",
                compose_charges(item for item, _ in fits),
                Price(self.account_rho, FLOOR_SHARE_PER_RHO * self.account_rho),
            ),
        ]

    def compute_remaining_price(
        self, charges: Sequence[Charge], reservations: Collection[Reservation]
    ) -> Price:
        """Return the most that further fits may cost, if the cohorts of all `reservations` answer them."""
        rho, floor_share = self.lifetime_rho - compose_charges(charges).rho, 1.0
        for epoch in {item.epoch for item in reservations}:
            epoch_charges = (item for item in charges if item.reservation and item.reservation.epoch == epoch)
            floor_share = min(floor_share, 1 - compose_charges(epoch_charges).floor_share)
            for _, total, limit in self.list_totals(charges, epoch):
                rho = min(rho, limit.rho - total.rho)
                floor_share = min(floor_share, limit.floor_share - total.floor_share)
        # There are two if the full export was released before, and the costs of two add up.
        return Price(max(rho, 0.0), max(floor_share, 0.0)).scale_by(1 / max(len(reservations), 1))
