"""Stores a small cluster, its sites and its results as the current release writes them.

Usage: python -m tests.formats.create_fixture NAME
Add a fixture with each release that changes a format. Never replace one that has been released.
The archive holds keys and tokens of its own cluster, which exists nowhere else.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.effects.fit_messages import EffectRequest, FitRequest
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.local_cluster import LocalCluster
from fedcausal.simulation.local_search import LocalSearch
from fedcausal.simulation.local_study import open_study
from tests.support.system_studies import create_study, run_fedcausal

SEED = 1
FITTED_EFFECT = EffectRequest("lab_2", "condition_5", ("age",))
# The log stores the addresses. These are outside the range that other tests draw their ports from.
ADDRESSES = [ReplicaAddress("127.0.0.1", port, port + 1) for port in (9441, 9443, 9445)]


def write_fixture(directory):
    study = open_study(create_study(directory / "study", "missing_panels", 0, 2, 8, 30_000))
    init_cluster(directory / "cluster", study.dictionary, ADDRESSES, list(study.site_paths))
    with LocalCluster(directory / "cluster", study, SEED) as cluster, LocalSearch(cluster) as search:
        search.submit(SearchSettings())
        search.wait_for_graph(lambda status: None)
        search.run_fits(FitRequest((FITTED_EFFECT,)), lambda status: None)
        search.download_results(directory / "results")
        run_fedcausal("cluster", "backup", directory / "backup", "-c", cluster.get_credential_path("admin"))
    shutil.rmtree(directory / "cluster" / "logs")
    (directory / "results" / "report.html").unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_name:
        write_fixture(Path(temporary_name))
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}.tar.xz"), "x:xz") as archive:
            archive.add(temporary_name, ".")
