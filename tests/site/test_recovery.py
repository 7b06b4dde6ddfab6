"""Crashes, and old, empty, corrupt and cloned disks. The `network` fixture checks the promises at the end."""

import shutil

import numpy as np
import pytest

from fedcausal.api import site_messages as messages
from fedcausal.privacy.ledger import Ledger, LedgerChain, LedgerError
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.queries import executor
from fedcausal.site.service import offer_publisher, replicated_ledger
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.storage.answer_store import AnswerStore
from tests.support.fake_coordinator import DroppedConnectionError, get_refusal_reason
from tests.support.site_harness import FIT_QUERIES, PLAN_QUERIES, SCREENING_QUERIES


class CrashError(BaseException):
    """No handler in the site catches it."""


def request_in_separate_entries(coordinator):
    return {query: coordinator.request_answers([query])[query] for query in SCREENING_QUERIES}


@pytest.mark.parametrize("loses_state", [False, True])
@pytest.mark.parametrize(
    ("owner", "name", "stage"),
    [
        (AnswerStore, "put_bodies", "before"),
        (CoordinatorLink, "append_ledger_entry", "before"),
        (CoordinatorLink, "append_ledger_entry", "after"),
        (Ledger, "append_entry", "after"),
        (replicated_ledger, "write_checkpoint", "after"),
        (CoordinatorLink, "post_submission", "after"),
    ],
)
def test_crash_between_computation_and_release(
    network, coordinator, monkeypatch, owner, name, stage, loses_state
):
    site = network.create_site().start()
    coordinator.wait_for_offer()
    original = getattr(owner, name)

    def crash(*arguments):
        if stage == "after":
            original(*arguments)
        raise CrashError

    with monkeypatch.context() as patch:
        patch.setattr(owner, name, crash)
        batch_id = coordinator.issue_batch(SCREENING_QUERIES)
        assert isinstance(site.wait_for_exit(), CrashError)
    assert bool(coordinator.released_bodies) == (name == "post_submission")
    if loses_state:
        shutil.rmtree(site.directory.state_directory)
    site.start()
    assert coordinator.wait_for_outcome(batch_id) == coordinator.request_answers(SCREENING_QUERIES)
    assert len(coordinator.charges) == len(SCREENING_QUERIES)
    assert site.get_spending().rho == coordinator.spent_rho


@pytest.mark.parametrize("damage", ["old", "empty", "corrupt", "lost_disk"])
def test_damaged_disk_gives_the_same_bytes_at_no_second_charge(network, coordinator, damage):
    site = network.create_site().start()
    coordinator.request_answers([CountQuery()])
    site.stop()
    old_copy = network.copy_site(site)
    site.start()
    expected = request_in_separate_entries(coordinator)
    site.stop()
    if damage == "old":
        site = old_copy
    elif damage == "empty":
        shutil.rmtree(site.directory.state_directory)
    elif damage == "corrupt":
        for path in site.directory.state_directory.iterdir():
            path.write_bytes(np.random.default_rng(0).bytes(path.stat().st_size))
    else:
        site = network.create_site()
    site.start()
    assert coordinator.request_answers(SCREENING_QUERIES) == expected
    assert len(coordinator.charges) == len(SCREENING_QUERIES)
    assert site.get_spending().rho == coordinator.spent_rho


def test_altered_stored_answer_is_recomputed(network, coordinator):
    site = network.create_site().start()
    expected = coordinator.request_answers(SCREENING_QUERIES)
    site.stop()
    path, body = site.directory.answers_path, expected[CountQuery()]
    assert body in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(body, body[:-1] + b"\x77"))
    site.start()
    assert coordinator.request_answers(SCREENING_QUERIES) == expected


def test_recomputation_that_differs_is_never_released(network, coordinator, monkeypatch):
    site = network.create_site().start()
    coordinator.request_answers([CountQuery(), MarginalQuery()])
    site.stop()
    shutil.rmtree(site.directory.state_directory)
    compute_answers = executor.compute_answers

    def compute_differently(*arguments, **options):
        return [{**answer, "extra": np.zeros(1)} for answer in compute_answers(*arguments, **options)]

    with monkeypatch.context() as patch:
        patch.setattr(executor, "compute_answers", compute_differently)
        site.start()
        for query in (MarginalQuery(), MomentQuery()):
            assert "differs" in coordinator.request_answers([query]).detail
    assert len(coordinator.charges) == 2
    assert len(coordinator.request_answers(SCREENING_QUERIES)) == len(SCREENING_QUERIES)


