"""A restriction reaches a coordinator that refuses the charges for the counts of the new offer."""

from fedcausal.api.site_messages import ENTRY_FORMAT_VERSION
from fedcausal.protocol.roster import ANSWER_CODE_VERSION
from fedcausal.site.lifecycle.commands import Retract
from fedcausal.site.lifecycle.snapshots import take_snapshot
from tests.support.site_harness import DICTIONARY, generate_table
from tests.support.site_steps import BINARY_NAMES, add_tables, restart_site


def test_approval_returns_without_a_restart_after_one_rejected_count(network, coordinator, monkeypatch):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    with monkeypatch.context() as patch:
        patch.setattr(coordinator, "_append_entry", lambda entry: (400, b'{"detail": "over quota"}'))
        add_tables(site, generate_table(1, 3000))
        coordinator.wait_for_offer(lambda offer: offer.status == "not_approved")
    assert len(coordinator.wait_for_offer().cohorts) == 2


def test_replicas_without_epochs_get_the_answer_version_and_no_charge(network, coordinator):
    coordinator.entry_format_version = 0
    network.create_site().start()
    offer = coordinator.wait_for_offer()
    assert (offer.cohorts, offer.answer_code_version, coordinator.entries) == ((), ANSWER_CODE_VERSION, [])
    coordinator.entry_format_version = ENTRY_FORMAT_VERSION
    coordinator.wait_for_offer(lambda offer: offer.cohorts)


def test_approved_site_without_an_export_is_approved_to_replicas_without_epochs(network, coordinator):
    """They then exclude it for its answer version, and do not blame its steward's approval."""
    coordinator.entry_format_version = 0
    site = network.create_site()
    site.directory.commit_command(Retract(site.directory.read_newest_snapshot().cohorts[0].directory_name))
    site.start()
    offer = coordinator.wait_for_offer(lambda offer: True)
    assert (offer.status, offer.cohorts, coordinator.entries) == ("approved", (), [])
    coordinator.entry_format_version = ENTRY_FORMAT_VERSION
    coordinator.wait_for_offer(lambda offer: offer.status == "no_export")
    take_snapshot(site.path, generate_table(1), DICTIONARY)
    coordinator.wait_for_offer(lambda offer: offer.cohorts)


def test_rejected_count_ends_the_earlier_approval(network, coordinator, monkeypatch):
    site = network.create_site()
    add_tables(site, generate_table(1, 3000))
    assert len(restart_site(site, coordinator).cohorts) == 2
    with monkeypatch.context() as patch:
        patch.setattr(coordinator, "_append_entry", lambda entry: (400, b'{"detail": "over quota"}'))
        site.approve(variable_names=BINARY_NAMES)
        assert not coordinator.wait_for_offer(lambda offer: offer.status == "not_approved").cohorts
    assert {cohort.variable_names for cohort in restart_site(site, coordinator).cohorts} == {BINARY_NAMES}
