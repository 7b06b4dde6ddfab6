"""The entry point of a worker process: python -m ... SOCKET_DESCRIPTOR THREAD_COUNT NICENESS."""

import gc
import logging
import os
import signal
import socket
import sys
import threading
from contextlib import suppress

from fedcausal.runtime.forked_processes import ForkSafeThreadPool
from fedcausal.runtime.json_logging import configure_json_logging
from fedcausal.runtime.stack_dumps import enable_stack_dumps

logger = logging.getLogger("fedcausal.worker")


def exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def serve_tasks(descriptor: int, thread_count: int, fork_thread: ForkSafeThreadPool) -> None:
    # These take most of a second, so they come after the process is tied to its parent.
    import msgspec

    from fedcausal.coordinator.workers.channel import Channel, TaskAbortedError
    from fedcausal.coordinator.workers.forking import fork_worker
    from fedcausal.coordinator.workers.messages import (
        OTHER_RELEASE_DESCRIPTION,
        Failure,
        ForkReader,
        Success,
        WorkerCrashedError,
        WorkerStarvedError,
        encode_failure,
    )
    from fedcausal.coordinator.workers.tasks import TaskRunner
    from fedcausal.coordinator.workers.warm_up import run_warm_up_search
    from fedcausal.protocol.errors import FedcausalError

    gc.freeze()
    gc.enable()
    try:
        run_warm_up_search()
    except Exception:
        logger.exception("warm-up failed, so the first task will load the kernels")
    gc.freeze()
    channel = Channel(socket.socket(fileno=descriptor))
    runner = TaskRunner(channel, thread_count)

    def serve_channel() -> None:
        while True:
            try:
                task = channel.receive_message()
            except msgspec.ValidationError:
                return channel.send_message(Failure(WorkerStarvedError.__name__, OTHER_RELEASE_DESCRIPTION))
            try:
                result = runner.run_task(task)
                if isinstance(task, ForkReader):
                    result = fork_thread.submit(fork_worker, channel, task, serve_channel).result()
            except (FedcausalError, TaskAbortedError) as error:
                channel.send_message(encode_failure(error))
            except (EOFError, ConnectionError):
                raise
            except MemoryError:
                channel.send_message(Failure(WorkerStarvedError.__name__, "ran out of memory"))
            except Exception as error:
                logger.exception("task failed", extra={"task": type(task).__name__})
                description = f"had an internal error: {type(error).__name__}: {error}"
                channel.send_message(Failure(WorkerCrashedError.__name__, description))
            else:
                channel.send_message(Success(), result)

    serve_channel()


def main() -> None:
    descriptor, thread_count, niceness = map(int, sys.argv[1:])
    # Ctrl-C reaches the whole process group, and the replica stops its workers itself.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
    # On Linux each thread has its own niceness, which it cannot lower. A child gets that of this thread.
    fork_thread = ForkSafeThreadPool(1, "fork")
    fork_thread.submit(os.nice, 0).result()
    os.nice(niceness)
    # Imports create only long-lived objects. Scanning them would cost 0.15 s now and 0.1 s in later tasks.
    gc.disable()
    configure_json_logging()
    enable_stack_dumps()
    with suppress(EOFError, ConnectionError):
        serve_tasks(descriptor, thread_count, fork_thread)


if __name__ == "__main__":
    main()
