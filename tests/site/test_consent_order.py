"""No request that was prepared before a steward's decision takes effect after it."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api import site_messages as messages
from fedcausal.coordinator.operations import rotate_token
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import delivery
from fedcausal.site.lifecycle.enrolment import approve_study, get_default_approval, withdraw_site
from fedcausal.site.lifecycle.snapshots import add_cohort
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.transport.connection import Connection
from testbed.coordinator_cluster import wait_until
from tests.site import test_restored_coordinator
from tests.site.test_steward_commands import run_command
from tests.support.site_harness import generate_table

deployment = test_restored_coordinator.deployment


@pytest.fixture
def delay_offer(deployment, monkeypatch):
    """Return a function that starts the site, keeps its approved offer in flight, and stops the site."""
    send_message = CoordinatorLink._send_message

    def capture_request():
        requests = []

        def hold_offer(link, method, path, message=None, *arguments, **parameters):
            if path == messages.OFFER_PATH:
                requests.append(message)
                return 204, b""
            return send_message(link, method, path, message, *arguments, **parameters)

        deployment.site.stop()
        with monkeypatch.context() as patch:
            patch.setattr(CoordinatorLink, "_send_message", hold_offer)
            deployment.site.start()
            wait_until(lambda: requests)
            deployment.site.stop()
        assert requests[0].status == "approved"
        return requests[0]

    return capture_request


def deliver_offer(site, request):
    with closing(Connection(site.directory.read_credential(), retry_timeout=60)) as connection:
        content = messages.encode_message(request)
        return connection.send_request(
            "PUT", messages.OFFER_PATH, content=content, content_type=messages.CONTENT_TYPE
        ).status_code


@pytest.mark.parametrize("was_withdrawn", [False, True])
def test_delayed_offer_does_not_undo_a_withdrawal(deployment, delay_offer, was_withdrawn):
    site = deployment.site
    if was_withdrawn:
        site.stop()
        withdraw_site(site.path)
        site.approve()
    request = delay_offer()
    withdraw_site(site.path)
    assert deliver_offer(site, request) == 409
    with pytest.raises(InputError, match="upgrade the site"):
        deliver_offer(site, request.get_offer())
    assert deployment.get_site_status().state == "withdrawn"
    site.approve()
    site.start()
    wait_until(lambda: deployment.get_site_status().cohorts)


def test_delayed_offer_does_not_undo_an_exclusion(deployment, delay_offer):
    site, request = deployment.site, delay_offer()
    approve_study(site.path, replace(get_default_approval(site.path), variable_names=("age", "bmi")))
    site.start()
    wait_until(lambda: deployment.get_site_status().cohorts[0].variable_names == ("age", "bmi"))
    site.stop()
    assert deliver_offer(site, request) == 409
    assert deployment.get_site_status().cohorts[0].variable_names == ("age", "bmi")


def test_delayed_offer_does_not_undo_a_restriction_that_the_stored_offer_satisfies(
    deployment, delay_offer, monkeypatch
):
    site = deployment.site
    run_command("approve", site.path, "--yes", "--no-evidence")
    site.stop()
    run_command("approve", site.path, "--yes", "--evidence")
    request = delay_offer()
    assert request.allows_evidence_bundles
    monkeypatch.setattr(delivery, "_DELIVERY_TIMEOUT", 0)
    with site.directory.hold_lock("serve"):
        run_command("approve", site.path, "--yes", "--no-evidence")
    assert deliver_offer(site, request) == 409


def test_running_service_confirms_a_restriction_that_changes_no_offer(deployment):
    site, tags = deployment.site, set()
    with closing(CoordinatorLink(site.directory.credential_path, 60)) as link:
        for _ in range(3):
            assert "has confirmed" in run_command("approve", site.path, "--yes", "--no-evidence").output
            assert deployment.get_site_status().cohorts
            tags.add(link.get_offer_tag())
    assert len(tags) == 3


def test_offer_to_the_lost_cluster_does_not_confirm_the_restored_one(deployment, delay_offer):
    request = delay_offer()
    deployment.write_backup()
    withdraw_site(deployment.site.path)
    deployment.restore_backup()
    assert deliver_offer(deployment.site, request) == 409
    assert deployment.get_site_status().state == "unconfirmed"


def test_new_token_does_not_put_stored_answers_back_into_use(deployment, tmp_path):
    cluster = deployment.cluster
    deployment.run_search()
    deployment.site.stop()
    rotate_token(cluster.admin, "north", tmp_path / "unused.json")
    assert api.LIST_SITES.call(cluster.admin)[0].state == "unconfirmed"
    search_id = cluster.submit_search(max_depth=0, site_timeout=1)
    assert "north (unconfirmed)" in cluster.wait_for_state(search_id, "paused").pause_reason


def test_withdrawal_stops_the_charging_of_counts_and_their_offer(network, coordinator):
    site = network.create_site()
    for seed in range(1, 6):
        add_cohort(site.path, generate_table(seed, 500), is_known_disjoint=True)

    def withdraw_at_first_charge(stage, method, path):
        if (stage, method, path) == ("after", "POST", messages.LEDGER_PATH) and len(coordinator.entries) == 1:
            withdraw_site(site.path)

    coordinator.hook = withdraw_at_first_charge
    site.start()
    coordinator.wait_until(lambda: coordinator.progress_counts)
    offers = (content for _, path, content in coordinator.requests if path == messages.OFFER_PATH)
    assert {messages.decode_message(content, messages.Offer).status for content in offers} == {"withdrawn"}
    assert len(coordinator.entries) == 1
