# Serving 200 analysts

**Problem.** Every client used the first URL, a replica had one reader, and effects and adjustment sets were not cached. 200 analysts got 95 and 121 reads a second, with a p99 of 5.2 and 3.4 s
(two runs; a third did not end in 70 s). That mix lacked the new endpoints for edges and separated pairs. A client left a paused replica after 7 s.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How readers share memory | Independent workers; memory-mapped answers; forks of a loaded reader | Forks. Loading took 4.0 CPU s at 300 variables and 40 sites, three quarters of it for the engine, the summary and the families. Mapped answers would share none of these derived structures. Only forks were built |
| What a cache is keyed by | Chosen fields; the whole task | The hash of the study and the whole task, so no input such as the withheld sites can be forgotten. Refusals are cached too, since a popular pair can have no free effect |
| What an ETag is | The graph's digest; the body's hash | The body's hash, after the quorum round and the concealment. The digest would not change with a steward's consent |
| Leaving a paused replica | A short timeout; a copy of the request; probes | Probes, against another replica. A timeout cannot tell a slow read from a pause, and a copy of a write would have its own retries and its own idempotency key |
| Overload | 429; 503 | 503, because clients of earlier releases treat 429 as invalid input |
| Admitting searches | Free memory; an estimate | An estimate, because searches that start together all see the same free memory. Its constants are not fitted to a measurement, and it is meant to be high |

## Results

docs/performance.md has the figures: 531 to 1,116 reads a second, which misses the target of 2,000. The changes were measured only together.

A reader's CPU time for an uncached read of a separated pair, once warm: 11 ms for an explanation, 6 ms for an effect, 0.7 ms for a test and 0.2 ms for an adjustment set. With a third of the keys new, a read needs about 1.4 ms,
so 2,000 a second need three readers. The event loops used 0.5 to 0.7 cores each, including the untimed seconds.

Two limits are likely, and neither is confirmed by a profile:

- With 8 client processes, a read of a search's status took 93 to 126 ms at the median. With 12 processes and half the cores for each replica, it took 17 to 19 ms, at about the same throughput. So the clients were probably saturated in the main setting.
- With 4 cores a replica, reads that need a reader took hundreds of milliseconds, far above the roofline. The timed window began as the readers were forked, and each child builds its own scales and unpacks its own families. The searches also add tests to the same roster, which invalidates cached tests, and each child indexes them.

Afterwards we timed one client. A plain request took 1.2 to 1.6 ms of CPU. In a new thread for each attempt it took 2.6 to 2.8 ms, and 3.3 to 3.8 ms with the second thread of a slow call, although starting an empty thread takes 0.08 ms.
Reusing the threads gave 1.5 to 1.6 ms and 1.5 to 2.1 ms. The load was not measured again with that change.

## Floods

Raw connections to the leader, with 300 variables. All replicas and clients shared 3 busy cores, and no flood caused an election.

| Flood | Longest write | Longest served read | Refused |
|---|---|---|---|
| 200 connections download the uncompressed graph | 0.3 s | 3.9 s | None |
| 3,000 read a status | 1.4 s | 4.1 s | 68%, within 1.7 s |
| 1,000 ask for uncached explanations from a cold reader | 0.4 s | 13.5 s | 25%, at once |

The last row added the fixed limit of 256 waiting reads, since the whole burst had arrived before the oldest read was a second old. Parsing, authenticating and refusing a request are not paced, which is the likely cause of the 1.4 s.

On starved cores, almost half of a replica's requests were the clients' probes. They now have a paced queue of their own.

## Questions for separate machines

Written before the run. On one machine the clients take the replicas' cores, and 200 sites with 100 million rows and 1,000 variables do not fit.

1. How long does an epoch's first search of that size take with 16 sites down, four dying and a killed leader, in how much memory, and is its graph the reference's and within the error limits?
2. What do 3 and 5 replicas of 8 cores serve to 200 analysts on other machines during a search, at that size and at 40 sites and 300 variables? How long does a request wait when the leader is killed or paused?
3. Do four compute machines give three times the searches of one, when every segment crosses a network, and with one of them killed?
4. What breaks first at 500 sites?

That needs 5 replicas, 4 compute machines that also run the clients, 3 replicas for the large study at the same time, and 12 machines for its sites, each with 8 cores.

The run had 14 machines for the sites, for their memory. [large-networks](large-networks.md) answers the first and the last question, and [compute-pool](compute-pool.md) the third.

## Profiles of the readers

Nothing had been profiled, and both guesses above were incomplete. With 180 sites an uncached explanation took 89 ms and an effect 32 ms, since both grow with the sites.

| Cause | Share of a profile | Change | Gain by itself |
|---|---|---|---|
| Each site's answer repeats the round's query, which was decoded and expanded for each | 39% of the readers, while they load | Only the bodies are decoded. This also serves planning and searching | Not timed alone |
| Each forked reader built its own scales | 31% | The parent builds them once, in forks. A fork that a read of tests caused skipped that, and no longer does | 18% of the samples to none |
| The curve of a logistic odds ratio iterated over all cohorts until the slowest converged | 19% of an explanation | A kernel iterates each by itself | 4.1 to 0.5 ms a call, equal to 1e-12 |
| Cohorts were pooled through a dense matrix of cohorts by sites | 4% | `reduceat` | 0.12 to 0.03 ms a call |
| Every new test segment changed the key of all cached tests | Not profiled | The first graph's segments are tried first | Not timed alone |
| A child counted with all of its parent's memory, so a graph of 7 GB would get one | | It counts with what it has copied, and at least a tenth | Six children |

A replica on its own machine now loads the official graph unasked. At 200 sites and 1,000 variables, reads that arrived during a load waited 67 s.
What remains there is diffuse: score intervals 23%, loading a family for all sites 20% (0.3 to 0.5 s each), adjustment sets 12%.

## Profiles of the event loop

On separate machines, three replicas served 1,592 to 1,831 reads a second at 40 sites, with every event loop saturated, at about 1.6 ms a read. No function had over 4% of the samples.
Four changes, measured together, gave 2,214 to 2,497: a direct call of the route (Starlette's layers had about a sixth), a wake-up only by a read's own confirmation (6%), no status for the list of members (3%), and a cache of decompressed explanations (1%).

Five replicas serve only 1.1 to 1.2 times as much. The followers' loops were 64% to 80% busy and the leader's 98%, and even a read of a status took 79 ms. A quorum round passes the leader's loop twice, in about three iterations each.

| Attempt | Result |
|---|---|
| Starting 2 or 4 reads in an iteration, in place of 8, to shorten the leader's iterations | 2,112 and 2,095 reads a second, against 2,336 and 2,321. Not kept |
| uvloop | Not built. Its sockets bypass the relays through which the fault checker impairs links |
| Clients that avoid the leader, or HTTP in several processes | Not built. Either is the likely next step |

The API probes between replicas take 4% of a loop with three replicas, and 9% with five.

## A paused leader

| Version | Longest request, by run |
|---|---|
| The listener accepts one connection in each iteration | 4.5 s |
| It accepts eight | 2.1, 3.8 and 2.2 s |
| A read also waits 2.2 s for a quorum, in place of 1.5 s | 2.7, 2.2 and 1.6 s |

In the run of 3.8 s the election ended 1.7 s after the pause. Reads at the followers had timed out by then, and their clients tried the next replica, which for half of them is the paused one.
Three runs do not show that no election is slower.
