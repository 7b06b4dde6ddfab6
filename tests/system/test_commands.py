"""The demo, installation, and the end of a run's processes."""

import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.system_studies import COMMAND, create_study, read_graph, run_fedcausal

REPOSITORY = Path(__file__).parents[2]


def list_processes():
    lines = subprocess.check_output(["ps", "-A", "-o", "pid=,ppid=,stat="], text=True).splitlines()
    return {int(pid): int(parent) for pid, parent, state in map(str.split, lines) if state[0] != "Z"}


def list_descendants(pid, processes):
    children = [child for child, parent in processes.items() if parent == pid]
    return children + [other for child in children for other in list_descendants(child, processes)]


def test_demo_recovers_the_true_adjacencies(tmp_path):
    result = run_fedcausal("demo", "--output", tmp_path)
    assert float(re.search(r"adjacency F1 ([0-9.]+)", result.stdout)[1]) >= 0.95
    has_unresolved_pairs = '"unresolved"' in (tmp_path / "graph.json").read_text()
    assert ("counts unresolved pairs as edges" in result.stdout) == has_unresolved_pairs
    assert "cytoscape" in (tmp_path / "report.html").read_text()
    run_fedcausal("verify", tmp_path / "evidence.zip")


def test_run_does_not_send_loopback_requests_to_the_outbound_proxy(tmp_path, monkeypatch):
    with socket.socket() as closed_proxy:
        closed_proxy.bind(("127.0.0.1", 0))
        monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{closed_proxy.getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "intranet.example")
        run_fedcausal("run", create_study(tmp_path / "study"), "--output", tmp_path / "output")
    assert read_graph(tmp_path / "output").edges


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_no_process_outlives_an_interrupted_run(tmp_path, signal_number):
    study = create_study(tmp_path / "study", variable_count=30, row_count=1_500_000)
    (tmp_path / "temporary").mkdir()
    with subprocess.Popen(
        [*COMMAND, "run", study, "--output", tmp_path / "output"],
        stderr=subprocess.PIPE,
        text=True,
        env=os.environ | {"TMPDIR": str(tmp_path / "temporary")},
        # A background job's shell may have set SIGINT and SIGHUP to be ignored.
        preexec_fn=lambda: [
            signal.signal(number, signal.SIG_DFL) for number in (signal.SIGINT, signal.SIGHUP)
        ],
    ) as process:
        assert any(re.match(r" *[0-9.]+ s ", line) for line in process.stderr)
        descendants = set(list_descendants(process.pid, list_processes()))
        process.send_signal(signal_number)
        assert "Traceback" not in process.stderr.read()
    assert process.returncode != 0
    assert len(descendants) >= 6
    deadline = time.monotonic() + 60
    while descendants & list_processes().keys():
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert not (tmp_path / "output" / "graph.json").exists()
    if signal_number != signal.SIGKILL:
        assert not list((tmp_path / "temporary").iterdir())


@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_installed_package_runs_outside_the_checkout(tmp_path, origin):
    def run_command(*arguments):
        subprocess.run(arguments, cwd=tmp_path, check=True, env=os.environ | {"VIRTUAL_ENV": "environment"})

    if origin == "wheel":
        run_command("uv", "build", "--quiet", "--wheel", "--out-dir", "dist", REPOSITORY)
        [requirement] = (tmp_path / "dist").glob("*.whl")
    elif (REPOSITORY / ".git").exists():
        requirement = f"git+{REPOSITORY.as_uri()}"
    else:
        pytest.skip("this copy of the source is not a git repository")
    run_command("uv", "venv", "--quiet", "--python", COMMAND[0], "environment")
    run_command("uv", "pip", "install", "--quiet", requirement)
    run_command("environment/bin/fedcausal", "run", create_study(tmp_path / "study"), "--output", "output")
    assert {path.name for path in (tmp_path / "output").iterdir()} == {
        "graph.json",
        "report.html",
        "evidence.zip",
    }
