"""Which tasks may leave a replica, and what a pool's credential is good for."""

import asyncio
from contextlib import AsyncExitStack, suppress

import pytest
from msgspec.structs import replace

from fedcausal.coordinator.setup import Authority
from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.remote.credential import create_pool_credential, read_pool_credential
from fedcausal.coordinator.workers.remote.pool import ComputePool, may_run_remotely
from fedcausal.coordinator.workers.remote.session import PoolStatus
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import SearchSettings
from fedcausal.transport import credentials

VIEW = messages.RosterView("digest", ())
SEARCH = messages.RunSearch(VIEW, (), SearchSettings(kind="exploratory"))


def test_withheld_answers_and_official_searches_stay_on_the_replica():
    withheld = replace(VIEW, withheld_sites=("north",))
    graph = messages.GraphReference("search", 0.0, False, "digest", "version", VIEW)
    assert may_run_remotely(SEARCH) and may_run_remotely(messages.ExplainGraph(graph))
    for task in (
        replace(SEARCH, roster=withheld),
        replace(SEARCH, settings=SearchSettings()),
        replace(SEARCH, is_following=True),
        messages.ExplainGraph(replace(graph, roster=withheld)),
        messages.PresentGraph(replace(graph, roster=withheld), "stability"),
    ):
        assert not may_run_remotely(task)


def test_queued_search_takes_a_local_slot_once_the_machines_are_gone():
    async def reserve_slots():
        pool, local_slots = ComputePool(1, 0), asyncio.Semaphore(1)
        pool._set_status(PoolStatus({"first": 2}))
        async with AsyncExitStack() as stack:
            for _ in range(2):
                await stack.enter_async_context(pool.reserve_slot(SEARCH, local_slots))
            queued = asyncio.create_task(stack.enter_async_context(pool.reserve_slot(SEARCH, local_slots)))
            with suppress(TimeoutError):
                await asyncio.wait_for(asyncio.shield(queued), 0.05)
            assert not queued.done() and not local_slots.locked()
            pool._set_status(PoolStatus())
            await queued
            assert local_slots.locked()

    asyncio.run(reserve_slots())


def test_pool_credential_is_no_replica_certificate_and_ends_at_a_restore(tmp_path):
    authority = Authority("cluster", credentials.create_authority("cluster"))
    authority_pem = authority.key_pair.certificate_pem
    create_pool_credential(authority, tmp_path, "127.0.0.1", 7446, 7445)
    credential = read_pool_credential(tmp_path)
    credential.check_endorsement(authority_pem, generation=0)
    with pytest.raises(InputError, match="precedes a restore"):
        credential.check_endorsement(authority_pem, generation=1)
    with pytest.raises(ValueError, match="did not issue"):
        credentials.verify_replica_certificate(authority_pem, (tmp_path / "certificate.pem").read_text())
    (tmp_path / "key.pem").write_text("damaged")
    with pytest.raises(InputError, match="compute init"):
        read_pool_credential(tmp_path)
