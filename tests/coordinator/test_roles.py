"""Every route against every role, and tokens that expire. A new route needs a line in ROUTES_BY_ROLE."""

import re
import time

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator.http.app import create_app
from fedcausal.protocol.errors import AuthorizationError
from fedcausal.transport.connection import read_credential
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.support.commands import run_command

ALLOWED_ROLES = {
    "site": {"site"},
    "monitor": {"monitor", "viewer", "auditor", "analyst", "admin"},
    "viewer": {"viewer", "auditor", "analyst", "admin"},
    "auditor": {"auditor", "admin"},
    "analyst": {"analyst", "admin"},
    "admin": {"admin"},
    "replica": set(),
    "public": {"anonymous", "site", "monitor", "viewer", "auditor", "analyst", "admin"},
}
ROUTES_BY_ROLE = {
    "public": [
        "GET /v1/sign-in",
        "POST /v1/sessions",
        "GET /health",
        "GET /openapi.json",
        "POST /v1/cluster/accepted-rollbacks",
        "POST /v1/witness-reports",
    ],
    "replica": [
        "GET /v1/replica/audit-blocks",
        "GET /v1/replica/explanation-part",
        "GET /v1/replica/explanations",
    ],
    "site": [
        "POST /v1/site/answers",
        "GET /v1/site/consent",
        "GET /v1/site/history",
        "PUT /v1/site/history",
        "GET /v1/site/leader",
        "GET /v1/site/ledger",
        "POST /v1/site/ledger",
        "PUT /v1/site/offer",
        "POST /v1/site/paid-answer",
        "GET /v1/site/study",
        "POST /v1/site/work",
    ],
    "monitor": [
        "POST /v1/sign-out",
        "GET /metrics",
        "GET /v1/cluster",
        "GET /v1/cluster/link-probe",
        "GET /v1/identity",
        "GET /v1/sites",
        "GET /v1/studies",
    ],
    "viewer": [
        "GET /v1/dictionary",
        "GET /v1/fits",
        "GET /v1/fits/{fit_id}",
        "GET /v1/graphs/{search_id}",
        "GET /v1/graphs/{search_id}/adjustment",
        "POST /v1/graphs/{search_id}/description",
        "GET /v1/graphs/{search_id}/description.html",
        "GET /v1/graphs/{search_id}/diff",
        "GET /v1/graphs/{search_id}/dossier.html",
        "GET /v1/graphs/{search_id}/edges",
        "POST /v1/graphs/{search_id}/effects",
        "POST /v1/graphs/{search_id}/effects.html",
        "GET /v1/graphs/{search_id}/evidence.zip",
        "GET /v1/graphs/{search_id}/explanation",
        "GET /v1/graphs/{search_id}/export",
        "GET /v1/graphs/{search_id}/panel.html",
        "GET /v1/graphs/{search_id}/report.html",
        "GET /v1/graphs/{search_id}/roster",
        "GET /v1/graphs/{search_id}/separations",
        "GET /v1/graphs/{search_id}/stability",
        "GET /v1/graphs/{search_id}/verifier/{file_name}",
        "GET /v1/graphs/{search_id}/view",
        "GET /v1/official-settings",
        "GET /v1/populations",
        "GET /v1/populations/{name}",
        "GET /v1/rosters/{roster_version}",
        "GET /v1/rosters/{roster_version}/tests",
        "POST /v1/rosters/{roster_version}/tests/find",
        "GET /v1/schedules",
        "GET /v1/searches",
        "GET /v1/searches/{search_id}",
        "GET /v1/sites/{name}/ledger",
    ],
    "auditor": [
        "GET /v1/sessions",
        "GET /v1/audit/blocks",
        "GET /v1/identities",
    ],
    "analyst": [
        "POST /v1/graphs/{search_id}/fit-estimate",
        "POST /v1/graphs/{search_id}/fits",
        "POST /v1/knowledge/parse",
        "PUT /v1/populations/{name}",
        "POST /v1/rosters/{roster_version}/tests/decide",
        "DELETE /v1/schedules/{name}",
        "PUT /v1/schedules/{name}",
        "POST /v1/search-estimates",
        "PUT /v1/searches/{search_id}",
        "POST /v1/searches/{search_id}/cancel",
    ],
    "admin": [
        "POST /v1/session-revocations",
        "DELETE /v1/sign-in",
        "PUT /v1/sign-in",
        "POST /v1/cluster/forced-removals",
        "DELETE /v1/cluster/members/{replica_id}",
        "PUT /v1/cluster/members/{replica_id}",
        "GET /v1/cluster/segments/{digest}",
        "GET /v1/cluster/state",
        "PUT /v1/dictionary",
        "PUT /v1/studies/{name}",
        "PUT /v1/studies/{name}/members/{member}",
        "DELETE /v1/studies/{name}/members/{member}",
        "POST /v1/studies/{name}/user-memberships",
        "PUT /v1/identities/{name}",
        "POST /v1/identities/{name}/reinstate",
        "DELETE /v1/identities/{name}/token",
        "PUT /v1/identities/{name}/token",
        "DELETE /v1/searches/{search_id}",
        "POST /v1/sites/{name}/confirm-consent",
        "DELETE /v1/webhook",
        "GET /v1/webhook",
        "PUT /v1/webhook",
    ],
}


