"""The steward's changes that read no records: enrolment, approval and withdrawal."""

import secrets
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from fedcausal.privacy.keys import SECRET_BYTE_COUNT, SiteKeys
from fedcausal.protocol.connection import Credential, write_credential
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.protocol.files import write_atomically
from fedcausal.protocol.site_messages import Offer
from fedcausal.site.coordinator_link import CoordinatorLink
from fedcausal.site.data.cohort import open_cohort
from fedcausal.site.directory import Approval, SiteConfig, SiteDirectory, read_secret
from fedcausal.site.offer import build_empty_offer
from fedcausal.site.replicated_ledger import Checkpoint, read_checkpoint, write_checkpoint


class _ApprovedAgainError(InputError):
    """A later approval has replaced the withdrawal."""


def enrol_site(
    site_directory: Path,
    invitation: Credential,
    secret: bytes | None = None,
    checkpoint_path: Path | None = None,
) -> None:
    """Create the site directory or, if it exists, install a new invitation and keep everything else.

    `secret` restores a site from the steward's backup; by default a new site gets a random one.
    """
    if invitation.role != "site":
        raise InputError(f"the invitation of {invitation.name!r} has role {invitation.role!r}, not 'site'")
    if secret is not None:
        SiteKeys(secret)
    directory = SiteDirectory(site_directory)
    site_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with directory.hold_lock("config"):
        is_enrolled = directory.config_path.exists()
        config = directory.read_config() if is_enrolled else SiteConfig(site_name=invitation.name)
        if config.site_name != invitation.name:
            raise InputError(
                f"{site_directory} holds the ledger of site {config.site_name!r}, "
                f"but the invitation is for {invitation.name!r}"
            )
        _install_secret(directory, secret, is_enrolled)
        if checkpoint_path is not None:
            config = replace(config, checkpoint_path=str(_create_checkpoint(checkpoint_path)))
        write_credential(directory.credential_path, invitation)
        directory.write_config(config)


def get_default_approval(site_directory: Path) -> Approval:
    """Return the current approval or, before the first, the default budget for the frozen variables.

    A column that a later snapshot adds is therefore not released until the steward approves it.
    """
    directory = SiteDirectory(site_directory)
    return directory.read_config().approval or Approval(list_frozen_variables(directory))


def list_frozen_variables(directory: SiteDirectory) -> tuple[str, ...]:
    paths = (directory.get_cohort_path(entry) for entry in directory.read_snapshot().cohorts)
    return tuple(sorted({name for path in paths for name in open_cohort(path).variable_names}))


def approve_study(site_directory: Path, approval: Approval) -> None:
    """Replace the approval and end a withdrawal. What has been spent still counts against the budget."""
    directory = SiteDirectory(site_directory)
    dictionary = directory.read_snapshot().dictionary
    for name in approval.variable_names:
        dictionary.get_index(name)
    with directory.hold_lock("config"):
        directory.write_config(replace(directory.read_config(), approval=approval, is_withdrawn=False))


def withdraw_site(site_directory: Path, retry_timeout: float = 30.0) -> None:
    """Stop all releases and tell the coordinator, whether or not the service runs.

    If the coordinator does not confirm it, raise an error that says what remains in use.
    """
    directory = SiteDirectory(site_directory)
    with directory.hold_lock("config"):
        config = replace(directory.read_config(), is_withdrawn=True)
        directory.write_config(config)

    def build_withdrawal() -> Offer:
        if not (current := directory.read_config()).is_withdrawn:
            raise _ApprovedAgainError("`fedcausal site approve` ended the withdrawal while it was being sent")
        return build_empty_offer(current, directory.read_keys())

    try:
        with closing(CoordinatorLink(directory.credential_path, retry_timeout)) as link:
            link.put_offer(build_withdrawal)
    except _ApprovedAgainError:
        raise
    except FedcausalError as error:
        raise type(error)(
            "the site releases no further answer, but the coordinator has not confirmed the withdrawal, so "
            "new graphs may still use the answers that it holds. Repeat this command, or ask the operator "
            f"to run `fedcausal cluster revoke` for {config.site_name!r}. Cause: {error}"
        ) from error


def _install_secret(directory: SiteDirectory, secret: bytes | None, is_enrolled: bool) -> None:
    path = directory.secret_path
    if path.exists():
        if secret not in (None, read_secret(path)):
            raise InputError(f"{path} already holds another secret; it is never replaced")
        return
    if secret is None and is_enrolled:
        raise InputError(f"{path} is missing; restore it with --secret, or enrol in a new directory")
    write_atomically(
        path, (secret or secrets.token_bytes(SECRET_BYTE_COUNT)).hex().encode() + b"\n", mode=0o600
    )


def _create_checkpoint(path: Path) -> Path:
    """Keep an existing checkpoint: after a lost disk, it is the evidence of what was spent."""
    if path.exists():
        read_checkpoint(path)
    elif not path.parent.is_dir():
        raise InputError(f"the directory of checkpoint {path} does not exist")
    else:
        write_checkpoint(path, Checkpoint())
    return path.resolve()
