"""The commands that create, run and inspect a cluster."""

from pathlib import Path
from typing import Annotated

import typer

from fedcausal.cli import operator_identities, operator_replicas, operator_storage
from fedcausal.cli.analyst_options import JsonOption
from fedcausal.cli.analyst_output import print_json, print_line, print_table
from fedcausal.cli.operator_options import (
    AdminCredential,
    MonitorCredential,
    ReplicaAddresses,
    connect_as_admin,
)

cluster_app = typer.Typer(
    help="Create and administer a cluster of coordinator replicas.", no_args_is_help=True
)
coordinator_app = typer.Typer(help="Run a coordinator replica.", no_args_is_help=True)


@coordinator_app.command("serve")
def serve_command(
    replica_directory: Annotated[Path, typer.Argument(help="One of the directories in CLUSTER/replicas.")],
    threads: Annotated[
        int | None, typer.Option(min=1, help="The threads of a search.", show_default="all cores")
    ] = None,
    bind_host: Annotated[
        str | None, typer.Option(help="The address to listen on.", show_default="the replica's own host")
    ] = None,
    web_url: Annotated[
        str | None,
        typer.Option(help="Also serve browsers at this https://HOST:PORT, with --web-certificate."),
    ] = None,
    web_certificate: Annotated[
        Path | None, typer.Option(help="The institution's certificate for --web-url, and its chain, in PEM.")
    ] = None,
    web_key: Annotated[Path | None, typer.Option(help="The key of --web-certificate, in PEM.")] = None,
) -> None:
    """Run one replica until SIGTERM or Ctrl-C. Logs are JSON lines on standard error."""
    import asyncio
    import gc
    import os

    # The replica does no linear algebra, and BLAS threads would slow its start. Workers set their own count.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"

    from fedcausal.coordinator.event_loop import ReplicaEventLoop
    from fedcausal.coordinator.listener import raise_descriptor_limit
    from fedcausal.coordinator.server import serve_replica
    from fedcausal.coordinator.web_listener import WebListener
    from fedcausal.protocol.errors import InputError
    from fedcausal.runtime.cores import count_usable_cores
    from fedcausal.runtime.json_logging import configure_json_logging
    from fedcausal.runtime.stack_dumps import enable_stack_dumps

    web_listener = None
    if web_url and web_certificate and web_key:
        web_listener = WebListener(web_url, web_certificate, web_key)
    elif web_url or web_certificate or web_key:
        raise InputError("--web-url, --web-certificate and --web-key must be given together")
    # Later collections skip the imported modules, which would stall the event loop for 40 ms each time.
    gc.freeze()
    configure_json_logging()
    enable_stack_dumps()
    raise_descriptor_limit()
    with asyncio.Runner(loop_factory=ReplicaEventLoop) as runner:
        runner.run(serve_replica(replica_directory, threads or count_usable_cores(), bind_host, web_listener))


@cluster_app.command("init")
def init_command(
    directory: Annotated[Path, typer.Argument(help="The cluster directory to create.")],
    dictionary_path: Annotated[Path, typer.Option("--dictionary", help="A variables.csv or study file.")],
    replicas: ReplicaAddresses,
    sites: Annotated[list[str] | None, typer.Option("--site", help="A site to invite; repeatable.")] = None,
    analysts: Annotated[
        list[str] | None,
        typer.Option("--analyst", help="An analyst to invite; repeatable.", show_default="analyst"),
    ] = None,
) -> None:
    """Create a cluster: its certificate authority, a directory for each replica, and credentials."""
    from fedcausal.coordinator.operations import parse_replica_address
    from fedcausal.coordinator.setup import init_cluster
    from fedcausal.ingest.omop.study_dictionary import load_dictionary

    addresses = [parse_replica_address(text) for text in replicas]
    layout = init_cluster(
        directory, load_dictionary(dictionary_path), addresses, sites or [], analysts or ["analyst"]
    )
    rows = [(path, layout.replica_urls[name]) for name, path in layout.replica_directories.items()]
    print_table(["Replica directory", "URL"], rows)
    print_line("Move each directory to its host and run `fedcausal coordinator serve DIRECTORY` there.")
    print_line(
        f"Give each file in {directory}/credentials to its owner. Keep {directory}/authority.json secret."
    )


@cluster_app.command("status")
def status_command(credential: MonitorCredential, as_json: JsonOption = False) -> None:
    """Show the replicas and the sites. The exit code is 1 if the cluster is degraded."""
    from fedcausal.coordinator.cluster_report import inspect_cluster

    connection = connect_as_admin(credential)
    report = inspect_cluster(connection.credential, connection.witness)
    status = report.status
    if as_json:
        print_json({"cluster": status, "sites": report.list_sites(), "worker_faults": report.worker_faults})
    else:
        print_line(
            f"Cluster {status.cluster_id} is "
            + (f"degraded: {status.detail}" if status.is_degraded else "healthy")
        )
        for fault in report.worker_faults:
            print_line(fault)
        states = {
            member.replica_id: "reachable" if member.is_reachable else "unreachable"
            for member in status.members
        }
        states[status.replica_id] = status.role
        for replica_id in states.keys() & status.slow_replicas:
            states[replica_id] += ", slow"
        print_table(
            ["Replica", "URL", "State"], [(m.replica_id, m.url, states[m.replica_id]) for m in status.members]
        )
        if status.compute_slots:
            print_table(["Compute machine", "Slots"], sorted(status.compute_slots.items()))
        sites = report.list_sites()
        rows = [
            (
                site.name,
                site.state,
                site.noisy_record_count or "",
                f"{site.spent_rho:.4g}",
                site.lifetime_rho or "",
            )
            for site in sites
        ]
        if rows:
            print_table(["Site", "State", "Records (noisy)", "Spent rho", "Lifetime rho"], rows)
        for site in sites:
            if site.detail:
                print_line(f"At {site.name}, {site.detail}.")
    raise typer.Exit(int(status.is_degraded))


@cluster_app.command("set-dictionary")
def set_dictionary_command(
    dictionary_path: Annotated[Path, typer.Argument(help="The new variables.csv or study file.")],
    credential: AdminCredential,
) -> None:
    """Propose a new dictionary. Searches keep the previous one until a quorum of sites can serve this one.

    A new variable needs a free `site approve` at every site.
    A changed or removed variable needs a new export at each site that releases it.
    A change of only derived_from, tier, cut_points, unit or description needs neither.
    """
    from fedcausal.api import endpoints as api
    from fedcausal.ingest.omop.study_dictionary import load_dictionary

    dictionary = load_dictionary(dictionary_path)
    api.SET_DICTIONARY.call(connect_as_admin(credential), dictionary)
    print_line(f"The dictionary has {len(dictionary.variables)} variables.")
    print_line("`fedcausal site status` tells each steward whether it needs an approval or a new export.")


for module in (operator_identities, operator_replicas, operator_storage):
    cluster_app.registered_commands += module.commands.registered_commands
