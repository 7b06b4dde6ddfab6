"""Times what follows a publication: the download, each analyst command and call, another search, `verify`.

python benchmarks/analyst_commands.py STUDY [--cores 8] [--megabits 100] [--skip commands verify]

STUDY is searched on a local cluster first. With `--cores`, each replica has that many threads, and all
processes get that many cores at the publication. With `--megabits`, the download passes a link of that rate.
A command's time includes the start of its process. Needs Linux.
"""

import argparse
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from msgspec.structs import replace

from fedcausal.client import Client
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_search import SEARCH_ID, LocalSearch
from fedcausal.simulation.local_study import open_study

EXECUTABLE = Path(sys.executable).with_name("fedcausal")


def start_slow_link(url, megabits):
    """Return the URL of a TCP proxy for `url`, whose connections share one rate."""
    host, port = url.removeprefix("https://").split(":")
    listener, lock, free_at = socket.create_server((host, 0)), threading.Lock(), [0.0]

    def copy_stream(source, target):
        with contextlib.suppress(OSError), target:
            while chunk := source.recv(1 << 16):
                with lock:
                    free_at[0] = max(free_at[0], time.monotonic() - 0.01) + 8e-6 * len(chunk) / megabits
                time.sleep(max(free_at[0] - time.monotonic(), 0))
                target.sendall(chunk)

    def accept_connections():
        while True:
            ends = listener.accept()[0], socket.create_connection((host, int(port)))
            for pair in (ends, ends[::-1]):
                threading.Thread(target=copy_stream, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"https://{host}:{listener.getsockname()[1]}"


def restrict_process_tree(process_id, cores):
    for task in Path(f"/proc/{process_id}/task").glob("*"):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(task.name), cores)
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == process_id:
                restrict_process_tree(int(path.parent.name), cores)


def measure_seconds(call):
    start = time.perf_counter()
    call()
    return time.perf_counter() - start


def time_command(*arguments):
    start = time.perf_counter()
    result = subprocess.run([EXECUTABLE, *arguments], capture_output=True, text=True, check=False)
    output = (result.stdout + result.stderr)[-1400:]
    failure = f" (exit code {result.returncode}: {output})" if result.returncode else ""
    return f"{time.perf_counter() - start:.2f}{failure}"


def time_reads(client, graph, directory):
    edge = next(edge for edge in graph.edges if edge.status == "adjacent")
    pair, separated = (edge.source, edge.target), (graph.separated[0].x, graph.separated[0].y)
    commands = {
        "graph show": ("graph", "show"),
        "graph export": ("graph", "export"),
        "describe": ("describe",),
        "explain edge": ("explain", *pair, "--graph"),
        "explain separated": ("explain", *separated, "--graph"),
        "dossier": ("dossier", *pair, "--output", directory / "dossier.html", "--graph"),
        "effect": ("effect", *pair, "--graph"),
        "adjust": ("adjust", *pair, "--graph"),
        "test": ("test", *pair, "--graph"),
    }
    print("command: cluster, cluster again, bundle")
    for name, arguments in commands.items():
        sources = SEARCH_ID, SEARCH_ID, directory / "results"
        print(f"  {name}:", ", ".join(time_command(*arguments, source) for source in sources), flush=True)
    for arguments in (("search", "status"), ("fits",), ("graph", "diff", SEARCH_ID, SEARCH_ID)):
        print(f"  {' '.join(arguments[:2])}: {time_command(*arguments)}")
    calls = {
        "get_graph": client.get_graph,
        "get_roster": client.get_roster,
        "describe_variables": client.describe_variables,
        "explain_pair": lambda: client.explain_pair(*pair),
        "estimate_effects": lambda: client.estimate_effects(*pair),
        "find_adjustment": lambda: client.find_adjustment(*pair),
        "list_tests": lambda: client.list_tests(graph.roster_version),
        "download_results": lambda: client.download_results(SEARCH_ID, directory / "again"),
    }
    print("calls:", ", ".join(f"{name} {measure_seconds(call):.3f}" for name, call in calls.items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study", type=Path)
    parser.add_argument("--cores", type=int)
    parser.add_argument("--megabits", type=float)
    parser.add_argument("--skip", nargs="+", choices=("commands", "verify"), default=())
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory_name,
        create_local_cluster(open_study(options.study), 1, None, thread_count=options.cores) as cluster,
        cluster,
        LocalSearch(cluster) as search,
    ):
        results, credential = Path(directory_name, "results"), cluster.read_credential()
        os.environ["FEDCAUSAL_CREDENTIAL"] = str(cluster.get_credential_path())
        if options.megabits:
            credential = replace(credential, urls=(start_slow_link(credential.urls[0], options.megabits),))
        search.submit(SearchSettings())
        search.wait_for_graph(lambda status: None)
        start = time.perf_counter()
        if options.cores:
            restrict_process_tree(os.getpid(), sorted(os.sched_getaffinity(0))[: options.cores])
        with Client(credential) as client:
            graph = client.download_results(
                SEARCH_ID,
                results,
                on_progress=lambda text: print(f"{time.perf_counter() - start:.2f} {text}"),
            ).document
        print(f"results: {time.perf_counter() - start:.2f} s, {len(graph.edges)} edges", flush=True)
        if "commands" not in options.skip:
            with Client(cluster.read_credential()) as client:
                time_reads(client, graph, Path(directory_name))
        with Client(cluster.read_credential()) as client:
            start = time.perf_counter()
            client.submit_search(SearchSettings(thresholds=Thresholds(min_effect=0.01)), "other")
            client.wait_for_search("other")
            print(f"search with other settings: {time.perf_counter() - start:.2f} s", flush=True)
        if "verify" not in options.skip:
            print(f"verify: {time_command('verify', results)}")


if __name__ == "__main__":
    main()
