"""The leader's requests to an OpenID Connect provider, and the validation of its ID tokens."""

import asyncio
import ssl
from typing import Any, NamedTuple, TypeVar
from urllib.parse import quote_plus

import httpx
import msgspec
from joserfc import jwt
from joserfc.errors import JoseError
from joserfc.jwk import KeySet
from joserfc.jws import JWSRegistry

from fedcausal.api.sign_in import (
    USER_PREFIX,
    ProviderMetadata,
    SessionRequest,
    SignInProvider,
    SignInSettings,
)
from fedcausal.protocol.errors import AuthorizationError, InputError

_Document = TypeVar("_Document")

# No symmetric algorithm, whose key a client would know, and not "none".
_ALGORITHMS = ["RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512"]
_CLOCK_LEEWAY = 120
_REQUEST_TIMEOUT = 10.0
_MAX_RESPONSE_BYTES = 1 << 20
_MAX_USERNAME_LENGTH = 200
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


class ProviderUser(NamedTuple):
    name: str
    subject: str
    # Only those that have a role.
    groups: tuple[str, ...]


class _TokenResponse(msgspec.Struct):
    id_token: str


class _ErrorResponse(msgspec.Struct):
    error: str


async def discover_provider(settings: SignInSettings) -> SignInProvider:
    _check_url(settings.issuer)
    url = f"{settings.issuer.rstrip('/')}/.well-known/openid-configuration"
    async with await asyncio.to_thread(_create_client, settings) as client:
        metadata = await _fetch_document(client, ProviderMetadata, "GET", url)
    if metadata.issuer != settings.issuer:
        raise InputError(f"the provider's issuer is {metadata.issuer!r}, not {settings.issuer!r}")
    for endpoint in (metadata.authorization_endpoint, metadata.token_endpoint, metadata.jwks_uri):
        _check_url(endpoint)
    return SignInProvider(settings, metadata)


async def redeem_code(provider: SignInProvider, request: SessionRequest, nonce: str) -> ProviderUser:
    """The keys are fetched for each sign-in, so a rotation or a revocation of one takes effect at once."""
    settings, metadata = provider.settings, provider.metadata
    form = {"grant_type": "authorization_code", **msgspec.structs.asdict(request)}
    credentials = None
    if settings.client_secret and "client_secret_basic" in metadata.token_endpoint_auth_methods_supported:
        credentials = quote_plus(settings.client_id), quote_plus(settings.client_secret)
    elif settings.client_secret:
        form["client_secret"] = settings.client_secret
    if credentials is None:
        # Beside a Basic header, some providers refuse it as a second credential.
        form["client_id"] = settings.client_id
    async with await asyncio.to_thread(_create_client, settings) as client:
        tokens = await _fetch_document(
            client, _TokenResponse, "POST", metadata.token_endpoint, data=form, auth=credentials
        )
        keys = await _fetch_document(client, dict, "GET", metadata.jwks_uri)
    return validate_id_token(settings, tokens.id_token, keys, nonce)


def validate_id_token(settings: SignInSettings, id_token: str, keys: Any, nonce: str) -> ProviderUser:
    """Follows OpenID Connect Core 1.0, section 3.1.3.7. `keys` is a JSON Web Key Set."""
    registry = jwt.JWTClaimsRegistry(
        leeway=_CLOCK_LEEWAY,
        iss={"essential": True, "value": settings.issuer},
        aud={"essential": True, "value": settings.client_id},
        azp={"value": settings.client_id},
        nonce={"essential": True, "value": nonce},
        sub={"essential": True},
        exp={"essential": True},
        iat={"essential": True},
    )
    try:
        # RFC 7515, section 4: an unknown header parameter is ignored, unless `crit` lists it.
        header_registry = JWSRegistry(algorithms=_ALGORITHMS, strict_check_header=False)
        claims = jwt.decode(id_token, KeySet.import_key_set(keys), registry=header_registry).claims
        registry.validate(claims)
    except (JoseError, ValueError, KeyError, TypeError) as error:
        raise AuthorizationError(f"the provider's ID token is invalid: {error}") from error
    username = claims.get(settings.username_claim)
    if not (
        isinstance(username, str) and 0 < len(username) <= _MAX_USERNAME_LENGTH and username.isprintable()
    ):
        raise AuthorizationError(
            f"the ID token's claim {settings.username_claim!r} is missing, or is not printable text of up to "
            f"{_MAX_USERNAME_LENGTH} characters; the operator sets --username-claim and --scope"
        )
    if settings.username_claim == "email" and claims.get("email_verified") in (False, "false"):
        raise AuthorizationError(f"the provider has not verified the address {username!r}")
    groups = claims.get(settings.groups_claim)
    groups = groups if isinstance(groups, list) else [groups]
    mapped_groups = tuple(group for group in settings.roles_by_group if group in groups)
    return ProviderUser(USER_PREFIX + username, claims["sub"], mapped_groups)


def _check_url(text: str) -> None:
    try:
        url = httpx.URL(text)
    except httpx.InvalidURL as error:
        raise InputError(f"the provider's URL {text!r} is invalid: {error}") from error
    if not url.host or (url.scheme != "https" and not (url.scheme == "http" and url.host in _LOOPBACK_HOSTS)):
        raise InputError(f"the provider's URL {text!r} must start with https://")


def _create_client(settings: SignInSettings) -> httpx.AsyncClient:
    """It follows HTTPS_PROXY and NO_PROXY, and no redirect. Loading the system's authorities blocks."""
    try:
        context = ssl.create_default_context(cadata=settings.authority_pem or None)
    except (ssl.SSLError, TypeError) as error:
        raise InputError(f"the provider's certificate authority is not a PEM certificate: {error}") from error
    return httpx.AsyncClient(verify=context, timeout=None, headers={"Accept": "application/json"})


async def _fetch_document(
    client: httpx.AsyncClient, document_type: type[_Document], method: str, url: str, **options: Any
) -> _Document:
    """A failure is an InputError: another replica would fail too, and a code can be redeemed only once."""
    content = b""
    try:
        async with asyncio.timeout(_REQUEST_TIMEOUT), client.stream(method, url, **options) as response:
            async for chunk in response.aiter_bytes():
                if len(content := content + chunk) > _MAX_RESPONSE_BYTES:
                    raise InputError(f"the response of {url} exceeds {_MAX_RESPONSE_BYTES} bytes")
        if not response.is_success:
            cause = f"status {response.status_code}{_describe_error(content)}"
            raise InputError(f"the provider refused {method} {url} with {cause}")
        return msgspec.json.decode(content, type=document_type)
    except (httpx.HTTPError, TimeoutError) as error:
        raise InputError(f"the leader cannot reach {url}: {type(error).__name__}: {error}") from error
    except msgspec.DecodeError as error:
        raise InputError(
            f"the response of {url} is not that of an OpenID Connect provider: {error}"
        ) from error


def _describe_error(content: bytes) -> str:
    try:
        return f": {msgspec.json.decode(content, type=_ErrorResponse).error[:100]}"
    except msgspec.DecodeError:
        return ""
