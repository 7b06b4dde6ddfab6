"""Steps that the tests of a site's life cycle share. They use the harness's sites and fake coordinator."""

import numpy as np

from fedcausal.ingest.table import MemoryTable
from fedcausal.site.lifecycle.snapshots import add_cohort
from tests.support.site_harness import SCREENING_QUERIES, generate_columns

BINARY_NAMES = ("diabetes", "event", "female")


def add_tables(site, *tables):
    return [add_cohort(site.path, table, is_known_disjoint=True) for table in tables]


def create_patient(age):
    columns = {name: column[:1] for name, column in generate_columns(0, 10).items()}
    return MemoryTable(columns | {"age": np.array([age], np.float32)})


def restart_site(site, coordinator, status="approved"):
    site.stop()
    coordinator.offer = None
    site.start()
    return coordinator.wait_for_offer(lambda offer: offer.status == status)


def pay_for_offer(site, coordinator, queries=SCREENING_QUERIES):
    offer = restart_site(site, coordinator)
    for cohort in offer.cohorts:
        assert len(coordinator.request_answers(queries, cohort.cohort_id)) == len(queries)
    site.stop()
    return offer


def check_site_waits_for_records(site, coordinator, cohort_id):
    """Restart the site, and return its offer, which must have no cohort. A request charges nothing."""
    site.stop()
    coordinator.offer, charges = None, coordinator.all_charges
    batch_id = coordinator.issue_batch(SCREENING_QUERIES, cohort_id)
    site.start()
    offer = coordinator.wait_for_offer(lambda offer: True)
    site.stop()
    assert (offer.recovery_reason, offer.cohorts) == ("missing_records", ())
    assert coordinator.batches.pop(batch_id) and coordinator.all_charges == charges
    return offer
