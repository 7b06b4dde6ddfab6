"""The checks of a serving run report planted violations."""

import base64
import gzip

import pytest
from msgspec.structs import replace

from checker.serving import promises
from checker.serving.record import GUEST, MEMBER, OUTSIDER, Interval, Read, ServingRecord

GRAPH, REPORT = ("GET", "/v1/graphs/first", ""), ("GET", "/v1/graphs/first/report.html", "")
OPEN_READ = Read(MEMBER, "default", "replica-1", GRAPH, 1, 2, 200, False, "default")
RENAL_READ = replace(OPEN_READ, study="renal", digest="renal")
WITHHELD_READ = replace(OPEN_READ, start=11, end=12, digest="concealed")


def build_record(*reads):
    bodies = {"default": b'{"effect":0.123456}', "renal": b'{"effect":0.654321}', "concealed": b"{}"}
    bodies["report"] = base64.b64encode(gzip.compress(bodies["default"]))
    intervals = [Interval("open", study, 0, 10) for study in ("default", "renal")]
    intervals += [Interval("withheld", "default", 10, 20), Interval("removed", GUEST, 0, 10)]
    intervals += [Interval("no_quorum", "replica-2", 0, 10), Interval("crash", "replica-1", 12.5, 13)]
    return ServingRecord([OPEN_READ, RENAL_READ, WITHHELD_READ, *reads], intervals, bodies)


def list_violations(record):
    return [*promises.check_access(record), *promises.check_responses(record)]


def test_correct_record_has_no_violation():
    assert list_violations(build_record()) == []


@pytest.mark.parametrize(
    ("read", "expected"),
    [
        (replace(RENAL_READ, user=OUTSIDER), "never a member"),
        (replace(RENAL_READ, user=GUEST), "removed member"),
        (replace(OPEN_READ, replica_id="replica-2"), "without a quorum"),
        (replace(OPEN_READ, is_stale=True), "unconcealed"),
        (replace(WITHHELD_READ, digest="default"), "unconcealed"),
        (replace(WITHHELD_READ, resource=REPORT, digest="report"), "has statistic"),
        (replace(RENAL_READ, digest="default"), "2 contents"),
    ],
)
def test_planted_read_is_reported(read, expected):
    assert expected in " ".join(list_violations(build_record(read)))


@pytest.mark.parametrize(("entry_count", "is_reported"), [(0, True), (1, True), (2, False), (3, True)])
def test_a_read_just_before_a_crash_needs_its_audit_entry_too(entry_count, is_reported):
    entry = {"identity": MEMBER, "replica_id": "replica-1", "method": "GET", "path": GRAPH[1], "status": 200}
    trail = {
        "problems": [],
        "records": [entry | {"path": f"{GRAPH[1]} (study renal)"}, *[entry] * entry_count],
    }
    assert bool(list(promises.check_audit_trail(build_record(), trail))) == is_reported


def test_spending_that_differs_from_the_planned_rounds_is_reported():
    sites = [{"name": name, "spent_rho": rho} for name, rho in (("a", 0.18), ("b", 0.1799), ("c", 0.1801))]
    assert [text.split()[1] for text in promises.check_spending(sites, 0.18)] == ["b", "c"]
