"""The validation of ID tokens, the life of a session, and the options of the web certificate."""

import asyncio
import time

import httpx
import pytest
from joserfc import jwt
from joserfc.jwk import ECKey, KeySet, OctKey
from joserfc.jws import JWSRegistry
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api.sign_in import ProviderMetadata, SessionRequest, SignInProvider, SignInSettings
from fedcausal.api.study_endpoints import CREATE_STUDY
from fedcausal.coordinator import openid_connect
from fedcausal.coordinator.http.authentication import (
    UnauthenticatedError,
    authenticate_caller,
    find_token_owner,
)
from fedcausal.coordinator.openid_connect import ProviderUser, discover_provider, validate_id_token
from fedcausal.coordinator.state.commands.sessions import MAX_SESSION_COUNT, SetSignInProvider, StartSession
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.restoration import start_generation
from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.protocol.study_names import STUDY_HEADER
from fedcausal.transport.tokens import hash_token
from testbed.scripted_site import DICTIONARY
from tests.support.commands import run_command

ISSUER = "https://login.example.org"
SETTINGS = SignInSettings(ISSUER, "fedcausal", {"epidemiology": "analyst"}, client_secret="s" * 32)
PROVIDER = SignInProvider(SETTINGS, ProviderMetadata(ISSUER, ISSUER, ISSUER, ISSUER))
KEY = ECKey.generate_key("P-256")


def validate_claims(key=KEY, algorithm="ES256", header=None, **changes):
    now = int(time.time())
    claims = {"iss": ISSUER, "aud": "fedcausal", "sub": "17", "nonce": "n", "iat": now, "exp": now + 60}
    claims |= {"email": "alice@example.org", "groups": ["staff", "epidemiology"], **changes}
    header, registry = {"alg": algorithm, **(header or {})}, JWSRegistry(strict_check_header=False)
    claims = {name: item for name, item in claims.items() if item is not None}
    id_token = jwt.encode(header, claims, key, registry=registry)
    return validate_id_token(SETTINGS, id_token, KeySet([KEY]).as_dict(private=False), "n")


def create_state(started_at):
    state = State("", {}, {}, {}, sign_in_provider=PROVIDER, clock=started_at)
    StartSession("hash", "oidc/alice", ("epidemiology",), ISSUER).apply(state)
    return state


def test_valid_id_token_names_the_user_and_its_mapped_groups():
    expected = ProviderUser("oidc/alice@example.org", "17", ("epidemiology",))
    assert validate_claims() == validate_claims(groups="epidemiology", aud=["fedcausal"]) == expected
    assert validate_claims(groups="epidemiology students").groups == validate_claims(groups=None).groups == ()


@pytest.mark.parametrize(
    "changes",
    [
        {"iss": "https://other.example.org"},
        {"aud": "other"},
        {"aud": ["fedcausal", "other"], "azp": "other"},
        {"nonce": "other"},
        {"nonce": None},
        {"exp": 1_000_000},
        {"exp": None},
        {"email": None},
        {"email": "alice\n"},
        {"email_verified": False},
        {"key": ECKey.generate_key("P-256")},
        {"key": OctKey.import_key(SETTINGS.client_secret), "algorithm": "HS256"},
    ],
)
def test_invalid_id_token_is_refused(changes):
    with pytest.raises(AuthorizationError):
        validate_claims(**changes)


@pytest.mark.parametrize("issuer", ["http://login.example.org", "login.example.org", "https://"])
def test_issuer_without_tls_is_refused_before_any_request(issuer):
    with pytest.raises(InputError, match="must start with https://"):
        asyncio.run(discover_provider(replace(SETTINGS, issuer=issuer)))


def test_private_header_parameter_of_an_id_token_is_ignored():
    assert validate_claims(header={"client_id": "fedcausal"}) == validate_claims()


