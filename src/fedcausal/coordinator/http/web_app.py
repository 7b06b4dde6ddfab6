"""The web app's files, and what a browser needs beyond the API that all clients use."""

import asyncio
from collections.abc import Iterable
from pathlib import Path

import msgspec
from starlette.middleware import Middleware
from starlette.middleware.cors import CORSMiddleware
from starlette.responses import Response
from starlette.staticfiles import StaticFiles
from starlette.types import Scope

import fedcausal.web
from fedcausal.coordinator.http.router import Consistency, Context, Router
from fedcausal.coordinator.node import Node
from fedcausal.discovery.knowledge.tetrad_format import parse_tetrad_knowledge
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import Knowledge
from fedcausal.protocol.study_names import STUDY_HEADER
from fedcausal.web import endpoints

router = Router()

# A page fails over to the other replicas, which are other origins. Allowing every origin grants nothing:
# the only credential is a bearer token, which a browser never attaches by itself.
CROSS_ORIGIN_MIDDLEWARE = Middleware(
    CORSMiddleware,
    allow_origins=["*"],
    allow_methods=["GET", "PUT", "POST"],
    allow_headers=["Authorization", STUDY_HEADER],
)


class WebApp(StaticFiles):
    def __init__(self, node: Node) -> None:
        super().__init__(directory=Path(fedcausal.web.__file__).parent / "static", html=True)
        self._node = node

    async def get_response(self, path: str, scope: Scope) -> Response:
        response = await super().get_response(path, scope)
        sources = " ".join(["'self'", *self._list_replica_urls(scope)])
        response.headers.update(
            {
                "Content-Security-Policy": (
                    f"default-src 'self'; frame-ancestors 'none'; connect-src {sources}"
                ),
                "X-Content-Type-Options": "nosniff",
                "Referrer-Policy": "no-referrer",
                "Cache-Control": "no-cache",
            }
        )
        return response

    def _list_replica_urls(self, scope: Scope) -> Iterable[str]:
        """A browser that uses the institution's certificate does not trust the API ports."""
        node = self._node
        if node.web_listener and scope["server"][1] == node.web_listener.port:
            return node.web_urls.values()
        return node.store.state.replica_urls.values()


@router.serve(endpoints.PARSE_KNOWLEDGE, Consistency.LOCAL)
async def parse_knowledge(context: Context, file: endpoints.KnowledgeFile) -> Knowledge:
    if file.format == "tetrad":
        return await asyncio.to_thread(parse_tetrad_knowledge, file.text)
    try:
        return msgspec.json.decode(file.text, type=Knowledge)
    except msgspec.DecodeError as error:
        raise InputError(f"invalid knowledge file: {error}") from error
