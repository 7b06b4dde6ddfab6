"""Explores the boot gate's model exhaustively.

python -m benchmarks.replication_model_check --replicas 3 --ballots 3 --entries 3 --reboots 2
"""

import argparse
import time

from testbed.replication.gate_model import Bounds, GateModel


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("replicas", 3), ("ballots", 3), ("entries", 3), ("reboots", 2), ("campaigns", 9)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--full-restart", action="store_true", help="add a restart of all replicas")
    arguments = parser.parse_args()
    bounds = Bounds(
        arguments.replicas,
        arguments.ballots,
        arguments.entries,
        arguments.reboots,
        arguments.full_restart,
        arguments.campaigns,
    )
    start_time = time.monotonic()
    state_count = GateModel(bounds).explore()
    print(f"{bounds}: {state_count:,} states, no violation, {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    main()
