"""A replica's pool for searches and exports, which uses compute machines while any are connected."""

import asyncio
import logging
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.forking_pool import ForkingPool
from fedcausal.coordinator.workers.messages import WorkerCrashedError, WorkerStarvedError
from fedcausal.coordinator.workers.remote.credential import PoolCredential, read_pool_credential
from fedcausal.coordinator.workers.remote.session import PoolStatus, require_dask
from fedcausal.coordinator.workers.streams import BUFFER_BYTES, CallHandler, FrameStream, drive_task
from fedcausal.protocol.errors import InputError

logger = logging.getLogger(__name__)

_RESTART_DELAY = 1.0
_CAPACITY_CHECK_INTERVAL = 0.25
# Seconds without a status line. It includes the gateway's imports.
_GATEWAY_TIMEOUT = 30.0


def may_run_remotely(task: messages.Task) -> bool:
    """Answers that a steward withholds are never sent to a compute machine.

    An official search stays too: the worker that derived its plan has the answers loaded.
    """
    match task:
        case messages.RunSearch():
            is_exploratory = task.settings.kind != "official" and not task.is_following
            return is_exploratory and not task.roster.withheld_sites
        case messages.ExplainGraph(graph) | messages.PresentGraph(graph, "stability"):
            return not graph.roster.withheld_sites
    return False


class ComputePool(ForkingPool):
    """Callers cannot tell where a task runs. A lost machine raises what a killed local worker raises."""

    def __init__(self, thread_count: int, niceness: int) -> None:
        super().__init__(thread_count, niceness)
        self._status, self._socket_path = PoolStatus(), ""
        self._reservation_count = 0
        self._reservation_queue, self._slot_release = asyncio.Lock(), asyncio.Event()

    @property
    def remote_slot_counts(self) -> dict[str, int]:
        """Of each usable compute machine, by its name."""
        return self._status.slot_counts

    def describe_faults(self) -> list[str]:
        return [*super().describe_faults(), *self._status.faults]

    @asynccontextmanager
    async def reserve_slot(
        self, task: messages.Task, local_slot: AbstractAsyncContextManager[object]
    ) -> AsyncIterator[None]:
        """Wait for a slot of a compute machine, or for `local_slot` if the task will run here."""
        if not (may_run_remotely(task) and await self._reserve_remote_slot()):
            async with local_slot:
                yield
            return
        try:
            yield
        finally:
            self._reservation_count -= 1
            self._slot_release.set()

    async def _reserve_remote_slot(self) -> bool:
        """Callers succeed in order of arrival. Return False once no machine is usable."""
        async with self._reservation_queue:
            while self.remote_slot_counts:
                if self._reservation_count < sum(self.remote_slot_counts.values()):
                    self._reservation_count += 1
                    return True
                self._slot_release.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(_CAPACITY_CHECK_INTERVAL):
                        await self._slot_release.wait()
        return False

    async def run_task(self, task: messages.Task, handle_call: CallHandler) -> bytes:
        if not (self.remote_slot_counts and may_run_remotely(task)):
            return await super().run_task(task, handle_call)
        try:
            return await self._run_remotely(task, handle_call)
        except WorkerCrashedError as error:
            self._record_fault(task, error)
            raise

    async def _run_remotely(self, task: messages.Task, handle_call: CallHandler) -> bytes:
        try:
            stream = FrameStream(*await asyncio.open_unix_connection(self._socket_path, limit=BUFFER_BYTES))
            try:
                outcome = await drive_task(task, handle_call, stream.exchange_frames)
            finally:
                stream.close()
        except (EOFError, OSError) as error:
            raise WorkerStarvedError("the connection to the compute pool ended during a task") from error
        return outcome.get_result()

    async def keep_gateway(
        self, pool_directory: Path, authority_pem: str, generation: int, bind_host: str, advertised_host: str
    ) -> None:
        """Run a gateway while `pool_directory` exists, and replace it when the directory changes."""
        while True:
            try:
                if pool_directory.exists():
                    credential = read_pool_credential(pool_directory)
                    credential.check_endorsement(authority_pem, generation)
                    require_dask()
                    await self._run_gateway(credential, bind_host, advertised_host)
                else:
                    self._set_status(PoolStatus())
            except (InputError, OSError) as error:
                self._set_status(PoolStatus(faults=(f"the compute pool is unused: {error}",)))
            await asyncio.sleep(_RESTART_DELAY)

    async def _run_gateway(self, credential: PoolCredential, *hosts: str) -> None:
        with tempfile.TemporaryDirectory(prefix="fedcausal-gateway-") as socket_directory:
            self._socket_path = f"{socket_directory}/socket"
            module, pipe = "fedcausal.coordinator.workers.remote.gateway", subprocess.PIPE
            command = [sys.executable, "-P", "-m", module, str(credential.directory), self._socket_path]
            options: dict[str, Any] = {"stdin": pipe, "stdout": pipe, "limit": BUFFER_BYTES}
            process = await asyncio.create_subprocess_exec(*command, *hosts, **options)
            assert process.stdout is not None
            try:
                while credential.is_current():
                    async with asyncio.timeout(_GATEWAY_TIMEOUT):
                        line = await process.stdout.readline()
                        if not line:
                            await process.wait()
                            break
                    self._set_status(msgspec.json.decode(line, type=PoolStatus))
            except TimeoutError:
                raise TimeoutError(f"its gateway sent no status for {_GATEWAY_TIMEOUT:g} s") from None
            finally:
                self._set_status(PoolStatus(faults=self._status.faults))
                with suppress(ProcessLookupError):
                    process.kill()
                await process.wait()

    def _set_status(self, status: PoolStatus) -> None:
        if status != self._status:
            logger.info("compute pool changed", extra=msgspec.structs.asdict(status))
        self._status = status
