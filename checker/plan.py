"""The directory of one run: its study, its cluster and the plan that every process reads."""

from dataclasses import dataclass
from datetime import date
from pathlib import Path

import msgspec

from fedcausal.coordinator.setup import ReplicaAddress
from fedcausal.protocol.encoding import check_format_version
from fedcausal.transport.connection import Credential, read_credential

PLAN_FORMAT_VERSION = 2
# The node SITE + CLONE_SUFFIX is a second process of that site, with its own directory.
CLONE_SUFFIX = "-clone"
# Every node's calendar starts here, so that no run depends on the real date.
START_DATE = date(2030, 2, 2)
# A new period for every site, and within the 14 days in which previous exports can serve.
NEXT_YEAR_DATE = date(2031, 1, 2)


class RunPlan(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = PLAN_FORMAT_VERSION
    seed: int
    # Of the founding members, by replica id.
    replica_addresses: dict[str, ReplicaAddress]
    # For the replica that can replace a member.
    spare_address: ReplicaAddress
    # By site name. It has every site, `tiny_site` included.
    lifetime_rhos: dict[str, float]
    # Has fewer records than min_record_count.
    tiny_site: str
    # Has a second export, for a new snapshot.
    refreshing_site: str
    withdrawing_site: str
    # Have exports of further patients, for added cohorts.
    growing_sites: list[str]
    # If positive, the growing sites' further patients are split into this many exports instead of one.
    night_count: int = 0
    # Each eligible site has an export for the next year, and an analyst submits fits.
    has_next_year: bool = False
    # Nodes follow the file of impairments, and replicas compact their logs within seconds.
    has_impairments: bool = False
    # Replicas pack evidence and expire unused data within seconds. Analysts read only published rosters.
    has_short_retention: bool = False
    # The interpreter of the release that creates the cluster, and that each node runs until its upgrade.
    earlier_python: str | None = None

    @property
    def replica_urls(self) -> dict[str, str]:
        return {name: address.url for name, address in self.replica_addresses.items()}

    @property
    def spare_replica(self) -> str:
        return f"replica-{len(self.replica_urls) + 1}"

    @property
    def all_replica_urls(self) -> dict[str, str]:
        return self.replica_urls | {self.spare_replica: self.spare_address.url}

    @property
    def replica_endpoints(self) -> dict[tuple[str, int], str]:
        """The replica that listens at each host and port."""
        addresses = self.replica_addresses | {self.spare_replica: self.spare_address}
        return {
            (address.host, port): replica_id
            for replica_id, address in addresses.items()
            for port in (address.api_port, address.peer_port)
        }

    @property
    def eligible_sites(self) -> list[str]:
        return sorted(self.lifetime_rhos.keys() - {self.tiny_site})


@dataclass(frozen=True)
class RunDirectory:
    path: Path

    @property
    def plan_path(self) -> Path:
        return self.path / "plan.json"

    @property
    def study_directory(self) -> Path:
        return self.path / "study"

    @property
    def dictionary_path(self) -> Path:
        return self.study_directory / "variables.csv"

    @property
    def refreshed_export_path(self) -> Path:
        return self.study_directory / "refreshed.parquet"

    @property
    def history_directory(self) -> Path:
        return self.path / "history"

    @property
    def archive_directory(self) -> Path:
        return self.path / "archive"

    @property
    def impairments_path(self) -> Path:
        return self.path / "impairments.json"

    @property
    def run_date_path(self) -> Path:
        """Absent while the date is START_DATE."""
        return self.path / "run-date"

    def get_archived_bundle_path(self, search_id: str) -> Path:
        return self.archive_directory / search_id / "evidence.zip"

    def get_date_path(self, node: str) -> Path:
        return self.path / f"{node}.date"

    def get_export_path(self, site: str) -> Path:
        return self.study_directory / "sites" / f"{site}.parquet"

    def get_next_export_path(self, site: str) -> Path:
        """The site's full export for the year of NEXT_YEAR_DATE."""
        return self.study_directory / "next-year" / f"{site}.parquet"

    def get_addition_paths(self, site: str) -> tuple[Path, Path]:
        """The second export has fewer records than min_record_count."""
        directory = self.study_directory / "additions"
        return directory / f"{site}-large.parquet", directory / f"{site}-small.parquet"

    def get_night_paths(self, site: str, night_count: int) -> list[Path]:
        return [
            self.study_directory / "additions" / f"{site}-{night}.parquet" for night in range(night_count)
        ]

    def get_replica_directory(self, replica_id: str) -> Path:
        return self.path / "replicas" / replica_id

    def get_site_directory(self, site: str) -> Path:
        return self.path / "sites" / site

    def get_checkpoint_path(self, site: str) -> Path:
        return self.path / f"{site}.checkpoint"

    def get_backup_directory(self, node: str) -> Path:
        return self.path / "backups" / node

    def get_crash_trigger_path(self, site: str) -> Path:
        """The file's size is the number of submissions that the site delivers before it crashes in one."""
        return self.path / f"{site}.crash-trigger"

    def read_credential(self, name: str) -> Credential:
        return read_credential(self.path / "credentials" / f"{name}.json")

    def read_plan(self) -> RunPlan:
        plan = msgspec.json.decode(self.plan_path.read_bytes(), type=RunPlan)
        check_format_version(str(self.plan_path), plan.format_version, PLAN_FORMAT_VERSION)
        return plan
