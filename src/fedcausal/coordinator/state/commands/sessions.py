"""Commands about the OpenID Connect provider and its users' sessions."""

from typing import ClassVar

from fedcausal.api.sign_in import SignInProvider
from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.records import Session, State
from fedcausal.protocol.errors import AuthorizationError, NotFoundError
from fedcausal.protocol.roles import Role

# Of one user. A further sign-in ends the oldest.
MAX_SESSION_COUNT = 20
_MAX_ENDED_SESSION_COUNT = 2000
# Where one role must describe a session, it is the first.
_USER_ROLES: tuple[Role, ...] = ("admin", "analyst", "auditor", "viewer", "monitor")


class SetSignInProvider(Command, frozen=True):
    provider: SignInProvider | None

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if state.sign_in_provider != self.provider:
            state.sign_in_provider = self.provider
            end_sessions(state, list(state.sessions))


class StartSession(Command, frozen=True):
    token_hash: str
    name: str
    # Those that the ID token names, as far as they have a role.
    groups: tuple[str, ...]
    # Of the provider that issued the ID token.
    issuer: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if (provider := state.sign_in_provider) is None or provider.settings.issuer != self.issuer:
            raise AuthorizationError("the provider was changed during the sign-in; sign in again")
        mapping = provider.settings.roles_by_group
        granted_roles = {mapping.get(group) for group in self.groups}
        roles = tuple(role for role in _USER_ROLES if role in granted_roles)
        if not roles:
            raise AuthorizationError(
                f"{self.name!r} is in no group that has a role here, by the ID token's claim "
                f"{provider.settings.groups_claim!r}; ask the cluster's operator"
            )
        end_sessions(state, [key for key, item in state.sessions.items() if item.expires_at <= state.clock])
        expires_at = state.clock + provider.settings.session_lifetime
        state.sessions.setdefault(self.token_hash, Session(self.name, roles, expires_at))
        end_sessions(state, _list_token_hashes(state, self.name)[:-MAX_SESSION_COUNT])


class EndSession(Command, frozen=True):
    token_hash: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        end_sessions(state, [self.token_hash])


class RevokeSessions(Command, frozen=True):
    name: str

    needs_upgrade: ClassVar[bool] = True

    def apply(self, state: State) -> None:
        if not (token_hashes := _list_token_hashes(state, self.name)):
            raise NotFoundError(
                f"user {self.name!r} has no session; `fedcausal cluster identities` lists them"
            )
        end_sessions(state, token_hashes)


def end_sessions(state: State, token_hashes: list[str]) -> None:
    for key in token_hashes:
        if (session := state.sessions.pop(key, None)) and state.format_version >= 11:
            state.ended_sessions[key] = session.name
    for key in list(state.ended_sessions)[:-_MAX_ENDED_SESSION_COUNT]:
        del state.ended_sessions[key]


def _list_token_hashes(state: State, name: str) -> list[str]:
    return [key for key, session in state.sessions.items() if session.name == name]
