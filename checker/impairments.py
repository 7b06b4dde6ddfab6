"""Faults that leave a node running: bad disks and links, partitions, wrong clocks and stopped workers."""

import contextlib
import os
import random
import signal
import time
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from checker.history import Condition, ConditionKind, Fault
from checker.injection import Impairment
from checker.supervisor import Supervisor
from fedcausal.protocol.files import write_atomically

DAY = 86_400.0
CLOCK_OFFSETS = (40 * DAY, -40 * DAY, 7200.0, -7200.0, 400 * DAY, -400 * DAY)
# In bytes per second: a quarter of the slowest link that a site is expected to have.
SLOW_SITE_RATE = 32_000


class Impairments:
    def __init__(self, supervisor: Supervisor) -> None:
        self._supervisor = supervisor
        self._random = random.Random(f"{supervisor.plan.seed} impairments")
        self._impairments: dict[str, Impairment] = {}

    def inject_random_fault(self) -> None:
        """Impair the leader, a replica or a site, whatever other faults are in progress."""
        supervisor, choose = self._supervisor, self._random.choice
        leader = supervisor.find_leader()
        replica = choose([leader, None]) or choose([*supervisor.members])
        kinds: list[ConditionKind] = ["slow_disk", "hung_disk", "delayed_link", "capped_link", "clock_jump"]
        if (kind := choose([*kinds, None])) is None:
            self.stop_workers(replica, self._random.uniform(5, 25), replica == leader)
        else:
            name = choose([replica, replica, choose(supervisor.plan.eligible_sites)])
            self.impair_node(name, kind, self._random.uniform(2, 12), name == leader)

    def inject_occasional_fault(self) -> None:
        """Cut off a replica, impair a node, or leave time for searches."""
        supervisor, draw = self._supervisor, self._random.random()
        if draw < 0.15:
            leader = supervisor.find_leader()
            name = self._random.choice([leader, leader, None]) or self._random.choice([*supervisor.members])
            self.impair_node(name, "partition", self._random.uniform(1, 8), name == leader)
        elif draw < 0.4:
            self.inject_random_fault()
        else:
            supervisor.wait_and_recover(1.0)

    def impair_node(
        self,
        name: str,
        kind: ConditionKind,
        duration: float,
        was_leader: bool = False,
        is_isolated: bool = False,
        **values: float,
    ) -> None:
        """Set the fields of `Impairment` in `values`, or else seeded ones for `kind`."""
        choose, is_replica = self._random.choice, name in self._supervisor.plan.all_replica_urls
        defaults: dict[str, dict[str, float]] = {
            "slow_disk": {"fsync_delay": choose([1.5, 2.0, 4.0])},
            "hung_disk": {"is_disk_hung": True},
            "delayed_link": {"link_delay": choose([0.4, 1.0, 2.0]) if is_replica else 0.3},
            "capped_link": {
                "link_bytes_per_second": choose([4000, 16_000]) if is_replica else SLOW_SITE_RATE
            },
            "partition": {"is_partitioned": True},
            "clock_jump": {"clock_offset": choose(CLOCK_OFFSETS)},
        }
        values = values or defaults[kind]
        if f"{name} {kind}" not in self._supervisor.recoveries:
            self.set_fields(name, **values)
            fault = Fault(time.time(), kind, name, duration, was_leader, f"{values}")
            resets = {field: getattr(Impairment(), field) for field in values}
            self._hold_condition(fault, kind, is_isolated, lambda: self.set_fields(name, **resets))

    def set_fields(self, name: str, **values: float) -> None:
        self._impairments[name] = replace(self._impairments.get(name, Impairment()), **values)
        write_atomically(self._supervisor.directory.impairments_path, msgspec.json.encode(self._impairments))

    def stop_workers(self, name: str, duration: float, was_leader: bool, is_isolated: bool = False) -> None:
        """Stop the replica's present workers. Those that it starts afterwards run."""
        supervisor = self._supervisor
        if f"{name} stopped_workers" in supervisor.recoveries:
            return
        worker_ids = supervisor.list_child_ids(name)

        def signal_workers(signal_number: int) -> None:
            # A killed worker's id may belong to another process by now.
            for worker_id in set(worker_ids) & set(supervisor.list_child_ids(name)):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(worker_id, signal_number)

        signal_workers(signal.SIGSTOP)
        fault = Fault(time.time(), "stopped_workers", name, duration, was_leader, f"{worker_ids}")
        self._hold_condition(fault, "stopped_workers", is_isolated, lambda: signal_workers(signal.SIGCONT))

    def _hold_condition(
        self, fault: Fault, kind: ConditionKind, is_isolated: bool, end_fault: Callable[[], None]
    ) -> None:
        recorder = self._supervisor.recorder
        recorder.record_event(fault)

        def end_condition() -> None:
            recorder.record_event(Condition(kind, fault.node, fault.time, time.time(), is_isolated))
            end_fault()

        self._supervisor.recoveries[f"{fault.node} {kind}"] = fault.time + fault.downtime, end_condition
