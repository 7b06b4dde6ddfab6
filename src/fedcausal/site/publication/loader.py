"""Follows the steward's configuration, so that a change applies to the next step of a running site."""

import math
import threading
import time

from fedcausal.api.site_messages import Offer
from fedcausal.privacy.keys import SiteKeys
from fedcausal.site.publication.authorization import Authority, build_authority
from fedcausal.site.publication.offer import build_empty_offer
from fedcausal.site.storage.directory import SiteDirectory

# In seconds.
_MISSING_COHORT_CHECK_INTERVAL = 1.0


class AuthorityLoader:
    """Thread-safe."""

    def __init__(self, directory: SiteDirectory, keys: SiteKeys) -> None:
        self._directory = directory
        self._keys = keys
        self._lock = threading.Lock()
        self._loaded: tuple[object, Authority] | None = None
        # Monotonic time in seconds.
        self._expires_at = math.inf

    def get_authority(self) -> Authority:
        """Return the same object for as long as the configuration and its records do not change."""
        with self._lock:
            content = self._read_watched_state()
            if self._loaded is None or self._loaded[0] != content or time.monotonic() >= self._expires_at:
                # While this lock is held, no refresh can replace and delete the cohorts.
                with self._directory.hold_lock("config"):
                    self._loaded = self._read_watched_state(), self._load_authority()
            return self._loaded[1]

    def discard_authority(self) -> None:
        """Check the records again at the next call."""
        with self._lock:
            self._loaded = None

    def build_empty_offer(self) -> Offer:
        return build_empty_offer(self._directory.read_config(), self._keys)

    def take_offer_request(self) -> bool:
        """Return whether a steward's command has requested a new offer since the previous call."""
        try:
            self._directory.offer_request_path.unlink()
        except OSError:
            return False
        return True

    def is_outdated_consent(self, offer: Offer) -> bool:
        """Return whether the current approval withholds something that `offer` permits."""
        names = {name for cohort in offer.cohorts for name in cohort.variable_names}
        approval = self._directory.read_config().approval
        return approval is None or approval.restricts_consent(
            names, offer.allows_evidence_bundles, (item.name for item in offer.populations)
        )

    def _read_watched_state(self) -> object:
        directories = dict.fromkeys((self._directory, self._directory.site))
        return [(item.list_withdrawal_markers(), item.read_config_content()) for item in directories]

    def _load_authority(self) -> Authority:
        site_config = self._directory.site.read_config() if self._directory.is_further_study else None
        authority = build_authority(self._directory.read_config(), self._keys, site_config)
        config, self._expires_at = authority.config, math.inf
        is_serving = config.approval and not config.is_withdrawn and not config.has_conflict
        if is_serving and self._directory.list_missing_cohorts(config.list_required_entries()):
            # A graph of the remaining records would differ. Their return does not change site.json.
            self._expires_at = time.monotonic() + _MISSING_COHORT_CHECK_INTERVAL
            return Authority(config, (), has_missing_records=True)
        return authority
