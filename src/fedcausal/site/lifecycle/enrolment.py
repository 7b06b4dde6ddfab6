"""The steward's changes that read no records: enrolment, approval and withdrawal."""

import secrets
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from msgspec.structs import replace

from fedcausal.api.site_messages import Offer
from fedcausal.privacy.keys import SECRET_BYTE_COUNT, SiteKeys
from fedcausal.privacy.ledger import LedgerError, read_entries
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import FedcausalError, InputError, NotFoundError, UnavailableError
from fedcausal.protocol.files import write_atomically
from fedcausal.site.lifecycle.ledger_marker import read_marker, write_marker
from fedcausal.site.publication.offer import build_empty_offer
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.replicated_ledger import (
    Checkpoint,
    read_checkpoint,
    read_intact_chain,
    write_checkpoint,
)
from fedcausal.site.storage.directory import (
    Approval,
    DamagedConfigError,
    LockedError,
    SiteConfig,
    SiteDirectory,
    Snapshot,
    read_secret,
)
from fedcausal.transport.connection import Credential, write_credential

# In seconds: how long a running service gets to send a changed approval or snapshot.
_DELIVERY_TIMEOUT = 30.0
_DELIVERY_CHECK_INTERVAL = 0.1


class _ApprovedAgainError(InputError):
    """A later approval has replaced the withdrawal."""


def enrol_site(
    site_directory: Path,
    invitation: Credential,
    secret: bytes | None = None,
    checkpoint_path: Path | None = None,
    *,
    is_ledger_assumed_complete: bool = False,
) -> str | None:
    """Create the site directory or, if it exists, install a new invitation and keep everything else.

    `secret` restores a site from the steward's backup; by default a new site gets a random one.
    A damaged site.json is kept as site.json.damaged, and counts as lost.
    Return the path of an earlier checkpoint that could not be marked as unconfirmed, if there is one.
    """
    if invitation.role != "site":
        raise InputError(f"the invitation of {invitation.name!r} has role {invitation.role!r}, not 'site'")
    if secret is not None:
        SiteKeys(secret)
    directory = SiteDirectory(site_directory)
    site_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with directory.hold_lock("config"), directory.hold_lock("checkpoint"):
        is_enrolled = directory.config_path.exists()
        try:
            config = directory.read_config() if is_enrolled else None
        except DamagedConfigError:
            config = None
        if config and config.site_name != invitation.name:
            raise InputError(
                f"{site_directory} holds the ledger of site {config.site_name!r}, "
                f"but the invitation is for {invitation.name!r}"
            )
        new_secret = _choose_new_secret(directory, secret, is_enrolled)
        if checkpoint_path is not None:
            _check_checkpoint_path(checkpoint_path)
        if is_enrolled and config is None:
            write_atomically(site_directory / "site.json.damaged", directory.read_config_content(), 0o600)
        has_marker = config is None and bool(directory.list_withdrawal_markers())
        config = config or _recover_snapshots(directory, invitation.name)
        if has_marker:
            config = replace(config or SiteConfig(site_name=invitation.name), is_withdrawn=True)
        if new_secret:
            if config:
                directory.write_config(config := _record_earlier_key(directory, config))
            write_atomically(directory.secret_path, new_secret.hex().encode() + b"\n", mode=0o600)
        config = config or SiteConfig(site_name=invitation.name)
        outdated_path = None
        if checkpoint_path is not None:
            outdated_path = _move_checkpoint(directory, config, checkpoint_path)
            config = replace(config, checkpoint_path=str(checkpoint_path.resolve()))
        if is_ledger_assumed_complete:
            directory.state_directory.mkdir(mode=0o700, exist_ok=True)
            write_checkpoint(directory.get_checkpoint_path(config), Checkpoint(is_assumed_complete=True))
        if (is_enrolled or secret) and invitation.generation > _read_generation(directory):
            write_marker(directory, replace(read_marker(directory), may_predate_restore=True))
        write_credential(directory.credential_path, invitation)
        directory.write_config(config)
    return outdated_path


def get_default_approval(site_directory: Path) -> Approval:
    """Return the current approval or, before the first, the defaults for the first cohort's variables.

    A column that a later export adds is therefore not released until the steward approves it.
    """
    directory = SiteDirectory(site_directory)
    return directory.read_config().approval or Approval(
        directory.open_cohort(directory.read_snapshot().cohorts[0]).variable_names
    )


def list_frozen_variables(directory: SiteDirectory, snapshot: Snapshot) -> tuple[str, ...]:
    tables = (directory.open_cohort(entry) for entry in snapshot.cohorts if not entry.is_lost)
    return tuple(sorted({name for table in tables for name in table.variable_names}))