def test_nothing_is_offered_or_released_before_the_ledger_is_read(network, coordinator):
    def drop_ledger_reads(stage, method, path):
        if path == messages.LEDGER_PATH:
            raise DroppedConnectionError

    coordinator.hook = drop_ledger_reads
    site = network.create_site().start()
    wait_for_requests(coordinator, 6)
    assert {target.split("?")[0] for _, target, _ in coordinator.requests} == {
        messages.HISTORY_PATH,
        messages.LEDGER_PATH,
    }
    coordinator.hook = lambda *_: None
    coordinator.wait_for_offer()
    assert site.error is None


def wait_for_requests(coordinator, request_count):
    with coordinator.condition:
        while len(coordinator.requests) < request_count:
            coordinator.condition.wait(0.01)


def test_clones_at_the_edge_of_the_budget_never_exceed_it(network, coordinator):
    site = network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    site.stop()
    clones = [site, network.copy_site(site), network.copy_site(site)]
    for clone in clones:
        clone.start()
    batch_ids = [coordinator.issue_batch(FIT_QUERIES[index : index + 4]) for index in range(0, 118, 3)]
    reasons = {get_refusal_reason(coordinator.wait_for_outcome(batch_id)) for batch_id in batch_ids}
    assert reasons == {None, "over_budget"}
    total_rho = sum(charge.rho for charge in coordinator.charges if charge.purpose == "fit")
    assert 0.02 - 5 * coordinator.charges[-1].rho < total_rho <= 0.02
    assert [clone.error for clone in clones] == [None] * 3


@pytest.mark.parametrize("queries", [PLAN_QUERIES[:1], SCREENING_QUERIES], ids=["new", "charged"])
def test_entries_that_the_coordinator_lost_are_sent_again(network, coordinator, queries):
    site = network.create_site().start()
    request_in_separate_entries(coordinator)
    expected_entries = coordinator.entries.copy()
    del coordinator.entries[1:]
    coordinator.request_answers(queries)
    assert coordinator.entries[: len(expected_entries)] == expected_entries
    assert site.get_spending().rho == coordinator.spent_rho


def test_offer_that_the_coordinator_lost_is_sent_again(network, coordinator, monkeypatch):
    monkeypatch.setattr(offer_publisher, "_OFFER_INTERVAL", 0.1)
    network.create_site().start()
    expected, coordinator.offer = coordinator.wait_for_offer(), None
    assert coordinator.wait_for_offer() == expected


def test_checkpoint_exposes_a_coordinator_that_hides_entries_from_a_wiped_site(
    network, coordinator, tmp_path
):
    checkpoint_path = tmp_path / "checkpoint.json"
    site = network.create_site(checkpoint_path=checkpoint_path).start()
    expected = request_in_separate_entries(coordinator)
    site.stop()
    hidden_entry, coordinator.offer = coordinator.entries.pop(), None
    restored = network.create_site(checkpoint_path=checkpoint_path)
    error = restored.start().wait_for_exit()
    assert isinstance(error, LedgerError) and f"names ledger entry {len(coordinator.entries) + 1}" in str(
        error
    )
    assert coordinator.offer is None
    coordinator.entries.append(hidden_entry)
    restored.start()
    assert coordinator.request_answers(SCREENING_QUERIES) == expected


def test_hidden_entries_are_detected_after_a_loss_of_the_state_directory(network, coordinator):
    site = network.create_site().start()
    expected = request_in_separate_entries(coordinator)
    site.stop()
    shutil.rmtree(site.directory.state_directory)
    hidden_entry, coordinator.offer = coordinator.entries.pop(), None
    assert f"names ledger entry {len(coordinator.entries) + 1}" in str(site.start().wait_for_exit())
    assert coordinator.offer is None
    coordinator.entries.append(hidden_entry)
    site.start()
    assert coordinator.request_answers(SCREENING_QUERIES) == expected


def test_missing_steward_checkpoint_stops_the_boot(network, tmp_path):
    site = network.create_site(checkpoint_path=tmp_path / "checkpoint.json")
    (tmp_path / "checkpoint.json").unlink()
    assert isinstance(site.start().wait_for_exit(), LedgerError)


def test_different_chain_on_the_coordinator_stops_the_site(network, coordinator):
    site = network.create_site().start()
    coordinator.request_answers([CountQuery()])
    site.stop()
    charge = Charge(0, "cohort", "query", "size", Price(1e-6, 0.0))
    genuine_entries = coordinator.entries.copy()
    coordinator.entries[:] = [LedgerChain("north", b"x" * 32).build_entry([charge], {})]
    error = site.start().wait_for_exit()
    assert isinstance(error, LedgerError) and "different chains" in str(error)
    coordinator.entries[:] = genuine_entries


def test_coordinator_of_another_release_is_refused_without_a_charge(network, coordinator):
    network.create_site().start()
    coordinator.answer_code_version -= 1
    assert "upgrade the replicas" in coordinator.request_answers(SCREENING_QUERIES).detail
    assert not coordinator.charges
