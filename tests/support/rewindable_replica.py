"""Runs the fedcausal command with a state machine whose memory can be saved and put back.

SIGUSR1 saves the state and SIGUSR2 restores it. Like a virtual machine that resumes from a snapshot, the
replica does not restart, so it keeps its term and passes no boot gate. Each step is confirmed in its log.
"""

import asyncio
import signal

from fedcausal.cli.main import main
from fedcausal.coordinator.state import store


class RewindableStateMachine(store.CoordinatorStateMachine):
    def __init__(self, on_change):
        super().__init__(on_change)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self.save_memory)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, self.restore_memory)

    def save_memory(self):
        self.saved_snapshot = self.create_snapshot()
        print(signal.SIGUSR1.name, flush=True)

    def restore_memory(self):
        self.restore_snapshot(self.saved_snapshot)
        print(signal.SIGUSR2.name, flush=True)


if __name__ == "__main__":
    store.CoordinatorStateMachine = RewindableStateMachine
    main()
