"""A damaged audit block is repaired from the other copies, and no backup omits it silently."""

import shutil
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.api.audit import BlockRequest, StoredBlock
from fedcausal.coordinator.audit.backup import check_audit_trail
from fedcausal.coordinator.audit.database import AuditDatabase
from fedcausal.coordinator.audit.trail import AuditTrail, ChainWriter
from fedcausal.coordinator.storage.backup import write_backup
from fedcausal.protocol.errors import UnavailableError
from fedcausal.transport.connection import Connection
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_audit import create_entry


def run_statement(directory, statement, *parameters):
    with closing(sqlite3.connect(directory / "audit" / "trail.sqlite3", 30)) as connection, connection:
        return connection.execute(statement, parameters).fetchall()


def list_intact_digests(directory):
    rows = run_statement(directory, "SELECT digest, CAST(content AS BLOB) FROM blocks")
    return {digest for digest, content in rows if StoredBlock(digest, content).verify_block()}


def damage_block(directory, digest):
    run_statement(directory, "UPDATE blocks SET content = zeroblob(9) WHERE digest = ?", digest)


def wait_for_shared_block(cluster):
    api.LIST_SITES.call(cluster.admin)
    for node in cluster.nodes.values():
        cluster.run_coroutine(node.audit_trail.flush_entries())
        cluster.run_coroutine(node.audit_trail.enforce_quotas())
    directories = cluster.layout.replica_directories.values()
    return min(wait_until(lambda: set.intersection(*map(list_intact_digests, directories))))


def wait_for_cursors(cluster, replica_id):
    """Afterwards no peer sends the replica a present block again."""
    directories = cluster.layout.replica_directories
    for peer_id in directories.keys() - {replica_id}:
        [(number,)] = run_statement(directories[peer_id], "SELECT max(number) FROM blocks")
        query = "SELECT 1 FROM cursors WHERE source = ? AND CAST(cursor AS INTEGER) >= ?"
        wait_until(
            lambda arguments=(query, peer_id, number): run_statement(directories[replica_id], *arguments)
        )


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


def test_replica_finds_and_repairs_a_damaged_block_after_its_start(cluster):
    digest, directory = wait_for_shared_block(cluster), cluster.layout.replica_directories["replica-1"]
    wait_for_cursors(cluster, "replica-1")
    cluster.stop_replica("replica-1")
    damage_block(directory, digest)
    cluster.start_replica("replica-1")
    wait_until(lambda: digest in list_intact_digests(directory))


def test_backup_has_every_block_or_fails(cluster, tmp_path, monkeypatch):
    async def ignore_page(trail, replica_id, page):
        pass

    digest, backup = wait_for_shared_block(cluster), tmp_path / "backup"
    monkeypatch.setattr(AuditTrail, "add_page", ignore_page)
    first, second, third = cluster.layout.replica_directories.values()
    for node in cluster.nodes.values():
        # Waits for a page that is being added.
        cluster.run_coroutine(node.audit_trail.enforce_quotas())
    [(content,)] = run_statement(third, "SELECT content FROM blocks WHERE digest = ?", digest)
    for directory in (first, second, third):
        damage_block(directory, digest)
    with closing(
        Connection(replace(cluster.admin.credential, urls=cluster.admin.credential.urls[:1]))
    ) as admin:
        for _ in range(2):
            with pytest.raises(UnavailableError, match=f"lacks 1 audit blocks, such as {digest}"):
                write_backup(admin, backup)
        run_statement(third, "UPDATE blocks SET content = ? WHERE digest = ?", content, digest)
        for _ in range(2):
            write_backup(admin, backup)
            assert digest in list_intact_digests(backup)
            damage_block(backup, digest)


def test_backup_has_the_blocks_that_only_another_replica_has(cluster, tmp_path, monkeypatch):
    async def ignore_page(trail, replica_id, page):
        pass

    monkeypatch.setattr(AuditTrail, "add_page", ignore_page)
    for replica_id, node in cluster.nodes.items():
        api.LIST_SITES.call(cluster.connect_to(replica_id))
        cluster.run_coroutine(node.audit_trail.flush_entries())
    expected = set().union(*map(list_intact_digests, cluster.layout.replica_directories.values()))
    write_backup(cluster.admin, tmp_path / "backup")
    assert expected <= list_intact_digests(tmp_path / "backup")


def test_first_backup_that_fails_before_its_trail_has_no_manifest(cluster, tmp_path, monkeypatch):
    async def refuse_read(trail, request):
        raise UnavailableError("the disk fails")

    monkeypatch.setattr(AuditTrail, "read_page", refuse_read)
    with pytest.raises(UnavailableError, match="the disk fails"):
        write_backup(cluster.connect(cluster.admin.credential, retry_timeout=2), tmp_path / "backup")
    assert not (tmp_path / "backup/backup.msgpack").exists()


@pytest.mark.parametrize("character", [b"z", b"\xe1"])
def test_row_with_a_damaged_digest_is_replaced(cluster, tmp_path, character):
    digest, backup = wait_for_shared_block(cluster), tmp_path / "backup"
    write_backup(cluster.admin, backup)
    statement = (
        "UPDATE blocks SET digest = CAST(? AS TEXT) WHERE digest = ?",
        character + digest[1:].encode(),
        digest,
    )
    run_statement(backup, *statement)
    write_backup(cluster.admin, backup)
    check_audit_trail(backup / "audit")
    assert digest in list_intact_digests(backup)

    run_statement(cluster.layout.replica_directories["replica-1"], *statement)
    trail = cluster.nodes["replica-1"].audit_trail

    def is_repaired():
        page = cluster.run_coroutine(trail.read_page(BlockRequest()))
        return not page.list_damaged_blocks() and digest in {block.digest for block in page.blocks}

    wait_until(is_repaired)


def test_trail_of_a_killed_replica_is_intact(tmp_path):
    with closing(AuditDatabase(tmp_path / "running")) as database:
        database.add_blocks([ChainWriter("replica-1", "access").seal_block([create_entry()])], ())
        shutil.copytree(tmp_path / "running", tmp_path / "audit")
    check_audit_trail(tmp_path / "audit")
    assert len(list_intact_digests(tmp_path)) == 1
