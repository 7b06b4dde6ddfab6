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

from fedcausal.api.site_messages import LEDGER_PATH
from fedcausal.runtime.calendar_clock import DATE_FILE_VARIABLE, get_today
from fedcausal.site.lifecycle.enrolment import withdraw_site
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.site.service.startup import serve_site
from testbed.calendar import add_days
from testbed.coordinator_cluster import wait_until
from tests.site.test_steward_commands import run_command
from tests.support.fake_coordinator import WAIT_TIMEOUT, get_refusal_reason
from tests.support.site_harness import DICTIONARY, FIT_QUERIES, SCREENING_QUERIES, generate_table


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
    """The running service may start the newest export meanwhile, which changes no decision."""
    with directory.hold_lock("config"):
        config = directory.read_config()
        records = [directory.open_cohort(entry).content_digest for entry in config.newest_snapshot.cohorts]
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
    site = network.create_site(generate_table(0, 3000)).start()
    directory = site.directory
    coordinator.wait_for_offer()
    # A group of patients is named by the seed of its first export. A refresh has all earlier groups.
    groups_by_digest, groups_by_id = {directory.read_newest_snapshot().cohorts[0].content_digest: {0}}, {}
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
        add_days(generator.choice([0, 10, 300]))
        export, offer = wait_for_current_offer(site, coordinator)
        for cohort in export.list_valid_cohorts() if offer.cohorts else ():
            digests = (entry.content_digest for entry in export.list_entries(cohort))
            groups_by_id[cohort.cohort_id] = set().union(*map(groups_by_digest.get, digests))
        assert {cohort.variable_names for cohort in offer.cohorts} <= {config.approval.variable_names}
        for cohort in offer.cohorts:
            assert not get_refusal_reason(coordinator.request_answers(SCREENING_QUERIES, cohort.cohort_id))
            # This batch overlaps the next command.
            coordinator.issue_batch(FIT_QUERIES[:1], cohort.cohort_id)

    site.stop()
    totals = Counter()
    for charge in coordinator.charges:
        totals.update(dict.fromkeys(groups_by_id[charge.cohort_id], charge.rho))
    assert 0.14 < max(totals.values()) <= coordinator.spent_rho <= 1


def wait_for_current_offer(site, coordinator):
    """Return the export in service and its offer, once the service has applied every command and the date."""
    directory, keys = site.directory, site.directory.read_keys()
    wait_until(lambda: not directory.read_config().is_advance_due(get_today(), keys))
    config = directory.read_config()
    exports = config.list_offered_exports(keys)
    expected_ids = [cohort.cohort_id for export in exports[:1] for cohort in export.list_valid_cohorts()]
    return config.export, coordinator.wait_for_offer(
        lambda offer: (
            [cohort.cohort_id for cohort in offer.cohorts] == expected_ids
            and offer.allows_evidence_bundles == config.approval.allows_evidence_bundles
            and offer.has_waiting_refresh == bool(config.waiting_snapshot)
        )
    )


def run_on_date(date_path, function, *arguments):
    """The fork server has the environment of the test that started it."""
    os.environ[DATE_FILE_VARIABLE] = date_path
    function(*arguments)


def start_process(function, *arguments):
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__])
    process = context.Process(
        target=run_on_date, args=(os.environ[DATE_FILE_VARIABLE], function, *arguments), daemon=True
    )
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
def test_consent_records_and_budget_hold_with_sealed_additions_and_sigkill(service, coordinator, seed):
    (site, process), generator = service, random.Random(seed)
    directory = site.directory
    run_killed = partial(run_with_kills, directory, run_attempt=run_process_until_step)
    approve = partial(run_command, "approve", site.path, "--yes")
    actions = ["withdraw", "withhold_evidence", "lose_state", "kill_before", "kill_after"] * 2
    generator.shuffle(actions)
    fits = iter(FIT_QUERIES)
    process.start()
    coordinator.wait_for_offer()
    for number, action in enumerate(actions, 1):
        # Each addition is a little under an eighth of the first cohort, and a quarter passes after it.
        run_killed(partial(add_cohort, site.path, generate_table(number, 1150), is_known_disjoint=True))
        process.kill()
        add_days(92)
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

        _, offer = wait_for_current_offer(site, coordinator)
        assert len(offer.cohorts) == number + 1
        for cohort in offer.cohorts:
            assert not get_refusal_reason(coordinator.request_answers(SCREENING_QUERIES, cohort.cohort_id))
        if action.startswith("kill_"):
            stage, cohort_id = action.removeprefix("kill_"), offer.cohorts[-1].cohort_id
            batch_id = process.kill_during_charge(stage, cohort_id, next(fits))
            process.start()
            assert not get_refusal_reason(coordinator.wait_for_outcome(batch_id))

    process.kill()
    totals = Counter()
    for charge in coordinator.all_charges:
        totals[charge.cohort_id] += charge.rho
    size_rho = totals.pop("size")
    assert totals.keys() == {cohort.cohort_id for cohort in offer.cohorts}
    assert 0.07 < max(totals.values()) == pytest.approx(coordinator.spent_rho - size_rho)
