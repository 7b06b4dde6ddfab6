"""After a dependency's update, a download over a saved verifier deletes half of it, and `verify` fails.

The update is a newer version in the metadata of certifi, on the replica's PYTHONPATH. No code changes.
The control restarts the replica without it. Run the script with the product's Python.
"""

import importlib.metadata

from harness import ENVIRONMENT, IS_CONTROL, Cluster, run_scenario, wait_until


def write_updated_metadata(directory):
    version = importlib.metadata.version("certifi") + ".post1"
    (metadata_directory := directory / f"certifi-{version}.dist-info").mkdir(parents=True)
    (metadata_directory / "METADATA").write_text(
        f"Metadata-Version: 2.1\nName: certifi\nVersion: {version}\n"
    )


def check_download():
    with Cluster(site_count=2) as cluster:
        cluster.deploy_nodes()
        cluster.run_command("search", "submit", "--id", "first")
        cluster.run_command("graph", "download", "first", "--output", "results", "--with-verifier")
        cluster.run_command("verify", "results")
        cluster.kill_process("replica-1")
        if not IS_CONTROL:
            write_updated_metadata(cluster.root / "updates")
            ENVIRONMENT["PYTHONPATH"] = str(cluster.root / "updates")
        cluster.start_replica("replica-1")
        ENVIRONMENT.pop("PYTHONPATH", None)
        if not wait_until(cluster.find_leader, 60):
            raise RuntimeError("the replica has no quorum 60 s after its restart")
        cluster.run_command("search", "submit", "--id", "second", "--output", "results")
        result = cluster.run_command("verify", "results", check=False)
        if result.returncode not in (0, 1):
            raise RuntimeError(f"verify exited with {result.returncode}: {result.stdout} {result.stderr}")
        names = sorted(path.name for path in (cluster.root / "results/verifier").glob("*"))
        return bool(result.returncode), f"verifier/ has {names}; {result.stdout.splitlines()[-1]}"


run_scenario(check_download)
