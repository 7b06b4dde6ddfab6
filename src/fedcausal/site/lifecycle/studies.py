"""Lists a site's further studies, and creates and repairs their directories."""

import glob
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from fedcausal.protocol.errors import FedcausalError, InputError, NotFoundError
from fedcausal.protocol.study_names import DEFAULT_STUDY, MAX_FURTHER_STUDY_COUNT, is_study_name
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.enrolment import read_remaining_history
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.replicated_history import open_link
from fedcausal.site.storage.checkpoint import Checkpoint, read_checkpoint, write_checkpoint
from fedcausal.site.storage.directory import SiteDirectory, append_command, move_identifier_copies
from fedcausal.site.storage.sealed_history import unseal_history

_COORDINATOR_TIMEOUT = 30.0


def join_study(site_directory: Path, study_name: str) -> SiteDirectory:
    """Return the directory for a steward's command. A new one needs the coordinator to confirm the study."""
    site = SiteDirectory(site_directory).site
    if study_name == DEFAULT_STUDY:
        return site
    if (directory := site.select_study(study_name)).config_path.exists():
        # A withdrawal must work on a full disk.
        with suppress(OSError):
            prepare_study_directory(directory)
        return directory
    site.read_credential()
    with closing(CoordinatorLink(site.credential_path, _COORDINATOR_TIMEOUT, study_name)) as link:
        if link.get_study().dictionary.study_name != study_name:
            raise InputError(
                f"the replicas run a release without studies, so study {study_name!r} is unknown"
            )
    prepare_study_directory(directory)
    return directory


def fetch_bound_studies(directory: SiteDirectory, retry_timeout: float) -> list[SiteDirectory]:
    """Return `directory`, and if it is the whole site's, the further studies of which the site is a member.

    The coordinator names them, because it holds a study's offer also if the study's directory is lost.
    """
    if directory.is_further_study:
        return [directory]
    names: Sequence[str] | None = None
    # A coordinator of an earlier release cannot tell.
    with open_link(directory, retry_timeout) as link, suppress(NotFoundError):
        names = link.get_consent().study_names
    names = [name for name in names or list_known_study_names(directory) if name != DEFAULT_STUDY]
    studies = list(map(directory.select_study, filter(is_study_name, names[:MAX_FURTHER_STUDY_COUNT])))
    for study in studies:
        if not study.config_path.exists():
            prepare_study_directory(study)
    return [directory, *studies]


def list_known_study_names(directory: SiteDirectory) -> list[str]:
    """Return the further studies that have a directory or a checkpoint.

    The coordinator names no study from which the site is removed, and the operator can add it again.
    """
    config, names = directory.read_config(), set(directory.list_study_names())
    if config.checkpoint_path and not directory.is_further_study:
        site_path = Path(config.checkpoint_path)
        for path in site_path.parent.glob(f"{glob.escape(site_path.name)}.*"):
            name = path.name.removeprefix(f"{site_path.name}.")
            # Each study has its own key, so another file with that prefix, such as a backup, does not unseal.
            with suppress(FedcausalError):
                sealed = is_study_name(name) and read_checkpoint(path).history
                if sealed and unseal_history(
                    sealed, directory.select_study(name).read_keys(), config.site_name
                ):
                    names.add(name)
    return sorted(names - {DEFAULT_STUDY})


def prepare_study_directory(directory: SiteDirectory) -> None:
    """Restore its history from the checkpoints, and make it follow the site's cluster and checkpoint."""
    site_config = directory.site.read_config()
    for path in (directory.path.parent, directory.path):
        path.mkdir(mode=0o700, exist_ok=True)
    with directory.hold_lock("config"):
        history = read_remaining_history(directory, site_config.site_name)
        checkpoint_path = (
            site_config.checkpoint_path and f"{site_config.checkpoint_path}.{directory.study_name}"
        )
        if checkpoint_path:
            history = directory.merge_checkpoint(history, Path(checkpoint_path))
        history = directory.complete_history(history, directory.list_withdrawal_markers())
        if history.config.cluster_fingerprint != (fingerprint := site_config.cluster_fingerprint):
            # Another cluster's study of the same name needs its own approval.
            command = commands.MoveCluster if history.config.cluster_fingerprint else commands.Enrol
            history = append_command(history, command(fingerprint, 0))
        if checkpoint_path and history.config.checkpoint_path != checkpoint_path:
            move_identifier_copies(history.config.checkpoint_path, checkpoint_path)
            history = append_command(history, commands.MoveCheckpoint(checkpoint_path))
        if checkpoint_path and not Path(checkpoint_path).exists():
            write_checkpoint(Path(checkpoint_path), Checkpoint())
        directory.write_history(history)
