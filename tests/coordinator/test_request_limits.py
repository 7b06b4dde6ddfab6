"""No request, stored message or background error ends a replica, or holds up other searches."""

import asyncio
import logging
import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api import site_messages as messages
from fedcausal.coordinator import duties
from fedcausal.coordinator.state.commands.sites import RecordOffer, RecordPresence
from fedcausal.coordinator.state.site_records import OfferState
from fedcausal.coordinator.state.store import Writer
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.knowledge.tetrad_format import parse_tetrad_knowledge
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import compute_digest, encode_arrays, encode_canonical
from fedcausal.protocol.errors import FedcausalError, InputError, UnavailableError
from fedcausal.protocol.queries import CountQuery
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.protocol.settings import Knowledge, SearchSettings, override_settings
from testbed.coordinator_cluster import wait_until
from tests.coordinator.test_roster_life_cycle import check_graph, start_sites
from tests.coordinator.test_state_machine import Replica

NAN_COHORT = Cohort("frozen", (), NoisePlan(search_rho=math.nan))


def test_offer_with_nan_is_refused(create_site):
    site = create_site()
    with pytest.raises(InputError, match="invalid noise plan"):
        site.send_message("PUT", messages.OFFER_PATH, replace(site.build_offer(), cohorts=(NAN_COHORT,)))


def test_stored_offer_with_nan_stays_readable_with_its_consent(cluster, create_site):
    site = create_site()
    offer, node = site.build_offer("not_approved", False), cluster.nodes["replica-1"]
    # As release 0.3.0 stored it.
    content = encode_canonical(msgspec.to_builtins(offer) | {"frozen_cohorts": [NAN_COHORT]})
    summary = OfferState(compute_digest(content), offer.status, ())
    command = RecordOffer(
        site.name, node.store.state.identities[site.name].token_hash, site.public_key, summary
    )
    cluster.run_coroutine(node.get_leader().writer.commit(command, content))
    assert cluster.run_coroutine(node.store.read_offer(summary.digest)) == offer
    assert {item.name: item.state for item in api.LIST_SITES.call(cluster.analyst)}[
        site.name
    ] == "not_approved"


def test_site_whose_malformed_answer_has_a_long_name_is_excluded(cluster, sites):
    malformed = encode_arrays({"x" * (2 << 20): np.zeros(1, np.complex64)})
    sites[0].alter_body = lambda query, body: malformed if query == CountQuery() else body
    start_sites(sites)
    check_graph(cluster, cluster.submit_search(), sites, {sites[0].name: "invalid_answer"})


def test_lists_in_a_site_message_are_bounded_before_they_are_decoded(create_site):
    site = create_site()
    answer = site.sign_answer("cohort", RowLevelQuery("a", "b"), b"")
    for message in (
        messages.Submission((site.sign_answer("cohort", RowLevelQuery("a", "b", ("c",) * 1000), b""),)),
        messages.Submission((answer,) * (messages.MAX_BATCH_QUERY_COUNT + 1)),
        replace(site.build_offer(), cohorts=(Cohort("cohort", ("a",) * 10_000, NoisePlan()),)),
    ):
        with pytest.raises(InputError, match="length <="):
            messages.decode_message(messages.encode_message(message), type(message))


@pytest.mark.parametrize("names", [[f"v{index}" for index in range(600)], ["a" * 100_000, *"bcdefg" * 50]])
def test_knowledge_group_is_bounded_before_it_is_expanded(names):
    with pytest.raises(InputError, match="line 3: the edges exceed"):
        parse_tetrad_knowledge("\n".join(["/knowledge", "forbiddengroup", " ".join(names), " ".join(names)]))


@pytest.mark.parametrize(
    ("knowledge", "message"),
    [
        (Knowledge(tiers=(("*" * 1000,),)), "over 256 characters"),
        (
            Knowledge(
                tiers=(tuple(f"{'*' * count}v{index}" for count in range(1, 4) for index in range(500)),)
            ),
            "different names",
        ),
        (Knowledge(forbidden=tuple(("*" * a, "*" * b) for a in range(1, 21) for b in range(1, 21))), "pairs"),
    ],
)
def test_matching_of_knowledge_patterns_is_bounded(knowledge, message):
    dictionary = build_dictionary([Variable(f"v{index}", "continuous") for index in range(500)])
    with pytest.raises(InputError, match=message):
        IndexedKnowledge(knowledge, dictionary)


def test_settings_that_cannot_be_stored_are_refused(cluster):
    content = msgspec.json.encode({"max_depth": 2**64})
    with pytest.raises(InputError, match="max_depth"):
        cluster.connect_to("replica-1").send_request("PUT", "/v1/searches/deep", content=content)
    with pytest.raises(InputError, match="site_timeout"):
        override_settings(SearchSettings(), site_timeout=math.inf)


def test_command_that_no_replica_could_decode_is_not_logged():
    with pytest.raises(InputError, match="RecordPresence has an invalid value"):
        Replica().commit(RecordPresence({"site": None}))


def test_internal_error_of_a_command_does_not_stop_the_log(caplog):
    with pytest.raises(FedcausalError, match="internal error: KeyError"):
        Replica().commit(RecordPresence({"unknown": True}))
    assert [record.message for record in caplog.records] == ["command failed"]
    caplog.clear()


def test_duty_is_repeated_after_any_error(monkeypatch, caplog):
    errors = [
        OSError("Too many open files"),
        msgspec.ValidationError(),
        InputError(),
        asyncio.CancelledError(),
    ]

    async def raise_error():
        raise errors.pop(0)

    monkeypatch.setattr(duties, "DUTY_INTERVAL", 0)
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(duties.repeat_duty(raise_error))
    assert [record.levelno for record in caplog.records] == [logging.ERROR, logging.ERROR, logging.WARNING]
    caplog.clear()


def test_progress_is_reported_after_a_failed_report(cluster, create_site, monkeypatch):
    create_site()
    failures, commit = [UnavailableError("no quorum")], Writer.commit

    async def fail_first_report(writer, command, *arguments, **options):
        if type(command).__name__ == "ReportProgress" and failures:
            raise failures.pop()
        await commit(writer, command, *arguments, **options)

    monkeypatch.setattr(Writer, "commit", fail_first_report)
    search_id = cluster.submit_search()
    assert wait_until(lambda: cluster.get_status(search_id).progress.pending_sites)


def test_misspelled_field_of_a_test_key_is_refused(cluster):
    content = msgspec.json.encode({"keys": [{"x": "a", "y": "b", "conditioning_set": ["c"]}]})
    with pytest.raises(InputError, match="unknown field `conditioning_set`"):
        cluster.analyst.send_request("POST", "/v1/rosters/any/tests/decide", content=content)


@pytest.mark.parametrize("extra_fields", [({"derivation": []}, {}), ({}, {"uper": 1.0})])
def test_misspelled_field_of_a_dictionary_is_refused(cluster, extra_fields):
    variable = {"name": "age", "type": "continuous", **extra_fields[1]}
    content = msgspec.json.encode({"variables": [variable], **extra_fields[0]})
    with pytest.raises(InputError, match="unknown field"):
        cluster.admin.send_request("PUT", "/v1/dictionary", content=content)
