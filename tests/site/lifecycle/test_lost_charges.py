"""A site whose ledger and the coordinator's copy have both lost charges."""

from fedcausal.privacy.reservations import compose_charges
from fedcausal.site.lifecycle import commands
from tests.support.open_bugs import check_promise, mark_open_bug
from tests.support.simulated_sites import release_offer, start_site


@mark_open_bug("a checkpoint counts the rho of lost charges, but not their floor shares")
def test_changed_export_after_lost_charges_stays_within_the_floor():
    site = start_site(100_000)
    site.send_offer()
    kept_count = len(site.charges)
    release_offer(site)
    lost = compose_charges(site.charges[kept_count:])
    del site.charges[kept_count:]
    site.apply_command(commands.LowerBudget(lost.rho, site.charges, site.today))
    site.refresh_export(1)
    release_offer(site)
    floor_share = lost.floor_share + compose_charges(site.charges).floor_share
    check_promise(floor_share <= 1, f"the quarter's releases have the floor share {floor_share}")
