"""The steward's changes that read no records: enrolment, approval and withdrawal."""

import secrets
from contextlib import ExitStack, suppress
from pathlib import Path

from msgspec.structs import replace

from fedcausal.api.site_messages import Offer
from fedcausal.privacy.keys import SECRET_BYTE_COUNT, SiteKeys
from fedcausal.privacy.ledger import LedgerError
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.protocol.files import write_atomically
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.history import History
from fedcausal.site.lifecycle.recovery import merge_histories
from fedcausal.site.lifecycle.state import Approval, SiteConfig
from fedcausal.site.publication.offer import build_empty_offer
from fedcausal.site.service.replicated_history import ReplicatedHistory, open_link
from fedcausal.site.storage.checkpoint import Checkpoint, read_checkpoint, write_checkpoint
from fedcausal.site.storage.directory import (
    DamagedConfigError,
    SiteDirectory,
    append_command,
    move_identifier_copies,
    read_secret,
)
from fedcausal.transport.connection import Credential, read_credential, write_credential
from fedcausal.transport.credentials import compute_authority_fingerprint


class _ApprovedAgainError(InputError):
    """A later approval has replaced the withdrawal."""


def enrol_site(
    site_directory: Path,
    invitation: Credential,
    secret: bytes | None = None,
    checkpoint_path: Path | None = None,
    *,
    may_move_cluster: bool = False,
) -> None:
    """Create the site directory or, if it exists, install a new invitation and keep everything else.

    `secret` restores a site from the steward's backup; by default a new site gets a random one. A lost or
    damaged site.json is restored from the checkpoints, and the damaged file is kept as site.json.damaged.
    An invitation of another cluster is refused without `may_move_cluster`.
    """
    if invitation.role != "site":
        raise InputError(f"the invitation of {invitation.name!r} has role {invitation.role!r}, not 'site'")
    if secret is not None:
        SiteKeys(secret)
    if (directory := SiteDirectory(site_directory)).is_further_study:
        raise InputError(f"{site_directory} is the directory of a study; enrol {directory.site.path}")
    _check_credential_path(directory, invitation.name)
    site_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with directory.hold_lock("config"), ExitStack() as stack:
        history = read_remaining_history(directory, invitation.name)
        new_secret = _choose_new_secret(directory, secret, directory.config_path.exists())
        if checkpoint_path is not None:
            _check_checkpoint_path(checkpoint_path)
        if new_secret:
            if history.entries:
                # It names the key of each cohort, which a site.json of format 1 takes from the secret.
                directory.write_history(history)
            write_atomically(directory.secret_path, new_secret.hex().encode() + b"\n", mode=0o600)
        if is_unused_secret := bool(new_secret and not secret):
            write_checkpoint(
                directory.local_checkpoint_path, replace(directory.read_local_checkpoint(), is_confirmed=True)
            )
        if checkpoint_path is not None:
            history = directory.merge_checkpoint(history, checkpoint_path)
        history = directory.complete_history(history, directory.list_withdrawal_markers())
        fingerprint = compute_authority_fingerprint(invitation.authority_pem)
        if not history.config.cluster_fingerprint:
            generation = invitation.generation if is_unused_secret else 0
            history = append_command(history, commands.Enrol(fingerprint, generation))
        elif fingerprint != history.config.cluster_fingerprint:
            if not may_move_cluster:
                raise InputError(
                    f"the site belongs to the cluster with fingerprint {history.config.cluster_fingerprint}, "
                    f"but the invitation is for cluster {invitation.cluster_id} with fingerprint "
                    f"{fingerprint}. That cluster would get the site's ledger. To move the site, run "
                    "`fedcausal site withdraw`, stop the service, and repeat this command with --move-cluster"
                )
            # A running service would keep its connection to the previous cluster.
            stack.enter_context(directory.hold_lock("serve", should_wait=False))
            history = append_command(history, commands.MoveCluster(fingerprint, invitation.generation))
        previous_path = history.config.checkpoint_path
        if checkpoint_path is not None:
            _prepare_checkpoint(directory, checkpoint_path, previous_path)
            if str(checkpoint_path.resolve()) != previous_path:
                move_identifier_copies(previous_path, str(checkpoint_path.resolve()))
                history = append_command(history, commands.MoveCheckpoint(str(checkpoint_path.resolve())))
        write_credential(directory.credential_path, invitation)
        directory.write_history(history)
        if previous_path and previous_path != history.config.checkpoint_path:
            _retire_checkpoint(directory, Path(previous_path))


def get_default_approval(site_directory: Path) -> Approval:
    """Return the current approval or, before the first, the defaults for the first cohort's variables.

    A column that a later export adds is therefore not released until the steward approves it.
    A further study withholds its evidence if the default study does.
    """
    directory = SiteDirectory(site_directory)
    shared = directory.site.read_config().approval
    allows_evidence = shared is None or shared.allows_evidence_bundles
    return directory.read_config().approval or Approval(
        list_frozen_variables(directory), allows_evidence_bundles=allows_evidence
    )


