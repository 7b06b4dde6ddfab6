"""The commands that create and run a compute pool."""

from collections.abc import Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli.analyst_output import print_line
from fedcausal.cli.operator_options import ClusterDirectory

if TYPE_CHECKING:
    from fedcausal.coordinator.workers.remote.credential import PoolCredential

compute_app = typer.Typer(
    help="Run exploratory searches and explanations on further machines.", no_args_is_help=True
)

PoolDirectory = Annotated[Path, typer.Argument(help="The directory that `compute init` wrote.")]


@compute_app.command("init")
def init_pool_command(
    cluster_directory: ClusterDirectory,
    output_directory: Annotated[Path, typer.Option("--output", "-o", help="The directory to create.")],
    scheduler_host: Annotated[str, typer.Option(help="The host that runs `compute scheduler`.")],
    scheduler_port: Annotated[int, typer.Option(min=1, max=65535, help="The scheduler's port.")] = 7446,
    replica_port: Annotated[
        int, typer.Option(min=0, max=65535, help="The replicas' port for workers. 0 selects a free one.")
    ] = 7445,
) -> None:
    """Create the credential of a compute pool, endorsed by the cluster's authority."""
    from fedcausal.coordinator.setup import read_authority
    from fedcausal.coordinator.workers.remote.credential import POOL_DIRECTORY_NAME, create_pool_credential

    authority = read_authority(cluster_directory)
    create_pool_credential(authority, output_directory, scheduler_host, scheduler_port, replica_port)
    print_line(
        f"Wrote {output_directory}. It is a secret: copy it to the scheduler, to each compute machine, "
        f"and into each replica's directory under the name `{POOL_DIRECTORY_NAME}`."
    )


@compute_app.command("scheduler")
def run_scheduler_command(
    pool_directory: PoolDirectory,
    bind_host: Annotated[
        str | None, typer.Option(help="The address to listen on.", show_default="the scheduler's host")
    ] = None,
) -> None:
    """Run the pool's Dask scheduler until SIGTERM or Ctrl-C. It stores nothing."""
    credential = _prepare_process(pool_directory)

    from fedcausal.coordinator.workers.remote.machine import serve_scheduler

    _run_until_signal(serve_scheduler(credential, bind_host))


@compute_app.command("worker")
def run_worker_command(
    pool_directory: PoolDirectory,
    slots: Annotated[int, typer.Option(min=1, help="The tasks that run at once.")] = 1,
    threads: Annotated[
        int | None, typer.Option(min=1, help="The threads of a task.", show_default="the cores of a slot")
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="The name in `cluster status`.", show_default="HOST-PID")
    ] = None,
    cache_directory: Annotated[
        Path | None,
        typer.Option(exists=True, file_okay=False, help="Where segments are cached.", show_default="TMPDIR"),
    ] = None,
) -> None:
    """Offer this machine to the pool until SIGTERM or Ctrl-C. Logs are JSON lines on standard error."""
    credential = _prepare_process(pool_directory)

    import tempfile

    from fedcausal.coordinator.workers.remote.machine import Agent, choose_machine_name
    from fedcausal.runtime.cores import count_usable_cores

    with tempfile.TemporaryDirectory(prefix="fedcausal-segments-", dir=cache_directory) as directory:
        thread_count = threads or max(1, count_usable_cores() // slots)
        agent = Agent(credential, Path(directory), slots, thread_count)
        _run_until_signal(agent.serve_pool(name or choose_machine_name()))


def _prepare_process(pool_directory: Path) -> "PoolCredential":
    from fedcausal.coordinator.workers.remote.credential import read_pool_credential
    from fedcausal.coordinator.workers.remote.session import configure_dask
    from fedcausal.runtime.stack_dumps import enable_stack_dumps

    credential = read_pool_credential(pool_directory)
    configure_dask()
    enable_stack_dumps()
    return credential


def _run_until_signal(coroutine: Coroutine[None, None, None]) -> None:
    import asyncio
    import signal
    from contextlib import suppress

    async def run_coroutine() -> None:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    asyncio.run(run_coroutine())
