"""Keeps the site's history and the coordinator's sealed copy of it in agreement."""

import logging
from collections.abc import Callable
from contextlib import closing

from fedcausal.api.site_messages import HistoryUpdate, LedgerPage, Offer
from fedcausal.protocol.errors import AuthorizationError, FedcausalError, InputError
from fedcausal.site.lifecycle.history import History
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.site.storage.sealed_history import seal_history, unseal_history

_logger = logging.getLogger(__name__)


def open_link(directory: SiteDirectory, retry_timeout: float) -> closing[CoordinatorLink]:
    """Raise InputError, without a request, unless the credential is for the site's cluster."""
    directory.read_credential()
    return closing(CoordinatorLink(directory.credential_path, retry_timeout, directory.study_name))


class ReplicatedHistory:
    """Used by one thread at a time. UnavailableError allows a retry.

    `merge_history` returns the merge of its argument and the local history. By default it also stores it.
    """

    def __init__(
        self,
        directory: SiteDirectory,
        link: CoordinatorLink,
        merge_history: Callable[[History | None], History] | None = None,
    ) -> None:
        # Of the coordinator's copy that the local history is known to include. None if it can keep none.
        self.included_digest: str | None = None
        # The coordinator's copy, unless it is under another secret.
        self.stored_history: History | None = None
        # Why the coordinator has refused the local history, if it has.
        self.upload_error: FedcausalError | None = None
        self._directory = directory
        self._link = link
        self._merge_history = merge_history or directory.merge_history

    def synchronize(self) -> History:
        """Merge the coordinator's copy into the local history, upload the result if it is due, and return it.

        A refused upload raises no error, because it must not hold up a restriction. The coordinator refuses
        one over the storage quota, and one under a new secret until an offer has pinned its key.
        """
        self._directory.read_credential()
        keys, self.upload_error = self._directory.read_keys(), None
        while page := self._link.get_history(self.included_digest or ""):
            local, stored = self._directory.read_history(), self.stored_history
            if page.digest != self.included_digest:
                stored = unseal_history(page.history, keys, local.config.site_name) if page.history else None
            history = self._merge_history(stored)
            self.included_digest, self.stored_history = page.digest, stored
            if stored and (entries := stored.list_entries_missing_from(local)):
                _logger.info("history_caught_up", extra={"command_count": len(entries)})
            if not history.needs_upload(stored):
                return history
            sealed = seal_history(history, keys)
            try:
                is_stored = self._link.put_history(HistoryUpdate(sealed, page.digest))
            except (AuthorizationError, InputError) as error:
                self.upload_error = error
                return history
            if is_stored:
                self.included_digest, self.stored_history = sealed.digest, history
                return history
        self.included_digest = None
        return self._merge_history(None)

    def put_offer(
        self,
        get_offer: Callable[[], Offer],
        *,
        check_ledger: Callable[[LedgerPage], None] = lambda page: None,
        repeated_offer: Offer | None = None,
        ledger_head_digest: str | None = None,
        only_pins_key: bool = False,
    ) -> Offer:
        """Like `CoordinatorLink.put_offer`. The offer follows from every command that the coordinator has."""

        def synchronize_history() -> str | None:
            self.synchronize()
            return self.included_digest

        offer = self._link.put_offer(
            get_offer,
            synchronize_history=synchronize_history,
            check_ledger=check_ledger,
            repeated_offer=repeated_offer,
            ledger_head_digest=ledger_head_digest,
            only_pins_key=only_pins_key,
        )
        if isinstance(self.upload_error, AuthorizationError):
            self.synchronize()
        return offer


def synchronize_history(directory: SiteDirectory, retry_timeout: float) -> None:
    """Return once the directory and the coordinator have the same history, or raise FedcausalError."""
    with open_link(directory, retry_timeout) as link:
        history = ReplicatedHistory(directory, link)
        history.synchronize()
    # Under a new secret, the first offer of the service makes the upload possible.
    if isinstance(history.upload_error, InputError):
        raise history.upload_error
