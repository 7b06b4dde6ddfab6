"""Times and scores the analyst's commands, and injects the faults."""

import hashlib
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from benchmarks.clinical.scorer import format_errors, format_table, score_graph_file
from benchmarks.clinical.truth import list_tiers, read_truth
from benchmarks.full_size.layout import read_layout
from benchmarks.full_size.machine import CLI_MODULE, signal_process
from benchmarks.full_size.timeline import Span, record_span, write_span
from benchmarks.site_failures import (
    LEADER_FAULT_DELAY,
    MAX_VICTIM_SHARE,
    SEARCH_ID,
    connect,
    follow_search,
    is_leader_due,
    is_site_due,
)
from fedcausal import Client
from fedcausal.api import endpoints as api
from fedcausal.protocol.dictionary import Tier
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.graph_document import encode_graph
from fedcausal.protocol.settings import Knowledge, SearchSettings
from fedcausal.transport.connection import read_credential, write_credential


def find_followers(study):
    """Return the leader's id, and the admin's credential with only the followers' URLs."""
    credential = read_credential(study / "cluster/credentials/admin.json")
    with connect(credential) as connection:
        while not (leader_id := api.GET_CLUSTER.call(connection).leader_id):
            time.sleep(0.2)
    replica_ids = sorted(path.name for path in (study / "cluster/replicas").iterdir())
    urls = tuple(url for name, url in zip(replica_ids, credential.urls, strict=True) if name != leader_id)
    return leader_id, replace(credential, urls=urls)


def choose_victims(layout):
    """Return the largest three sites that the quorum can spare, for the three rounds."""
    counts = layout.row_counts
    names = [name for name, count in counts.items() if count <= MAX_VICTIM_SHARE * layout.row_count]
    return sorted(names, key=counts.get)[-3:]


def inject_fault(study, trial_directory, name, leader_round):
    """Do nothing unless `name` is a victim or the leader. SIGSTOP closes no connection, like a power loss."""
    (leader_id, credential), victims = find_followers(study), choose_victims(read_layout(study))
    with connect(credential) as connection:
        for status, round_index in follow_search(connection) if name in (leader_id, *victims) else ():
            if name == leader_id and is_leader_due(status, round_index, leader_round):
                time.sleep(LEADER_FAULT_DELAY)
            elif name == leader_id or not is_site_due(status, round_index, name, victims.index(name)):
                continue
            signal_process(trial_directory, name, signal.SIGKILL if name == victims[0] else signal.SIGSTOP)
            print(f"fault of {name} at {time.time() - status.submitted_at:.1f} s", flush=True)
            return


def record_search(connection, trial_directory):
    """Submit the search, and record its phases and each site's part of the rounds."""
    api.SUBMIT_SEARCH.call(connection, SearchSettings(), search_id=SEARCH_ID)
    phase, started_at, pending_names = "round_0", time.time(), set()
    for status, round_index in follow_search(connection):
        now, progress = time.time(), status.progress
        is_asking = progress.phase in ("site_summaries", "site_answers")
        is_planning = progress.phase == "planning" and round_index < 2
        new_phase = (
            f"round_{round_index}" if is_asking else f"plan_{round_index}" if is_planning else "search"
        )
        new_phase = phase if round_index == 0 and new_phase == "search" else new_phase
        still_pending = set(progress.pending_sites) if is_asking and new_phase == phase else set()
        for name in pending_names - still_pending:
            write_span(trial_directory, Span(phase, name, started_at, now))
        pending_names = set(progress.pending_sites) if is_asking else set()
        if new_phase != phase:
            write_span(trial_directory, Span(phase, "", started_at, now))
            phase, started_at = new_phase, now
    write_span(trial_directory, Span(phase, "", started_at, time.time()))
    write_span(trial_directory, Span("published", "", status.submitted_at, status.finished_at))
    phase_seconds = {name: round(value, 1) for name, value in progress.phase_seconds.items()}
    print(f"{status.state}: {status.finished_at - status.submitted_at:.1f} s", phase_seconds)
    print("excluded sites:", {site.name: site.detail for site in status.excluded_sites}, flush=True)


def print_score(study, graph_path):
    score = score_graph_file(read_truth(study), graph_path)
    print(format_table({graph_path.name: [score]}).splitlines()[-1], flush=True)
    graph_path.with_suffix(".errors.txt").write_text(format_errors(score))


def measure_search(study, trial_directory, has_tiers):
    output_directory = trial_directory / "results"
    credential, tiers = find_followers(study)[1], list_tiers(read_truth(study).nodes)
    output_directory.mkdir(parents=True, exist_ok=True)
    write_credential(credential_path := output_directory / "credential.json", credential)
    with connect(credential) as connection, Client(credential_path) as client:
        if has_tiers:
            items = sorted((name, number) for number, names in enumerate(tiers) for name in names)
            dictionary = read_dictionary(study / "variables.csv")
            api.SET_DICTIONARY.call(connection, replace(dictionary, tiers=tuple(Tier(*i) for i in items)))
        while not all(site.state == "online" and site.cohorts for site in client.list_sites()):
            time.sleep(0.2)
        record_search(connection, trial_directory)
        with record_span(trial_directory, "report"):
            started_at = time.monotonic()
            client.download_results(
                SEARCH_ID,
                output_directory,
                on_progress=lambda text: print(f"{time.monotonic() - started_at:6.1f}", text, flush=True),
            )
        with record_span(trial_directory, "other_settings"):
            knowledge = Knowledge(tuple(map(tuple, tiers)))
            other = client.run_search(kind="stored_only", knowledge=knowledge)
        (output_directory / "knowledge.json").write_bytes(encode_graph(other.document))
        print("spent rho:", sorted({round(site.spent_rho, 4) for site in client.list_sites()}))
    for name in ("graph.json", "knowledge.json"):
        print_score(study, output_directory / name)
    with record_span(trial_directory, "verify"):
        command = [sys.executable, "-m", "fedcausal.cli.main", "verify", output_directory]
        print("exit code of verify:", subprocess.run(command, stdout=sys.stderr).returncode)


def measure_downloads(study, trial_directory, search_id, download_count):
    """Run `graph download` in `download_count` processes at once."""

    def download_results(index):
        directory, started_at = trial_directory / f"download-{index}", time.monotonic()
        arguments = "graph", "download", search_id, "-o", directory
        credential = "-c", study / "cluster/credentials/admin.json"
        command = [sys.executable, "-m", CLI_MODULE, *arguments, *credential]
        result = subprocess.run(command, capture_output=True, text=True)
        seconds = time.monotonic() - started_at
        if result.returncode:
            return f"{seconds:.0f} s, exit code {result.returncode}: {result.stderr[-300:]}"
        content = (directory / "evidence.zip").read_bytes()
        shutil.rmtree(directory)
        return f"{seconds:.0f} s, {len(content)} bytes, SHA-256 {hashlib.sha256(content).hexdigest()[:12]}"

    with ThreadPoolExecutor(download_count) as threads:
        print(*threads.map(download_results, range(download_count)), sep="\n")
