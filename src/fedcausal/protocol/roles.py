"""The roles of a coordinator's clients. Each endpoint declares the least role that may call it."""

from collections.abc import Iterable
from typing import Literal

Role = Literal["site", "monitor", "viewer", "auditor", "analyst", "admin"]

_INCLUDED_ROLES: dict[Role, frozenset[Role]] = {
    "site": frozenset({"site"}),
    "monitor": frozenset({"monitor"}),
    "viewer": frozenset({"monitor", "viewer"}),
    "auditor": frozenset({"monitor", "viewer", "auditor"}),
    "analyst": frozenset({"monitor", "viewer", "analyst"}),
    "admin": frozenset({"monitor", "viewer", "auditor", "analyst", "admin"}),
}


def includes_role(roles: Iterable[Role], required_role: Role) -> bool:
    return any(required_role in _INCLUDED_ROLES[role] for role in roles)
