"""Each injected fault takes effect. A child process has them, because they cannot be removed."""

import subprocess
import sys
from pathlib import Path

import pytest

PROLOGUE = """
import os, socket, sqlite3, sys, threading, time
from pathlib import Path
from checker import injection, link_relay

directory, true_time = Path(sys.argv[1]), time.time()
(directory / "disk").mkdir()
(control_path := directory / "impairments.json").write_text('{"node": %s}' % sys.argv[2])
monitor = injection.ImpairmentMonitor(control_path, "node")
server = socket.create_server(("127.0.0.1", 0))
injection.install_clock_offset(monitor)
injection.install_disk_delays(monitor, directory / "disk")
link_relay.install_link_relays(monitor, {server.getsockname(): "replica", ("127.0.0.1", 0): "node"})

def commit_row():
    with sqlite3.connect(directory / "disk" / "database") as connection:
        connection.execute("CREATE TABLE rows (value)")
        connection.execute("INSERT INTO rows VALUES (1)")

def end_impairment_later():
    threading.Timer(0.5, os.replace, [directory / "empty.json", control_path]).start()

def send_bytes():
    socket.create_connection(server.getsockname()).sendall(bytes(5000))
    assert server.accept()[0].makefile("rb").read(5000) == bytes(5000)

(directory / "empty.json").write_text("{}")
start = time.monotonic()
"""


@pytest.mark.parametrize(
    ("impairment", "statement"),
    [
        ('{"fsync_delay": 0.5}', "os.fsync(os.open(directory, os.O_RDONLY))"),
        ('{"fsync_delay": 0.5}', "commit_row()"),
        ('{"is_disk_hung": true}', "end_impairment_later(); os.listdir(directory / 'disk')"),
        ('{"link_delay": 0.5}', "send_bytes()"),
        ('{"is_partitioned": true}', "end_impairment_later(); send_bytes()"),
        ('{"link_bytes_per_second": 10000}', "send_bytes()"),
        ('{"clock_offset": -3600}', "assert time.time() < true_time - 3000; time.sleep(0.5)"),
    ],
    ids=["fsync", "sqlite_commit", "hung_disk", "link_delay", "partition", "link_rate", "clock"],
)
def test_impairment_delays_the_operation(tmp_path, impairment, statement):
    program = f"{PROLOGUE}{statement}\nassert time.monotonic() - start > 0.49"
    command = [sys.executable, "-c", program, tmp_path, impairment]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True, timeout=60)
