"""A charge that the coordinator does not commit delays only its own batch."""

import threading

from fedcausal.api.site_messages import LEDGER_PATH
from tests.support.fake_coordinator import WAIT_TIMEOUT, DroppedConnectionError
from tests.support.site_harness import (
    FIT_QUERIES,
    SCREENING_QUERIES,
)


def test_coordinator_that_drops_a_charge_does_not_stall_other_batches(network, coordinator):
    network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    attempts, working_hook = threading.Semaphore(0), coordinator.hook

    def drop_charge(*request):
        if request == ("before", "POST", LEDGER_PATH):
            attempts.release()
            raise DroppedConnectionError

    coordinator.hook = drop_charge
    unpaid_batch_id = coordinator.issue_batch(FIT_QUERIES[:1])
    assert attempts.acquire(timeout=WAIT_TIMEOUT)
    paid_batch_id = coordinator.issue_batch(SCREENING_QUERIES)
    assert all(attempts.acquire(timeout=WAIT_TIMEOUT) for _ in range(10))
    assert paid_batch_id not in coordinator.batches and unpaid_batch_id in coordinator.batches
    coordinator.hook = working_hook
    coordinator.wait_until(lambda: unpaid_batch_id not in coordinator.batches)
