"""The directory of one run: its study, its cluster and the plan that every process reads."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from fedcausal.protocol.connection import Credential, read_credential
from fedcausal.protocol.encoding import check_format_version

PLAN_FORMAT_VERSION = 1


class RunPlan(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = PLAN_FORMAT_VERSION
    seed: int
    # By replica id.
    replica_urls: dict[str, str]
    # By site name. It has every site, `tiny_site` included.
    lifetime_rhos: dict[str, float]
    # Has fewer records than min_record_count.
    tiny_site: str
    # Has a second export, for a new snapshot.
    refreshing_site: str
    withdrawing_site: str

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

    def get_export_path(self, site: str) -> Path:
        return self.study_directory / "sites" / f"{site}.parquet"

    def get_replica_directory(self, replica_id: str) -> Path:
        return self.path / "replicas" / replica_id

    def get_site_directory(self, site: str) -> Path:
        return self.path / "sites" / site

    def get_crash_trigger_path(self, site: str) -> Path:
        """The file holds the number of submissions that the site delivers before it crashes in one."""
        return self.path / f"{site}.crash-trigger"

    def read_credential(self, name: str) -> Credential:
        return read_credential(self.path / "credentials" / f"{name}.json")

    def read_plan(self) -> RunPlan:
        plan = msgspec.json.decode(self.plan_path.read_bytes(), type=RunPlan)
        check_format_version(str(self.plan_path), plan.format_version, PLAN_FORMAT_VERSION)
        return plan