def approve_study(site_directory: Path, approval: Approval) -> None:
    """Replace the approval and end a withdrawal. What has been spent still counts against the budget."""
    directory = SiteDirectory(site_directory)
    with directory.hold_lock("config"):
        dictionary = directory.read_snapshot().dictionary
        for name in approval.variable_names:
            dictionary.get_index(name)
        directory.write_config(directory.read_config().apply_approval(approval))


def withdraw_site(site_directory: Path, retry_timeout: float = 30.0) -> None:
    """Stop all releases and tell the coordinator, whether or not the service runs.

    If the coordinator does not confirm it, raise an error that says what remains in use.
    """
    directory = SiteDirectory(site_directory)
    config, write_error = directory.read_config(), None
    try:
        directory.record_withdrawal()
    except OSError as error:
        write_error = error

    def build_withdrawal() -> Offer:
        if not ((current := directory.read_config()).is_withdrawn or write_error):
            raise _ApprovedAgainError("`fedcausal site approve` ended the withdrawal while it was being sent")
        return build_empty_offer(replace(current, is_withdrawn=True), directory.read_keys())

    local_status = "the site releases no further answer"
    if write_error:
        local_status = (
            f"the withdrawal could not be recorded in {site_directory} ({write_error.strerror}), so the "
            "service would undo it. Stop the service until the disk is writable"
        )

    try:
        with closing(CoordinatorLink(directory.credential_path, retry_timeout)) as link:
            link.put_offer(build_withdrawal)
    except _ApprovedAgainError:
        raise
    except FedcausalError as error:
        raise type(error)(
            f"{local_status}{'. The' if write_error else ', but the'} coordinator has not confirmed the "
            "withdrawal, so new graphs may still use the answers that it holds. Repeat this command, or ask "
            f"the operator to run `fedcausal cluster revoke` for {config.site_name!r}. Cause: {error}"
        ) from error
    if write_error:
        raise InputError(
            f"{local_status}. Repeat this command after the stop, and before the next start"
        ) from write_error


def retract_offer(directory: SiteDirectory, retry_timeout: float, *, can_serve: bool) -> bool:
    """Replace the coordinator's offer by an empty one, unless a running service sends the new one in time.

    Return whether it did. New graphs would otherwise use stored answers that the approval now withholds.
    """
    with directory.hold_lock("ledger"), ExitStack() as stack:
        link = stack.enter_context(closing(CoordinatorLink(directory.credential_path, retry_timeout)))
        try:
            stack.enter_context(directory.hold_lock("serve", should_wait=False))
        except LockedError:
            if can_serve and _wait_for_restriction(directory, link, time.monotonic() + _DELIVERY_TIMEOUT):
                return False
        link.put_offer(lambda: build_empty_offer(directory.read_config(), directory.read_keys()))
        return True


def wait_for_delivery(directory: SiteDirectory, retry_timeout: float) -> bool:
    """Wait until a running service has sent the offer of site.json. Return False if no service runs."""
    with (
        suppress(LockedError),
        directory.hold_lock("ledger"),
        directory.hold_lock("serve", should_wait=False),
    ):
        return False
    with closing(CoordinatorLink(directory.credential_path, retry_timeout)) as link:
        deadline = time.monotonic() + _DELIVERY_TIMEOUT
        try:
            link.get_consent()
            directory.offer_request_path.touch()
        except NotFoundError as error:
            raise NotFoundError("the replicas run an earlier release, which cannot confirm it") from error
        except OSError as error:
            raise InputError(f"cannot create {directory.offer_request_path}: {error.strerror}") from error
        # Until the service takes the request, it may be sending an offer from before the change.
        while (is_pending := directory.offer_request_path.exists()) and time.monotonic() < deadline:
            time.sleep(_DELIVERY_CHECK_INTERVAL)
        if is_pending or not _wait_for_restriction(directory, link, deadline):
            raise UnavailableError(f"the service sent no offer within {_DELIVERY_TIMEOUT:g} s")
        config = directory.read_config()
        needs_approval = config.is_withdrawn or config.list_changed_variables(directory.read_snapshot())
        if not (needs_approval or link.get_consent().variable_names):
            raise UnavailableError("its offer of this site has no cohort; the service's log names the cause")
    return True


