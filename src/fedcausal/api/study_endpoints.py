"""The endpoints for studies. The header `STUDY_HEADER` selects the study of any other request."""

import msgspec

from fedcausal.api.endpoints import Endpoint
from fedcausal.protocol.dictionary import Dictionary


class StudyStatus(msgspec.Struct, frozen=True):
    name: str
    sites: tuple[str, ...]
    # The other members. An admin has access to every study without being one.
    users: tuple[str, ...]
    # Empty until one is published.
    official_search_id: str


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
