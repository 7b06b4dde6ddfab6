import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedcausal.protocol.log_position import LogPosition, SearchEvent, SearchReceipt
from fedcausal.transport import credentials
from fedcausal.transport.statements import sign_statement
from fedcausal.transport.witness import MAX_RECEIPT_BYTES, NO_POSITION, Witness, open_witness

REPLICA = credentials.issue_replica_certificate(credentials.create_authority("test"), "replica-1")


def sign_position(index, generation=0):
    return sign_statement(REPLICA, LogPosition(generation, index, b"abcd", 0.0, b""))


def test_concurrent_witnesses_of_one_file_keep_the_newest_position(tmp_path):
    statements = [sign_position(index) for index in range(200)]
    statements.insert(100, newest := sign_position(1, generation=1))
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda item: Witness(tmp_path / "cluster").record_position(item), statements))
    assert Witness(tmp_path / "cluster").read_position() == newest


@pytest.mark.parametrize("content", [b"", b"\0" * 900, b"\xff\xfe", b"a.b.c", b"a\r\nInjected: b.c.d"])
def test_damaged_file_presents_nothing_and_is_replaced(tmp_path, content):
    (tmp_path / "cluster.position").write_bytes(content)
    witness = Witness(tmp_path / "cluster")
    assert witness.read_position() == NO_POSITION
    witness.record_position(statement := sign_position(1))
    assert witness.read_position() == statement


def test_coordinator_cannot_fill_the_disk_with_receipts(tmp_path):
    witness = Witness(tmp_path / "cluster")
    events = (SearchEvent(index, "x" * 20_000, 0.0, "") for index in range(100))
    receipts = tuple(sign_statement(REPLICA, SearchReceipt((event,))) for event in events)
    for receipt in receipts:
        witness.record_receipt(receipt)
    assert (tmp_path / "cluster.searches").stat().st_size <= MAX_RECEIPT_BYTES
    kept = witness.build_report("").search_receipts
    assert len(kept) > 25 and kept == receipts[-len(kept) :]


def test_read_only_credential_directory_uses_the_state_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setattr(os, "access", lambda path, mode: False)
    open_witness(tmp_path / "alice.json", "test").record_position(statement := sign_position(1))
    assert open_witness(tmp_path / "alice.json", "test").read_position() == statement
    assert os.listdir(tmp_path) == ["state"]


def test_every_update_and_each_new_file_is_synced(tmp_path, monkeypatch):
    synced_sizes = {}
    monkeypatch.setattr(
        os, "fsync", lambda file: synced_sizes.update({os.fstat(file).st_ino: os.fstat(file).st_size})
    )
    witness = Witness(tmp_path / "cluster")
    for index in (1, 1 << 40):
        witness.record_position(sign_position(index))
        witness.record_receipt(sign_statement(REPLICA, SearchReceipt(())))
        for suffix in ("position", "searches"):
            status = (tmp_path / f"cluster.{suffix}").stat()
            assert synced_sizes.pop(status.st_ino) == status.st_size
    assert tmp_path.stat().st_ino in synced_sizes


def test_file_error_fails_no_request(tmp_path, caplog):
    witness = Witness(tmp_path / "absent" / "cluster")
    witness.record_position(statement := sign_position(1))
    assert witness.read_position() == statement and "until this process exits" in caplog.text
