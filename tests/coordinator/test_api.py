import datetime
import io
import zipfile

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from fedcausal.api import (
    audit,
    explanations,
    graph_parts,
    population_endpoints,
    sign_in,
    study_endpoints,
    webhooks,
)
from fedcausal.api import endpoints as api
from fedcausal.coordinator.archive import archive_searches
from fedcausal.coordinator.state.commands.searches import DeleteSearch
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.errors import AuthorizationError, InputError, NotFoundError, UnavailableError
from fedcausal.protocol.graph_document import TestKey, decode_graph
from fedcausal.protocol.settings import SearchSettings
from fedcausal.web import endpoints
from testbed.coordinator_cluster import wait_until
from testbed.scripted_site import DICTIONARY

ENDPOINTS = [
    value
    for module in (
        api,
        audit,
        endpoints,
        explanations,
        graph_parts,
        population_endpoints,
        sign_in,
        study_endpoints,
        webhooks,
    )
    for value in vars(module).values()
    if isinstance(value, api.Endpoint)
]
NAMES = DICTIONARY.names


@pytest.fixture
def published(cluster, create_site):
    """The search id and graph of a search over two sites."""
    create_site().start()
    create_site().start()
    search_id = cluster.submit_search()
    return search_id, cluster.wait_for_graph(search_id)


def send_request(cluster, method, path, token=None, **options):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    return cluster.http.request(method, cluster.admin.credential.urls[0] + path, headers=headers, **options)


def test_every_endpoint_checks_the_token_and_the_role(cluster, create_site):
    site_token, analyst_token = create_site().connection.credential.token, cluster.analyst.credential.token
    revoked = cluster.invite(cluster.create_name("admin"), "admin")
    api.REVOKE_IDENTITY.call(cluster.admin, name=revoked.name)
    for endpoint in (endpoint for endpoint in ENDPOINTS if endpoint.role):
        path = endpoint.path.replace("{", "").replace("}", "")
        expected_codes = {None: 401, "wrong": 401, revoked.token: 401, site_token: 403}
        if endpoint.role == "admin":
            expected_codes[analyst_token] = 403
        for token, expected_code in expected_codes.items():
            assert send_request(cluster, endpoint.method, path, token).status_code == expected_code, endpoint
    assert send_request(cluster, "GET", "/v1/site/study", cluster.admin.credential.token).status_code == 403


@pytest.mark.parametrize(
    ("path", "expected_code"),
    [
        ("/v1/searches?offset=100000000000000000000", 400),
        ("/v1/searches?limit=many", 400),
        ("/v1/searches/absent?wait=nan", 400),
        ("/v1/searches/absent", 404),
        ("/v1/rosters/absent/tests", 404),
        ("/v1/sites/absent/ledger", 404),
        ("/v1/graphs/%00/roster", 400),
        ("/v1/cluster/segments/log.sqlite", 400),
    ],
)
def test_invalid_path_or_query_is_refused(cluster, path, expected_code):
    assert send_request(cluster, "GET", path, cluster.admin.credential.token).status_code == expected_code


def test_last_admin_cannot_be_revoked(cluster):
    with pytest.raises(InputError, match="last admin"):
        api.REVOKE_IDENTITY.call(cluster.admin, name="admin")


@pytest.mark.parametrize("name", ["St. Mary's Hospital", "Hôpital 100% #1?"])
def test_names_survive_the_url(cluster, name):
    connection = cluster.connect(cluster.invite(name, "analyst"))
    assert api.GET_IDENTITY.call(connection) == api.IdentityStatus(name, "analyst", is_revoked=False)
    with pytest.raises(AuthorizationError):
        api.LIST_IDENTITIES.call(connection)


@pytest.mark.parametrize("name", ["", "..", "a/b", "a\\b", "a\n", " a", "a" * 101])
def test_invalid_name_is_refused(name):
    with pytest.raises(InputError, match="1 to 100 characters"):
        api.check_name(name)


def test_submission_is_idempotent(cluster, create_site):
    search_id = cluster.submit_search()
    submitted_at = cluster.get_status(search_id).submitted_at
    assert (
        api.SUBMIT_SEARCH.call(cluster.analyst, SearchSettings(), search_id=search_id).submitted_at
        == submitted_at
    )
    with pytest.raises(InputError, match="other settings"):
        api.SUBMIT_SEARCH.call(cluster.analyst, SearchSettings(max_depth=1), search_id=search_id)
    assert cluster.wait_for_state(search_id, "paused").pause_reason == "no site is available"


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b'{"variables": ["absent", "other"]}', "absent"),
        (b'{"max_depth": -1}', "max_depth"),
        (b'{"depth": 2}', "unknown field"),
        (b'{"site_timeout": 1e999}', "out of range"),
        (b"[" * 100_000, "malformed"),
        (b'{"algorithm": "\xff"}', "malformed"),
    ],
    ids=["variable", "range", "field", "infinity", "nesting", "encoding"],
)
def test_invalid_settings_are_refused_with_the_cause(cluster, content, cause):
    response = send_request(
        cluster, "PUT", "/v1/searches/invalid", cluster.analyst.credential.token, content=content
    )
    assert response.status_code == 400
    assert cause in response.json()["detail"]


