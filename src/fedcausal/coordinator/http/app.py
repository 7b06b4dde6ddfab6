"""Assembles the ASGI application."""

import asyncio
import functools
import time
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from prometheus_client import CONTENT_TYPE_LATEST
from starlette.applications import Starlette
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Match, Mount, Route
from starlette.types import Receive, Scope, Send

from fedcausal.api import endpoints as api
from fedcausal.coordinator.http import (
    admin_routes,
    audit_routes,
    bundle_routes,
    explanation_routes,
    fit_routes,
    graph_routes,
    population_routes,
    rollback_routes,
    search_routes,
    session_routes,
    site_routes,
    study_routes,
    web_app,
    webhook_routes,
)
from fedcausal.coordinator.http.auditing import start_audit
from fedcausal.coordinator.http.authentication import find_token_owner, read_token_hash
from fedcausal.coordinator.http.large_responses import LargeResponses, compress_site_response
from fedcausal.coordinator.http.metrics import Metrics
from fedcausal.coordinator.http.openapi import build_openapi_document
from fedcausal.coordinator.http.router import Consistency, Context, Operation, Router
from fedcausal.coordinator.http.routing import build_json_response, handle_request
from fedcausal.coordinator.node import Node
from fedcausal.protocol.errors import UnavailableError
from fedcausal.protocol.study_names import DEFAULT_STUDY

_CACHED_PATH_COUNT = 1024


class _Application(Starlette):
    """Calls a request's route directly, unless it has an Origin header or matches none.

    The middleware and the search through all routes took a sixth of a read's time in the event loop.
    """

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._find_cached_route = functools.lru_cache(_CACHED_PATH_COUNT)(self._find_route)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        found = self._find_cached_route(scope["method"], scope["path"])
        if found is None or any(name == b"origin" for name, _ in scope["headers"]):
            return await super().__call__(scope, receive, send)
        route, scope["path_params"] = found
        response = await route.endpoint(Request(scope, receive))
        await response(scope, receive, send)

    def _find_route(self, method: str, path: str) -> tuple[Route, Mapping[str, str]] | None:
        for route in self.routes:
            match, scope = route.matches({"type": "http", "method": method, "path": path})
            if match is Match.FULL and isinstance(route, Route):
                return route, scope["path_params"]
        return None


def create_app(node: Node) -> Starlette:
    metrics, metrics_router, large_responses = Metrics(node), Router(), LargeResponses()

    @metrics_router.serve(api.GET_METRICS, Consistency.LOCAL, is_routine=True)
    async def get_metrics(context: Context) -> Response:
        context.select_study(DEFAULT_STUDY)
        return Response(await metrics.render_metrics(context.list_studies()), media_type=CONTENT_TYPE_LATEST)

    routers = (
        site_routes.router,
        search_routes.router,
        graph_routes.router,
        fit_routes.router,
        population_routes.router,
        study_routes.router,
        admin_routes.router,
        audit_routes.router,
        bundle_routes.router,
        explanation_routes.router,
        session_routes.router,
        rollback_routes.router,
        webhook_routes.router,
        web_app.router,
        metrics_router,
    )
    operations = [operation for router in routers for operation in router.operations]

    @functools.cache
    def build_document() -> object:
        public = [operation for operation in operations if operation.endpoint.role != "site"]
        return build_openapi_document(
            {operation.handler.__name__: operation.endpoint for operation in public}
        )

    async def get_openapi_document(request: Request) -> Response:
        return build_json_response(build_document())

    async def serve_operation(operation: Operation, request: Request) -> Response:
        started_at = time.perf_counter()
        try:
            response = await handle_request(node, operation, request)
            if (endpoint := operation.endpoint).role == "site":
                response = await compress_site_response(request, response)
            else:
                has_tag = (endpoint.method, endpoint.role, response.status_code) == ("GET", "viewer", 200)
                response = await large_responses.convert_response(request, response, has_tag)
        except asyncio.CancelledError:
            # Only a shutdown cancels a request. uvicorn would log it as an error.
            return build_json_response({"detail": "the replica is stopping"}, 503)
        node.api_load.record_response(response.status_code, time.monotonic())
        histogram = metrics.request_seconds.labels(operation.handler.__name__, response.status_code)
        histogram.observe(time.perf_counter() - started_at)
        return response

    routes = [
        Route(item.endpoint.path, functools.partial(serve_operation, item), methods=[item.endpoint.method])
        for item in operations
    ]
    return _Application(
        routes=[*routes, Route("/openapi.json", get_openapi_document), Mount("/", web_app.WebApp(node))],
        middleware=[web_app.CROSS_ORIGIN_MIDDLEWARE],
        exception_handlers={HTTPException: functools.partial(_describe_routing_error, node)},
    )


async def _describe_routing_error(node: Node, request: Request, error: Exception) -> Response:
    assert isinstance(error, HTTPException)
    audit = start_audit(node, request)
    with suppress(UnavailableError):
        audit.identity = find_token_owner(
            node.store.state, read_token_hash(node, request, may_be_forwarded=False)
        )
    node.audit_trail.record_entry(audit.build_entry(error.status_code))
    return build_json_response(
        {"detail": f"no endpoint serves this {request.method} request"}, error.status_code
    )
