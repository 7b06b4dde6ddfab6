"""Seeded sequences of the steward's commands beside the running service. Each is killed at every step."""

import itertools
import multiprocessing
import os
import random
import shutil
import signal
import threading
from collections import Counter
from functools import partial

import pytest
from fedcausal.site.lifecycle.frozen_cohorts import open_frozen_cohorts
from msgspec.structs import replace

from fedcausal.api.site_messages import LEDGER_PATH, verify_ledger_entry
from fedcausal.privacy.ledger import read_chain
from fedcausal.site.lifecycle.enrolment import withdraw_site
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.site.service.startup import serve_site
from tests.site.test_steward_commands import run_command
from tests.support.fake_coordinator import WAIT_TIMEOUT, get_refusal_reason
from tests.support.site_harness import DICTIONARY, ROW_LEVEL_QUERIES, SCREENING_QUERIES, generate_table
from tests.support.site_steps import set_addition_ages

LIFETIME_RHO = 0.3


class KilledError(BaseException):
    """Raised by a change of the file system, and by each later one, so that no cleanup has an effect."""


def run_until_step(command, step_count):
    """Return whether `command` finished within `step_count` changes of the file system."""
    thread, steps = threading.current_thread(), itertools.count()

    def run_step(function, *arguments, **options):
        if threading.current_thread() is thread and next(steps) >= step_count:
            raise KilledError
        return function(*arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        for name in ("replace", "rename", "unlink", "rmdir"):
            patch.setattr(os, name, partial(run_step, getattr(os, name)))
        try:
            command()
        except KilledError:
            return False
    return True


def describe_decisions(directory):
    config = directory.read_config()
    records = [
        [directory.open_cohort(entry).content_digest for entry in snapshot.cohorts] if snapshot else []
        for snapshot in (config.snapshot, config.waiting_snapshot)
    ]
    return config.is_withdrawn, config.approval, records


def run_with_kills(directory, command, run_attempt=run_until_step):
    """Every killed attempt must leave the decisions and records from before the command, or from after it."""
    before, states = describe_decisions(directory), []
    for step_count in itertools.count():
        is_finished = run_attempt(command, step_count)
        states.append(describe_decisions(directory))
        if is_finished or states[-1] != before:
            break
    command()
    assert len(states) > 1 and states[-1] == describe_decisions(directory)


@pytest.mark.parametrize("seed", range(3))
def test_consent_records_and_budget_hold_after_any_sequence(network, coordinator, seed):
    generator = random.Random(seed)
    site = network.create_site(generate_table(0, 3000), lifetime_rho=LIFETIME_RHO).start()
    directory, keys = site.directory, site.directory.read_keys()
    coordinator.wait_for_offer()
    # A group of patients is named by the seed of its first export. A refresh has all earlier groups.
    groups_by_digest, groups_by_id = {directory.read_snapshot().cohorts[0].content_digest: {0}}, {}
    actions = ["add", "refresh", "exclude", "withdraw", "approve", "lose_state"] * 2 + ["add"]
    generator.shuffle(actions)
    for number, action in enumerate(actions, 1):
        groups = {number}
        if action == "add":
            table = generate_table(number, generator.choice([1, 1500]))
            run_with_kills(directory, partial(add_cohort, site.path, table, is_known_disjoint=True))
        elif action == "refresh":
            table, groups = generate_table(number, 3000), set().union(*groups_by_digest.values())
            run_with_kills(directory, partial(take_snapshot, site.path, table, DICTIONARY, is_trial=False))
        elif action == "withdraw":
            run_with_kills(directory, partial(withdraw_site, site.path))
            assert coordinator.offer.status == "withdrawn"
        elif action == "lose_state":
            site.stop()
            shutil.rmtree(directory.state_directory)
            coordinator.offer = None
            site.start()
        else:
            options = ("--exclude", "crp", "--no-evidence") if action == "exclude" else ("--evidence",)
            run_with_kills(directory, partial(run_command, "approve", site.path, "--yes", *options))
        groups_by_digest.setdefault(directory.read_newest_snapshot().cohorts[-1].content_digest, groups)

        config = directory.read_config()
        if config.is_withdrawn:
            coordinator.wait_for_offer(lambda offer: offer.status == "withdrawn")
            assert coordinator.request_answers(SCREENING_QUERIES, "any").reason == "withdrawn"
            continue
        coordinator.wait_for_offer(lambda offer: True)
        accountant = read_chain(directory.ledger_path, "north", keys.signing_key).accountant
        frozen, snapshot = open_frozen_cohorts(directory, keys, config.approval, config.snapshot, accountant)
        ids = [item.cohort.cohort_id for item in frozen]
        groups_by_id |= {
            key: groups_by_digest[entry.content_digest]
            for key, entry in zip(ids, snapshot.cohorts, strict=True)
        }
        offer = coordinator.wait_for_offer(partial(is_offer_current, config, ids))
        assert {cohort.variable_names for cohort in offer.cohorts} == {config.approval.variable_names}
        assert len(offer.cohorts) + offer.waiting.addition_count == len(ids)
        for cohort in offer.cohorts:
            coordinator.request_answers(SCREENING_QUERIES, cohort.cohort_id)
            # This batch overlaps the next command.
            coordinator.issue_batch([replace(ROW_LEVEL_QUERIES[0], y="event")], cohort.cohort_id)

    site.stop()
    totals = Counter()
    for entry in map(verify_ledger_entry, coordinator.entries):
        for charge in entry.charges:
            totals.update(dict.fromkeys(groups_by_id[charge.cohort_id], charge.rho))
    assert (
        0.14 < max(totals.values()) <= coordinator.spent_rho + 1e-12 and coordinator.spent_rho <= LIFETIME_RHO
    )


def is_offer_current(config, frozen_ids, offer):
    return (
        [cohort.cohort_id for cohort in offer.frozen_cohorts or offer.cohorts] == frozen_ids
        and offer.allows_evidence_bundles == config.approval.allows_evidence_bundles
        and offer.waiting.has_waiting_refresh == bool(config.waiting_snapshot)
    )


def start_process(function, *arguments):
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__])
    process = context.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def run_with_sigkill(command, step_count):
    steps = itertools.count()

    def run_step(function, *arguments, **options):
        if next(steps) >= step_count:
            os.kill(os.getpid(), signal.SIGKILL)
        return function(*arguments, **options)

    for name in ("replace", "rename", "unlink", "rmdir"):
        setattr(os, name, partial(run_step, getattr(os, name)))
    command()


