"""Sign-in through a real OpenID Connect provider. The browser trusts only the institution's authority."""

import json
import ssl
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import httpx
import pytest
from playwright.sync_api import expect

from fedcausal.api import endpoints as api
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.simulation.local_cluster import LocalCluster, reserve_port
from fedcausal.simulation.node import Node
from fedcausal.transport import credentials
from fedcausal.transport.connection import open_connection
from testbed.coordinator_cluster import HOST, wait_until
from testbed.scripted_site import DICTIONARY
from tests.support.browser import launch_browser, open_page, trust_authority
from tests.support.commands import run_command
from tests.support.identity_provider import CLIENT_ID, PASSWORD, start_provider, write_server_certificate

TIMEOUT_MS = 45_000
GROUPS_BY_USER = {
    "alice": ["staff", "cn=epidemiology", "compliance"],
    "bob": ["staff", "clinicians"],
    "carol": ["staff"],
}
GROUP_OPTIONS = ["--group=cn=epidemiology=analyst", "--group=compliance=auditor", "--group=clinicians=viewer"]


@pytest.fixture(scope="module")
def institution(tmp_path_factory):
    directory, authority = tmp_path_factory.mktemp("institution"), credentials.create_authority("hospital")
    with ExitStack() as stack:
        stack.enter_context(pytest.MonkeyPatch.context()).setenv("no_proxy", HOST)
        addresses = [ReplicaAddress(HOST, reserve_port(stack), reserve_port(stack)) for _ in range(3)]
        layout = init_cluster(directory / "cluster", DICTIONARY, addresses, [])
        cluster = LocalCluster(layout.directory)
        urls = {name: f"https://{HOST}:{reserve_port(stack)}" for name in cluster.replicas}
        certificate_path, key_path = write_server_certificate(directory / "web", authority, "web")
        for name, node in cluster.replicas.items():
            options = ["--web-url", urls[name], "--web-certificate", certificate_path, "--web-key", key_path]
            arguments = [
                "fedcausal.cli.main",
                "coordinator",
                "serve",
                node.directory,
                "--threads=1",
                *options,
            ]
            cluster.replicas[name] = Node(name, node.directory, arguments, node.log_path)
        stack.enter_context(cluster)
        redirect_uris = [f"{url}/" for url in urls.values()]
        provider = stack.enter_context(
            start_provider(directory / "provider", authority, redirect_uris, GROUPS_BY_USER)
        )
        (directory / "secret").write_text(f"{provider.client_secret}\n")
        (directory / "authority.pem").write_text(authority.certificate_pem)
        trust_authority(directory / "home", authority.certificate_pem)
        context = ssl.create_default_context(cadata=authority.certificate_pem)
        result = SimpleNamespace(
            directory=directory,
            authority=authority,
            cluster=cluster,
            urls=urls,
            provider=provider,
            browser=stack.enter_context(launch_browser(directory / "home")),
            http=stack.enter_context(httpx.Client(verify=context, trust_env=False, timeout=30)),
        )
        stack.callback((admin := open_connection(cluster.get_credential_path("admin"))).close)
        api.LIST_SITES.call(admin)
        for url in urls.values():
            wait_until(lambda url=url: count_known_replicas(result, url) == len(urls), 60)
        assert set(set_provider(result).stdout.split()) >= set(redirect_uris)
        yield result


def count_known_replicas(institution, url):
    return institution.http.get(url).headers["Content-Security-Policy"].count("https://")


def run_operator_command(institution, *arguments):
    return run_command("cluster", *arguments, "-c", institution.cluster.get_credential_path("admin"))


def set_provider(institution, *options):
    directory = institution.directory
    return run_operator_command(
        institution,
        *("set-oidc", "--issuer", institution.provider.issuer, "--client-id", CLIENT_ID, "--scope=openid"),
        *("--client-secret-file", directory / "secret", "--ca-file", directory / "authority.pem"),
        *GROUP_OPTIONS,
        *options,
    )


@contextmanager
def sign_in(institution, username, replica_id="replica-1", query=""):
    urls = [*institution.urls.values(), institution.provider.url]
    with open_page(institution.browser, f"{institution.urls[replica_id]}/{query}#page=sites", urls) as page:
        page.set_default_timeout(TIMEOUT_MS)
        page.get_by_role("button", name=f"Continue with {HOST}").click()
        page.locator("#username").fill(username)
        page.locator("#password").fill(PASSWORD)
        page.locator("#loginbut").click()
        page.get_by_role("button", name="Continue").click()
        page.wait_for_url(f"{institution.urls[replica_id]}/{query}#page=sites")
        yield page


def read_token(page):
    expect(page.get_by_role("navigation")).to_be_visible(timeout=TIMEOUT_MS)
    return page.evaluate("sessionStorage.getItem('fedcausal-token')")


