import math
import random
import sqlite3
import struct
from contextlib import closing

import pytest
from msgspec.structs import replace

from fedcausal.api.site_messages import encode_signed_entry
from fedcausal.privacy.ledger import Ledger, LedgerChain, LedgerError, read_chain
from fedcausal.privacy.reservations import Charge, Reservation, compose_charges
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import InputError
from fedcausal.transport.credentials import sign_content

KEY = b"s" * 32
RESERVATION = Reservation(0, "default", 8108, Price(0.5, 0.625))


def build_entry(chain, query_id="query"):
    charge = Charge(0, "cohort", query_id, "fit", Price(0.125, 0.01), RESERVATION)
    return chain.build_entry([charge], {query_id: b"c" * 32})


def write_ledger(path, entry_count):
    with closing(Ledger(path, "north", KEY)) as ledger:
        for index in range(entry_count):
            ledger.append_entry(build_entry(ledger.chain, f"query-{index}"))
        return ledger.chain


def test_charges_survive_a_restart(tmp_path):
    expected = write_ledger(tmp_path / "ledger", 3)
    chain = read_chain(tmp_path / "ledger", "north", KEY)
    assert chain.head_digest == expected.head_digest
    assert chain.charges == expected.charges
    assert {(charge.purpose, charge.reservation) for charge in chain.charges} == {("fit", RESERVATION)}
    assert chain.get_spending().rho == pytest.approx(0.375)
    assert chain.get_commitment("cohort", "query-2") == b"c" * 32


def test_commits_are_synchronous(tmp_path):
    with closing(Ledger(tmp_path / "ledger", "north", KEY)) as ledger:
        assert ledger._database.execute("PRAGMA synchronous").fetchone() == (2,)


def test_entry_that_does_not_extend_the_chain_is_refused(tmp_path):
    with closing(Ledger(tmp_path / "ledger", "north", KEY)) as ledger:
        first = build_entry(ledger.chain)
        other_site = build_entry(LedgerChain("south", KEY))
        altered = replace(first, content=first.content.replace(b"cohort", b"cohorx"))
        for entry in (other_site, altered):
            with pytest.raises(LedgerError):
                ledger.append_entry(entry)
        ledger.append_entry(first)
        with pytest.raises(LedgerError, match="does not extend"):
            ledger.append_entry(first)


def test_entry_under_another_key_is_spent_but_pays_for_nothing(tmp_path):
    with closing(Ledger(tmp_path / "ledger", "north", KEY)) as ledger:
        ledger.append_entry(build_entry(LedgerChain("north", b"x" * 32)))
        assert ledger.chain.get_spending().rho == pytest.approx(0.125)
        assert compose_charges(ledger.chain.charges).floor_share == 0.01
        assert [charge.cohort_id for charge in ledger.chain.charges] == ["foreign cohort"]
        assert ledger.chain.get_commitment("cohort", "query") is None


@pytest.mark.parametrize("rho", [-0.5, math.nan, math.inf])
def test_forged_reservation_cannot_add_to_the_budget(rho):
    entry = build_entry(LedgerChain("north", b"x" * 32))
    content = entry.content.replace(struct.pack(">d", RESERVATION.price.rho), struct.pack(">d", rho))
    signature = sign_content(b"x" * 32, encode_signed_entry(content))
    with pytest.raises(LedgerError, match="a reservation needs"):
        LedgerChain("north", KEY).verify_successor(replace(entry, content=content, signature=signature))


def test_unknown_format_version_is_refused_and_the_file_kept(tmp_path):
    write_ledger(tmp_path / "ledger", 1)
    with closing(sqlite3.connect(tmp_path / "ledger")) as database:
        database.execute("PRAGMA user_version = 9")
    with pytest.raises(InputError, match="format version 9"):
        Ledger(tmp_path / "ledger", "north", KEY)
    assert (tmp_path / "ledger").exists()


def test_damaged_file_yields_a_prefix_of_the_chain_that_can_be_extended(tmp_path):
    expected = write_ledger(tmp_path / "ledger", 30)
    content, generator = (tmp_path / "ledger").read_bytes(), random.Random(0)
    for index in range(150):
        damaged = bytearray(content)
        # The first 100 bytes are the header, which holds the format version.
        for offset in generator.sample(range(100, len(content)), generator.choice([1, 3, 50])):
            damaged[offset] = generator.randrange(256)
        path = tmp_path / f"damaged-{index}"
        path.write_bytes(damaged[: generator.choice([len(content), generator.randrange(len(content))])])
        with closing(Ledger(path, "north", KEY)) as ledger:
            assert expected.contains_entry(ledger.chain.head_sequence_number, ledger.chain.head_digest)
            ledger.append_entry(build_entry(ledger.chain))
