"""Copies the audit blocks of the other replicas, also those that they have copied, outside consensus."""

import asyncio
import logging
from contextlib import suppress

import httpx
import msgspec

from fedcausal.api.audit import COPY_AUDIT_BLOCKS
from fedcausal.coordinator.duties import repeat_duty
from fedcausal.coordinator.node import Node
from fedcausal.protocol.errors import UnavailableError

logger = logging.getLogger(__name__)

COPY_INTERVAL = 0.5
_RESPONSE_TIMEOUT = 10.0
_HANDOVER_TIMEOUT = 5.0
# A peer of an earlier release responds with 404, or to a final request with 400.
_COPY_ERRORS = httpx.HTTPError, httpx.InvalidURL, OSError, msgspec.DecodeError


async def copy_peer_trails(node: Node) -> None:
    """Each peer has its own task, so that a paused one delays no other."""
    tasks: dict[str, asyncio.Task[None]] = {}
    try:
        while True:
            peer_ids = node.store.get_member_urls().keys() - {node.settings.replica_id}
            for peer_id in tasks.keys() - peer_ids:
                tasks.pop(peer_id).cancel()
            for peer_id in peer_ids - tasks.keys():
                tasks[peer_id] = asyncio.create_task(repeat_duty(_copy_trail, node, peer_id))
            await asyncio.sleep(COPY_INTERVAL)
    finally:
        for task in tasks.values():
            task.cancel()


async def copy_final_blocks(node: Node, peer_id: str) -> None:
    """Call it before the removal of `peer_id`, after which no replica trusts its blocks."""
    if peer_id in _list_reachable_peers(node):
        try:
            async with asyncio.timeout(_HANDOVER_TIMEOUT):
                await _copy_pages(node, peer_id, is_final="true")
        except (*_COPY_ERRORS, UnavailableError) as error:
            logger.warning("the audit handover failed", extra={"replica_id": peer_id, "error": repr(error)})


async def hand_over_trail(node: Node) -> None:
    """Call it before a stop, since the operator may replace the stopped replica."""
    handover = asyncio.create_task(node.audit_trail.hand_over_blocks())
    try:
        async with asyncio.timeout(_HANDOVER_TIMEOUT):
            while _list_reachable_peers(node):
                if (await asyncio.wait([handover], timeout=COPY_INTERVAL / 5))[0]:
                    return handover.result()
    except (TimeoutError, UnavailableError) as error:
        logger.warning("the audit handover failed", extra={"error": repr(error)})
    finally:
        handover.cancel()


def _list_reachable_peers(node: Node) -> set[str]:
    status = node.store.log.get_status()
    return node.store.get_member_urls().keys() - {status.replica_id, *status.unreachable_members}


async def _copy_trail(node: Node, peer_id: str) -> None:
    """Return at the first failure."""
    with suppress(*_COPY_ERRORS):
        while peer_id in node.store.state.replica_urls:
            await _copy_pages(node, peer_id)
            await asyncio.sleep(COPY_INTERVAL)


async def _copy_pages(node: Node, peer_id: str, **parameters: str) -> None:
    has_more = True
    while has_more and (url := node.store.state.replica_urls.get(peer_id)):
        response = await node.peer_client.get(
            url + COPY_AUDIT_BLOCKS.path,
            params={"cursor": await node.audit_trail.get_cursor(peer_id), **parameters},
            headers=node.replica_proofs.build_headers(peer_id) | {"Accept-Encoding": "identity"},
            timeout=_RESPONSE_TIMEOUT,
        )
        page = COPY_AUDIT_BLOCKS.decode_response(response.raise_for_status())
        if page.blocks:
            await node.audit_trail.add_page(peer_id, page)
        has_more = page.has_more
