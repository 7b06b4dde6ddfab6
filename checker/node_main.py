"""Runs one replica or site of a prepared run: the product's own entry point, with a recorder around it."""

import argparse
import contextlib
import os
import runpy
import signal
import sys
import threading
from pathlib import Path
from time import sleep
from time import time as get_true_time

import httpx

from checker import injection
from checker.calendar import install_calendar
from checker.history import Fault, Heartbeat, Recorder
from checker.link_relay import install_link_relays
from checker.plan import CLONE_SUFFIX, RunDirectory, RunPlan

HEARTBEAT_INTERVAL = 0.1


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m checker.node_main", description=__doc__)
    parser.add_argument("run_directory", type=Path, help="a directory that `checker prepare` wrote")
    parser.add_argument("name", help=f"a replica id, a site name, or SITE{CLONE_SUFFIX}")
    parser.add_argument("--history", type=Path, help="the directory for events; by default in the run's")
    parser.add_argument("--bind-host", help="the address on which a replica listens")
    parser.add_argument("--earlier-release", action="store_true", help="run the plan's earlier_python")
    arguments = parser.parse_args()
    directory = RunDirectory(arguments.run_directory)
    plan = directory.read_plan()
    if arguments.earlier_release and plan.earlier_python:
        command = [plan.earlier_python, "-P", "-m", "fedcausal.simulation.node_main", "checker.node_main"]
        os.execv(command[0], command + [text for text in sys.argv[1:] if text != "--earlier-release"])
    if plan.has_impairments:
        _install_impairments(directory, plan, arguments.name)
    else:
        install_calendar(directory.get_date_path(arguments.name))
    recorder = Recorder(arguments.history or directory.history_directory, arguments.name, is_relayed=True)
    if arguments.name in plan.all_replica_urls:
        _serve_replica(directory, arguments.name, recorder, arguments.bind_host)
    else:
        _serve_site(directory, plan, arguments.name, recorder)


def _install_impairments(directory: RunDirectory, plan: RunPlan, name: str) -> None:
    monitor = injection.ImpairmentMonitor(directory.impairments_path, name)
    injection.install_clock_offset(monitor)
    install_calendar(directory.get_date_path(name), lambda: monitor.get_impairment().clock_offset)
    install_link_relays(monitor, plan.replica_endpoints)
    if name in plan.all_replica_urls:
        injection.install_disk_delays(monitor, directory.get_replica_directory(name))
        injection.shorten_maintenance()
        if plan.has_short_retention:
            injection.shorten_retention()
    else:
        injection.install_disk_delays(monitor, directory.get_site_directory(name))
        if plan.seed % 3:
            injection.shorten_uploads()


def _serve_replica(directory: RunDirectory, name: str, recorder: Recorder, bind_host: str | None) -> None:
    def record_heartbeats() -> None:
        while True:
            recorder.record_event(Heartbeat(get_true_time(), name, recorder.process_id))
            sleep(HEARTBEAT_INTERVAL)

    path = directory.get_replica_directory(name)
    if not (path / "data").exists():
        recorder.record_event(Fault(get_true_time(), "started_without_disk", name))
    threading.Thread(target=record_heartbeats, daemon=True).start()
    options = ["--bind-host", bind_host] if bind_host else []
    _run_module("fedcausal.cli.main", "coordinator", "serve", path, "--threads", 1, *options)


def _serve_site(directory: RunDirectory, plan: RunPlan, name: str, recorder: Recorder) -> None:
    from fedcausal.api.site_messages import ANSWERS_PATH
    from fedcausal.simulation.local_study import derive_site_secret
    from fedcausal.site.lifecycle.enrolment import enrol_site

    site = name.removesuffix(CLONE_SUFFIX)
    if name != site:
        recorder.record_event(Fault(get_true_time(), "clone", site))
    handle_request = httpx.HTTPTransport.handle_request

    def send_request(transport: httpx.HTTPTransport, request: httpx.Request) -> httpx.Response:
        if request.url.path == ANSWERS_PATH:
            _crash_if_triggered(directory.get_crash_trigger_path(name))
        return handle_request(transport, request)

    def record_request(self: httpx.HTTPTransport, request: httpx.Request) -> httpx.Response:
        """The recorder gets the decoded body, and the site gets the bytes that the replica sent."""
        raw_chunks: list[bytes] = []

        def fetch_response(request: httpx.Request) -> httpx.Response:
            response = send_request(self, request)
            raw_chunks.extend(response.iter_raw())
            stream = httpx.ByteStream(b"".join(raw_chunks))
            return httpx.Response(response.status_code, headers=response.headers, stream=stream)

        response = recorder.record_exchange(site, request, fetch_response)
        stream = httpx.ByteStream(b"".join(raw_chunks))
        return httpx.Response(response.status_code, headers=response.headers, stream=stream)

    # Below the product's retry loop, so that every attempt is recorded.
    httpx.HTTPTransport.handle_request = record_request  # type: ignore[method-assign]
    path = directory.get_site_directory(name)
    # The checkpoint outlasts a wipe, after which a site without one would charge nothing.
    checkpoint_path = directory.get_checkpoint_path(site)
    enrol_site(path, directory.read_credential(site), derive_site_secret(plan.seed, site), checkpoint_path)
    if sys.executable != plan.earlier_python:
        from checker import site_setup

        site_setup.record_manifests(recorder, site)
        site_setup.approve_first_export(directory, name, site)
    options = ["--dictionary", directory.dictionary_path, "--lifetime-rho", plan.lifetime_rhos[site]]
    _run_module("fedcausal.site.launch", path, directory.get_export_path(site), *options)


def _crash_if_triggered(trigger_path: Path) -> None:
    """The answers are then in the history but not at the coordinator, which must ask for them again."""
    with contextlib.suppress(FileNotFoundError):
        if remaining_count := trigger_path.stat().st_size:
            # Unlike a write, this also works on a full disk.
            os.truncate(trigger_path, remaining_count - 1)
        else:
            trigger_path.rename(trigger_path.with_suffix(".crashed"))
            os.kill(os.getpid(), signal.SIGKILL)


def _run_module(module: str, *arguments: object) -> None:
    sys.argv = [module, *map(str, arguments)]
    runpy.run_module(module, run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
