"""Retract an addition, move the checkpoint, lose the disk, and add its patients again."""

import shutil

from site_harness import Cluster, generate_records, log_event, run_scenario


def check_move():
    with Cluster() as cluster:
        cluster.deploy_nodes()
        cluster.publish_graph()

        def run(text):
            return cluster.run_command(text, check=False, is_logged=True)

        cluster.write_records("wrong", generate_records("wrong", 6000, 900_000))
        cluster.write_records("other", generate_records("other", 6000, 950_000))
        cluster.write_records("overlap", generate_records("overlap", 6000, 903_000))
        run("site snapshot north wrong.csv --add")
        cluster.publish_graph()
        run("site retract north wrong.csv --yes")
        cluster.stop_process("north")
        (cluster.root / "new").mkdir()
        run("site enrol north cluster/credentials/north.json --checkpoint new/north.json")
        log_event(
            [
                str(p.relative_to(cluster.root))
                for d in ("backup", "new")
                for p in (cluster.root / d).rglob("*")
            ]
        )
        run("site snapshot north overlap.csv --add --dry-run")
        shutil.rmtree(cluster.root / "north")
        run(
            "site recover north north.csv --invitation cluster/credentials/north.json --secret "
            "backup/north.secret --checkpoint new/north.json"
        )
        cluster.start_site("north")
        statuses = [run(f"site snapshot north {name}.csv --add").returncode for name in ("overlap", "other")]
        records = cluster.publish_graph()["records"]
        return statuses != [2, 0], f"{statuses} {records}"


run_scenario(check_move)