@pytest.mark.parametrize("client_secret", ["", "secret"])
def test_token_request_names_the_client_once(monkeypatch, client_secret):
    requests = []

    def refuse_request(request):
        requests.append(request)
        return httpx.Response(400)

    client = httpx.AsyncClient(transport=httpx.MockTransport(refuse_request))
    monkeypatch.setattr(openid_connect, "_create_client", lambda settings: client)
    provider = replace(PROVIDER, settings=replace(SETTINGS, client_secret=client_secret))
    with pytest.raises(InputError, match="status 400"):
        asyncio.run(openid_connect.redeem_code(provider, SessionRequest("code", "v" * 43, ISSUER), "n"))
    [request] = requests
    assert ("Authorization" in request.headers) == bool(client_secret) != (b"client_id" in request.content)


def test_session_expires():
    assert authenticate_caller(create_state(time.time()), "hash").roles == ("analyst",)
    with pytest.raises(UnauthenticatedError, match="expired"):
        authenticate_caller(create_state(time.time() - SETTINGS.session_lifetime), "hash")


def test_user_of_an_expired_session_is_named_after_another_sign_in():
    state = create_state(0.0)
    state.clock += SETTINGS.session_lifetime + 1
    StartSession("other", "oidc/bob", ("epidemiology",), ISSUER).apply(state)
    assert "hash" not in state.sessions and find_token_owner(state, "hash") == "oidc/alice"


def test_sessions_of_one_user_are_bounded():
    state = create_state(0.0)
    for index in range(2 * MAX_SESSION_COUNT):
        StartSession(str(index), "oidc/bob", ("epidemiology",), ISSUER).apply(state)
    assert list(state.sessions) == ["hash", *map(str, range(MAX_SESSION_COUNT, 2 * MAX_SESSION_COUNT))]


def test_changed_settings_and_lost_writes_end_all_sessions():
    SetSignInProvider(PROVIDER).apply(state := create_state(0.0))
    assert state.sessions
    changed = replace(PROVIDER, settings=replace(SETTINGS, roles_by_group={"epidemiology": "viewer"}))
    SetSignInProvider(changed).apply(state)
    assert not state.sessions
    start_generation(state := create_state(0.0))
    assert not state.sessions and state.sign_in_provider is None


def test_operator_changes_the_studies_of_a_signed_in_user(cluster):
    user_name, state = "oidc/alice@example.org", cluster.nodes["replica-1"].store.state
    CREATE_STUDY.call(cluster.admin, DICTIONARY, name="renal")
    SetSignInProvider(PROVIDER).apply(state)
    StartSession(hash_token("session token"), user_name, ("epidemiology",), ISSUER).apply(state)

    def run_study_command(*arguments):
        return run_command("study", *arguments, "-c", cluster.layout.get_credential_path("admin"))

    def get_status_codes():
        url, headers = cluster.admin.url + api.GET_DICTIONARY.path, {"Authorization": "Bearer session token"}
        return [
            cluster.http.get(url, headers=headers | {STUDY_HEADER: name}).status_code
            for name in ("default", "renal")
        ]

    assert get_status_codes() == [200, 403]
    run_study_command("add", "renal", user_name)
    assert get_status_codes() == [200, 200]
    # Without the prefix, a success would leave the user with access.
    assert "write oidc/NAME" in run_study_command("remove", "default", "alice@example.org").stderr
    run_study_command("remove", "default", user_name)
    assert get_status_codes() == [403, 200]


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--web-url=https://localhost"], "must be given together"),
        (["--web-url=localhost", "--web-certificate=absent", "--web-key=absent"], "must have the form"),
        (
            ["--web-url=https://localhost/app", "--web-certificate=absent", "--web-key=absent"],
            "must have the form",
        ),
        (
            ["--web-url=https://localhost", "--web-certificate=absent", "--web-key=absent"],
            "cannot load the web",
        ),
    ],
)
def test_invalid_web_options_are_refused(tmp_path, monkeypatch, options, cause):
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    result = run_command("coordinator", "serve", tmp_path, *options)
    assert result.exit_code == 2 and cause in result.stderr