def _wait_for_restriction(directory: SiteDirectory, link: CoordinatorLink, deadline: float) -> bool:
    """Return whether the coordinator committed a new offer that permits no more than the approval.

    Until the offer tag changes, a wider offer that is in flight can still replace the stored one.
    """
    # A coordinator of an earlier release cannot tell, and a full disk may refuse the request file.
    with suppress(NotFoundError, OSError):
        earlier_tag = link.get_offer_tag()
        directory.offer_request_path.touch()
        while True:
            has_new_offer = link.get_offer_tag() != earlier_tag
            consent, approval = link.get_consent(), directory.read_config().approval
            if (
                has_new_offer
                and approval
                and not approval.restricts_consent(consent.variable_names, consent.allows_evidence_bundles)
            ):
                return True
            if time.monotonic() >= deadline:
                break
            time.sleep(_DELIVERY_CHECK_INTERVAL)
    return False


def _recover_snapshots(directory: SiteDirectory, site_name: str) -> SiteConfig | None:
    """Omit the approval: cohorts/ may be from a backup, and its copy of site.json then outdated."""
    copy = directory.read_config_copy()
    if copy is None or copy.site_name != site_name:
        return None
    config = SiteConfig(site_name=site_name, snapshot=copy.snapshot, waiting_snapshot=copy.waiting_snapshot)
    return replace(
        config.mark_additions(), is_withdrawn=copy.is_withdrawn, checkpoint_path=copy.checkpoint_path
    )


def _read_generation(directory: SiteDirectory) -> int:
    """Return the generation of the installed credential, or that of a cluster that was never restored."""
    with suppress(InputError):
        return directory.read_credential().generation
    return 0


def _choose_new_secret(directory: SiteDirectory, secret: bytes | None, is_enrolled: bool) -> bytes | None:
    """Return the secret to install, or None to keep the directory's."""
    path = directory.secret_path
    try:
        installed = read_secret(path)
    except InputError as error:
        # A file that cannot be opened may be intact.
        if path.exists() and (secret is None or error.__cause__):
            raise InputError(f"{error}; restore it with --secret") from error
        if secret is None and is_enrolled:
            message = f"{path} is missing; restore it with --secret, or enrol in a new directory"
            raise InputError(message) from error
        return secret or secrets.token_bytes(SECRET_BYTE_COUNT)
    if secret not in (None, installed):
        raise InputError(f"{path} already holds another secret; it is never replaced")
    return None


def _record_earlier_key(directory: SiteDirectory, config: SiteConfig) -> SiteConfig:
    """A cohort of format 1 does not name its key, and the secret to be installed may be another one."""
    fingerprint = "unknown"
    with suppress(LedgerError):
        for entry in read_entries(directory.ledger_path):
            fingerprint = compute_digest(entry.public_key)

    def add_fingerprints(snapshot: Snapshot | None) -> Snapshot | None:
        if snapshot is None:
            return None
        entries = (
            replace(item, key_fingerprint=item.key_fingerprint or fingerprint) for item in snapshot.cohorts
        )
        return replace(snapshot, cohorts=tuple(entries))

    return replace(
        config,
        snapshot=add_fingerprints(config.snapshot),
        waiting_snapshot=add_fingerprints(config.waiting_snapshot),
    )


def _check_checkpoint_path(path: Path) -> None:
    if path.exists():
        read_checkpoint(path)
    elif not path.parent.is_dir():
        raise InputError(f"the directory of checkpoint {path} does not exist")


def _move_checkpoint(directory: SiteDirectory, config: SiteConfig, path: Path) -> str | None:
    """Write the local head to `path`, unless a checkpoint is ahead: it is the evidence of what was spent."""
    chain, previous_path = (
        read_intact_chain(directory, config.site_name),
        directory.get_checkpoint_path(config),
    )
    checkpoints = [read_checkpoint(path)] if path.exists() else []
    previous = Checkpoint(is_confirmed=False)
    with suppress(LedgerError):
        previous = read_checkpoint(previous_path)
    unconfirmed = replace(previous, is_confirmed=False, is_assumed_complete=False)
    # A checkpoint in state/ may be from a backup.
    checkpoints.append(previous if config.checkpoint_path else unconfirmed)
    ahead = (item for item in checkpoints if not chain.contains_entry(item.sequence_number, item.digest))
    is_confirmed = any(item.is_confirmed for item in checkpoints)
    head = Checkpoint(chain.head_sequence_number, chain.head_digest, is_confirmed=is_confirmed)
    write_checkpoint(path, max(ahead, key=lambda item: item.sequence_number, default=head))
    # The previous file misses all later charges. Its disk may have failed.
    with suppress(OSError):
        if config.checkpoint_path and previous.is_confirmed and not previous_path.samefile(path):
            write_checkpoint(previous_path, unconfirmed)
    with suppress(OSError, LedgerError):
        if previous_path.samefile(path) or not read_checkpoint(previous_path).is_confirmed:
            return None
    return config.checkpoint_path
