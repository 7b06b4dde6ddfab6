"""The service's attempt to recover missing cohorts without the steward."""

import logging

from fedcausal.site.lifecycle.state import CohortEntry
from fedcausal.site.storage.directory import LockedError, SiteDirectory

_logger = logging.getLogger(__name__)


class AutomaticRecovery:
    """Tries each missing cohort once, because an attempt reads its whole export."""

    def __init__(self, directory: SiteDirectory) -> None:
        self._directory = directory
        self._failed_entries: set[CohortEntry] = set()

    def recover_cohorts(self) -> bool:
        """Return whether the snapshot in service has all its cohorts."""
        # It loads the file readers, which a service otherwise never needs.
        from fedcausal.site.lifecycle.cohort_recovery import recover_cohorts

        if not self._failed_entries.issuperset(self._list_missing_cohorts()):
            try:
                result = recover_cohorts(self._directory)
            except LockedError:
                return False
            self._failed_entries = set(result.lost)
            if result.recovered_count:
                _logger.warning("cohorts_recovered", extra={"cohort_count": result.recovered_count})
            if result.lost:
                paths = [entry.export_path for entry in result.lost]
                _logger.error(
                    "cohorts_missing", extra={"exports": paths, "action": "run `fedcausal site recover`"}
                )
        return not self._list_missing_cohorts()

    def _list_missing_cohorts(self) -> list[CohortEntry]:
        return self._directory.list_missing_cohorts(self._directory.read_snapshot())
