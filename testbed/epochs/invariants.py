"""Checks of a site's guarantees from its patients' ids, without the accounting under test."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate

from testbed.epochs.nodes import SimulatedSite

_TOLERANCE = 1 + 1e-9


def find_max_patient_sum(costs: Iterable[tuple[list[range], float]]) -> float:
    """Return the largest sum of the costs whose ranges contain one patient."""
    changes = defaultdict[int, float](float)
    for ranges, cost in costs:
        for patients in ranges:
            changes[patients.start] += cost
            changes[patients.stop] -= cost
    return max(accumulate(changes[patient_id] for patient_id in sorted(changes)), default=0.0)


def check_site_guarantees(site: SimulatedSite) -> dict[str, float]:
    """Assert the lifetime budget, both floors and the count gate. Return the largest sums of any patient."""
    patients = site.cohort_patients | {"size": [range(site.patient_count)]}
    costs = [
        (patients[item.cohort_id], item.price, item.reservation and item.reservation.epoch)
        for item in site.charges
    ]
    sums = {
        "rho": find_max_patient_sum((ranges, price.rho) for ranges, price, _ in costs),
        "lifetime_floor_share": find_max_patient_sum(
            (ranges, price.floor_share) for ranges, price, _ in costs
        ),
        "epoch_floor_share": max(
            find_max_patient_sum(
                (ranges, price.floor_share) for ranges, price, item in costs if item == epoch
            )
            for epoch in {None, *(epoch for _, _, epoch in costs)}
        ),
    }
    assert sums["rho"] <= site.options.lifetime_rho * _TOLERANCE, (site.name, sums)
    assert sums["lifetime_floor_share"] <= 5 * site.options.lifetime_rho * _TOLERANCE, (site.name, sums)
    assert sums["epoch_floor_share"] <= _TOLERANCE, (site.name, sums)
    rounds = [
        (item.cohort_id, item.purpose) for item in site.charges if item.purpose not in ("fit", "schedule")
    ]
    assert len(rounds) == len(set(rounds)), f"{site.name} has answered a round twice"
    sizes = [sum(map(len, patients[cohort_id])) for cohort_id, purpose in rounds if purpose == "moments"]
    assert min(sizes, default=10) >= 10, f"{site.name} has released a cohort of {min(sizes)} records"
    return sums
