"""What the studies of one cluster share, and what a member of one cannot reach."""

import re

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api import study_endpoints
from fedcausal.coordinator.state import log_history
from fedcausal.coordinator.state.commands import searches, sites
from fedcausal.coordinator.state.commands.administration import ExpireUnusedData, InviteIdentity, SetToken
from fedcausal.coordinator.state.commands.rollbacks import AcceptRollback, RecordWitnessReport
from fedcausal.coordinator.state.commands.studies import CreateStudy, SetMembership
from fedcausal.coordinator.state.machine import CoordinatorStateMachine, encode_entry
from fedcausal.coordinator.state.records import State, StudyState
from fedcausal.coordinator.state.site_records import LedgerSegment, OfferState
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.errors import AuthorizationError, InputError, NotFoundError
from fedcausal.protocol.log_position import SearchReceipt
from fedcausal.protocol.progress import SearchProgress
from fedcausal.protocol.settings import SearchSettings
from fedcausal.protocol.study_names import STUDY_HEADER, select_study
from fedcausal.transport.statements import decode_statement
from fedcausal.transport.witness import POSITION_HEADER, SEARCHES_HEADER
from tests.coordinator.test_log_history import copy_machine
from tests.coordinator.test_roles import ROUTES_BY_ROLE

KEY = bytes(32)
RENAL_DICTIONARY = build_dictionary(Variable(name, "continuous") for name in ("creatinine", "urea"))


def apply_commands(machine, study_name, *commands):
    for command in commands:
        if error := machine.apply(1, encode_entry(command, 1000.0, study_name=study_name)):
            raise error


def publish_graph(machine, study_name, search_id):
    apply_commands(
        machine,
        study_name,
        searches.SubmitSearch(search_id, SearchSettings(), "analyst"),
        searches.CommitRoster(search_id, f"{study_name} version", f"{study_name} roster", {}, ()),
        searches.PublishGraph(search_id, f"{study_name} version", f"{study_name} graph", SearchProgress()),
    )


@pytest.fixture
def machine():
    machine = CoordinatorStateMachine()
    machine.state.dictionary_digest = "default dictionary"
    commands = InviteIdentity("north", "site", "token"), CreateStudy("renal", "renal dictionary")
    apply_commands(machine, "default", *commands, SetMembership("renal", "north", True))
    return machine


def test_every_field_of_the_state_belongs_to_the_cluster_or_to_each_study():
    """A new field of `State` is shared by all studies unless `StudyState` has it too."""
    assert set(StudyState.__struct_fields__) <= set(State.__struct_fields__)
    assert set(State.__struct_fields__) - set(StudyState.__struct_fields__) == {
        *(
            "identities",
            "memberships",
            "sessions",
            "ended_sessions",
            "sign_in_provider",
            "studies",
            "study_name",
        ),
        *("audited_writes", "clock", "format_version", "log", "replica_urls", "webhook", "writes"),
        *("bundle_key", "encrypted_signing_key", "unsealed_searches", "unsealed_segments", "verifier"),
    }


def test_each_study_keeps_its_searches_through_a_snapshot_and_an_expiry(machine):
    for name in ("default", "renal"):
        publish_graph(machine, name, "nightly")
    machine = copy_machine(machine)
    apply_commands(machine, "renal", ExpireUnusedData(1.0, 100.0), ExpireUnusedData(1.0, 100.0))
    for name, expected_clock in (("default", 0), ("renal", 200)):
        state = machine.state.select_study(name)
        assert (list(state.rosters), state.retention_clock) == ([f"{name} version"], expected_clock)
        assert {f"{name} dictionary", f"{name} roster", f"{name} graph"} <= machine.get_live_segments().hot
    assert machine.state.unsealed_searches == {"nightly", "renal/nightly"}


def test_site_has_one_key_and_one_ledger_but_an_offer_in_each_study(machine):
    apply_commands(
        machine, "renal", sites.RecordOffer("north", "token", KEY, OfferState("offer", "approved", ("a",)))
    )
    machine = copy_machine(machine)
    append_entry = sites.AppendLedgerEntry(
        "north", KEY, "", "head", LedgerSegment("entry", 1, 1), 0.25, {"a": 0.25}
    )
    apply_commands(machine, "default", append_entry)
    default, renal = (machine.state.select_study(name).sites["north"] for name in ("default", "renal"))
    assert (default.offer, default.cohorts, renal.cohorts["a"].spent_rho) == (None, {}, 0.25)
    assert [(item.ledger_head_digest, item.spent_rho) for item in (default, renal)] == [("head", 0.25)] * 2
    with pytest.raises(AuthorizationError, match="another signing key"):
        apply_commands(machine, "default", sites.PinSiteKey("north", "token", bytes(range(32))))
    apply_commands(machine, "default", SetToken("north", "new token"))
    assert renal.public_key is None


def test_removed_site_has_left_only_that_study(machine):
    apply_commands(machine, "default", SetMembership("renal", "north", False))
    assert [machine.state.select_study(name).has_left("north") for name in ("default", "renal")] == [
        False,
        True,
    ]
    with pytest.raises(InputError, match="keeps its budget in the default study"):
        apply_commands(machine, "default", SetMembership("default", "north", False))
    with pytest.raises(NotFoundError, match="identity 'typo' does not exist"):
        apply_commands(machine, "default", SetMembership("renal", "typo", True))
    with pytest.raises(InputError, match="already exists"):
        apply_commands(machine, "default", CreateStudy("default", "another dictionary"))


