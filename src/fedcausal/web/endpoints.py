"""The endpoints that present a published graph. They follow the conventions of `api.endpoints`."""

from typing import Literal

import msgspec

from fedcausal.api.endpoints import Endpoint, Name, PairRequest, StatusRequest
from fedcausal.effects.adjustment import Adjustment
from fedcausal.effects.fit_messages import EffectRequest, FitEstimate, FitRequest, FitStatus
from fedcausal.effects.results import Effect
from fedcausal.evidence.description.results import Description, DescriptionRequest
from fedcausal.evidence.explanation.explainer import Explanation
from fedcausal.evidence.explanation.graph_diff import GraphDiff
from fedcausal.evidence.explanation.stability import EdgeStability
from fedcausal.export.names import ExportFormat, UndeterminedAs
from fedcausal.protocol.settings import Knowledge
from fedcausal.web.graph_view import GraphView


class DiffRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The search id of the older graph.
    base: Name


class ExportRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: ExportFormat
    undetermined_as: UndeterminedAs = "edge"


class AdjustmentRequest(PairRequest, frozen=True):
    # Take the set from the tiers, whether or not the graph identifies the effect.
    assumes_no_hidden_confounding: bool = False


class ExportResponse(msgspec.Struct, frozen=True):
    text: str
    # What the format could not hold. A client must show these.
    caveats: tuple[str, ...]


class KnowledgeFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal["tetrad", "json"]
    text: str


GET_GRAPH_VIEW: Endpoint[None, GraphView] = Endpoint(
    "GET", "/v1/graphs/{search_id}/view", "Get a graph with a layout, for drawing", None, GraphView, "viewer"
)
DESCRIBE_VARIABLES: Endpoint[DescriptionRequest, Description] = Endpoint(
    "POST",
    "/v1/graphs/{search_id}/description",
    "Describe the variables from stored answers",
    DescriptionRequest,
    Description,
    "viewer",
)
GET_DESCRIPTION_HTML: Endpoint[DescriptionRequest, bytes] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/description.html",
    "Get the table of variables, for the web app",
    DescriptionRequest,
    bytes,
    "viewer",
)
EXPLAIN_PAIR: Endpoint[PairRequest, Explanation] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/explanation",
    "Explain a pair of variables",
    PairRequest,
    Explanation,
    "viewer",
)
FIND_ADJUSTMENT: Endpoint[AdjustmentRequest, Adjustment] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/adjustment",
    "Find an adjustment set for x on y",
    AdjustmentRequest,
    Adjustment,
    "viewer",
)
ESTIMATE_EFFECTS: Endpoint[EffectRequest, list[Effect]] = Endpoint(
    "POST",
    "/v1/graphs/{search_id}/effects",
    "Estimate effects from stored answers",
    EffectRequest,
    list[Effect],
    "viewer",
)
GET_EFFECTS_HTML: Endpoint[EffectRequest, bytes] = Endpoint(
    "POST",
    "/v1/graphs/{search_id}/effects.html",
    "Get effects as forest plots, for the web app",
    EffectRequest,
    bytes,
    "viewer",
)
ESTIMATE_FIT: Endpoint[FitRequest, FitEstimate] = Endpoint(
    "POST",
    "/v1/graphs/{search_id}/fit-estimate",
    "Get a fit's price, without a charge",
    FitRequest,
    FitEstimate,
    "analyst",
)
SUBMIT_FIT: Endpoint[FitRequest, FitEstimate] = Endpoint(
    "POST",
    "/v1/graphs/{search_id}/fits",
    "Fit effects at the sites; a repeat is free",
    FitRequest,
    FitEstimate,
    "analyst",
)
LIST_FITS: Endpoint[None, list[FitStatus]] = Endpoint(
    "GET", "/v1/fits", "List the fits, newest first", None, list[FitStatus], "viewer"
)
GET_FIT: Endpoint[StatusRequest, FitStatus] = Endpoint(
    "GET", "/v1/fits/{fit_id}", "Get a fit's status", StatusRequest, FitStatus, "viewer"
)
GET_STABILITY: Endpoint[None, list[EdgeStability]] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/stability",
    "Assess every edge's stability",
    None,
    list[EdgeStability],
    "viewer",
)
COMPARE_GRAPHS: Endpoint[DiffRequest, GraphDiff] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/diff",
    "List what changed since another graph",
    DiffRequest,
    GraphDiff,
    "viewer",
)
EXPORT_GRAPH: Endpoint[ExportRequest, ExportResponse] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/export",
    "Export a graph for another tool",
    ExportRequest,
    ExportResponse,
    "viewer",
)
GET_REPORT: Endpoint[None, bytes] = Endpoint(
    "GET", "/v1/graphs/{search_id}/report.html", "Download the offline report", None, bytes, "viewer"
)
GET_DOSSIER: Endpoint[PairRequest, bytes] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/dossier.html",
    "Download a pair's printable dossier",
    PairRequest,
    bytes,
    "viewer",
)
GET_PANEL: Endpoint[PairRequest, bytes] = Endpoint(
    "GET",
    "/v1/graphs/{search_id}/panel.html",
    "Get a dossier for display in the web app",
    PairRequest,
    bytes,
    "viewer",
)
PARSE_KNOWLEDGE: Endpoint[KnowledgeFile, Knowledge] = Endpoint(
    "POST", "/v1/knowledge/parse", "Parse a background knowledge file", KnowledgeFile, Knowledge, "analyst"
)
