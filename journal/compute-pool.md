# Searches on further machines

## The problem

The leader ran at most four exploratory searches, all on its own cores, so more machines added no capacity. The target is 3 times the throughput
on four machines, for 20 different searches.

## Dask or Ray

`experiments/compute_engines.py`, two workers on one or two busy cores, three runs each. Ray's runs had the busier machine, so only the sizes compare well.

| | Dask 2027.1, TLS | Ray 2.61, without TLS |
|---|---|---|
| Installed, without dependencies | 11 MB | 204 MB |
| Processes; memory | 4; 158 MB | 9; 543 to 549 MB |
| Start | 2.8 to 3.6 s | 12.5 to 20.7 s |
| An empty task | 11 to 12 ms | 3 to 51 ms |
| A task with a 32 MB object | 837 to 948 ms | 72 to 263 ms |
| A task whose worker is killed | 40 to 54 ms | 861 to 1,223 ms |

With TLS and a self-signed certificate, Ray's driver did not connect to its control server in four attempts; the cause was not found, and may be the script's.
Ray's source also queries cloud metadata addresses when usage statistics are off, so the script does not start that process.
Ray's object store is much faster, but neither engine carries the segments in the chosen design. Dask won on size and on TLS.

## How a task reaches a machine

- **A Dask task with its segments as arguments, and the graph as its result.** Rejected on paper: a search commits tests while it runs, and a
  running Dask task cannot be cancelled.
- **A ticket.** Chosen. Dask assigns a one-time ticket, and the machine connects to the replica and speaks the protocol of a local worker.
  Callers see one `run_task`, closing the connection cancels the task, and no answer passes the scheduler.

Dask unpickles what its peers send, so its client runs in a gateway process with an audit hook that refuses every class and function. That also keeps
the encryption of segments off the event loop of consensus. A certificate of the cluster's authority would make its holder a replica to every site, so a pool
has its own authority, which the cluster's endorses.

A search used to run again whenever another one had committed tests to its roster meanwhile, which with a pool is always. It now compares its records
with the other segments, and runs again only if one differs. That gain was not measured by itself.

## Measurements

`benchmarks.compute_pool`: `consortium`, seed 301, 8 sites, 96 of 120 variables, machines as processes with 2 cores each on an idle 32-core machine, three alternating runs.
All runs gave the same 20 graphs.

| | 1 machine | 4 machines | 4, one killed after 3 s |
|---|---|---|---|
| First version | 29.3 to 31.8 s | 16.7 to 18.0 s | 16.5 to 17.7 s |

That is 1.8 times, and **misses the target**. Losing a machine cost nothing, so the machines were not the limit. A profile of the leader's event loop showed little work.
The first searches of a leader each built the verifier in a thread, for 0.27 s, because the cache fills only when a build ends; a lock now prevents that. Its gain was not measured.

CPU seconds of the first version give the ceiling. One machine's worker takes 24.3 s, and each of four takes 7.2 to 8.3 s, since each loads the answers itself and
reuses less. So this workload cannot exceed about 3 times. The leader's process takes 8 to 9.5 s, which is as much as one of the four.

## The question for separate machines

Processes on one machine share a page cache and a loopback interface. Does the ratio hold when every segment crosses a real network, and is a machine that
vanishes without closing its connections replaced? The tests cover a paused process, which is replaced after about 9 s.

On separate machines of 8 cores, with 40 sites and 240 of 300 variables, one machine took 125.2 and 124.6 s and four took 44.6 and 39.4 s, alternately. The first run of each may include compilation.
With a worker killed after 12 s, three finished in 55.3 s. All five runs gave the same graphs. A search takes 5 s on one machine and about 6 s on each of four, and the first one 11 to 23 s.
The single machine had the slowest first search, which favors the ratio. No code changed: the earlier 1.8 came from searches of about 1 s. A machine that vanishes without closing its connections is still not measured.
