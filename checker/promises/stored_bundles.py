"""P2 and P5 with an object store: each bundle stays as it was published, in the cluster or in the archive."""

import hashlib
import io
import re
import zipfile
from collections import Counter
from collections.abc import Iterator

import msgspec

from checker.history import Exchange, History, Report
from checker.plan import RunDirectory
from checker.probes import is_reported_healthy
from checker.store_proxy import PROXY_FAULTS
from checker.workload import AUDITOR_NAME

# The actor whose download of a bundle is the expected one.
PUBLISHER_NAME = "publisher"
# The node of the store's faults. Their `detail` is the number of requests that the proxy answered.
STORE_NAME = "store"
RESTART_FAULT = "restart"
_BUNDLE_PATH = re.compile(r"/v1/graphs/([^/]+)/evidence\.zip")


class BundleAudit(msgspec.Struct, frozen=True):
    """The content of a report "bundle_audit"."""

    # Of the members, each of which was asked for every search that the cluster lists.
    urls: tuple[str, ...]
    listed_ids: tuple[str, ...]


def _hash_members(content: bytes) -> dict[str, str]:
    """The manifest names the bundle key, which a replacement or a restore changes."""
    with zipfile.ZipFile(io.BytesIO(content)) as bundle:
        names = [name for name in bundle.namelist() if not name.startswith("manifest.")]
        return {name: hashlib.sha256(bundle.read(name)).hexdigest() for name in names}


def _is_concealed(content: bytes) -> bool:
    with zipfile.ZipFile(io.BytesIO(content)) as bundle:
        return bool(msgspec.json.decode(bundle.read("manifest.json"))["withheld_sites"])


def _list_downloads(history: History) -> list[tuple[str, Exchange]]:
    matches = ((_BUNDLE_PATH.fullmatch(item.path), item) for item in history.exchanges if item.is_success)
    return [(match[1], exchange) for match, exchange in matches if match]


def _list_audits(history: History) -> list[Report]:
    return [report for report in history.reports if report.kind == "bundle_audit"]


def check_stored_bundles(directory: RunDirectory, history: History) -> Iterator[str]:
    """A read during a fault may fail, or be concealed, as after a restore. An audit's read may not."""
    downloads = _list_downloads(history)
    published = {search_id: item for search_id, item in downloads if item.actor == PUBLISHER_NAME}
    expected = {search_id: _hash_members(item.response) for search_id, item in published.items()}
    for search_id, exchange in downloads:
        if _is_concealed(exchange.response):
            if exchange.actor in (AUDITOR_NAME, PUBLISHER_NAME):
                yield f"{exchange} returned a concealed bundle, although every site was online"
        elif _hash_members(exchange.response) != expected[search_id]:
            yield f"{exchange} returned another bundle than the published one"
    absent_ids = set()
    for report in _list_audits(history):
        audit = msgspec.json.decode(report.content, type=BundleAudit)
        due_ids = {search_id for search_id, item in published.items() if item.end <= report.start}
        absent_ids |= due_ids.difference(audit.listed_ids)
        served = {
            (search_id, item.replica_url)
            for search_id, item in downloads
            if item.actor == AUDITOR_NAME and report.start <= item.start <= report.end
        }
        for search_id in sorted(due_ids.intersection(audit.listed_ids)):
            for url in audit.urls:
                if (search_id, url) not in served:
                    yield f"after the store's faults, {url} did not serve the bundle of {search_id}"
    for search_id in sorted(absent_ids):
        path = directory.get_archived_bundle_path(search_id)
        if not path.exists() or _hash_members(path.read_bytes()) != expected[search_id]:
            yield f"search {search_id} left the cluster, and the archive lacks its published bundle"


def check_recovery(history: History) -> Iterator[str]:
    """After the store's faults, the cluster becomes healthy without a restart."""
    for fault in history.faults:
        if fault.kind == "unplanned_exit":
            yield f"{fault.node} exited at {fault.time:.3f} with {fault.detail}"
    statuses = [report for report in history.reports if report.kind == "final_status"]
    for audit in _list_audits(history):
        output = next((item.content for item in reversed(statuses) if item.end <= audit.start), "")
        if not is_reported_healthy(output):
            yield f"the cluster was not healthy before the audit at {audit.start:.3f}: {output[:600]}"


def count_store_events(directory: RunDirectory, history: History) -> Counter[str]:
    counts, operations = Counter[str](), [item for item in history.reports if item.kind == "store_operation"]
    for fault in history.faults:
        if fault.node == STORE_NAME:
            end = fault.time + fault.downtime
            counts.update(
                f"{item.node}/{fault.kind}"
                for item in operations
                if fault.time < item.end and item.start < end
            )
            counts[f"fault/store/{fault.kind}"] += 1
            counts[f"requests/{fault.kind}"] += int(fault.detail)
        counts["failed_commands"] += fault.kind == "failed_command"
    counts.update(f"bundles/{item.actor}" for _, item in _list_downloads(history))
    counts["search/archived"] = len(list(directory.archive_directory.glob("[!.]*/evidence.zip")))
    counts["audits"] = len(_list_audits(history))
    return +counts


def list_recording_gaps(counts: Counter[str]) -> list[str]:
    """`counts` are from `count_store_events`."""
    names = [f"requests/{kind}" for kind in PROXY_FAULTS]
    names += [f"fault/store/{RESTART_FAULT}", f"bundles/{AUDITOR_NAME}", "search/archived"]
    return [f"the history has no {name}" for name in names if not counts[name]]