def list_frozen_variables(directory: SiteDirectory) -> tuple[str, ...]:
    """Return the variables of the newest full export. No others are released."""
    snapshot = directory.read_newest_snapshot()
    columns = directory.open_cohort(snapshot.cohorts[0]).variable_names
    return snapshot.dictionary.select_definitions(columns).names


def approve_study(site_directory: Path, approval: Approval) -> None:
    """Replace the approval and end a withdrawal. What has been spent still counts against the budget."""
    SiteDirectory(site_directory).commit_command(commands.Approve(approval))


def withdraw_site(site_directory: Path, retry_timeout: float = 30.0) -> None:
    """Stop all releases and tell the coordinator, whether or not the service runs.

    If the coordinator does not confirm it, raise an error that says what remains in use.
    """
    directory = SiteDirectory(site_directory)
    config, write_error = directory.read_config(), None
    try:
        directory.commit_withdrawal()
    except OSError as error:
        write_error = error

    def merge_history(stored: History | None) -> History:
        """The coordinator gets the withdrawal also if the disk takes no write."""
        try:
            history = directory.merge_history(stored)
        except OSError:
            history = merge_histories(directory.read_history(), stored)
        if history.config.is_withdrawn:
            return history
        if not write_error:
            raise _ApprovedAgainError("`fedcausal site approve` ended the withdrawal while it was being sent")
        return append_command(history, commands.Withdraw())

    def build_withdrawal() -> Offer:
        return build_empty_offer(merge_history(replicated.stored_history).config, directory.read_keys())

    local_status = "the site releases no further answer"
    if write_error:
        local_status = (
            f"the withdrawal could not be recorded in {site_directory} ({write_error.strerror}), so the "
            "service would undo it. Stop the service until the disk is writable"
        )

    try:
        with open_link(directory, retry_timeout) as link:
            replicated = ReplicatedHistory(directory, link, merge_history)
            replicated.put_offer(build_withdrawal)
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
    if isinstance(replicated.upload_error, InputError):
        raise InputError(
            "no new graph uses this site, but the coordinator has refused its copy of the command, so a "
            "restore of the directory and the checkpoint would undo the withdrawal. Repeat this command, or "
            f"ask the operator to run `fedcausal cluster revoke` for {config.site_name!r}. "
            f"Cause: {replicated.upload_error}"
        )


def read_remaining_history(directory: SiteDirectory, site_name: str) -> History:
    """Return the history of site.json or, if that is unreadable, of an earlier release's copies of it."""
    if directory.config_path.exists():
        try:
            history = directory.read_history()
        except DamagedConfigError:
            write_atomically(directory.path / "site.json.damaged", directory.read_config_content(), 0o600)
        else:
            if history.config.site_name != site_name:
                raise InputError(
                    f"{directory.path} holds the ledger of site {history.config.site_name!r}, "
                    f"but the invitation is for {site_name!r}"
                )
            return history
    history = History(SiteConfig(site_name, study_name=directory.study_name))
    if directory.read_local_checkpoint().history:
        return history
    # cohorts/ may be from a backup, and nothing else has the later approvals of an earlier release.
    history = directory.merge_config_copies(history)
    return replace(
        history, config=replace(history.config, has_approval_conflict=bool(history.config.approval))
    )


def _choose_new_secret(directory: SiteDirectory, secret: bytes | None, is_enrolled: bool) -> bytes | None:
    """Return the secret to install, or None to keep the directory's."""
    path = directory.secret_path
    if directory.detached_secret_path.exists() and not path.exists():
        # With `secret`, the directory holds it again.
        directory.check_detached_secret(secret, "--secret") if secret else directory.read_keys()
        return secret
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


def _check_credential_path(directory: SiteDirectory, site_name: str) -> None:
    """A directory that is no site's yet can hold a user's own file with the credential's name."""
    path = directory.credential_path
    if not path.exists() or directory.config_path.exists() or directory.secret_path.exists():
        return
    with suppress(InputError):
        if read_credential(path).name == site_name:
            return
    raise InputError(f"{path} is not a credential of {site_name!r}; move it, or enrol in a new directory")


def _check_checkpoint_path(path: Path) -> None:
    if path.exists():
        read_checkpoint(path)
    elif not path.parent.is_dir():
        raise InputError(f"the directory of checkpoint {path} does not exist")


def _prepare_checkpoint(directory: SiteDirectory, path: Path, previous_path: str | None) -> None:
    """Give `path` the newest ledger head that any checkpoint has: it is the evidence of what was spent."""
    with directory.hold_lock("checkpoint"):
        checkpoints: list[Checkpoint] = []
        for candidate in filter(None, (str(path), previous_path)):
            with suppress(LedgerError):
                checkpoints.append(read_checkpoint(Path(candidate)))
        checkpoints.append(directory.read_local_checkpoint())
        write_checkpoint(path, max(checkpoints, key=lambda item: (item.sequence_number, item.is_confirmed)))


def _retire_checkpoint(directory: SiteDirectory, path: Path) -> None:
    """The file misses all later charges, so it confirms no ledger. Its history names its successor."""
    # Its disk may have failed.
    with suppress(OSError), directory.hold_lock("checkpoint"):
        if path.exists():
            write_checkpoint(path, replace(directory.read_local_checkpoint(), is_confirmed=False))
