# One segmentation fault and one hang, both unexplained

Known from [reading-exports.md](../reading-exports.md) and [closed-sockets.md](../closed-sockets.md).

**The crash.** A replica crashed in 1 of 17 faulted runs with msgspec 0.21.0 and httptools 0.6.3, versions that the project no longer allows. 86 tests of fuzzed requests, uploads, failovers and
connections were run with those versions on Python 3.12, with `PYTHONMALLOC=debug`, which detects many overruns and uses of freed memory. They ran at idle priority on a saturated machine, and none crashed or hung. The cause is still unknown. A replica now prints each thread's Python stack on a fatal signal, so that a recurrence names the call.

**The hang.** A test with sites and replicas in one process hung once, which was attributed to a closed socket. No dedicated attempt to reproduce it was made. Tests of that kind ran
repeatedly during the work on replication in 0.4.0, without a hang.

Neither has a test, because neither has a known trigger.

**Stacks.** Sites and workers now write their stacks on a fatal signal, as replicas did, and all three do so on `SIGUSR1`. A replica sends that signal to a stalled worker before it kills it.
A test that runs for 14 minutes writes its stacks too. Neither fault is explained. Test: `tests/runtime/test_stack_dumps.py`.

**An abort at exit.** `site approve` once ended with SIGABRT after it had succeeded. A process that opens a site's connection and exits within 30 ms aborted in 2 of 260 runs, once with "FATAL: exception not rethrown".
The interpreter ends daemon threads wherever they are, and these were in TLS handshakes. Attempts now attach their socket before the handshake, and an `atexit` handler aborts them and waits for at most 2 s.
None of 801 runs then aborted. Test: `test_exit_ends_the_handshake_of_a_daemon_thread`. A replica has no such threads, so this does not explain its crash.
