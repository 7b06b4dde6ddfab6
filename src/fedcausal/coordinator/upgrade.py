"""Moves a cluster to this release's state format once its replicas have been upgraded one at a time."""

import logging
import time

from fedcausal.coordinator.sites.dispatch import OFFLINE_TIMEOUT
from fedcausal.coordinator.state.commands.administration import UpgradeFormat
from fedcausal.coordinator.state.records import STATE_FORMAT_VERSION
from fedcausal.coordinator.state.store import Writer

logger = logging.getLogger(__name__)

UPGRADE_PENDING = "the replicas are being upgraded"


class ClusterUpgrade:
    """Until the upgrade no search runs, so no earlier release ever sees this release's answers or tests."""

    def __init__(self, writer: Writer) -> None:
        self._writer, self._store = writer, writer.store
        self._started_at = time.monotonic()
        self._outdated_ids: list[str] = []

    def describe_wait(self) -> str:
        names = ", ".join(self._outdated_ids)
        return f"{UPGRADE_PENDING}; on an earlier release: {names}" if names else UPGRADE_PENDING

    async def upgrade_format(self) -> None:
        """A member that is down holds nothing up. If it returns on the earlier release, it stops."""
        if self._store.state.is_upgraded:
            return
        status = self._store.log.get_status()
        versions = status.state_format_versions
        self._outdated_ids = sorted(
            name for name, version in versions.items() if version < STATE_FORMAT_VERSION
        )
        # An earlier leader stored the offers without their answer version. Sites send them again meanwhile.
        has_current_offers = time.monotonic() - self._started_at > OFFLINE_TIMEOUT
        has_majority = 2 * len(versions) > len(status.members)
        if has_majority and has_current_offers and not self._outdated_ids:
            await self._writer.commit(UpgradeFormat(STATE_FORMAT_VERSION))
            logger.info("cluster upgraded", extra={"state_format_version": STATE_FORMAT_VERSION})