def test_rollback_retires_the_lost_ids_and_distrusts_the_offers_of_every_study(machine):
    restored = copy_machine(machine)
    apply_commands(machine, "default", CreateStudy("later", "later dictionary"))
    for name in ("renal", "later"):
        publish_graph(machine, name, "lost")
    events, position = tuple(machine.state.log.recent_events), log_history.build_position(machine.state)
    apply_commands(restored, "default", RecordWitnessReport("north", position, events))
    acceptance = AcceptRollback(restored.state.log.rollback.rollback_id, "admin", "admin token", False, ())
    apply_commands(restored, "default", acceptance, CreateStudy("later", "later dictionary"))
    assert restored.state.studies["renal"].sites["north"].is_offer_unconfirmed
    for name in ("renal", "later"):
        with pytest.raises(InputError, match="was in use before a restore"):
            publish_graph(restored, name, "lost")
    publish_graph(restored, "default", "lost")


def test_analyst_of_one_study_reads_nothing_of_another(cluster, create_site):
    site_names = [create_site().start().name for _ in range(2)]
    search_id = cluster.submit_search()
    graph = cluster.wait_for_graph(search_id)
    study_endpoints.CREATE_STUDY.call(cluster.admin, RENAL_DICTIONARY, name="renal")
    study_endpoints.ADD_STUDY_MEMBER.call(cluster.admin, name="renal", member=site_names[0])
    bob = cluster.invite("bob", "analyst")
    study_endpoints.ADD_STUDY_MEMBER.call(cluster.admin, name="renal", member="bob")
    assert api.GET_GRAPH.call(cluster.connect(bob), search_id="latest").graph == graph
    study_endpoints.REMOVE_STUDY_MEMBER.call(cluster.admin, name="default", member="bob")
    assert api.GET_DICTIONARY.call(cluster.connect(bob)) == replace(RENAL_DICTIONARY, study_name="renal")

    parameters = {"search_id": search_id, "roster_version": graph.roster_version, "name": site_names[0]}
    for role in ("monitor", "viewer", "analyst"):
        for route in ROUTES_BY_ROLE[role]:
            method, path = re.sub(
                r"{(\w+)}", lambda match: parameters.get(match[1], "unknown"), route
            ).split()
            for study_name in ("default", "renal", "absent", ""):
                headers = {
                    "Authorization": f"Bearer {bob.token}",
                    STUDY_HEADER: study_name,
                    POSITION_HEADER: "none",
                }
                response = cluster.http.request(method, cluster.admin.url + path, headers=headers)
                if role != "monitor" and study_name in ("default", "absent"):
                    assert response.status_code == 403, route
                if response.is_success:
                    assert search_id not in response.text, route
                    assert graph.roster_version not in response.text, route
                    assert '"cohort_id"' not in response.text and not route.endswith("ledger"), route
                assert SEARCHES_HEADER not in response.headers, route

    # The other direction.
    with select_study("renal"):
        renal_analyst, outsider = cluster.connect(bob), cluster.connect(cluster.analyst.credential)
    api.SUBMIT_SEARCH.call(renal_analyst, api.SearchRequest(), search_id="renal-search")
    with pytest.raises(AuthorizationError, match="belongs to no study 'renal'"):
        api.LIST_SEARCHES.call(outsider)
    assert [item.search_id for item in api.LIST_SEARCHES.call(cluster.analyst)] == [search_id]
    assert [item.name for item in study_endpoints.LIST_STUDIES.call(cluster.analyst)] == ["default"]
    headers = {"Authorization": f"Bearer {cluster.analyst.credential.token}", POSITION_HEADER: "none"}
    receipt = cluster.http.get(cluster.admin.url + "/v1/searches", headers=headers).headers[SEARCHES_HEADER]
    assert {event.search_id for event in decode_statement(receipt, SearchReceipt).events} == {search_id}
    api.GET_SITE_LEDGER.call(cluster.analyst, name=site_names[1])
    with pytest.raises(AuthorizationError, match="has charges of other studies"):
        api.GET_SITE_LEDGER.call(cluster.analyst, name=site_names[0])


@pytest.mark.parametrize(
    "commands",
    [
        (SetMembership("renal", "north", False), SetMembership("renal", "north", True)),
        (SetToken("north", None), SetToken("north", "token"), sites.PinSiteKey("north", "token", KEY)),
    ],
    ids=["removed", "revoked"],
)
def test_readmitted_site_confirms_its_offer_in_each_study(machine, commands):
    """Its steward may have withdrawn, or withheld the evidence, while the cluster refused the site."""
    offer = OfferState("digest", "approved", ("a",))
    apply_commands(machine, "renal", sites.RecordOffer("north", "token", KEY, offer))
    site = machine.state.select_study("renal").sites["north"]
    apply_commands(machine, "default", SetMembership("renal", "north", True))
    assert not site.is_offer_unconfirmed
    apply_commands(machine, "default", *commands)
    assert site.is_offer_unconfirmed
    apply_commands(machine, "renal", sites.RecordOffer("north", "token", KEY, offer))
    assert not site.is_offer_unconfirmed


def test_first_site_that_is_added_again_is_not_the_baseline_of_a_waiting_search(machine):
    apply_commands(machine, "renal", searches.SubmitSearch("first", SearchSettings(), "analyst"))
    search = machine.state.select_study("renal").searches["first"]
    assert search.baseline == {"north": None}
    apply_commands(machine, "default", SetMembership("renal", "north", False))
    assert search.baseline == {}


def test_study_name_with_the_checksum_of_another_is_refused(machine):
    apply_commands(machine, "default", CreateStudy("plumless", "dictionary"))
    with pytest.raises(InputError, match="same checksum as 'plumless'"):
        apply_commands(machine, "default", CreateStudy("buckeroo", "dictionary"))
    assert "buckeroo" not in machine.state.studies
