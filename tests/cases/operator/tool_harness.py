"""Additions to `operator_harness`, which documents the usage."""

import shutil

import operator_harness
from operator_harness import OPTIONS, log_event, run_scenario, wait_until

__all__ = ["OPTIONS", "Cluster", "log_event", "run_scenario", "wait_until"]


class Cluster(operator_harness.Cluster):
    def create_study(self, study_name):
        self.run_command("study", "create", study_name, "study/variables.csv")
        self.run_command("study", "add", study_name, *self.sites)
        self.run_for_sites(lambda name: self.join_study(name, study_name))
        assert self.wait_for_sites(study=study_name), f"not every site is online in {study_name!r}"

    def join_study(self, name, study_name):
        export_path = f"study/sites/{name}.parquet"
        self.run_command(
            "site", "snapshot", name, export_path, "--one-row-per-patient", "--study", study_name
        )
        self.run_command("site", "approve", name, "--yes", "--study", study_name)

    def copy_disks(self):
        """Stop the replicas, copy their directories, and start them again."""
        self.stop_replicas()
        shutil.copytree(self.cluster_directory / "replicas", self.root / "old-disks")
        self.start_replicas()
        assert self.wait_for_health(120), "the cluster is not healthy 120 s after the copy of its disks"

    def roll_back_disks(self):
        """Start all replicas from the result of `copy_disks`, and wait until a witness has reported that."""
        self.stop_replicas()
        shutil.rmtree(self.cluster_directory / "replicas")
        shutil.copytree(self.root / "old-disks", self.cluster_directory / "replicas")
        self.start_replicas()

        def is_rollback_reported():
            self.run_command("cluster", "status", check=False)
            return self.get_rollback_id()

        assert wait_until(is_rollback_reported, 90), "no rollback is reported after 90 s"

    def get_rollback_id(self):
        responses = (self.send_request(name, "GET", "/health") for name in self.list_running_replicas())
        return max(
            (health.get("rollback_id", "") for status, health in responses if status == 200), default=""
        )