@pytest.mark.parametrize(
    "variable",
    [Variable("a", "ordinal", ("x",)), Variable("", "continuous"), Variable("a", "continuous", (), 2, 1)],
)
def test_invalid_dictionary_is_refused(cluster, variable):
    with pytest.raises(InputError, match="variable"):
        api.SET_DICTIONARY.call(cluster.admin, Dictionary((variable,)))


def test_tests_are_read_by_key_and_decided_once(cluster, published):
    roster_version = published[1].roster_version

    def call(endpoint, request):
        return endpoint.call(cluster.analyst, request, roster_version=roster_version)

    page = call(api.LIST_TESTS, api.TestPageRequest(limit=10_000))
    assert len(page.tests) == page.total_count >= published[1].test_count
    assert call(api.LIST_TESTS, api.TestPageRequest(offset=3, limit=2)).tests == page.tests[3:5]
    assert call(api.FIND_TESTS, api.TestRequest(tuple(test.summary.key for test in page.tests))) == list(
        page.tests
    )

    key = TestKey(NAMES[0], NAMES[1], NAMES[2:])
    assert call(api.FIND_TESTS, api.TestRequest((key,))) == [None]
    decided = call(api.DECIDE_TESTS, api.TestRequest((TestKey(key.y, key.x, key.given[::-1]),)))
    assert decided[0].summary.key == key
    assert (
        call(api.DECIDE_TESTS, api.TestRequest((key,)))
        == call(api.FIND_TESTS, api.TestRequest((key,)))
        == decided
    )
    assert call(api.LIST_TESTS, api.TestPageRequest()).total_count == page.total_count + 1

    # A test outside the plan asks no site, and rests on the moments.
    unplanned = TestKey(NAMES[0], NAMES[-1], NAMES[1:-1], method="row_level")
    assert call(api.DECIDE_TESTS, api.TestRequest((unplanned,)))[0].summary.key.method == "moment"
    with pytest.raises(InputError, match="absent"):
        call(api.FIND_TESTS, api.TestRequest((TestKey("absent", NAMES[0]),)))


def test_leader_reads_no_test_without_a_quorum(cluster, published, monkeypatch):
    """A deposed leader would otherwise accept a token that its successor has revoked."""

    async def fail_barrier(timeout):
        raise UnavailableError("no quorum")

    graph, connection = published[1], cluster.connect_to("replica-1")
    decided_key, undecided_key = graph.edges[0].weakest_test.key, TestKey(NAMES[0], NAMES[2], NAMES[3:])
    request = api.TestRequest((decided_key,))
    [test] = api.FIND_TESTS.call(connection, request, roster_version=graph.roster_version)
    assert test.summary == graph.edges[0].weakest_test
    monkeypatch.setattr(cluster.nodes["replica-1"].store.log, "read_barrier", fail_barrier)
    for keys, version in (
        ((decided_key,), graph.roster_version),
        ((decided_key, undecided_key), graph.roster_version),
        ((decided_key,), "unknown"),
    ):
        with pytest.raises(UnavailableError, match="no quorum"):
            api.FIND_TESTS.call(connection, api.TestRequest(keys), roster_version=version)
    monkeypatch.undo()
    with pytest.raises(NotFoundError):
        api.FIND_TESTS.call(connection, request, roster_version="unknown")


def test_graph_is_presented_and_its_evidence_verifies(cluster, published, tmp_path):
    search_id, graph = published
    edge = graph.edges[0]
    view = endpoints.GET_GRAPH_VIEW.call(cluster.analyst, search_id=api.LATEST)
    assert (view.publication.search_id, len(view.edges)) == (search_id, len(graph.edges))
    explanation = endpoints.EXPLAIN_PAIR.call(
        cluster.analyst, api.PairRequest(edge.source, edge.target), search_id=search_id
    )
    assert all(site.encode() in msgspec.json.encode(explanation) for site in graph.sites)
    adjacent_count = sum(edge.status == "adjacent" for edge in graph.edges)
    assert len(endpoints.GET_STABILITY.call(cluster.analyst, search_id=search_id)) == adjacent_count
    assert b"<!doctype html>" in endpoints.GET_REPORT.call(cluster.analyst, search_id=search_id)
    (tmp_path / "evidence.zip").write_bytes(
        api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, search_id=search_id)
    )
    assert verify_bundle(tmp_path / "evidence.zip").outcome == "consistent"
    assert not list(cluster.nodes["replica-1"].export_directory.iterdir())


