"""The service's attempt to recover missing cohorts without the steward."""

import logging
import os

from fedcausal.site.lifecycle.state import CohortEntry
from fedcausal.site.storage.directory import LockedError, SiteDirectory

_logger = logging.getLogger(__name__)


class AutomaticRecovery:
    """An attempt reads whole exports, so it is repeated only for another cohort, or if an export appears."""

    def __init__(self, directory: SiteDirectory) -> None:
        self._directory = directory
        self._attempted: set[tuple[CohortEntry, bool]] = set()

    def recover_cohorts(self) -> bool:
        """Return whether the site has every cohort that it needs to serve."""
        # It loads the file readers, which a service otherwise never needs.
        from fedcausal.site.lifecycle.cohort_recovery import recover_cohorts

        missing = {(entry, os.path.exists(entry.export_path or "")) for entry in self._list_missing_cohorts()}
        if not missing <= self._attempted:
            try:
                result = recover_cohorts(self._directory)
            except LockedError:
                return False
            self._attempted = missing
            if result.recovered_count:
                _logger.warning("cohorts_recovered", extra={"cohort_count": result.recovered_count})
            if result.lost:
                paths = [entry.export_path for entry in result.lost]
                _logger.error(
                    "cohorts_missing", extra={"exports": paths, "action": "run `fedcausal site recover`"}
                )
        if self._list_missing_cohorts():
            return False
        self._attempted = set()
        return True

    def _list_missing_cohorts(self) -> list[CohortEntry]:
        return self._directory.list_missing_cohorts(self._directory.read_config().list_required_entries())
