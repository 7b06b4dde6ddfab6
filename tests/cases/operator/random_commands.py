"""Random commands of stewards and the operator in two studies, checked against a model (P12, S12-S23, O4).

The environment variables SEED and DURATION (seconds) select the run. With --earlier, the run starts on that
release and is upgraded after a third of DURATION. Each export has its own size, which identifies its cohort.
"""

import json
import os
import random
import shutil
import time
from collections import defaultdict
from datetime import date, timedelta

import pandas
from operator_harness import ENVIRONMENT
from tool_harness import OPTIONS, Cluster, log_event, run_scenario, wait_until

STUDIES = ("default", "renal")
SUBJECT = "site_01"
CHECKPOINT = "checkpoints/subject"
SIZE_STEP = 900
SETTINGS = {"quorum": {"site_fraction": 0.5, "record_fraction": 0.1}, "site_timeout": 15}


class Campaign:
    def __init__(self, cluster, seed):
        self.cluster, self.random, self.violations = cluster, random.Random(seed), []
        self.today, self.counter, self.sizes, self.next_row = date.today(), 0, {}, 60_000
        self.withdrawn, self.withheld, self.retracted = set(), set(), defaultdict(set)
        self.excluded, self.frozen = defaultdict(set), defaultdict(list)
        self.is_member, self.is_revoked, self.spent_rho = True, False, 0.0
        self.has_backup = self.has_site_copy = self.has_lost_charges = False
        self.invitation = f"cluster/credentials/{SUBJECT}.json"

    def report_violation(self, text):
        log_event("VIOLATION:", text)
        self.violations.append(text)

    def run_command(self, *arguments, study="default"):
        result = self.cluster.log_command(*arguments, *(["--study", study] if study != "default" else []))
        if "Traceback" in result.stderr:
            self.report_violation(f"a traceback from {arguments}")
        return result

    def write_export(self, is_addition):
        index = sum(name.startswith("add") == is_addition for name in self.sizes)
        name, size = f"{'add' if is_addition else 'full'}{index}", SIZE_STEP * (index + 7)
        if is_addition:
            rows = self.records.iloc[self.next_row : self.next_row + size]
            self.next_row += size
        else:
            size += 24_000
            rows = self.records.iloc[:size]
        rows.to_parquet(self.cluster.root / f"{name}.parquet", index=False)
        (self.cluster.root / f"{name}.mapping.toml").write_text('patient_id = "mrn"\n')
        self.sizes[f"{name}.parquet"] = size
        return f"{name}.parquet"

    def deploy_sites(self):
        cluster = self.cluster
        (cluster.root / "date").write_text(str(self.today))
        ENVIRONMENT["FEDCAUSAL_DATE_FILE"] = str(cluster.root / "date")
        cluster.deploy_nodes(has_sites=False)
        self.records = pandas.read_parquet(cluster.root / f"study/sites/{SUBJECT}.parquet")
        self.variables = list(self.records.columns)
        self.records["mrn"] = [f"P{index}" for index in range(len(self.records))]
        cluster.run_command("study", "create", "renal", "study/variables.csv")
        cluster.run_command("study", "add", "renal", *cluster.sites)
        for name in cluster.sites[1:]:
            path = cluster.root / f"study/sites/{name}.parquet"
            pandas.read_parquet(path).iloc[:40_000].to_parquet(path, index=False)
            cluster.enrol_site(name)
            cluster.join_study(name, "renal")
        (cluster.root / "checkpoints").mkdir()
        cluster.run_command("site", "enrol", SUBJECT, self.invitation, "--checkpoint", CHECKPOINT)
        shutil.copy(cluster.root / SUBJECT / "secret", cluster.root / "secret")
        path = self.write_export(False)
        for study in STUDIES:
            self.run_command("site", "snapshot", SUBJECT, path, study=study)
            budget = ["--lifetime-rho", 4] if study == "default" else ["--search-rho", 0.02]
            self.run_command("site", "approve", SUBJECT, "--yes", *budget, study=study)
            self.frozen[study].append(path)
        cluster.start_node(SUBJECT)

    def stop_service(self):
        if SUBJECT in self.cluster.processes:
            log_event("stopping the service")
            self.cluster.stop_node(SUBJECT)

    def start_service(self):
        if SUBJECT in self.cluster.processes and self.cluster.processes[SUBJECT].poll() is not None:
            self.stop_service()
        if SUBJECT not in self.cluster.processes:
            log_event("starting the service")
            self.cluster.start_node(SUBJECT)

    def approve_study(self, study, *options):
        exit_code = self.run_command("site", "approve", SUBJECT, "--yes", *options, study=study).returncode
        if exit_code in (0, 3, 4):
            self.withdrawn.discard(study)
        return exit_code

    def freeze_export(self, study):
        is_addition = self.random.random() < 0.4 and self.next_row < len(self.records) - 20_000
        earlier = [path for path in self.sizes if path.startswith("add") == is_addition]
        is_repeat = earlier and (self.random.random() < 0.3 or len(earlier) > 12)
        path = self.random.choice(earlier) if is_repeat else self.write_export(is_addition)
        options = ["--add"] if is_addition else []
        if not self.run_command("site", "snapshot", SUBJECT, path, *options, study=study).returncode:
            self.retracted[study].discard(path)
            self.frozen[study].append(path)
            if not is_addition and self.random.random() < 0.6:
                self.run_command("site", "replace", SUBJECT, "--yes", study=study)

    def retract_export(self, study):
        path = self.random.choice(self.frozen[study][-2:])
        if not self.run_command("site", "retract", SUBJECT, path, "--yes", study=study).returncode:
            for name in STUDIES if study == "default" else (study,):
                self.retracted[name].add(path)

    def toggle_withdrawal(self, study):
        if study in self.withdrawn:
            self.approve_study(study)
        else:
            self.run_command("site", "withdraw", SUBJECT, study=study)
            self.withdrawn.add(study)

    def toggle_evidence(self, study):
        is_withheld = study in self.withheld
        self.withheld.discard(study)
        if (
            not self.approve_study(study, "--evidence" if is_withheld else "--no-evidence")
            and not is_withheld
        ):
            self.withheld.add(study)

    def toggle_variable(self, study):
        if self.excluded.pop(study, None):
            self.approve_study(study, "--variables", "all")
        elif not self.approve_study(study, "--exclude", name := self.random.choice(self.variables)):
            self.excluded[study].add(name)

    def advance_date(self, _):
        self.today += timedelta(days=self.random.choice([11, 50, 85, 200]))
        log_event("date:", self.today)
        (self.cluster.root / "date.next").write_text(str(self.today))
        (self.cluster.root / "date.next").replace(self.cluster.root / "date")

    def toggle_membership(self, _):
        self.is_member = not self.is_member
        self.run_command("study", "add" if self.is_member else "remove", "renal", SUBJECT)

    def toggle_revocation(self, _):
        if self.is_revoked:
            return self.rotate_token()
        self.run_command("cluster", "revoke", SUBJECT)
        self.is_revoked = True

    def rotate_token(self):
        self.run_command("cluster", "rotate", SUBJECT, "-o", self.invitation)
        self.run_command("site", "enrol", SUBJECT, self.invitation)
        self.is_revoked = False

    def copy_directories(self, _):
        self.stop_service()
        shutil.rmtree(self.cluster.root / "site-copy", ignore_errors=True)
        shutil.copytree(self.cluster.root / SUBJECT, self.cluster.root / "site-copy")
        shutil.rmtree(self.cluster.root / "checkpoints-copy", ignore_errors=True)
        shutil.copytree(self.cluster.root / "checkpoints", self.cluster.root / "checkpoints-copy")
        self.has_site_copy = True

    def write_backup(self, _):
        self.has_backup = not self.run_command("cluster", "backup", "backup").returncode

    def restore_site(self):
        if self.has_site_copy:
            self.stop_service()
            shutil.rmtree(self.cluster.root / SUBJECT)
            shutil.copytree(self.cluster.root / "site-copy", self.cluster.root / SUBJECT)
            self.run_command("site", "enrol", SUBJECT, self.invitation)

    def restore_checkpoints(self):
        """Only the coordinator then has the later commands."""
        if self.has_site_copy and self.is_member and not self.is_revoked:
            self.stop_service()
            shutil.rmtree(self.cluster.root / "checkpoints")
            shutil.copytree(self.cluster.root / "checkpoints-copy", self.cluster.root / "checkpoints")
            self.restore_site()

    def delete_checkpoints(self):
        self.stop_service()
        shutil.rmtree(self.cluster.root / "checkpoints")
        (self.cluster.root / "checkpoints").mkdir()
        self.run_command("site", "enrol", SUBJECT, self.invitation, "--checkpoint", CHECKPOINT)

    def delete_site_part(self):
        self.stop_service()
        log_event("deleting", part := self.random.choice(["cohorts", "state", "further-studies"]))
        shutil.rmtree(self.cluster.root / SUBJECT / part, ignore_errors=True)

    def delete_site_disk(self):
        self.stop_service()
        shutil.rmtree(self.cluster.root / SUBJECT)
        options = "--invitation", self.invitation, "--secret", "secret", "--checkpoint", CHECKPOINT
        self.run_command("site", "recover", SUBJECT, *options, "--yes")

    def restore_cluster(self):
        if self.has_backup:
            self.counter += 1
            self.cluster.restore_backup("backup", f"restored-{self.counter}")
            self.run_command("study", "add" if self.is_member else "remove", "renal", SUBJECT)
            self.run_command("cluster", "reinstate", *self.cluster.sites[1:])
            if self.is_revoked:
                self.run_command("cluster", "revoke", SUBJECT)
            else:
                self.rotate_token()

    def archive_searches(self, study):
        self.run_command(
            "cluster", "archive", f"archive-{self.counter}", "--before", "2100-01-01", study=study
        )

    def follow_status(self):
        """Start the service and take the steps that need no decision. Return the remaining required ones."""
        for _ in range(4):
            self.start_service()
            time.sleep(4)
            result = self.cluster.run_command("site", "status", SUBJECT, "--json", check=False)
            steps = [step for step in json.loads(result.stdout)["steps"] if step.get("is_required", True)]
            log_event("required steps:", steps)
            codes = {step["code"] for step in steps}
            if "spending_unconfirmed" in codes:
                output = self.run_command("site", "confirm-spending", SUBJECT, "--yes").stdout
                if "lifetime budget: rho 0\n" not in output:
                    # Both ledgers have lost charges, which the command has deducted from the budget instead.
                    self.spent_rho, self.has_lost_charges = 0.0, True
            elif not codes & {"not_serving", "needs_recovery"} or self.is_revoked:
                break
        return steps

    def search_study(self, study):
        """Return the subject's cohorts in a new graph, and the cause if there are none."""
        cluster = self.cluster
        self.counter += 1
        cluster.submit_search(search_id := f"s{self.counter}", study, **SETTINGS)
        status = cluster.wait_for_search(search_id, 90, study)
        if status["state"] != "published":
            self.report_violation(f"{search_id} of {study} is {status['state']}: {status['pause_reason']}")
            cluster.call_api("POST", f"/v1/searches/{search_id}/cancel", study=study)
            return [], "unpublished"
        roster = cluster.get_resource(f"/v1/graphs/{search_id}/roster", study)
        cohorts = [item for site in roster["sites"] if site["name"] == SUBJECT for item in site["cohorts"]]
        paths = [
            min(self.sizes, key=lambda path: abs(self.sizes[path] - cohort["noisy_record_count"]))
            for cohort in cohorts
        ]
        log_event(study, "uses", paths, [cohort["noisy_record_count"] for cohort in cohorts])
        if cohorts and (self.withdrawn & {"default", study} or self.is_revoked):
            self.report_violation(f"{search_id} of {study} uses a withdrawn or revoked site")
        if used := self.retracted[study].intersection(paths):
            self.report_violation(f"{search_id} of {study} uses the retracted {used}")
        if any(self.excluded[study].intersection(cohort["variable_names"]) for cohort in cohorts):
            self.report_violation(f"{search_id} of {study} uses the excluded {self.excluded[study]}")
        graph = cluster.get_resource(f"/v1/graphs/{search_id}", study)["graph"]
        if cohorts and study in self.withheld and "concealed" not in json.dumps(graph):
            self.report_violation(f"{search_id} of {study} shows withheld evidence")
        return [item["cohort_id"] for item in cohorts], [
            item for item in status["excluded_sites"] if item["name"] == SUBJECT
        ]

    def check_settled_state(self):
        steps, result = self.follow_status(), {}
        for study in STUDIES:
            is_expected = not (steps or self.is_revoked or self.withdrawn & {"default", study}) and (
                self.is_member or study == "default"
            )
            result[study], cause = self.search_study(study)
            if is_expected and not result[study]:
                time.sleep(10)
                result[study], cause = self.search_study(study)
                if not result[study]:
                    self.report_violation(f"`site status` requires nothing, but {study} lacks it: {cause}")
        site = next(item for item in self.cluster.get_resource("/v1/sites") if item["name"] == SUBJECT)
        if not self.is_revoked:
            if site["spent_rho"] < self.spent_rho - 1e-9:
                self.report_violation(f"spent_rho fell from {self.spent_rho} to {site['spent_rho']}")
            self.spent_rho = site["spent_rho"]
        return result, self.spent_rho

    def inject_loss(self, study):
        """No loss may change the next graph's cohorts or the spending."""
        expected, self.has_lost_charges = self.check_settled_state(), False
        losses = [self.restore_site, self.delete_site_part, self.delete_site_disk, self.restore_cluster]
        selected = self.random.sample(losses, self.random.choice([1, 2]))
        if self.random.random() < 0.3:
            selected = [self.random.choice([self.restore_checkpoints, self.delete_checkpoints])]
        for loss in selected:
            log_event("---", loss.__name__)
            loss()
        if self.random.random() < 0.5:
            self.run_early_command(study)
            self.check_settled_state()
            return
        actual = self.check_settled_state()
        if actual[0] != expected[0] or (actual[1] != expected[1] and not self.has_lost_charges):
            self.report_violation(f"{[item.__name__ for item in selected]} changed {expected} to {actual}")

    def run_early_command(self, study):
        """A steward's command before the service has caught up, possibly without the coordinator."""
        step = self.random.choice([self.retract_export, self.toggle_withdrawal, self.freeze_export])
        if is_offline := self.random.random() < 0.25:
            self.cluster.stop_replicas()
        log_event("--- early", step.__name__, study, f"is_offline={is_offline}")
        step(study)
        if is_offline:
            self.cluster.start_replicas()
            assert self.cluster.wait_for_health(120), "the cluster is not healthy 120 s after its restart"
        elif step == self.retract_export:
            self.search_study(study)

    def run_step(self):
        weights = {
            self.freeze_export: 6,
            self.retract_export: 1.5,
            self.toggle_withdrawal: 4 if self.withdrawn else 1,
            self.toggle_evidence: 1,
            self.toggle_variable: 1.5,
            self.advance_date: 2,
            self.toggle_membership: 1 if self.is_member else 4,
            self.toggle_revocation: 8 if self.is_revoked else 0.7,
            self.copy_directories: 1.5,
            self.write_backup: 1.5,
            self.archive_searches: 0.3,
            self.inject_loss: 4,
        }
        (step,), study = self.random.choices(list(weights), weights.values()), self.random.choice(STUDIES)
        if self.withdrawn and self.random.random() < 0.3:
            step, study = self.toggle_withdrawal, min(self.withdrawn)
        elif self.retracted[study].issuperset(self.frozen[study][-2:]) and self.random.random() < 0.6:
            step = self.freeze_export
        log_event("===", step.__name__, study)
        if self.random.random() < 0.3:
            self.stop_service()
        step(study)
        if step in (self.retract_export, self.toggle_variable) and self.random.random() < 0.5:
            self.search_study(self.random.choice(STUDIES))


def run_campaign():
    seed, duration = int(os.environ.get("SEED", "1")), float(os.environ.get("DURATION", "600"))
    with Cluster(replica_count=1, row_count=200_000, variable_count=5, executable=OPTIONS.earlier) as cluster:
        campaign, start_time = Campaign(cluster, seed), time.monotonic()
        campaign.deploy_sites()
        campaign.check_settled_state()
        while (elapsed := time.monotonic() - start_time) < duration:
            if elapsed > duration / 3 and cluster.executable != OPTIONS.executable:
                log_event("=== upgrade")
                cluster.upgrade_nodes()
                assert wait_until(cluster.get_leader_status, 60), "no leader after the upgrade"
            campaign.run_step()
        campaign.check_settled_state()
        return bool(campaign.violations), f"{len(campaign.violations)} violations: {campaign.violations[:3]}"


run_scenario(run_campaign)