def test_bundle_withholds_the_answers_of_a_site_that_withdraws_its_consent(cluster, create_site):
    sites = [create_site().start(), create_site().start()]
    search_id = cluster.submit_search()
    cluster.wait_for_graph(search_id)
    sites[0].send_offer(allows_evidence_bundles=False)
    bundle = zipfile.ZipFile(io.BytesIO(api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, search_id=search_id)))
    answers = b"".join(bundle.read(name) for name in bundle.namelist() if name.startswith("answers/"))
    assert [site.name.encode() in answers for site in sites] == [False, True]


def test_archive_moves_every_graph_but_the_latest(cluster, published, tmp_path):
    old_id, graph = published
    latest_id = cluster.submit_search(max_depth=1)
    latest = cluster.wait_for_state(latest_id, "published")
    # Searches of other tests would only make this one slow.
    for search in api.LIST_SEARCHES.call(cluster.analyst):
        if search.search_id not in (old_id, latest_id):
            cluster.commit(DeleteSearch(search.search_id))
    assert archive_searches(cluster.admin, latest.finished_at + 1, tmp_path) == [old_id]
    assert decode_graph((tmp_path / old_id / "graph.json").read_bytes()) == graph
    assert verify_bundle(tmp_path / old_id / "evidence.zip").outcome == "consistent"
    assert [search.search_id for search in api.LIST_SEARCHES.call(cluster.analyst)] == [latest_id]


def test_due_schedule_submits_its_search(cluster, create_site):
    create_site().start()
    now = datetime.datetime.now(datetime.UTC)
    schedule = api.Schedule(f"{now:%H:%M}", SearchSettings(max_depth=1))
    request = api.ScheduleRequest(schedule.utc_time, schedule.settings, changes_official=True)
    api.SET_SCHEDULE.call(cluster.analyst, request, name="nightly")
    assert api.LIST_SCHEDULES.call(cluster.analyst) == {"nightly": schedule}
    # As if the schedule had been created a day ago.
    cluster.nodes["replica-1"].store.state.schedules["nightly"].handled_until -= 86400
    search_id = f"nightly-{now.date()}"
    wait_until(
        lambda: (
            api.LIST_SEARCHES.call(cluster.analyst, api.SearchListRequest(limit=1))[0].search_id == search_id
            if api.LIST_SEARCHES.call(cluster.analyst)
            else False
        )
    )
    assert cluster.wait_for_graph(search_id).settings == schedule.settings
    author = cluster.nodes["replica-1"].store.state.schedules["nightly"].set_by
    assert author and api.LIST_SEARCHES.call(cluster.analyst)[0].scheduled_by == author
    api.DELETE_SCHEDULE.call(cluster.analyst, name="nightly")
    assert api.LIST_SCHEDULES.call(cluster.analyst) == {}


def test_metrics_and_site_list_show_a_polling_site(cluster, create_site):
    online, invited = create_site().start(), create_site()

    def get_states():
        return {site.name: site.state for site in api.LIST_SITES.call(cluster.analyst)}

    wait_until(lambda: get_states()[online.name] == "online")
    assert get_states()[invited.name] == "invited"
    families = {
        item.name: item
        for item in text_string_to_metric_families(api.GET_METRICS.call(cluster.analyst).decode())
    }
    assert families["fedcausal_is_leader"].samples[0].value == 1
    samples = families["fedcausal_site_is_online"].samples
    assert {sample.labels["site"]: sample.value for sample in samples} == {online.name: 1, invited.name: 0}


def test_openapi_document_describes_every_endpoint(cluster):
    document = send_request(cluster, "GET", "/openapi.json").json()
    described = {(method.upper(), path) for path, methods in document["paths"].items() for method in methods}
    assert described == {(endpoint.method, endpoint.path) for endpoint in ENDPOINTS}
    parameters = document["paths"][api.GET_SEARCH.path]["get"]["parameters"]
    assert [(item["name"], item["in"]) for item in parameters] == [("search_id", "path"), ("wait", "query")]


def test_web_app_is_served_with_a_policy_against_outside_requests(cluster):
    response = send_request(cluster, "GET", "/")
    assert response.headers["Content-Type"].startswith("text/html")
    assert "default-src 'self'" in response.headers["Content-Security-Policy"]
    assert "no endpoint" in send_request(cluster, "GET", "/v1/absent").json()["detail"]
