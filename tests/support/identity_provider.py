"""Glewlwyd, a complete OpenID Connect provider, on the loopback interface. It requires TLS and PKCE."""

import secrets
import shutil
import sqlite3
import ssl
import subprocess
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import httpx
from joserfc.jwk import RSAKey

from fedcausal.simulation.local_cluster import reserve_port
from fedcausal.transport import credentials
from testbed.coordinator_cluster import wait_until
from tests.support.browser import find_program

CLIENT_ID = "fedcausal"
PASSWORD = "correct horse"
_SCHEMA_PATH = Path("/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3")
_CONFIGURATION = """
port={port}
bind_address="127.0.0.1"
external_url="https://127.0.0.1:{port}"
login_url="login.html"
api_prefix="api"
static_files_path="{directory}/webapp/"
static_files_mime_types=(
  {{extension=".html", mime_type="text/html"}},
  {{extension=".css", mime_type="text/css"}},
  {{extension=".js", mime_type="application/javascript"}},
  {{extension=".json", mime_type="application/json"}}
)
log_mode="file"
log_file="{directory}/provider.log"
log_level="DEBUG"
session_key="GLEWLWYD2_SESSION_ID"
admin_scope="g_admin"
profile_scope="g_profile"
user_module_path="/usr/lib/glewlwyd/user"
client_module_path="/usr/lib/glewlwyd/client"
user_auth_scheme_module_path="/usr/lib/glewlwyd/scheme"
plugin_module_path="/usr/lib/glewlwyd/plugin"
use_secure_connection=true
secure_connection_pem_file="{certificate_path}"
secure_connection_key_file="{key_path}"
hash_algorithm="SHA512"
database={{type="sqlite3", path="{directory}/provider.sqlite3"}}
"""


class Provider(NamedTuple):
    url: str
    issuer: str
    client_secret: str


def write_server_certificate(directory, authority, name):
    """Return the paths of a certificate for 127.0.0.1 and its key."""
    key_pair = credentials.issue_replica_certificate(authority, name, ("127.0.0.1",))
    paths = directory / "certificate.pem", directory / "key.pem"
    directory.mkdir(exist_ok=True)
    paths[0].write_text(key_pair.certificate_pem)
    paths[1].write_text(key_pair.private_key_pem)
    return paths


@contextmanager
def start_provider(directory, authority, redirect_uris, groups_by_user):
    executable = find_program("glewlwyd")
    certificate_path, key_path = write_server_certificate(directory, authority, "provider")
    ignored_names = shutil.ignore_patterns("config.json", "*.map")
    shutil.copytree("/usr/share/glewlwyd/webapp", directory / "webapp", ignore=ignored_names)
    shutil.copy("/usr/share/glewlwyd/templates/config.json", directory / "webapp")
    with closing(sqlite3.connect(directory / "provider.sqlite3")) as database, database:
        database.executescript(f"PRAGMA synchronous = OFF; {_SCHEMA_PATH.read_text()}")
        database.execute(
            "UPDATE g_user_module_instance SET gumi_parameters = json_set(gumi_parameters, ?, json(?))",
            ('$."data-format".groups', '{"multiple": true, "read": true, "write": true}'),
        )
        database.execute("UPDATE g_scope SET gs_password_required = 1")
    with ExitStack() as stack:
        port = reserve_port(stack)
        (configuration_path := directory / "provider.conf").write_text(
            _CONFIGURATION.format(
                port=port, directory=directory, certificate_path=certificate_path, key_path=key_path
            )
        )
        process = stack.enter_context(subprocess.Popen([executable, f"--config-file={configuration_path}"]))
        stack.callback(process.kill)
        url = f"https://127.0.0.1:{port}"
        provider = Provider(url, f"{url}/api/oidc", secrets.token_urlsafe())
        context = ssl.create_default_context(cadata=authority.certificate_pem)
        with httpx.Client(base_url=f"{url}/api", verify=context, trust_env=False, timeout=30) as client:

            def sign_in_as_admin():
                assert process.poll() is None, "the provider has exited"
                with suppress(httpx.TransportError):
                    return client.post("/auth/", json={"username": "admin", "password": "password"})

            wait_until(sign_in_as_admin, 30).raise_for_status()
            for path, content in _list_resources(provider, redirect_uris, groups_by_user):
                response = client.post(path, json=content)
                assert response.is_success, (path, response.text)
        yield provider


def _list_resources(provider, redirect_uris, groups_by_user):
    key = RSAKey.generate_key(2048)
    parameters = {
        "iss": provider.issuer,
        "jwt-type": "rsa",
        "jwt-key-size": "256",
        "key": key.as_pem(private=True).decode(),
        "cert": key.as_pem(private=False).decode(),
        "jwks-show": True,
        "access-token-duration": 3600,
        "refresh-token-duration": 3600,
        "code-duration": 600,
        "auth-type-code-enabled": True,
        "auth-type-id-token-enabled": True,
        "auth-type-refresh-enabled": True,
        "pkce-allowed": True,
        "pkce-required": True,
        "email-claim": "mandatory",
        "claims": [{"name": "groups", "user-property": "groups", "type": "string", "mandatory": True}],
    }
    yield "/mod/plugin/", {"module": "oidc", "name": "oidc", "display_name": "OIDC", "parameters": parameters}
    client = {
        "client_id": CLIENT_ID,
        "name": CLIENT_ID,
        "confidential": True,
        "password": provider.client_secret,
        "redirect_uri": redirect_uris,
        "authorization_type": ["code"],
        "token_endpoint_auth_method": ["client_secret_basic"],
        "scope": [],
    }
    yield "/client/", client
    for name, groups in groups_by_user.items():
        user = {"username": name, "email": f"{name}@example.org", "password": PASSWORD, "groups": groups}
        yield "/user/", user | {"scope": ["openid", "g_profile"]}
