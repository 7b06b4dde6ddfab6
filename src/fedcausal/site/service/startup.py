"""Starts a site: takes its lock, catches up its history and ledger, and runs the agent."""

import logging
import signal
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

from fedcausal.privacy.ledger import Ledger
from fedcausal.protocol.errors import AuthorizationError, UnavailableError
from fedcausal.runtime.json_logging import configure_json_logging
from fedcausal.runtime.stack_dumps import enable_stack_dumps
from fedcausal.site.lifecycle.studies import prepare_study_directory
from fedcausal.site.publication.computation import AnswerComputer
from fedcausal.site.publication.loader import AuthorityLoader
from fedcausal.site.publication.offer import build_empty_offer
from fedcausal.site.publication.release import Releaser
from fedcausal.site.publication.timing import ActivityMonitor
from fedcausal.site.service.agent import SiteAgent
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.offer_publisher import OfferPublisher
from fedcausal.site.service.replicated_history import ReplicatedHistory, open_link
from fedcausal.site.service.replicated_ledger import ReplicatedLedger
from fedcausal.site.service.study_supervisor import StudySupervisor
from fedcausal.site.storage.answer_store import AnswerStore
from fedcausal.site.storage.directory import SiteDirectory

# How long one request tries the replicas before the outage is logged and the request starts again.
_RETRY_TIMEOUT = 5.0
_STOP_TIMEOUT = 1.5

_logger = logging.getLogger(__name__)


def serve_until_signal(site_directory: Path, thread_count: int) -> None:
    """Serve, with JSON logs on standard error, until SIGTERM or SIGINT."""
    configure_json_logging()
    enable_stack_dumps()
    # The default handler of SIGINT raises KeyboardInterrupt, which stops the agent's threads.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        serve_site(site_directory, threading.Event(), thread_count)


def serve_site(site_directory: Path, stop_event: threading.Event, thread_count: int = 1) -> None:
    """Answer queries until `stop_event` is set. Nothing is offered before the site has caught up."""
    directory = SiteDirectory(site_directory).site
    config, keys = directory.read_config(), directory.read_keys()
    with ExitStack() as stack:
        # A steward's command that fetches a lost ledger holds both locks, and is no second service.
        with directory.hold_lock("ledger"):
            stack.enter_context(directory.hold_lock("serve", should_wait=False))
        directory.state_directory.mkdir(mode=0o700, exist_ok=True)
        directory.delete_check_directories()
        link = stack.enter_context(open_link(directory, _RETRY_TIMEOUT))
        ledger = stack.enter_context(
            closing(Ledger(directory.ledger_path, config.site_name, keys.signing_key))
        )
        replicated_ledger, history = (
            ReplicatedLedger(ledger, link, directory),
            ReplicatedHistory(directory, link),
        )
        if not _wait_until_caught_up(replicated_ledger, history, link, directory, stop_event):
            return
        _logger.info(
            "site_started",
            extra={"site": config.site_name, "ledger_entry_count": ledger.chain.head_sequence_number},
        )
        supervisor = StudySupervisor(
            partial(_serve_further_study, directory, replicated_ledger, thread_count)
        )
        stack.callback(supervisor.stop, _STOP_TIMEOUT)
        # The default study's agent updates this list.
        supervisor.set_studies(directory.list_study_names())
        _run_agent(
            directory, link, history, replicated_ledger, thread_count, stop_event, supervisor.set_studies
        )


def _serve_further_study(
    site: SiteDirectory, ledger: ReplicatedLedger, thread_count: int, name: str, stop_event: threading.Event
) -> None:
    """Each offer follows a synchronization of the history, so a lost directory returns by itself."""
    prepare_study_directory(directory := site.select_study(name))
    directory.state_directory.mkdir(mode=0o700, exist_ok=True)
    with open_link(directory, _RETRY_TIMEOUT) as link:
        _logger.info("study_started", extra={"study": name})
        _run_agent(directory, link, ReplicatedHistory(directory, link), ledger, thread_count, stop_event)


def _run_agent(
    directory: SiteDirectory,
    link: CoordinatorLink,
    history: ReplicatedHistory,
    ledger: ReplicatedLedger,
    thread_count: int,
    stop_event: threading.Event,
    set_studies: Callable[[Sequence[str]], None] = lambda names: None,
) -> None:
    keys, activity = directory.read_keys(), ActivityMonitor(stop_event)
    loader = AuthorityLoader(directory, keys)
    with closing(AnswerStore(directory.answers_path)) as store:
        computer = AnswerComputer(directory, keys, ledger.chain, store, activity, thread_count)
        releaser = Releaser(keys, ledger, computer, loader.get_authority, directory.mismatch_directory)
        publisher = OfferPublisher(directory, keys, link, loader, ledger, history, releaser)
        SiteAgent(link, loader, publisher, computer, releaser, activity, stop_event, set_studies).run(
            _STOP_TIMEOUT
        )


def _wait_until_caught_up(
    ledger: ReplicatedLedger,
    history: ReplicatedHistory,
    link: CoordinatorLink,
    directory: SiteDirectory,
    stop_event: threading.Event,
) -> bool:
    while not stop_event.is_set():
        try:
            history.synchronize()
            try:
                ledger.catch_up()
            except AuthorizationError:
                # A new or restored coordinator accepts entries only once an offer has pinned the site's key.
                history.put_offer(lambda: build_empty_offer(directory.read_config(), directory.read_keys()))
                ledger.catch_up()
            return True
        except UnavailableError as error:
            _logger.warning("coordinator_unavailable", extra={"cause": str(error)})
            link.reload_credential()
    return False
