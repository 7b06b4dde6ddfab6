import sqlite3
import threading
from contextlib import closing

import pytest

from fedcausal.privacy.database import open_database

SCHEMA = "CREATE TABLE IF NOT EXISTS entries (value)"


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
def test_new_database_opens_while_another_connection_creates_it(tmp_path, journal_mode):
    path = tmp_path / "new.sqlite"
    with closing(sqlite3.connect(path, check_same_thread=False)) as creator:
        creator.execute(f"PRAGMA journal_mode = {journal_mode}")
        creator.executescript(f"BEGIN IMMEDIATE; {SCHEMA}; INSERT INTO entries VALUES (7)")
        (timer := threading.Timer(0.3, creator.commit)).start()
        try:
            with closing(open_database(path, SCHEMA, 1, is_durable=False)) as database:
                assert database.execute("SELECT value FROM entries").fetchall() == [(7,)]
                assert database.execute("PRAGMA journal_mode").fetchone() == ("wal",)
        finally:
            timer.join()
