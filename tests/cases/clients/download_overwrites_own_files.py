"""`graph download` replaces or deletes an analyst's own files in the output directory.

The control downloads to another directory.
"""

from harness import IS_CONTROL, Cluster, run_scenario

NAMES = ["report.html", "graph.json", "evidence.zip", "verifier/requirements.txt"]


def check_download():
    with Cluster(site_count=2, row_count=10_000) as cluster:
        cluster.deploy_nodes()
        cluster.run_command("search", "submit")
        (directory := cluster.root / "thesis").joinpath("verifier").mkdir(parents=True)
        for name in NAMES:
            (directory / name).write_bytes(b"my own work")
        cluster.run_command(
            "graph", "download", "-o", "results" if IS_CONTROL else "thesis", check=IS_CONTROL
        )
        paths = [directory / name for name in NAMES]
        lost_names = [path.name for path in paths if not path.exists() or path.read_bytes() != b"my own work"]
        return bool(lost_names), f"lost files: {lost_names}"


run_scenario(check_download)
