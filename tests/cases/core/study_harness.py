"""Adds further studies and populations to the cluster of cluster_harness.py."""

import concurrent.futures
import contextlib
import http.client
import json
import threading

import cluster_harness
from cluster_harness import Cluster, require_condition
from reserved_ports import use_reserved_ports

use_reserved_ports(cluster_harness)


class StudyCluster(Cluster):
    """`select_study` sets the study of the calling thread's requests."""

    _selection = threading.local()

    @contextlib.contextmanager
    def select_study(self, name):
        previous_name, self._selection.name = getattr(self._selection, "name", ""), name
        try:
            yield
        finally:
            self._selection.name = previous_name

    def send_request(self, name, method, path, body=None, timeout=10, token=None):
        headers = {"Authorization": f"Bearer {token or self.admin_token}"}
        if study_name := getattr(self._selection, "name", ""):
            headers["Fedcausal-Study"] = study_name
        with contextlib.closing(self.open_connection(name, timeout)) as connection:
            try:
                connection.request(method, path, None if body is None else json.dumps(body), headers)
                response = connection.getresponse()
                content = response.read()
            except (OSError, http.client.HTTPException) as error:
                return 0, repr(error)
        return response.status, json.loads(content) if content[:1] in (b"{", b"[") else content

    def run_for_sites(self, action, names=None):
        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            return list(executor.map(action, names or self.sites))

    def create_study(self, study_name, *approval_options):
        """The study has the dictionary and the exports of the default one."""

        def approve_study(name):
            self.freeze_snapshot(name, None, "--study", study_name)
            self.run_command("site", "approve", name, "--yes", "--study", study_name, *approval_options)

        self.run_command("study", "create", study_name, self.study / "variables.csv")
        self.run_command("study", "add", study_name, *self.sites)
        self.run_for_sites(approve_study)
        with self.select_study(study_name):
            require_condition(self.wait_for_sites(self.sites), f"every site is online in {study_name}")

    def approve_population(self, population_name, *options, names=None):
        arguments = "--yes", "--population", population_name, *options
        self.run_for_sites(lambda name: self.run_command("site", "approve", name, *arguments), names)
