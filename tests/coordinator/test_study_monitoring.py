"""The metrics, the webhook and the followers' standbys cover every study."""

import asyncio

import pytest

from fedcausal.api import endpoints as api
from fedcausal.api import webhooks
from fedcausal.api.study_endpoints import ADD_STUDY_MEMBER, CREATE_STUDY
from fedcausal.client import Client
from fedcausal.coordinator import search_preparation
from fedcausal.coordinator.notifications.conditions import Condition
from fedcausal.coordinator.notifications.notifier import create_notification
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.state.commands.administration import UpgradeFormat
from fedcausal.coordinator.state.commands.searches import SubmitSearch
from fedcausal.coordinator.state.commands.webhooks import SetWebhook
from fedcausal.protocol.settings import SearchSettings
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_studies import apply_commands, machine, publish_graph  # noqa: F401
from tests.system.test_notifications import receiver  # noqa: F401

SET_WEBHOOK = SetWebhook("https://example.org", 0, create_notification(Condition("webhook_set", ""), ""))


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, DICTIONARY) as running_cluster:
        yield running_cluster


def submit_renal_search(cluster, **options):
    CREATE_STUDY.call(cluster.admin, DICTIONARY, name="renal")
    with Client(cluster.admin.credential, TIMEOUT, study="renal") as client:
        client.submit_search(search_id="nightly", **options)


def test_metrics_count_the_searches_of_the_callers_studies(cluster):
    def count_searches():
        lines = api.GET_METRICS.call(monitor).decode().splitlines()
        assert 'fedcausal_searches{state="queued"} 0.0' in lines
        return sum(float(line.split()[-1]) for line in lines if 'study="renal"' in line)

    monitor = cluster.connect(cluster.invite("prometheus", "monitor"))
    submit_renal_search(cluster)
    assert count_searches() == 0
    ADD_STUDY_MEMBER.call(cluster.admin, name="renal", member="prometheus")
    assert count_searches() == 1


def test_webhook_names_the_study_of_each_of_two_searches_with_one_id(cluster, receiver):  # noqa: F811
    def list_failures():
        return {body["study"]: body["text"] for body in receiver.bodies if body["event"] == "search_failed"}

    webhooks.SET_WEBHOOK.call(cluster.admin, webhooks.WebhookRequest(receiver.url))
    submit_renal_search(cluster, kind="stored_only")
    api.SUBMIT_SEARCH.call(cluster.analyst, api.SearchRequest(kind="stored_only"), search_id="nightly")
    wait_until(lambda: list_failures().keys() == {"default", "renal"})
    assert "study renal" in list_failures()["renal"]


def test_past_searches_are_no_news_to_a_first_webhook_or_after_the_upgrade(machine):  # noqa: F811
    publish_graph(machine, "renal", "nightly")
    apply_commands(machine, "default", SET_WEBHOOK)
    expected = {Condition("search_published", "nightly", "renal").key}
    assert machine.state.webhook.queued_keys == expected
    machine.state.webhook, machine.state.format_version = None, 11
    SET_WEBHOOK.apply(machine.state)
    assert not machine.state.webhook.queued_keys
    UpgradeFormat(12).apply(machine.state)
    assert machine.state.webhook.queued_keys == expected


def test_official_search_of_any_study_is_prepared_first(machine):  # noqa: F811
    assert search_preparation.select_prepared_study(machine.state) is None
    apply_commands(machine, "default", SubmitSearch("trial", SearchSettings(kind="exploratory"), "analyst"))
    assert search_preparation.select_prepared_study(machine.state) == "default"
    apply_commands(machine, "renal", SubmitSearch("nightly", SearchSettings(), "analyst"))
    assert search_preparation.select_prepared_study(machine.state) == "renal"


def test_replica_follows_the_search_of_a_study_that_is_created_later(cluster, monkeypatch):
    async def follow_searches(services, should_follow):
        followers[services.store.study_name] = should_follow

    async def start_task():
        return asyncio.create_task(search_preparation.prepare_searches(node))

    followers, node = {}, cluster.nodes["replica-1"]
    monkeypatch.setattr(Services, "follow_searches", follow_searches)
    monkeypatch.setattr(node, "has_remote_leader", lambda: True)
    task = cluster.run_coroutine(start_task())
    try:
        wait_until(lambda: "default" in followers)
        submit_renal_search(cluster)
        wait_until(lambda: "renal" in followers)
        assert followers["renal"]() and not followers["default"]()
    finally:
        task.get_loop().call_soon_threadsafe(task.cancel)
