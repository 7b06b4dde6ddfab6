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
a late failover in a much larger search takes more than 3 s to reach new tests.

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

## Cold kernels

The first warm-up only initialized numba. On a new machine the first search then compiled for 21 s, and so would the
first search after a failover to a follower. The worker now runs a search of 20 tests on four made-up variables at
boot, which costs 0.5 s with a warm cache. It also overlaps with the sites' compilation: a cold `run` of the demo study
took 58 s before and 45 s after (one run each, under different load).