def list_statuses(institution, token, method, path, **options):
    """Return the distinct statuses of the three replicas."""
    headers = {"Authorization": f"Bearer {token}"}
    return {
        institution.http.request(method, url + path, headers=headers, **options).status_code
        for url in institution.urls.values()
    }


def test_groups_give_roles_on_every_replica_until_the_sign_out(institution):
    with sign_in(institution, "alice") as page:
        token = read_token(page)
        assert list_statuses(institution, token, "PUT", "/v1/searches/first", json={}) == {200}
        assert list_statuses(institution, token, "GET", "/v1/audit/blocks") == {200}
        assert list_statuses(institution, token, "GET", "/v1/cluster/state") == {403}
        assert "oidc/alice@example.org" in run_operator_command(institution, "identities").stdout
        backup_directory = institution.directory / "backup"
        assert run_operator_command(institution, "backup", backup_directory).exit_code == 0
        page.get_by_role("button", name="Sign out").click()
        wait_until(lambda: list_statuses(institution, token, "GET", "/v1/searches") == {401}, 30)
    trail = run_operator_command(institution, "audit", "--json").stdout
    records = [item for item in json.loads(trail)["records"] if item["identity"] == "oidc/alice@example.org"]
    applied_paths = [item["path"] for item in records if item["outcome"] == "applied"]
    assert list(dict.fromkeys(applied_paths)) == ["/v1/sessions", "/v1/searches/first", "/v1/sign-out"]
    for secret in (token, institution.provider.client_secret):
        assert (
            secret not in trail and secret.encode() not in (backup_directory / "backup.msgpack").read_bytes()
        )


def test_user_without_a_mapped_group_is_refused(institution):
    with sign_in(institution, "carol") as page:
        expect(page.get_by_text("is in no group that has a role")).to_be_visible(timeout=TIMEOUT_MS)
    options = "--json", "--identity=oidc/carol@example.org"
    (record,) = run_operator_command(institution, "audit", *options).decode_json()["records"]
    assert (record["path"], record["status"]) == ("/v1/sessions", 403)


def test_sign_in_returns_to_the_study_of_the_address(institution):
    with sign_in(institution, "bob", query="?study=renal") as page:
        expect(page.get_by_text("You are not a member of study renal")).to_be_visible(timeout=TIMEOUT_MS)


def test_redirect_that_the_tab_did_not_request_is_refused(institution):
    url = institution.urls["replica-1"]
    with open_page(institution.browser, f"{url}/?code=abc&state=def", [url]) as page:
        expect(page.get_by_text("did not start that sign-in")).to_be_visible(timeout=TIMEOUT_MS)
    body = {"code": "abc", "code_verifier": "v" * 43, "redirect_uri": f"{url}/"}
    assert list_statuses(institution, "new-token", "POST", "/v1/sessions", json=body) == {400}
    assert list_statuses(institution, "new-token", "GET", "/v1/searches") == {401}


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--group=staff=site"], "must be GROUP=ROLE"),
        (["--group=compliance=admin"], "two roles"),
        (["--session-lifetime=31d"], "session_lifetime"),
    ],
)
def test_invalid_settings_are_refused(institution, options, cause):
    result = set_provider(institution, *options)
    assert result.exit_code == 2 and cause in result.stderr


def test_provider_needs_a_trusted_certificate(institution):
    options = "--issuer", institution.provider.issuer, "--client-id=a", "--group=b=viewer"
    assert "CERTIFICATE_VERIFY_FAILED" in run_operator_command(institution, "set-oidc", *options).stderr


def test_renewed_web_certificate_is_served_without_a_restart(institution):
    certificate_path, _ = write_server_certificate(
        institution.directory / "web", institution.authority, "new"
    )
    address = HOST, httpx.URL(institution.urls["replica-1"]).port
    wait_until(lambda: ssl.get_server_certificate(address) == certificate_path.read_text(), 30)


def test_session_outlasts_the_replica_that_started_it_until_it_is_revoked(institution):
    leader = wait_until(institution.cluster.find_leader)
    with sign_in(institution, "bob", leader.name) as page:
        token = read_token(page)
        assert list_statuses(institution, token, "PUT", "/v1/searches/second", json={}) == {403}
        page.get_by_role("navigation").get_by_role("link", name="Searches").click()
        expect(page.get_by_text("The role viewer cannot submit a search.")).to_be_visible(timeout=TIMEOUT_MS)
        leader.kill()
        try:
            expect(page.get_by_text("so the page uses another")).to_be_visible(timeout=TIMEOUT_MS)
            with page.expect_response(lambda response: "/v1/searches" in response.url and response.ok):
                pass
            assert run_operator_command(institution, "revoke", "oidc/bob@example.org").exit_code == 0
            expect(page.get_by_label("Credential file")).to_be_visible(timeout=TIMEOUT_MS)
        finally:
            leader.start()
            wait_until(
                lambda: sum(item.has_quorum for item in institution.cluster.get_health(5).values()) == 3
            )
