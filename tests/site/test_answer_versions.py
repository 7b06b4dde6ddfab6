"""An upgrade that changes the answer version costs a site nothing, and leaves its paid answers in service."""

from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import pytest

from fedcausal.api.site_messages import PaidAnswer, encode_message
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.queries import SUMMARY_QUERIES, MomentQuery
from fedcausal.protocol.roster import MIN_ANSWER_CODE_VERSION
from fedcausal.queries.moment import kind
from fedcausal.site.status import build_site_report
from fedcausal.site.storage.answer_store import AnswerStore
from testbed.coordinator_cluster import wait_until
from tests.support.site_harness import FIT_QUERIES, SCREENING_QUERIES
from tests.support.site_steps import pay_for_offer, restart_site


@contextmanager
def run_earlier_version():
    """The moments of version 4 lack one array."""
    compute_answer = kind.compute_moment_answer

    def compute_earlier_answer(*arguments):
        return {
            name: item for name, item in compute_answer(*arguments).items() if name != "mask_noise_ratios"
        }

    with ExitStack() as stack:
        stack.enter_context(patch.object(kind, "compute_moment_answer", compute_earlier_answer))
        version_name = "fedcausal.site.storage.answer_store.ANSWER_CODE_VERSION"
        stack.enter_context(patch(version_name, MIN_ANSWER_CODE_VERSION))
        yield


def has_current_moments(coordinator):
    return "mask_noise_ratios" in decode_arrays(coordinator.request_answers(SCREENING_QUERIES)[MomentQuery()])


def test_paid_answers_stay_in_service_and_support_a_fit(network, coordinator):
    with run_earlier_version():
        offer = pay_for_offer(site := network.create_site(), coordinator)
    charges = coordinator.all_charges
    assert restart_site(site, coordinator).cohorts == offer.cohorts
    assert not has_current_moments(coordinator) and coordinator.all_charges == charges
    assert list(coordinator.request_answers(FIT_QUERIES[:1])) == [FIT_QUERIES[0]]


def test_unpaid_summaries_of_the_earlier_version_are_computed_again(network, coordinator):
    with run_earlier_version():
        [cohort] = restart_site(site := network.create_site(), coordinator).cohorts
        store = AnswerStore(site.directory.answers_path)
        wait_until(lambda: len(store.get_bodies(cohort.cohort_id, SUMMARY_QUERIES)) == len(SUMMARY_QUERIES))
        store.close()
        site.stop()
    restart_site(site, coordinator)
    assert has_current_moments(coordinator)


def restart_without_earlier_answers(network, coordinator):
    with run_earlier_version():
        pay_for_offer(site := network.create_site(), coordinator)
    site.stop()
    for path in site.directory.answers_path.parent.glob("answers.sqlite*"):
        path.unlink()
    restart_site(site, coordinator)
    return site


def test_lost_answers_of_the_earlier_version_return_from_the_coordinator(network, coordinator):
    restart_without_earlier_answers(network, coordinator)
    charge_count = len(coordinator.all_charges)
    assert list(coordinator.request_answers(FIT_QUERIES[:1])) == [FIT_QUERIES[0]]
    assert not has_current_moments(coordinator) and len(coordinator.all_charges) == charge_count + 1


@pytest.mark.parametrize("is_forged", [False, True], ids=["missing", "forged"])
def test_lost_answers_of_the_earlier_version_are_never_released_again(network, coordinator, is_forged):
    restart_without_earlier_answers(network, coordinator)
    charges = coordinator.all_charges
    [body] = coordinator.released_bodies[charges[-1].cohort_id, MomentQuery()]
    response = encode_message(PaidAnswer(body[:-1] + bytes([body[-1] ^ 1]) if is_forged else None))
    with patch.object(coordinator, "_read_paid_answer", return_value=response):
        assert "needs a changed export" in coordinator.request_answers(FIT_QUERIES[:1]).detail
    assert coordinator.all_charges == charges


def test_status_reports_a_lost_answer_until_it_returns(network, coordinator):
    def list_required_codes():
        return [step.code for step in build_site_report(site.directory, 5).steps if step.is_required]

    site = restart_without_earlier_answers(network, coordinator)
    with patch.object(coordinator, "_read_paid_answer", return_value=encode_message(PaidAnswer())):
        coordinator.request_answers(FIT_QUERIES[:1])
    assert list_required_codes() == ["answer_lost"]
    assert list(coordinator.request_answers(FIT_QUERIES[:1])) == [FIT_QUERIES[0]]
    assert list_required_codes() == []
