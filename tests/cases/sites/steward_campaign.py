"""S13, S16: additions and retractions of files that serve two studies, while processes are killed and paused.

Each failed command is repeated. Once a retraction has exited with 0, no new graph may count its records,
and once the faults have ended, each graph must count exactly the remaining files. SEED selects the run.
"""

import os
import random
import signal
import threading

from site_harness import Cluster, log_event, require_condition, run_scenario

SEED = int(os.environ.get("SEED", "0"))
STUDIES = (None, "renal")


def inject_faults(cluster, stop_event):
    generator = random.Random(SEED + 1000)
    while not stop_event.wait(generator.uniform(1, 4)):
        name = generator.choice([*cluster.replica_ports, "north", "north"])
        is_pause = generator.random() < 0.4
        if is_pause:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        else:
            cluster.stop_process(name, signal.SIGKILL)
        stop_event.wait(generator.uniform(1, 6))
        if is_pause:
            cluster.processes[name].send_signal(signal.SIGCONT)
        elif name == "north":
            cluster.start_process(name, "site", "serve", name, "--threads", "1")
        else:
            cluster.start_replica(name)


def check_campaign():
    with Cluster(["north"]) as cluster:
        cluster.deploy_nodes()
        cluster.deploy_study("renal")
        generator, sizes, violations = random.Random(SEED), {}, []

        def repeat_command(command):
            exit_statuses = (cluster.run_command(command, check=False).returncode for _ in range(6))
            require_condition(0 in exit_statuses, f"{command} succeeds")
            log_event(command)

        def check_graphs(is_final):
            expected = 20_000 + sum(sizes.values())
            for study in STUDIES:
                record_count = cluster.run_search(study)["records"].get("north", 0)
                if record_count > expected + 2000 or (is_final and record_count < expected - 2000):
                    violations.append((study, record_count, expected))

        check_graphs(True)
        stop_event = threading.Event()
        (thread := threading.Thread(target=inject_faults, args=(cluster, stop_event))).start()
        try:
            for index in range(8):
                if sizes and generator.random() < 0.55:
                    del sizes[name := generator.choice(sorted(sizes))]
                    repeat_command(f"site retract north {name} --yes")
                else:
                    sizes[name := cluster.write_export(f"added-{index}", 10_000)] = 10_000
                    for option in ("", " --study renal"):
                        repeat_command(f"site snapshot north {name} --add{option}")
                check_graphs(False)
        finally:
            stop_event.set()
            thread.join()
        cluster.recover_lost_disk("north")
        cluster.start_site("north")
        cluster.set_date("2027-02-04", 15)
        check_graphs(True)
        return bool(violations), f"violations (study, count, expected): {violations}"


run_scenario(check_campaign)
