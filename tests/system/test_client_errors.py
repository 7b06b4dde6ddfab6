"""The webhook's order and failures, and an invalid test key."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from fedcausal.api.webhooks import Notification
from fedcausal.client import Client
from fedcausal.coordinator.notifications.conditions import iterate_search_conditions
from fedcausal.coordinator.notifications.notifier import _post_notification
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import TestKey
from tests.support.commands import start_small_cluster


def test_events_are_in_the_order_of_publication():
    searches = {
        search_id: SimpleNamespace(status=SimpleNamespace(state="published", finished_at=finished_at))
        for search_id, finished_at in (("slow", 2.0), ("fast", 1.0))
    }
    state = SimpleNamespace(
        study_name="default", searches=searches, iterate_official_searches=lambda: iter(())
    )
    assert [item.subject for item in iterate_search_conditions(state, 0, 3.0)] == ["fast", "slow"]


def test_unusable_proxy_setting_is_a_delivery_failure(monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.2,fd00::/8")
    notification = Notification("id", "webhook_set", "", "cluster", 0.0, "")
    with socket.socket() as receiver:
        # It is bound and does not listen, so a delivery is refused.
        receiver.bind(("127.0.0.2", 0))
        assert asyncio.run(
            _post_notification(f"https://127.0.0.2:{receiver.getsockname()[1]}/", notification)
        )


def test_regression_index_beyond_64_bits_is_invalid(tmp_path):
    with start_small_cluster(tmp_path, 1) as cluster, Client(cluster.read_credential(), 300) as client:
        graph = client.run_search().document
        key = TestKey(*graph.variables[:2], method="family", regression=2**64)
        with pytest.raises(InputError):
            client.decide_tests(graph.roster_version, [key])
