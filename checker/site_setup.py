"""Approves a site as a steward of a deployment does, and records which files its cohorts have."""

import time
from typing import Any

import msgspec

from checker.history import Recorder, Report
from checker.plan import RunDirectory
from fedcausal.ingest.sources.source import open_source
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.site.lifecycle.enrolment import approve_study
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.publication.authorization import Authority
from fedcausal.site.storage.directory import SiteDirectory


def approve_first_export(directory: RunDirectory, node: str, site: str) -> None:
    """Do only the steps that an earlier start has not done."""
    plan, site_directory = directory.read_plan(), SiteDirectory(directory.get_site_directory(node))
    dictionary, lifetime_rho = read_dictionary(directory.dictionary_path), plan.lifetime_rhos[site]
    if site_directory.read_config().newest_snapshot is None:
        take_snapshot(
            site_directory.path, open_source(directory.get_export_path(site), dictionary), dictionary
        )
    config = site_directory.read_config()
    if config.approval is None and not config.is_withdrawn:
        options = BudgetOptions(
            lifetime_rho,
            # Quarterly exports leave room for several corrections.
            refresh_interval=1 if site == plan.refreshing_site else None,
            # The site with the tight budget spends all of it on its first export.
            export_rho=lifetime_rho if lifetime_rho < max(plan.lifetime_rhos.values()) else None,
        )
        approve_study(site_directory.path, Approval(dictionary.names, options))


def record_manifests(recorder: Recorder, site: str) -> None:
    """Every offer and charge reads an `Authority`. P6 shows that a cohort has the files that it states."""
    initialize, recorded_ids = Authority.__init__, set[str]()

    def initialize_and_record(self: Authority, *values: Any, **options: Any) -> None:
        initialize(self, *values, **options)
        digests = {
            cohort.cohort_id: [entry.content_digest for entry in export.list_entries(cohort)]
            for export in self.exports[:1]
            for cohort in export.cohorts
            if cohort.cohort_id not in recorded_ids
        }
        if digests:
            content = msgspec.json.encode(digests).decode()
            recorder.record_event(Report("manifest", site, now := time.time(), now, content))
            recorded_ids.update(digests)

    Authority.__init__ = initialize_and_record  # type: ignore[method-assign]
