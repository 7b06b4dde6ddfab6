"""What each machine records in a trial's directory: the spans of its work, and its kernel's counters."""

import time
from contextlib import contextmanager
from pathlib import Path

import msgspec

SAMPLE_INTERVAL = 0.25
SPANS_NAME, COUNTERS_NAME = "spans.jsonl", "counters.jsonl"


class Span(msgspec.Struct, array_like=True):
    phase: str
    # The site or replica, or empty for the analyst's view of a whole phase.
    node: str
    started_at: float
    finished_at: float


def write_span(trial_directory, span):
    with (trial_directory / SPANS_NAME).open("ab") as file:
        file.write(msgspec.json.encode(span) + b"\n")


@contextmanager
def record_span(trial_directory, phase, node=""):
    started_at = time.time()
    yield
    write_span(trial_directory, Span(phase, node, started_at, time.time()))
    print(f"{phase} {node}: {time.time() - started_at:.1f} s", flush=True)


def read_spans(trial_directory):
    path = trial_directory / SPANS_NAME
    return msgspec.json.Decoder(Span).decode_lines(path.read_bytes()) if path.exists() else []


def read_counters():
    """Return the time, the ticks that are busy, waiting for a disk and in all, and each interface's bytes."""
    user, nice, system, idle, disk, *others = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy = user + nice + system + sum(others)
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    byte_counts = [int(row[index]) for row in rows if row[0] != "lo" for index in (1, 9)]
    return [time.time(), busy, disk, busy + disk + idle, *byte_counts]


def sample_counters(trial_directory):
    with (trial_directory / COUNTERS_NAME).open("ab", buffering=0) as file:
        while True:
            file.write(msgspec.json.encode(read_counters()) + b"\n")
            time.sleep(SAMPLE_INTERVAL)
