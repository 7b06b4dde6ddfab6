"""Renewing certificates on running replicas, and certificates whose dates a wrong clock would reject."""

import datetime
import logging
import shutil
import socket
import ssl
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from fedcausal.api import endpoints as api
from fedcausal.cli.operator import cluster_app
from fedcausal.coordinator import setup
from fedcausal.protocol.errors import InputError
from fedcausal.transport import credentials
from fedcausal.transport.connection import read_credential
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.replication.cluster import run_async, run_cluster
from testbed.scripted_site import DICTIONARY

DAY_SECONDS = 86400


def get_served_expiry(cluster, replica_id, authority_pem):
    address = cluster.nodes[replica_id].settings.address
    context = credentials.create_client_context(authority_pem)
    with context.wrap_socket(socket.create_connection((address.host, address.api_port))) as connection:
        return ssl.cert_time_to_seconds(connection.getpeercert()["notAfter"])


def get_expiry_metrics(cluster, replica_id):
    headers = {"Authorization": f"Bearer {cluster.admin.credential.token}"}
    text = cluster.http.get(f"{cluster.nodes[replica_id].settings.address.url}/metrics", headers=headers).text
    return {
        sample.labels["certificate"]: sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == "fedcausal_certificate_expiry_time_seconds"
    }


def test_renewal_needs_no_restart_and_keeps_old_credentials_working(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        lifetime = datetime.timedelta(days=10)
        patch.setattr(credentials, "_CERTIFICATE_LIFETIME", lifetime)
        patch.setattr(credentials, "_AUTHORITY_EXPIRY", datetime.datetime.now(datetime.UTC) + lifetime)
        cluster = Cluster(tmp_path, DICTIONARY, replica_count=3)
    with cluster:
        old_authority_pem = cluster.admin.credential.authority_pem
        distant_time = time.time() + 3000 * DAY_SECONDS
        for replica_id, directory in cluster.layout.replica_directories.items():
            assert max(get_expiry_metrics(cluster, replica_id).values()) < time.time() + 11 * DAY_SECONDS
            expiry = setup.renew_certificate(tmp_path, directory / "certificate.pem")
            assert expiry > distant_time
            wait_until(lambda key=replica_id: min(get_expiry_metrics(cluster, key).values()) > distant_time)
            assert get_served_expiry(cluster, replica_id, old_authority_pem) == expiry
        credential_path = cluster.layout.get_credential_path("admin")
        setup.renew_credential(tmp_path, credential_path)
        credential = read_credential(credential_path)
        assert credentials.get_expiry_time(credential.authority_pem) > distant_time
        cluster.stop_replica("replica-1")
        cluster.start_replica("replica-1")
        wait_until(lambda: not api.GET_CLUSTER.call(cluster.connect(credential)).is_degraded)


@pytest.mark.parametrize("fault", ["truncated", "of_another_replica"])
def test_unusable_certificate_is_reported_and_the_previous_one_stays(tmp_path, caplog, fault):
    caplog.set_level(logging.CRITICAL, "fedcausal.replication.certificates")
    with Cluster(tmp_path, DICTIONARY) as cluster:
        directory, authority_pem = tmp_path / "replicas/replica-1", cluster.admin.credential.authority_pem
        expected = get_served_expiry(cluster, "replica-1", authority_pem)
        other = credentials.issue_replica_certificate(setup.read_authority(tmp_path).key_pair, "replica-2")
        (directory / "key.pem").write_text(other.private_key_pem)
        (directory / "certificate.pem").write_text(
            other.certificate_pem[: 200 if fault == "truncated" else None]
        )
        wait_until(lambda: cluster.nodes["replica-1"].certificates.error)
        wait_until(lambda: "keeps its previous certificate" in api.GET_CLUSTER.call(cluster.admin).detail)
        assert get_served_expiry(cluster, "replica-1", authority_pem) == expected


def test_only_a_replica_certificate_of_the_cluster_is_renewed(tmp_path):
    for name in ("own", "other"):
        setup.init_cluster(tmp_path / name, DICTIONARY, [setup.ReplicaAddress("127.0.0.1", 1, 2)], [])
    for source, message in (
        ("other/replicas/replica-1/certificate.pem", "did not issue it"),
        ("own/replicas/replica-1/authority.pem", "the authority's certificate"),
        ("own/replicas/replica-1/key.pem", "cannot renew"),
    ):
        path = shutil.copy(tmp_path / source, tmp_path / "copy.pem")
        with pytest.raises(InputError, match=message):
            setup.renew_certificate(tmp_path / "own", path)
        assert path.read_bytes() == (tmp_path / source).read_bytes()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("_VALIDITY_START", datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=40)),
        ("_CERTIFICATE_LIFETIME", datetime.timedelta(days=-40)),
    ],
    ids=["clock_behind", "clock_ahead"],
)
@run_async
async def test_replicas_connect_whatever_their_wall_clocks_say(tmp_path, monkeypatch, name, value):
    monkeypatch.setattr(credentials, name, value)
    async with run_cluster(tmp_path) as cluster:
        assert await cluster.append(b"first") == 1


def test_command_renews_a_copy_without_a_running_cluster(tmp_path):
    layout = setup.init_cluster(
        tmp_path / "cluster", DICTIONARY, [setup.ReplicaAddress("127.0.0.1", 1, 2)], []
    )
    original = (layout.replica_directories["replica-1"] / "certificate.pem").read_text()
    path = tmp_path / "certificate.pem"
    path.write_text(original)
    arguments = ["renew-certificate", layout.directory, path, "-c", layout.get_credential_path("admin")]
    assert CliRunner().invoke(cluster_app, list(map(str, arguments))).exit_code == 0
    assert path.read_text() != original
    authority_pem = (tmp_path / "authority.pem").read_text()
    assert credentials.verify_replica_certificate(authority_pem, path.read_text()) == "replica-1"
