"""Sign-in through OpenID Connect: the authorization code flow with PKCE, whose result is a session.

The browser creates a random token, and sends its SHA-256 to the provider as the nonce. The leader redeems the
code, and accepts the ID token only for the bearer of that token. The session is in the replicated state.
"""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedcausal.api.endpoints import Endpoint, IdentityStatus

# No identity's name has a slash, so no user of the provider can act under one.
USER_PREFIX = "oidc/"
UserRole = Literal["monitor", "viewer", "auditor", "analyst", "admin"]
_Text = Annotated[str, Meta(min_length=1, max_length=1000)]


class SignInSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    issuer: _Text
    client_id: _Text
    # A user has the roles of all its groups.
    roles_by_group: Annotated[dict[_Text, UserRole], Meta(min_length=1, max_length=100)]
    # Empty for a public client. No endpoint returns it.
    client_secret: Annotated[str, Meta(max_length=1000)] = ""
    # Beside "openid".
    scopes: Annotated[tuple[_Text, ...], Meta(max_length=20)] = ("email", "profile")
    # Both are read from the ID token.
    username_claim: _Text = "email"
    groups_claim: _Text = "groups"
    session_lifetime: Annotated[float, Meta(ge=1, le=30 * 86400)] = 8 * 3600.0
    # Trusted for the provider's TLS, in place of the system's certificate authorities.
    authority_pem: Annotated[str, Meta(max_length=100_000)] = ""


class ProviderMetadata(msgspec.Struct, frozen=True):
    """From the provider's discovery document."""

    issuer: _Text
    authorization_endpoint: _Text
    token_endpoint: _Text
    jwks_uri: _Text
    token_endpoint_auth_methods_supported: tuple[str, ...] = ("client_secret_basic",)


class SignInProvider(msgspec.Struct, frozen=True):
    settings: SignInSettings
    metadata: ProviderMetadata


class SignInOptions(msgspec.Struct, frozen=True):
    """What a browser needs for its authorization request."""

    issuer: str
    authorization_endpoint: str
    client_id: str
    scope: str


class SessionRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The request's bearer token becomes that of the session."""

    code: Annotated[str, Meta(min_length=1, max_length=8000)]
    code_verifier: Annotated[str, Meta(min_length=43, max_length=128)]
    redirect_uri: _Text


class SessionRevocation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # With USER_PREFIX.
    name: _Text


SET_SIGN_IN: Endpoint[SignInSettings, None] = Endpoint(
    "PUT",
    "/v1/sign-in",
    "Set the OpenID Connect provider, which ends all sessions",
    SignInSettings,
    None,
    "admin",
)
DELETE_SIGN_IN: Endpoint[None, None] = Endpoint(
    "DELETE", "/v1/sign-in", "Remove the provider, and end all sessions", None, None, "admin"
)
GET_SIGN_IN: Endpoint[None, SignInOptions | None] = Endpoint(
    "GET",
    "/v1/sign-in",
    "Get the provider that browsers sign in with, if any",
    None,
    SignInOptions | None,
    None,
)
START_SESSION: Endpoint[SessionRequest, None] = Endpoint(
    "POST", "/v1/sessions", "Redeem an authorization code for a session", SessionRequest, None, None
)
END_SESSION: Endpoint[None, None] = Endpoint(
    "POST", "/v1/sign-out", "End the caller's session, if its token is of one", None, None, "monitor"
)
LIST_SESSIONS: Endpoint[None, list[IdentityStatus]] = Endpoint(
    "GET",
    "/v1/sessions",
    "List the sessions, once for each of their roles",
    None,
    list[IdentityStatus],
    "auditor",
)
REVOKE_SESSIONS: Endpoint[SessionRevocation, None] = Endpoint(
    "POST", "/v1/session-revocations", "End all sessions of a user", SessionRevocation, None, "admin"
)
