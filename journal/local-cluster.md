# The local cluster's processes and ports

## No process left behind

`run` starts up to 200 processes, and replicas start workers of their own.

| Option | Gap |
|---|---|
| Share the terminal's process group | Ctrl-C reaches the nodes first, so the supervisor reports crashes; SIGKILL of the supervisor leaves them all |
| `prctl(PR_SET_PDEATHSIG)` | Linux only, and it fires when the starting *thread* ends; the fault injector restarts nodes from threads |
| **A process group for each node, and a pipe that only the supervisor holds** | None found |

A thread in each node blocks on the pipe and kills its own group at end of file. A paused node cannot read the pipe, but
its group is then orphaned, and the kernel sends an orphaned stopped group SIGHUP and SIGCONT. That is why nodes get a
new process group and not a new session. The tests end a run with SIGINT, SIGTERM and SIGKILL.

## Ports

A replica must come back on the same port. A port from `bind(0)` is in the ephemeral range, where an outgoing connection
can take it while the replica is down. Random ports below that range avoid this, but 16 clusters that start together
draw 96 of 12,000 ports, which collide about one time in three. So the supervisor holds the *UDP* port of the same number
as a lock for as long as the cluster exists.

The first range was 20000 to 31999, below Linux's default ephemeral range. Some hosts start theirs at 16384, and there 4 of
275 clusters failed to start with "address already in use". The range is now 10000 to 15999.

## Faults that let a run finish

A fixed fault rate can starve a site whose pass is longer than its mean time between kills. `--fault-seed` therefore
lengthens each gap. It first started at 0.7 s and grew by 8%; once a small search took 0.4 s, runs finished before their
first fault, and the test that asserts a fault said so. Now the first fault comes with the submission, and gaps start at
0.1 s and grow by 15%.
