"""The profile `object_store`: its proxy against a real store, and a planted violation for each rule."""

import io
import zipfile
from contextlib import closing

import msgspec
import pytest
from obstore.exceptions import BaseError
from obstore.store import S3Store

from checker.history import Exchange, Fault, History, Report
from checker.plan import RunDirectory
from checker.promises import stored_bundles
from checker.promises.stored_bundles import PUBLISHER_NAME, BundleAudit
from checker.store_proxy import PROXY_FAULTS, StoreProxy
from checker.workload import AUDITOR_NAME
from testbed.object_server import BUCKET

URLS = ("https://first", "https://second")
HEALTHY_STATUS = "Cluster test is healthy"


def build_bundle(graph=b"graph", key="first", withheld_sites=()):
    with zipfile.ZipFile(output := io.BytesIO(), "w") as bundle:
        bundle.writestr("graph.json", graph)
        bundle.writestr("manifest.json", msgspec.json.encode({"withheld_sites": withheld_sites, "key": key}))
    return output.getvalue()


def build_download(actor, url, search_id, time, content):
    path = f"/v1/graphs/{search_id}/evidence.zip"
    return Exchange(actor, "GET", url, path, "", b"", time, time + 0.1, 200, content)


@pytest.fixture
def directory(tmp_path):
    directory = RunDirectory(tmp_path)
    directory.get_archived_bundle_path("archived").parent.mkdir(parents=True)
    directory.get_archived_bundle_path("archived").write_bytes(build_bundle())
    return directory


@pytest.fixture
def history():
    """The search "kept" stays in the cluster, whose bundle key changes."""
    return History(
        exchanges=[
            build_download(PUBLISHER_NAME, URLS[0], "archived", 1, build_bundle()),
            build_download(PUBLISHER_NAME, URLS[0], "kept", 2, build_bundle()),
            build_download(
                "reader", URLS[1], "kept", 3, build_bundle(b"concealed", withheld_sites=["north"])
            ),
            *(build_download(AUDITOR_NAME, url, "kept", 11, build_bundle(key="second")) for url in URLS),
        ],
        faults=[Fault(3, kind, "store", 1, False, "2") for kind in (*PROXY_FAULTS, "restart")],
        reports=[
            Report("final_status", "", 8, 9, HEALTHY_STATUS),
            Report("bundle_audit", "", 10, 12, msgspec.json.encode(BundleAudit(URLS, ("kept",))).decode()),
        ],
    )


def list_violations(directory, history):
    return [
        *stored_bundles.check_stored_bundles(directory, history),
        *stored_bundles.check_recovery(history),
        *stored_bundles.list_recording_gaps(stored_bundles.count_store_events(directory, history)),
    ]


def lose_object(directory, history):
    history.exchanges[-1].status = 503


def serve_other_bundle_during_fault(directory, history):
    history.exchanges[2].response = build_bundle(b"other")


def conceal_audited_bundle(directory, history):
    history.exchanges[-1].response = build_bundle(withheld_sites=["north"])


def alter_archived_bundle(directory, history):
    directory.get_archived_bundle_path("archived").write_bytes(build_bundle(b"other"))


def delete_search_without_archiving(directory, history):
    history.exchanges.insert(0, build_download(PUBLISHER_NAME, URLS[0], "deleted", 0, build_bundle()))


def stay_degraded(directory, history):
    history.reports.insert(1, Report("final_status", "", 9, 9.5, "Degraded: replica-1 lacks 2 segments"))


def crash_replica(directory, history):
    history.faults.append(Fault(4, "unplanned_exit", "replica-1"))


def omit_empty_listings(directory, history):
    history.faults = [fault for fault in history.faults if fault.kind != "empty_listing"]


@pytest.mark.parametrize(
    ("plant_violation", "expected_text"),
    [
        (lose_object, "https://second did not serve the bundle of kept"),
        (serve_other_bundle_during_fault, "returned another bundle"),
        (conceal_audited_bundle, "returned a concealed bundle"),
        (alter_archived_bundle, "search archived left the cluster"),
        (delete_search_without_archiving, "search deleted left the cluster"),
        (stay_degraded, "was not healthy"),
        (crash_replica, "replica-1 exited"),
        (omit_empty_listings, "no requests/empty_listing"),
    ],
)
def test_planted_violation_is_reported(directory, history, plant_violation, expected_text):
    assert list_violations(directory, history) == []

    plant_violation(directory, history)

    [violation] = list_violations(directory, history)
    assert expected_text in violation


def test_proxy_hides_objects_that_the_store_keeps(object_server):
    with closing(StoreProxy(object_server.address)) as proxy:
        bucket = S3Store(
            BUCKET,
            prefix="proxy-test",
            endpoint=proxy.endpoint,
            access_key_id=object_server.access_key_id,
            secret_access_key=object_server.secret_access_key,
            client_options={"allow_http": True, "timeout": "120s"},
            retry_config={"max_retries": 0},
        )

        def read_store(fault):
            proxy.fault = fault
            outcomes = []
            for read in (lambda: len(bucket.list().collect()), lambda: bytes(bucket.get("name").bytes())):
                try:
                    outcomes.append(read())
                except (FileNotFoundError, BaseError) as error:
                    outcomes.append("absent" if isinstance(error, FileNotFoundError) else "error")
            return tuple(outcomes)

        bucket.put("name", b"content")
        assert read_store("empty_listing") == (0, b"content")
        assert read_store("empty") == (0, "absent")
        assert read_store("404")[1] == "absent"
        assert [read_store(fault) for fault in ("close", "503")] == [("error", "error")] * 2
        assert read_store("") == (1, b"content")
        bucket.delete("name")
