# Dead sites, slow sites and lost variables

## Problem

A dead site that owed an answer cost the whole `site_timeout`, 300 s, and three in different rounds cost 903 s. A new leader started that clock again, and
repeated the running derivation. In a model of 200 sites, 57% of searches paused if ten sites each held a variable alone.

## Design

One timeout had to cover a long computation, a slow link and a restart. These are now separate. Progress has 300 s as before. The connection has 5 s until the search
continues without the site, and 20 s until that is final. Only the publication waits for the 20 s, so grace periods overlap with each other and with the search.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What shows that a site is alive? | Polls, upload chunks, and a heartbeat once the polling thread has been busy for 2.5 s | Polls alone: that thread also seals additions, and a batch of 3 MB takes 24 s at 1 Mbit/s. Closed sockets: a loss of power closes none |
| What happens in the grace period? | The plan round is committed, and the other sites answer it | Deriving without committing: each death would cost up to 20 s. Asking again after a return: every site would pay twice |
| A site returns during a derivation | The derivation is discarded, so a short outage changes no plan | Keeping it: faster, but the quarter's plan would lack the site |
| A site returns after the round is committed | It answers that round, the search gets a new roster, and the graph has a note | Leaving it out: a restart would drop a site |
| An explicit `site_timeout` | It also stops the work without the site | One rule for both: `run --seed` would give another graph whenever a loaded machine delays a poll by 5 s |
| The clock at a new leader | The time of the replicated presence change, against the wall clock | The log's own clock: it stands still while nothing is written |
| The clock at a busy leader | An iteration of the event loop counts as at most 0.25 s | At most 2 s between two readings: handlers read the clock throughout a long iteration |
| Planning during a failover | Followers rebuild the sources from the log, check their version, and derive the round too | Committing the sources first: one more stored segment for each round |
| Catching up | Only the cohorts that the site offered when it timed out | Every new offer: that would release exports before any search asked for them |
| Required variables | None by default | All by default: a column that is constant everywhere would still pause searches |

The rejected options were reasoned about, and not built.

## Measurements

`python -m benchmarks.site_failures local STUDY`, one run each: `consortium` with 40 sites and 3 replicas on 3 cores of a busy machine, with 40 ms round trips. One site is
killed in the first round, one stopped in the second and one silently partitioned in the third. The leader is stopped during the second derivation.

| Variables, rows | No faults | Faults | Remarks |
|---|---|---|---|
| 120, 4 million | 25.7 s | 44.7 s | One further site has 1 Mbit/s, and stays in the roster |
| 220, 6 million | 46.0 s | 69.2 s | |

Each search had one roster, and no site had more ledger entries than without faults. The second derivation took 3.8 s with the leader's fault against 2.3 s without it in the first
study, and 5.6 s against 3.9 s in the second. In the first study, 12.6 s were spent waiting for the last grace period, because the search itself took 2 s. The parts were not measured separately.

The graph of the first study equalled the reference. That of the second did not, and was not kept. Its code had a kernel that could free an array early, which made multi-threaded
results differ sporadically until commit f615fa70, and the source files changed while the reference ran. Neither is proven to be the cause. A repeat took 64.7 s, and equalled the reference.

## The leader's overhead

At 40 sites the leader's main process used 7.6 s and 10.4 s of CPU in those searches without faults. At 200 sites, as threads of 4 processes on the same 3 cores, it used 35 s in 93 s.
A profile of that case showed 6,263 new connections for 10,981 calls of the request handler, and a quarter of the time in TLS handshakes. The likely cause is that sites gave up on a request after 2 s, and
retried it over a new connection. Polls now get at least 3 s and other requests 8 s, or three times the previous request's duration. A round also ends as soon as the last site
has answered, and no longer at the next check, up to 0.5 s later.

**Neither change has a measured gain.** The one later run at 200 sites took 102 s and 43 s of CPU, but 41 s of it were planning, probably with kernels compiling, and the cores were so overloaded that two leaders were
deposed before the search. It dropped no site. The question needs a machine on which the sites do not share the replicas' cores.
