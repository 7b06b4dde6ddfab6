# Where the coordinator computes

## Problem

The leader must send heartbeats, take uploads from 40 sites and answer 20 analysts at p99 under 50 ms, while a search
uses every core. After a failover the search must continue within 3 s, and a replica should boot in about 1 s.
Importing numba, SciPy and the kernels alone takes over 1 s.

All figures: `benchmarks/coordinator.py`, 40 sites, 300 variables, 4 million rows, on a 32-vCPU machine that other jobs
kept at a load average of 11-65. The analysts all read from the leader and think 0.2 s between reads.

## Design

The replica process never imports numba. Searches, exports and reads of tests run in child processes that speak
MessagePack over a socket pair and read segments from the replica's files. A worker exits when its standard input
closes, so even SIGKILL leaves nothing behind. Threads in the replica were not tried: the search's bookkeeping holds the
GIL, a thread cannot be cancelled, and running out of memory would take the voter down with it.

Every replica keeps one warm worker. A new leader replays the search from the decided tests, so there is no checkpoint
format. In nine kills it ran again after 0.4-1.5 s, and passed its previous position (250,000-840,000 tests) after
1.0-2.8 s. The second figure grows with the position, up to the time of a repeated search (2-6 s for 670,000 tests), so
a late failover in a much larger search took more than 3 s to reach new tests. [failover.md](failover.md) has the remedy.

Two searches on one roster each have their own index, and the earliest segment wins. A lock on the roster would put an
official search behind an exploratory one that waits for a site. Instead, a search whose segments were interleaved with
another's replays once before it publishes, so its graph always comes from the log's records.

## Starlette instead of FastAPI

| Import, with uvicorn | Three runs |
|---|---|
| FastAPI | 0.80, 0.75, 0.64 s |
| Starlette | 0.25, 0.25, 0.24 s |

The messages are msgspec structs, so FastAPI's validation and schemas would have gone unused. One table of endpoints
drives the routes, the client calls and the OpenAPI document. A restarted replica serves after 0.7-1.2 s.

## Read latency, step by step

| Change | p99 of a test, ms | p99 of an edge's evidence, ms |
|---|---|---|
| Two readers, started by the first read; the leader idle | 2,600 in the first run, then 36-87 | 2,900, then 54-73 |
| One reader, loaded after publication, and another for bulk reads; explanations cached; the leader computing | 94-203 | 86-238 |
| Explain every edge after publication; `gc.freeze()` after imports; connect before timing | 25-38 | 19-24 |
| The same, with 40 sites delivering answers at once every 5 s | 125-215 | 68-136 |
| Clients keep idle connections 25 s instead of 5 s | 87-133 | 51-64 |
| Admit one site request every 4 ms (not kept) | 56-146 | 38-122 |
| Final code at load average 11-19: sites paused | 14, 21, 16 | 11, 17, 12 |
| Final code: sites delivering (the first run includes their resumption and backlog) | 336, 43, 31 | 195, 33, 18 |

The third row's three changes were made together, so only these parts are known by themselves. A test lookup takes
1.5 ms in the reader, but an explanation takes 7.5 ms (up to 47), and lookups queued behind them. Full collections took
40-150 ms in the workers and 40 ms in the replica. The benchmark's own 20 handshakes stalled the first reads by 120 ms.

Timing each event-loop callback showed two bursts for each round of row-level answers. One was TLS handshakes, 3 ms
each with OpenSSL 3.0; turning session tickets off changed nothing (3.0 against 2.9 ms). The other is the intake
itself, about 12 ms of the loop for each site. Pacing it was within the noise and would slow every search, so it was
dropped. A real search has two such rounds, and its sites finish at different times.

A wrong guess: signature checks (150 us each) would need their own process. `cryptography` releases the GIL while it
verifies, and 4 threads gave 49 us each, so a thread pool is enough. It is separate from the pool that writes the log.

## Reads while all sites write

The benchmark above flattered the result: its rounds reused most answers. It now gives every site a new cohort and times
reads over a whole search, with the sites on their own half of the processors. On the idle Zen 3 machine the old code then
had a p99 of 88-367 ms for a test and 67-110 ms for evidence (three runs).

We expected one culprit, such as signature checks, hashing or decoding. There was none: the verification threads held the
GIL for 0.5% of the samples, and no callback stood out. A read costs the loop 2.8 ms, mostly in system calls of about
0.15 ms each, and takes about a dozen iterations: the request, the quorum round, the worker. While 40 sites write, each
iteration runs a step of each of them, so the latency is the product of the two. Reads of tests also queued for the one
reader, whose lock changes hands only once in several iterations.

| Change, by itself | Event loop's CPU time for a read |
|---|---|
| None | 2.76 ms |
| uvloop (not kept) | 2.72 ms |
| httptools instead of h11, on top of uvloop | 2.18 ms |

httptools does not limit the size of headers or trailers, so the server now does.

Then four ways to admit site writes, alternating in one cluster, three searches each, at load average 12-21. All four had
the cache of small test reads and the skipped quorum round described below.

| Admission | p99 of a test, ms | p99 of evidence, ms | Search, s |
|---|---|---|---|
| At once | 166, 90, 89 | 135, 130, 192 | 7.5, 6.6, 7.9 |
| Wait up to 5 ms while a read is pending (commit e4f36b9) | 62, 31, 40 | 76, 69, 61 | 8.3, 6.7, 7.7 |
| One every 8 ms | 73, 57, 13 | 113, 75, 33 | 9.9, 10.1, 8.3 |
| **When the process used under 40% of a core in the last millisecond** | 35, 16, 13 | 46, 31, 22 | 10.7, 7.9, 8.3 |

Yielding to pending reads fails in the gaps between reads, when a whole burst gets in; on the idle machine it gave 54-91 ms
for a test. A fixed interval is too short on a slow day and too long on a fast one. Feedback on CPU time suits both. It
costs a search about 1.6 s when all sites answer at once, so it applies only within 2 s of a read, and not just after a
failover.

On the idle machine, timed alternately against the old code, the final p99 was 23, 23 and 31 ms for a test (97, 128, 138 before)
and 30, 25 and 24 ms for evidence (71, 86, 73). Pacing cannot make up for a starved replica: at load average 66 on 32 vCPUs, the
p99 was 96-641 ms.

Three smaller changes were not measured apart. The leader serves decided tests without a quorum round, since only
"undecided" can be stale; the price is that a deposed leader honours a revoked token for up to 2 s, for decided tests only.
Small reads of tests are cached by roster position. The leader indexes a segment as it writes it instead of reading it back.

A separate process for the sites' requests was not built. The commits, which are most of the work, would stay in this loop.

## Cold kernels

The first warm-up only initialized numba. On a new machine the first search then compiled for 21 s, and so would the
first search after a failover to a follower. The worker now runs a search of 20 tests on four made-up variables at
boot, which costs 0.5 s with a warm cache. It also overlaps with the sites' compilation: a cold `run` of the demo study
took 58 s before and 45 s after (one run each, under different load).