def run_process_until_step(command, step_count):
    """Like `run_until_step`, in a process that gets SIGKILL."""
    process = start_process(run_with_sigkill, command, step_count)
    process.join(WAIT_TIMEOUT)
    assert process.exitcode in (0, -signal.SIGKILL)
    return process.exitcode == 0


def run_service(path):
    serve_site(path, threading.Event())


class ServiceProcess:
    def __init__(self, path, coordinator):
        self._path, self._coordinator, self._process = path, coordinator, None

    def start(self):
        self._process = start_process(run_service, self._path)

    def kill(self):
        if self._process:
            self._process.kill()
            self._process.join(WAIT_TIMEOUT)

    def kill_during_charge(self, stage, cohort_id, query):
        """Kill the service "before" or "after" the coordinator commits its next ledger entry."""
        has_appended, is_killed = threading.Event(), threading.Event()

        def wait_for_kill(*request):
            if request == (stage, "POST", LEDGER_PATH):
                has_appended.set()
                is_killed.wait(WAIT_TIMEOUT)

        self._coordinator.hook = wait_for_kill
        batch_id = self._coordinator.issue_batch([query], cohort_id)
        assert has_appended.wait(WAIT_TIMEOUT)
        self.kill()
        is_killed.set()
        return batch_id


@pytest.fixture
def service(network, coordinator):
    site = network.create_site(generate_table(0, 10_000))
    yield site, (process := ServiceProcess(site.path, coordinator))
    process.kill()


@pytest.mark.parametrize("seed", range(2))
def test_consent_records_and_budget_hold_with_pools_merges_and_sigkill(service, coordinator, seed):
    (site, process), generator = service, random.Random(seed)
    directory, keys = site.directory, site.directory.read_keys()
    run_killed = partial(run_with_kills, directory, run_attempt=run_process_until_step)
    approve = partial(run_command, "approve", site.path, "--yes")
    actions = ["withdraw", "withhold_evidence", "lose_state", "kill_before", "kill_after"] * 2
    generator.shuffle(actions)
    regressions = iter(query for query in ROW_LEVEL_QUERIES if query.x == "age")
    process.start()
    for number, action in enumerate(actions, 1):
        # Each addition is a little under an eighth of the first cohort, and 15 days pass after it.
        run_killed(partial(add_cohort, site.path, generate_table(number, 1150), is_known_disjoint=True))
        process.kill()
        set_addition_ages(site, range(15 * number, 0, -15))
        if action == "lose_state":
            shutil.rmtree(directory.state_directory, ignore_errors=True)
        process.start()
        if action == "withdraw":
            run_killed(partial(withdraw_site, site.path))
            coordinator.wait_for_offer(lambda offer: offer.status == "withdrawn")
            assert coordinator.request_answers(SCREENING_QUERIES, "any").reason == "withdrawn"
            run_killed(partial(approve, "--evidence"))
        elif action == "withhold_evidence":
            run_killed(partial(approve, "--no-evidence"))
            assert not directory.read_config().approval.allows_evidence_bundles

        config = directory.read_config()
        accountant = read_chain(directory.ledger_path, "north", keys.signing_key).accountant
        frozen, _ = open_frozen_cohorts(directory, keys, config.approval, config.snapshot, accountant)
        ids = [item.cohort.cohort_id for item in frozen]
        assert len(ids) == number + 1
        offer = coordinator.wait_for_offer(
            lambda offer, config=config, ids=ids: (
                is_offer_current(config, ids, offer) and not offer.waiting.addition_count
            )
        )
        for cohort in offer.cohorts:
            assert not get_refusal_reason(coordinator.request_answers(SCREENING_QUERIES, cohort.cohort_id))
        if action.startswith("kill_"):
            stage, cohort_id = action.removeprefix("kill_"), offer.cohorts[-1].cohort_id
            batch_id = process.kill_during_charge(stage, cohort_id, next(regressions))
            process.start()
            assert not get_refusal_reason(coordinator.wait_for_outcome(batch_id))
        members = {
            charge.cohort_id: entry.member_ids or (charge.cohort_id,)
            for entry in map(verify_ledger_entry, coordinator.entries)
            for charge in entry.charges
        }
        assert sorted(key for cohort in offer.cohorts for key in members[cohort.cohort_id]) == sorted(ids)

    process.kill()
    totals, entries = Counter(), list(map(verify_ledger_entry, coordinator.entries))
    for entry in entries:
        for charge in entry.charges:
            totals.update(dict.fromkeys(members[charge.cohort_id], charge.rho))
    releases = {entry.member_ids for entry in entries if entry.member_ids}
    assert sum(ids[0] in item for item in releases) == 1 and len(releases) == len(actions)
    assert {entry.snapshot_index for entry in entries} == {0} and totals.keys() == set(ids)
    assert (
        0.11 < max(totals.values()) == pytest.approx(coordinator.spent_rho) and coordinator.spent_rho <= 0.2
    )
