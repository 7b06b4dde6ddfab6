# One slow part must not stop writes

## Problem

A leader whose fsync hung kept sending heartbeats, and proposed an entry only after its own copy of the segment was durable. Writes
stopped for 120 s while `/health` showed three healthy replicas. A leader behind a slow link had no limit at all.

The hard part is not to detect slowness, but to avoid moving leadership when every replica would be as slow. Each move repeats the
pending upload, so an absolute threshold livelocks on a large segment.

## Disk

| Option | Verdict |
|---|---|
| Step down when an fsync takes over 2 s | Livelock if all disks are slow. Not built |
| The same, only if the peers' probes are fast | The peers are idle, because the leader has not sent the segment yet, so they always look fast. Not built |
| **Propose from memory, and step down when 2.5 s behind a quorum of followers** | Chosen |

Followers fetch a segment while the leader writes it, and the leader's log write waits for that. So the followers confirm without the leader's
disk, and the comparison is on the same bytes. A handover follows confirmed entries, so it cannot livelock. It needs no new message, and the
simulator covers it. A one-byte fsync each second only names the disk, and makes an idle leader append a no-op to measure.

| Longest gap between writes, six sites and a search (one run each) | |
|---|---|
| Leader's disk hangs | 1.3 s, which is the election |
| Leader's fsync takes 2 s | 1.2 s |
| A follower's disk hangs | 0.4 s |

Overlapping the writes gains a little. Three alternating runs on a busy machine:

| | Before | After |
|---|---|---|
| Append with a 4 KiB segment, median | 8.0, 8.8, 8.3 ms | 6.0, 7.2, 9.0 ms |
| 256 KiB segments, 8 in flight | 32, 35, 36 MB/s | 40, 37, 42 MB/s |
| 8 MiB segments, 4 in flight | 88, 85, 83 MB/s | 98, 104, 157 MB/s |
| Rebuild of 694 MB | 6.7, 6.7, 7.1 s | 7.7, 7.6 s; the third run ended early (see below) |

A full disk at the leader now gives an unknown outcome instead of a refusal, since the entry was already sent.

## Link

| Option | Verdict |
|---|---|
| Step down when nothing is chosen for 3 s | Forty uploads of 11 MB at 100 Mbit/s take that long on a healthy link. Not built |
| Replace a leader whose round trip exceeds 0.5 s | Sites' uploads fill a queue and follow the leader, so it would move forever. That threshold only names the link; 1.5 s replaces the leader |
| **A follower that waits 1.5 s for a download times another peer for 1 s** | Chosen |

The other peer must be 8 times faster, since a healthy leader divides its link among up to four followers. When a majority report the leader, they drop its
messages and elect another. They do not ask it to step down, because its last heartbeats can sit in the slow queue for seconds. Dropping messages is always safe, so the
consensus core did not change. Load that follows the leader could still move it repeatedly, so a replica reports at most 4 times in 10 minutes.

| Leader's links to its peers | Segment | Transfer on that link | Confirmed after (one run each) |
|---|---|---|---|
| 20 kB/s | 8 MiB | 419 s | 2.3 s |
| 100 kB/s | 8 MiB | 84 s | 2.2 s |
| 125 kB/s, five replicas | 8 MiB | 67 s | 2.8 s |
| 1 MB/s | 16 MiB | 17 s | 2.7 s |

Progress is now counted in bytes. It was counted in chunks of 256 KiB, so a link below 52 kB/s looked silent and no download finished.

Not covered: a link above 4 MB/s is never compared, so a segment of over 20 MB can take over 5 s there. [Other writes no longer wait for it](bugs/large-segment-stops-writes.md). A leader that is slow only towards the sites is not detected.

## Event loop

A leader whose loop was blocked kept its term for 20 s, because its successor might have to do the same work. A hung disk can block the loop too. The limit
is now 3 s, and 20 s only in the first minute of a leader that replaced a stalled one.

The throughput benchmark then lost its leader in one of three runs, and we blamed the new limit: it built a 256 MiB segment on the event loop, in 1.8 s or more.
With that work in a thread, 2 of 13 runs still failed. The one with a log showed an ordinary election before the append. The benchmark copied the
segment twice while holding the GIL, which silences the keepalive thread too. It now makes no copy, and four runs kept their leader.

## A congested control stream

The promise checker capped the leader's link at 8 or 16 kB/s under load, and writes stopped for up to 11.6 s. The tests above had capped the link
under one large segment. Here the small messages alone filled it, so no follower got as far as a download. The round trip was the least of the last 8
samples, and samples now arrived seconds apart: the newest said 8.5 s while the least was still 0.0.

| Rule | Trials | Writes stop for over 5 s | Worst |
|---|---|---|---|
| The least of 8 samples | 84 | 19 | 11.6 s |
| A sample older than 1 s counts as longer by the rest of its age, while other messages arrive | 36 | 0 | 4.7 s |
| That, and one blocked follower suffices if a majority name the link | 48 | 0 | 4.3 s |

Samples do not age during silence, because a leader that is busy or paused has its own rules. The second change is for a trial in which one follower
reported the throughput and the other measured 1.4 s, just below the limit, for the rest of the fault. Its gain is within the noise of these trials.

## The first graph and a slow disk

A replica applies an entry once a quorum has it, before its own disk records it as chosen. With an fsync of seconds, a replica served the first graph,
was killed, and restarted without a quorum and without any graph. Sealing had the same gap: it checked every replica's segments, but not its log.

| Option | Verdict |
|---|---|
| Apply only what the local disk records as chosen | Adds an fsync to every write, and lets the leader's slow disk stop writes again. Not built |
| Every read of a graph waits for the disk | A replica with a slow disk would fail reads that it can serve. Not built |
| Fetch the graph from a peer after the restart | Does nothing for a replica that is alone, and clients already try the peers. Not built |
| **Only the first official graph waits, for at most 1.5 s; a seal waits for every replica's log** | Chosen. After that a restart serves at least an earlier graph, labelled |

## A link that nothing fills

On separate machines, 3 of 5 replicas capped at 1 Mbit/s were not named. We first blamed the status command, which asked the replicas in turn and took 6 to 9 s.
But all measurements were passive: a follower that keeps up on 1 Mbit/s has no lag, no slow download and no long round trip.

| Option | Verdict |
|---|---|
| Replicas probe each other continuously | To name a link within 10 s costs about 2 GB a day for each replica, and a fifth of the slow link. Not built |
| They probe when `cluster status` asks | A probe cannot be withdrawn from the shared stream: 256 kB block it for a minute at 4 kB/s. Not built |
| **The command times a download from each replica** | Chosen. Closing the connection ends it, and it also covers the path that sites and analysts use |

The second download is timed, because the first opens TCP's window and uses the burst of a rate limit. A slow one is repeated, because it can be a pause of the
process. A replica is named only if the others' median is 4 times faster, so the operator's own slow link names none. `/health` and the metrics do not have this measurement, but [a smaller one](bugs/status-is-wrong.md).
