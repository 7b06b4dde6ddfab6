"""The endpoints for studies. The header `STUDY_HEADER` selects the study of any other request."""

from typing import Annotated

import msgspec

from fedcausal.api.endpoints import Endpoint
from fedcausal.api.sign_in import USER_PREFIX
from fedcausal.protocol.dictionary import Dictionary


class StudyStatus(msgspec.Struct, frozen=True):
    name: str
    sites: tuple[str, ...]
    # The other members. An admin has access to every study without being one.
    users: tuple[str, ...]
    # Empty until one is published.
    official_search_id: str


class UserMembership(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The name of a user of single sign-on has a slash, so it cannot be part of a path."""

    user_name: Annotated[str, msgspec.Meta(pattern=f"^{USER_PREFIX}.", max_length=300)]
    is_member: bool


LIST_STUDIES: Endpoint[None, list[StudyStatus]] = Endpoint(
    "GET", "/v1/studies", "List the caller's studies", None, list[StudyStatus], "monitor"
)
CREATE_STUDY: Endpoint[Dictionary, None] = Endpoint(
    "PUT", "/v1/studies/{name}", "Create a study with its dictionary", Dictionary, None, "admin"
)
ADD_STUDY_MEMBER: Endpoint[None, None] = Endpoint(
    "PUT", "/v1/studies/{name}/members/{member}", "Add a site or a user to a study", None, None, "admin"
)
REMOVE_STUDY_MEMBER: Endpoint[None, None] = Endpoint(
    "DELETE", "/v1/studies/{name}/members/{member}", "Remove a member of a study", None, None, "admin"
)
SET_USER_MEMBERSHIP: Endpoint[UserMembership, None] = Endpoint(
    "POST",
    "/v1/studies/{name}/user-memberships",
    "Add a user of single sign-on to a study, or remove one",
    UserMembership,
    None,
    "admin",
)
