"""Names, repeated submissions, lists, cancellation and the official graph."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api.population_endpoints import DEFINE_POPULATION, PopulationRequest
from fedcausal.api.site_messages import STUDY_PATH
from fedcausal.coordinator.http import admin_routes
from fedcausal.protocol.dictionary import Derivation, Tier, build_dictionary
from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.protocol.settings import Knowledge, SearchSettings, Thresholds
from testbed.scripted_site import DICTIONARY


def submit_request(cluster, search_id=None, name="", changes_official=False, **settings):
    request = api.build_search_request(SearchSettings(**settings), name, changes_official)
    return api.SUBMIT_SEARCH.call(cluster.analyst, request, search_id=search_id or cluster.create_name("id"))


def list_searches(cluster, **request):
    return api.LIST_SEARCHES.call(cluster.analyst, api.SearchListRequest(**request))


def test_repeated_submission_gives_one_named_search(cluster, create_site):
    count = len(list_searches(cluster))
    for _ in range(2):
        assert submit_request(cluster, "repeated", "腎臓 <b>").name == "腎臓 <b>"
    assert len(list_searches(cluster)) == count + 1
    with pytest.raises(InputError, match="other settings or name"):
        submit_request(cluster, "repeated", "another name")
    with pytest.raises(InputError, match="name"):
        submit_request(cluster, name="two\nlines")


def test_only_the_submitter_or_an_admin_cancels_and_is_recorded(cluster, create_site):
    other = cluster.connect(cluster.invite(cluster.create_name("analyst"), "analyst"))
    for connection in (cluster.analyst, cluster.admin):
        search_id = cluster.submit_search()
        with pytest.raises(AuthorizationError, match="only 'analyst' or an admin"):
            api.CANCEL_SEARCH.call(other, search_id=search_id)
        assert not api.CANCEL_SEARCH.call(connection, search_id=search_id).is_too_late
        api.CANCEL_SEARCH.call(cluster.analyst, search_id=search_id)
        assert cluster.get_status(search_id).cancelled_by == connection.credential.name


def test_late_cancellation_says_so(cluster, create_site):
    create_site().start()
    cluster.wait_for_graph(search_id := cluster.submit_search())
    outcome = api.CANCEL_SEARCH.call(cluster.analyst, search_id=search_id)
    assert (outcome.state, outcome.is_too_late, outcome.cancelled_by) == ("published", True, "")
    assert "was not cancelled" in outcome.detail


def test_other_settings_replace_the_official_graph_only_on_request(cluster, create_site):
    def publish_graph(**request):
        search_id = submit_request(cluster, **request).search_id
        cluster.wait_for_graph(search_id)
        return search_id

    def check_official(search_id):
        assert api.GET_GRAPH.call(cluster.analyst, search_id=api.LATEST).search_id == search_id
        assert [item.search_id for item in list_searches(cluster) if item.is_official] == [search_id]

    create_site().start()
    full_id = publish_graph(changes_official=True)
    for settings in ({"variables": DICTIONARY.names[:4]}, {"thresholds": Thresholds(alpha=0.2)}):
        status = cluster.get_status(trial_id := publish_graph(**settings))
        assert (status.replaces_official, status.settings.kind) == (False, "exploratory")
        assert submit_request(cluster, trial_id, **settings).search_id == trial_id
        check_official(full_id)
    check_official(publish_graph(site_timeout=20))
    check_official(publish_graph(variables=DICTIONARY.names[:4], changes_official=True))
    check_official(subset_id := publish_graph(variables=DICTIONARY.names[3::-1]))
    publish_graph()
    check_official(subset_id)
    change, previous, *_ = api.LIST_OFFICIAL_SETTINGS.call(cluster.analyst)
    assert (change.changed_by, change.settings.variables) == ("analyst", DICTIONARY.names[:4])
    assert previous.settings.variables is None


def test_schedule_follows_the_official_settings(cluster, create_site):
    def set_schedule(name, changes_official=False, **settings):
        request = api.ScheduleRequest("02:00", SearchSettings(**settings), changes_official)
        api.SET_SCHEDULE.call(cluster.analyst, request, name=name)

    set_schedule("nightly", changes_official=True)
    with pytest.raises(InputError, match="differs from the official settings in max_depth"):
        set_schedule("trial", max_depth=1)
    set_schedule("trial", max_depth=1, kind="exploratory")
    submit_request(cluster, changes_official=True, max_depth=2)
    schedules = api.LIST_SCHEDULES.call(cluster.analyst)
    assert {name: item.settings.max_depth for name, item in schedules.items()} == {"nightly": 2, "trial": 1}
    for name in schedules:
        api.DELETE_SCHEDULE.call(cluster.analyst, name=name)


def test_list_pages_through_the_searches_of_one_state(cluster, create_site):
    search_ids = []
    for _ in range(105):
        search_ids.append(cluster.submit_search())
        api.CANCEL_SEARCH.call(cluster.analyst, search_id=search_ids[-1])
    cluster.submit_search()
    pages = [list_searches(cluster, offset=offset, state="cancelled") for offset in (0, 100)]
    assert [item.search_id for page in pages for item in page][:105] == search_ids[::-1]


def test_responses_name_the_replicas_only_to_a_known_caller(cluster):
    [url] = cluster.layout.replica_urls.values()
    assert cluster.analyst.send_request("GET", "/v1/identity").headers[api.REPLICAS_HEADER] == url
    assert api.REPLICAS_HEADER not in cluster.http.get(f"{url}/v1/identity").headers


def test_declaration_needs_no_new_approval_or_charge(cluster, create_site):
    site = create_site().start()
    declared = replace(DICTIONARY, derivations=(Derivation(DICTIONARY.names[0], DICTIONARY.names[1:3]),))
    api.SET_DICTIONARY.call(cluster.admin, declared)
    try:
        assert cluster.wait_for_graph(search_id := cluster.submit_search()).sites == (site.name,)
        assert api.GET_GRAPH_ROSTER.call(cluster.analyst, search_id=search_id).dictionary == declared
    finally:
        api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)


def test_tiers_reach_the_next_search_without_approval_or_refresh(cluster, create_site):
    site = create_site().start()
    first_id = cluster.submit_search()
    edge = cluster.wait_for_graph(first_id).edges[0]
    charge_counts = site.charge_counts.copy()
    api.SET_DICTIONARY.call(
        cluster.admin, replace(DICTIONARY, tiers=(Tier(edge.source, 0), Tier(edge.target, 1)))
    )
    try:
        second_id = cluster.submit_search()
        assert cluster.wait_for_graph(second_id).edges[0].target_reason.rule == "knowledge_tier"
        first, second = (
            api.GET_GRAPH_ROSTER.call(cluster.analyst, search_id=key) for key in (first_id, second_id)
        )
        assert first.sites == second.sites and first.version != second.version
        assert site.charge_counts == charge_counts and first.plan == second.plan
        # A site of release 0.6.0 refuses a dictionary with an unknown field.
        assert b"tiers" not in site.connection.send_request("GET", STUDY_PATH).content
        with pytest.raises(InputError, match="the dictionary gives them the tiers 1 and 0"):
            cluster.submit_search(kind="exploratory", knowledge=Knowledge(((edge.target,), (edge.source,))))
    finally:
        api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)


@pytest.mark.parametrize(("path", "key"), [("searches/resent", ""), ("schedules/resent", "key")])
def test_accepted_request_is_accepted_again_after_its_variable_has_left_the_dictionary(
    cluster, create_site, path, key
):
    credential, settings = (
        cluster.analyst.credential,
        {"kind": "exploratory", "variables": DICTIONARY.names[:3]},
    )
    body = {"utc_time": "02:00", "settings": settings} if path.startswith("schedules") else settings
    headers = {"Authorization": f"Bearer {credential.token}", "Idempotency-Key": key, "Connection": "close"}
    url = f"{credential.urls[0]}/v1/{path}"
    assert cluster.http.put(url, json=body, headers=headers).is_success
    api.DELETE_SCHEDULE.call(cluster.analyst, name="resent")
    api.SET_DICTIONARY.call(cluster.admin, build_dictionary(DICTIONARY.variables[1:]))
    try:
        assert cluster.http.put(url, json=body, headers=headers).is_success
        assert cluster.http.put(f"{url}-new", json=body, headers=headers).status_code == 400
    finally:
        api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)


def test_dictionary_that_would_fail_a_schedule_is_refused(cluster):
    settings = SearchSettings(kind="exploratory", knowledge=Knowledge(tiers=(DICTIONARY.names[:1],)))
    api.SET_SCHEDULE.call(cluster.analyst, api.ScheduleRequest("02:00", settings), name="tiers")
    try:
        with pytest.raises(InputError, match=f"schedule 'tiers' would fail.*{DICTIONARY.names[0]}"):
            api.SET_DICTIONARY.call(cluster.admin, build_dictionary(DICTIONARY.variables[1:]))
        assert api.GET_DICTIONARY.call(cluster.analyst).names == DICTIONARY.names
        api.SET_DICTIONARY.call(cluster.admin, build_dictionary(DICTIONARY.variables[:-1]))
    finally:
        api.DELETE_SCHEDULE.call(cluster.analyst, name="tiers")
        api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)


def test_dictionary_that_would_fail_a_populations_schedule_is_refused(cluster):
    variable = next(item for item in DICTIONARY.variables if item.is_discrete)
    request = PopulationRequest(f"{variable.name} = {variable.levels[0]}")
    DEFINE_POPULATION.call(cluster.analyst, request, name="subgroup")
    settings = SearchSettings(kind="exploratory", population="subgroup")
    api.SET_SCHEDULE.call(cluster.analyst, api.ScheduleRequest("02:00", settings), name="subgroup")
    try:
        others = build_dictionary(item for item in DICTIONARY.variables if item != variable)
        with pytest.raises(InputError, match=f"schedule 'subgroup' would fail.*{variable.name}"):
            api.SET_DICTIONARY.call(cluster.admin, others)
    finally:
        api.DELETE_SCHEDULE.call(cluster.analyst, name="subgroup")
        api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)


def test_schedule_is_refused_if_its_variable_is_being_dropped(cluster, monkeypatch):
    settings = SearchSettings(kind="exploratory", knowledge=Knowledge(tiers=(DICTIONARY.names[:1],)))
    check_schedules, is_checked = admin_routes._check_schedules, threading.Event()

    def check_slowly(*arguments):
        check_schedules(*arguments)
        is_checked.set()
        time.sleep(1)

    monkeypatch.setattr(admin_routes, "_check_schedules", check_slowly)
    try:
        with ThreadPoolExecutor() as executor:
            dictionary = build_dictionary(DICTIONARY.variables[1:])
            change = executor.submit(api.SET_DICTIONARY.call, cluster.admin, dictionary)
            assert is_checked.wait(60)
            with pytest.raises(InputError, match=DICTIONARY.names[0]):
                api.SET_SCHEDULE.call(cluster.analyst, api.ScheduleRequest("02:00", settings), name="race")
            change.result()
    finally:
        api.DELETE_SCHEDULE.call(cluster.analyst, name="race")
        api.SET_DICTIONARY.call(cluster.admin, DICTIONARY)
