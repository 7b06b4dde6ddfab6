"""Copies the audit blocks of the other replicas, also those that they have copied, outside consensus."""

import asyncio
from contextlib import suppress

import httpx
import msgspec

from fedcausal.api.audit import COPY_AUDIT_BLOCKS
from fedcausal.coordinator.duties import repeat_duty
from fedcausal.coordinator.node import Node

COPY_INTERVAL = 0.5
_RESPONSE_TIMEOUT = 10.0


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


async def _copy_trail(node: Node, peer_id: str) -> None:
    """Return at the first failure. A peer of an earlier release responds with 404."""
    with suppress(httpx.HTTPError, httpx.InvalidURL, OSError, msgspec.DecodeError):
        while url := node.store.state.replica_urls.get(peer_id):
            response = await node.peer_client.get(
                url + COPY_AUDIT_BLOCKS.path,
                params={"cursor": await node.audit_trail.get_cursor(peer_id)},
                headers=node.replica_proofs.build_headers(peer_id) | {"Accept-Encoding": "identity"},
                timeout=_RESPONSE_TIMEOUT,
            )
            page = COPY_AUDIT_BLOCKS.decode_response(response.raise_for_status())
            if page.blocks:
                await node.audit_trail.add_page(peer_id, page)
            if not page.has_more:
                await asyncio.sleep(COPY_INTERVAL)
