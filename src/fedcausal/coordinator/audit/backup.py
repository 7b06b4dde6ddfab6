"""The audit trail of a backup. It gets an intact copy of every block that a replica has, or fails."""

import sqlite3
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

from fedcausal.api import endpoints as api
from fedcausal.api.audit import LIST_AUDIT_BLOCKS, BlockPage, BlockRequest, StoredBlock
from fedcausal.coordinator.audit.database import DATABASE_NAME, AuditDatabase
from fedcausal.coordinator.cluster_report import connect_to_replica, fetch_health_reports
from fedcausal.protocol.errors import InputError, NotFoundError, UnavailableError
from fedcausal.protocol.files import sync_directory
from fedcausal.transport.connection import Connection

_PAGE_TIMEOUT = 120.0


def copy_audit_trail(connection: Connection, directory: Path) -> list[StoredBlock]:
    """Add the new blocks of each reachable replica, since any of them may lag in copying its peers' blocks.

    Return the damaged blocks, of a replica or of `directory`, for which none has an intact copy.
    """
    with closing(AuditDatabase(directory)) as database, ExitStack() as stack:
        damaged = _list_damaged_blocks(database)
        was_damaged = bool(damaged)
        # A replica of an earlier release responds with 404.
        with suppress(NotFoundError):
            _add_new_blocks(connection, database, damaged)
        urls = [member.url for member in api.GET_CLUSTER.call(connection).members if member.url]
        replicas = [
            stack.enter_context(closing(connect_to_replica(connection.credential, url, connection.witness)))
            for url in fetch_health_reports(connection.credential, urls)
        ]
        for replica in replicas:
            with suppress(NotFoundError, UnavailableError):
                _add_new_blocks(replica, database, damaged)
        for replica in replicas:
            if not all(map(database.has_intact_copy, damaged)):
                _add_all_blocks(replica, database)
        damaged = [block for block in damaged if not database.has_intact_copy(block)]
        if was_damaged:
            damaged += _list_damaged_blocks(database)
    sync_directory(directory)
    return list({block.digest: block for block in damaged}.values())


def check_audit_trail(directory: Path) -> None:
    """Raise InputError unless every block is intact. `directory` may be read-only."""
    path = directory / DATABASE_NAME
    # The trail of a killed replica has its latest blocks in the write-ahead log, which `immutable` ignores.
    option = "mode=ro" if path.with_name(f"{DATABASE_NAME}-wal").exists() else "immutable=1"
    try:
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?{option}", uri=True)) as connection:
            rows = connection.execute("SELECT digest, CAST(content AS BLOB) FROM blocks")
            count = sum(StoredBlock(*row).verify_block() is None for row in rows)
            problem = f"{count} blocks differ from their digests" if count else ""
    except sqlite3.Error as error:
        problem = str(error)
    if problem:
        raise InputError(
            f"the backup's audit trail {path} is damaged: {problem}. Nothing was written. Replace "
            f"{directory} with that of a replica or another backup, or remove it to restore without the trail"
        )


def _list_damaged_blocks(database: AuditDatabase) -> list[StoredBlock]:
    """Reading also removes each row that an intact one has replaced."""
    return [block for page in _iterate_pages(database.read_page) for block in page.list_damaged_blocks()]


def _add_new_blocks(connection: Connection, database: AuditDatabase, damaged: list[StoredBlock]) -> None:
    """Extend `damaged`. No stored cursor passes a block that the backup lacks, so the next one meets it."""
    is_complete = True
    for page in _iterate_pages(partial(_fetch_page, connection), database.get_cursor(connection.url)):
        lacking = [block for block in page.list_damaged_blocks() if not database.has_intact_copy(block)]
        damaged += lacking
        if is_complete := is_complete and not lacking:
            database.add_page(connection.url, page)
        else:
            database.add_blocks(page.blocks, ())


def _add_all_blocks(replica: Connection, database: AuditDatabase) -> None:
    with suppress(NotFoundError, UnavailableError):
        for page in _iterate_pages(partial(_fetch_page, replica)):
            database.add_blocks(page.blocks, ())


def _fetch_page(connection: Connection, request: BlockRequest) -> BlockPage:
    return LIST_AUDIT_BLOCKS.call(connection, request, _PAGE_TIMEOUT)


def _iterate_pages(read_page: Callable[[BlockRequest], BlockPage], cursor: str = "") -> Iterator[BlockPage]:
    yield (page := read_page(BlockRequest(cursor)))
    while page.has_more:
        yield (page := read_page(BlockRequest(page.cursor)))
