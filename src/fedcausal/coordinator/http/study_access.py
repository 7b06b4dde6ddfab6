"""Decides which study a request is about, and whether its caller may use that study."""

from typing import Any

from fedcausal.api import endpoints as api
from fedcausal.coordinator.http.authentication import find_caller
from fedcausal.coordinator.state.records import State
from fedcausal.protocol.errors import AuthorizationError
from fedcausal.protocol.roles import includes_role
from fedcausal.protocol.study_names import DEFAULT_STUDY, check_study_name

# Every endpoint of the roles site, viewer and analyst is about one study too.
_STUDY_ENDPOINTS = (api.LIST_SITES, api.DELETE_SEARCH, api.SET_DICTIONARY, api.CONFIRM_CONSENT)


def is_study_endpoint(endpoint: api.Endpoint[Any, Any]) -> bool:
    return endpoint.role in ("site", "viewer", "analyst") or any(
        endpoint is item for item in _STUDY_ENDPOINTS
    )


def list_permitted_studies(cluster_state: State, token_hash: str) -> tuple[str, ...]:
    if (caller := find_caller(cluster_state, token_hash)) is None:
        return ()
    is_admin = includes_role(caller.roles, "admin")
    return cluster_state.list_study_names() if is_admin else cluster_state.get_memberships(caller.name)


def authorize_study(cluster_state: State, token_hash: str, requested_name: str) -> str:
    """Return the study of a request. One that names none gets the caller's only study, or else the default.

    A study that does not exist gets the same refusal as one of which the caller is no member.
    """
    names = list_permitted_studies(cluster_state, token_hash)
    name = check_study_name(requested_name or (names[0] if len(names) == 1 else DEFAULT_STUDY))
    if name not in names:
        raise AuthorizationError(
            f"the caller belongs to no study {name!r}; --study takes one of {list(names)}, and the operator "
            "adds members with `fedcausal study add`"
        )
    return name