def run_operator_command(cluster, *arguments):
    return run_command("cluster", *arguments, "-c", cluster.layout.get_credential_path("admin"))


def get_identity_status(cluster, name):
    return next(item for item in api.LIST_IDENTITIES.call(cluster.admin) if item.name == name)


def test_every_route_is_declared(cluster):
    *routes, static_files = create_app(cluster.nodes["replica-1"]).routes
    served = [f"{method} {route.path}" for route in routes for method in route.methods - {"HEAD"}]
    assert static_files.path == ""
    assert sorted(served) == sorted(route for routes in ROUTES_BY_ROLE.values() for route in routes)


@pytest.mark.parametrize("role", sorted(ALLOWED_ROLES["public"]))
def test_every_route_admits_exactly_its_roles(cluster, role):
    headers = {}
    if role != "anonymous":
        headers["Authorization"] = f"Bearer {cluster.invite(cluster.create_name(role), role).token}"
    for required_role, routes in ROUTES_BY_ROLE.items():
        for route in routes:
            method, path = re.sub(r"{\w+}", "unknown", route).split()
            response = cluster.http.request(method, cluster.admin.url + path, headers=headers)
            if role in ALLOWED_ROLES[required_role]:
                assert response.status_code in (200, 204, 400, 404), (route, response.text)
            else:
                is_unauthenticated = role == "anonymous" or required_role == "replica"
                assert response.status_code == (401 if is_unauthenticated else 403), (route, response.text)


def test_token_expires_and_a_rotation_repeats_its_lifetime(cluster, tmp_path):
    name, path = cluster.create_name("regulator"), tmp_path / "regulator.json"
    result = run_operator_command(cluster, "invite", name, "-o", path, "--role=viewer", "--expires=90d")
    assert result.exit_code == 0, result.stderr
    assert run_operator_command(cluster, "rotate", name, "-o", path).exit_code == 0
    identity = api.GET_IDENTITY.call(cluster.connect(read_credential(path)))
    assert identity.expires_at == pytest.approx(time.time() + 90 * 86400, abs=600)
    assert b'fedcausal_token_expiry_time_seconds{role="viewer"}' in api.GET_METRICS.call(cluster.admin)

    assert run_operator_command(cluster, "rotate", name, "-o", path, "--expires=1s").exit_code == 0
    expires_at = get_identity_status(cluster, name).expires_at
    wait_until(lambda: time.time() > expires_at)
    with pytest.raises(AuthorizationError, match=f"the token of '{name}' expired at"):
        api.LIST_SEARCHES.call(cluster.connect(read_credential(path)))
    assert re.search(rf"{name}\W+viewer\W+expired", run_operator_command(cluster, "identities").stdout)

    assert run_operator_command(cluster, "rotate", name, "-o", path, "--expires=never").exit_code == 0
    assert api.GET_IDENTITY.call(cluster.connect(read_credential(path))).expires_at is None


@pytest.mark.parametrize("lifetime", ["0d", "90", "-1h", "1.5d", "99999d"])
def test_invalid_lifetime_is_refused(cluster, tmp_path, lifetime):
    result = run_operator_command(cluster, "invite", "x", "-o", tmp_path / "x.json", f"--expires={lifetime}")
    assert result.exit_code == 2
    assert "--expires" in result.stderr or "lifetime" in result.stderr
    assert not list(tmp_path.iterdir())


def test_one_admin_token_never_expires(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster:
        options = "-o", tmp_path / "deputy.json", "--role=admin", "--expires=1d"
        assert run_operator_command(cluster, "invite", "deputy", *options).exit_code == 0
        for arguments in (
            ["revoke", "admin"],
            ["rotate", "admin", "-o", tmp_path / "a.json", "--expires=1d"],
        ):
            assert "last admin" in run_operator_command(cluster, *arguments).stderr
        assert get_identity_status(cluster, "admin").expires_at is None
