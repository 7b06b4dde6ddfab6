"""Rollbacks that a site does not detect. Each has a file in journal/bugs/."""

from tests.site import test_rolled_back_site
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.open_bugs import check_promise, mark_open_bug
from tests.support.site_harness import FIT_QUERIES, build_event_query
from tests.support.site_steps import pay_for_offer

deployment = test_rolled_back_site.deployment


@mark_open_bug("no copy of the withdrawal remains")
def test_withdrawal_outlasts_a_restore_of_site_checkpoint_and_cluster(deployment):
    deployment.back_up_site()
    deployment.back_up_cluster()
    deployment.run_steward_command("withdraw")
    deployment.restore_cluster()
    deployment.restore_site(restores_checkpoint=True)
    deployment.run_steward_command("confirm-spending", "--yes")
    log = deployment.start_service()
    assert "offer_published" in log
    check_promise('"status": "approved"' not in log, "the withdrawn site offers its records")


@mark_open_bug("without a current checkpoint, only the coordinator has the later charges")
def test_hidden_entries_do_not_let_an_old_directory_spend_its_allowance_again(network, coordinator):
    site = network.create_site()
    pay_for_offer(site, coordinator)
    old_site, entry_count, history = network.copy_site(site), len(coordinator.entries), coordinator.history
    site.start()
    assert not get_refusal_reason(
        coordinator.request_answers([build_event_query("fit", 0, coordinator.offer.fit_remaining)])
    )
    assert get_refusal_reason(coordinator.request_answers(FIT_QUERIES[1:2])) == "over_budget"
    site.stop()
    coordinator.offer, coordinator.history = None, history
    del coordinator.entries[entry_count:]
    old_site.start()
    reason = get_refusal_reason(coordinator.request_answers(FIT_QUERIES[1:2]))
    check_promise(reason, "the old directory charges a fit although the allowance is spent")
