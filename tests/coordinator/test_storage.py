"""Packing of earlier evidence, and the limits on what one site can make the replicas hold."""

import socket
from contextlib import ExitStack

import pytest

from fedcausal.api import endpoints as api
from fedcausal.api import site_messages as messages
from fedcausal.coordinator.http.routing import MAX_UPLOAD_COUNT
from fedcausal.coordinator.sites import storage_quota
from fedcausal.coordinator.sites.storage_quota import QuotaError, StorageQuota
from fedcausal.coordinator.state.site_records import CohortState, SiteState
from fedcausal.coordinator.storage import packing
from fedcausal.coordinator.storage.segment_packs import encode_pack, unpack_segments
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.graph_document import TestKey
from fedcausal.transport.credentials import create_client_context
from testbed.coordinator_cluster import HOST, wait_until
from testbed.scripted_site import DICTIONARY, create_table

HOUR = 3600.0


@pytest.mark.parametrize("max_pack_bytes", [1, packing._MAX_PACK_BYTES])
def test_packing_changes_no_test_or_bundle(cluster, create_site, monkeypatch, max_pack_bytes):
    site, node = create_site().start(), cluster.nodes["replica-1"]
    search_id, [cohort_id] = cluster.submit_search(), site.answerers
    version = cluster.wait_for_graph(search_id).roster_version
    request = api.TestRequest((TestKey(*DICTIONARY.names[:2], DICTIONARY.names[2:]),))
    decided = api.DECIDE_TESTS.call(cluster.analyst, request, roster_version=version)
    site.set_tables(create_table(1))
    site.send_offer()
    cluster.wait_for_graph(cluster.submit_search())

    def read_evidence():
        page = api.LIST_TESTS.call(cluster.analyst, api.TestPageRequest(limit=10_000), roster_version=version)
        return page, api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, search_id=search_id)

    expected, roster = read_evidence(), node.store.state.rosters[version]
    segment_count, leader = len(roster.test_segments), node.get_leader()
    monkeypatch.setattr(packing, "PACK_DELAY", 0.0)
    monkeypatch.setattr(packing, "_MAX_PACK_BYTES", max_pack_bytes)
    cluster.run_coroutine(leader.maintenance.pack_cold_segments())

    # The graph's tests and the later test are in separate packs.
    assert roster.pack_count == len(roster.test_segments) == (segment_count if max_pack_bytes == 1 else 2)
    assert node.store.state.sites[site.name].cohorts[cohort_id].is_packed == (max_pack_bytes > 1)
    assert read_evidence() == expected
    assert api.FIND_TESTS.call(cluster.analyst, request, roster_version=version) == decided
    site.set_tables(create_table(0))
    site.send_offer()
    assert cluster.wait_for_graph(cluster.submit_search()).roster_version == version
    assert roster.pack_count == len(roster.test_segments)
    assert set(site.charge_counts.values()) == {1}


def test_pack_of_an_unknown_format_is_refused():
    pack = bytearray(encode_pack([b"segment"]))
    pack[2] = 99
    with pytest.raises(InputError, match="format version 99"):
        list(unpack_segments([bytes(pack)]))


def test_quota_counts_stored_bytes_and_recent_writes_of_each_site():
    quota = StorageQuota(1_000_000)
    site = SiteState(cohorts={"a": CohortState(0, b"", 0.0, answer_byte_count=500_000)})
    quota.reserve_bytes("north", site, 300_000, now=0)
    for now in (0, 0.75 * HOUR):
        with pytest.raises(QuotaError):
            quota.reserve_bytes("north", site, 300_000, now)
    quota.reserve_bytes("south", site, 300_000, now=0.75 * HOUR)
    quota.reserve_bytes("north", site, 300_000, now=HOUR)
    with pytest.raises(QuotaError):
        quota.reserve_bytes("north", site, 600_000, now=10 * HOUR)


def test_quota_limits_the_number_of_cohorts(monkeypatch):
    monkeypatch.setattr(storage_quota, "MAX_ITEM_COUNT", 2)
    site = SiteState(cohorts={"a": CohortState(0, b"", 0.0, answer_segments=["digest"])})
    with pytest.raises(QuotaError, match="2 cohorts and segments"):
        StorageQuota(1 << 30).reserve_bytes("north", site, 1, now=0)


def test_site_over_its_quota_is_excluded_and_can_still_withdraw(cluster, sites, monkeypatch):
    monkeypatch.setattr(cluster.nodes["replica-1"].site_quota, "quota_bytes", 2_000_000)
    for site in sites:
        site.start()
    # The entries do not extend the chain, so only the log holds them.
    charges = [messages.Charge("c" * 128, "q" * 128, 0.0, 0.0, bytes(32))]
    assert sites[0].append_entry(sites[0].build_entry()) == 204
    head, sites[0]._head = sites[0]._head, (0, "")
    for charge_count in (1000, 10, 0):
        with pytest.raises(InputError, match="would exceed its quota"):
            for created_at in range(1, 500):
                assert sites[0].append_entry(sites[0].build_entry(charges * charge_count, created_at)) == 409
    sites[0]._head = head
    graph = cluster.wait_for_graph(cluster.submit_search())
    expected = [*cluster.list_revoked_sites().items(), (sites[0].name, "over_quota")]
    assert [(site.name, site.reason) for site in graph.excluded_sites] == sorted(expected)
    sites[0].send_offer("withdrawn")


def test_concurrent_uploads_of_one_site_are_limited(cluster, create_site):
    site, other_site, node = create_site(), create_site(), cluster.nodes["replica-1"]
    credential = site.connection.credential
    authorization = f"Bearer {credential.token}"
    head = f"PUT {messages.OFFER_PATH} HTTP/1.1\r\nHost: a\r\nAuthorization: {authorization}\r\n"
    context = create_client_context(credential.authority_pem)
    with ExitStack() as stack:
        for _ in range(MAX_UPLOAD_COUNT):
            connection = context.wrap_socket(socket.create_connection((HOST, cluster.addresses[0].api_port)))
            stack.enter_context(connection).sendall(f"{head}Content-Length: 100\r\n\r\n".encode())
        wait_until(lambda: node.upload_counts[site.name] == MAX_UPLOAD_COUNT)
        url = credential.urls[0] + messages.OFFER_PATH
        assert cluster.http.put(url, headers={"Authorization": authorization}).status_code == 503
        other_site.send_offer()
    site.send_offer()
