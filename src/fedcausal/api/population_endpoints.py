"""The endpoints for populations."""

from typing import Annotated

import msgspec
from msgspec import Meta

from fedcausal.api.endpoints import Endpoint
from fedcausal.protocol.population import Population
from fedcausal.protocol.population_definition import MAX_DEFINITION_LENGTH


class PopulationRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Such as "female = 1 and age >= 65".
    where: Annotated[str, Meta(max_length=MAX_DEFINITION_LENGTH)]


class PopulationSite(msgspec.Struct, frozen=True):
    name: str
    # Why a search in the population would exclude the site. Empty if it would take part.
    detail: str = ""
    # The price of the population on the export in service. None unless the site offers it.
    rho: float | None = None
    # None until a search has requested it.
    noisy_record_count: int | None = None


class PopulationStatus(msgspec.Struct, frozen=True):
    population: Population
    # The canonical text of its conditions.
    where: str
    defined_by: str
    defined_at: float
    # The sites that have not left.
    sites: tuple[PopulationSite, ...]


DEFINE_POPULATION: Endpoint[PopulationRequest, PopulationStatus] = Endpoint(
    "PUT", "/v1/populations/{name}", "Define a population", PopulationRequest, PopulationStatus, "analyst"
)
GET_POPULATION: Endpoint[None, PopulationStatus] = Endpoint(
    "GET", "/v1/populations/{name}", "Get a population and its approvals", None, PopulationStatus, "viewer"
)
LIST_POPULATIONS: Endpoint[None, list[PopulationStatus]] = Endpoint(
    "GET", "/v1/populations", "List the populations", None, list[PopulationStatus], "viewer"
)
