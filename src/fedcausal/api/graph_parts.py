"""The endpoints for the parts of a published graph. The separated pairs are most of a whole graph's size."""

from typing import Annotated

import msgspec

from fedcausal.api.endpoints import Endpoint
from fedcausal.protocol.graph_document import Edge, Separation


class EdgeList(msgspec.Struct, frozen=True):
    search_id: str
    published_at: float
    roster_version: str
    variables: tuple[str, ...]
    edges: tuple[Edge, ...]


class SeparationRequest(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    # Only the pairs with each variable that is named.
    x: str = ""
    y: str = ""
    offset: Annotated[int, msgspec.Meta(ge=0, le=1 << 53)] = 0
    limit: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 1000


class SeparationPage(msgspec.Struct, frozen=True):
    """In the order of graph.json."""

    # Ask for further pages under this id, because "latest" can change.
    search_id: str
    # Of the pairs that match the request's variables.
    total_count: int
    separations: tuple[Separation, ...]


LIST_EDGES: Endpoint[None, EdgeList] = Endpoint(
    "GET", "/v1/graphs/{search_id}/edges", "List a graph's variables and edges", None, EdgeList, "viewer"
)
LIST_SEPARATIONS: Endpoint[SeparationRequest, SeparationPage] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/separations",
    "List or look up a graph's separated pairs",
    SeparationRequest,
    SeparationPage,
    "viewer",
)
