# 500 sites without an election

## Problem

At 500 sites a healthy leader was [deposed at the start of each round](large-networks.md#500-sites). We blamed TLS handshakes. They were one of five causes, and each fed the others.

| Cause | How we knew | Change |
|---|---|---|
| Idle polls. One takes the leader about 1.4 ms, and each site sent one a second | The idle leader of 160 sites used 0.3 cores | The leader asks for polls of up to 2.5 s, so that it gets about 150 to 200 a second. A site's timeouts grow in proportion |
| A site's second connection expired between rounds, and its retry after 3 s opened another | The earlier profile | Polls alternate between two connections. A handshake may take as long as its request, up to 8 s |
| An iteration of the event loop handled every ready socket, and a commit needs a dozen iterations | The code | Clients' sockets are in a nested selector, and 8 get their turn in each iteration. The sites' clock stops while they wait |
| A probe of the API that waited 3 s deposed the leader | "Its API port does not respond" | A replica that accepts connections and serves 20 requests a second tells its peers, which then do not name it. Slow probes overlap, so that it keeps accepting some |
| Followers blamed the link for segments that the leader had not sent yet | "2420 kB/s", after the changes above | The leader reports the bytes that it has written. A link that was empty within the last 1.25 s is not compared |

The last cause was ours. The keepalive that excuses a busy leader is sent only during long iterations, and those had become short.

Three more came from reading the code, and were not timed alone. While an analyst read, the sites' writes were paced one by one for up to 12 ms each, which is 6 s for 500; a write now waits at most 0.5 s.
The listener scanned all connections at each accept. And a replica that started with a soft limit of 1,024 descriptors kept only 512 connections; it now raises that limit.

## Measurements

| Load | Before | After |
|---|---|---|
| 500 real sites in 26 processes on 32 quiet cores, 24 variables. Each run was ended after 58 s, during the summaries. Alternating runs, before the last fix of the table | 2, 0 and 1 elections; 189, 64 and 375 failed requests | No election and no failed request in three runs |
| 160 real sites on 2 cores, the leader on a quarter of a core, to the publication, one run each | 1 election, 1,305 new connections, 111 s | No election, 536 new connections, 118 s |
| The summaries of 500 scripted sites with 100 variables, the leader on a third of a core | | An election in both runs without the last two refinements, and none in the run with them. Polls were up to 6.4 s late |
| 500 scripted sites with 8 variables and 40 ms round trips, the leader on one core, to the publication, one run | | 55 s, with no election and no site recorded as offline |

The new connections include the replicas' probes. In the second row, both versions recorded some healthy sites as offline in at least one run. Forty sites shared each starved process there, and the cause was not traced.

## What failed

| Attempt | Result |
|---|---|
| Starting one or two of the sites' writes in each iteration, so that polls pass them | The summaries of 500 sites took 11.1 and 7.7 s with one, 14.5 and 7.3 s with two, and 7.6 and 7.9 s without. The latest poll was 1.1 s late, against 1.1 and 1.5 s. Not kept |
| No client's turn for three iterations after a peer's message, so that followers' reads wait less (`experiments/peer_priority.patch`) | With five replicas and 40 raw connections at the leader, it served 1,069 to 1,375 reads a second against 2,099 to 2,398, probably since each quorum round covered fewer reads. A follower's read took 13 to 15 ms either way. Not kept |
| Clearing a busy peer's probe history | A leader whose port failed under load would be named after 6 s in place of 3. The history is now only masked |
| Handshakes in another thread, or session resumption | Not built. Kept connections need neither |

**Reads.** In that last setting, the code before these changes served 1,572 to 2,343 reads a second, and a follower's read took 14 to 21 ms. Afterwards it was 2,269 to 2,584, and 13 to 15 ms.
Those are three alternating runs each on a busy machine, so they show only that the turns cost nothing. Reads of 200 analysts were not measured again. Fewer, larger quorum rounds are the next thing to try.

## Where a round's time goes

A commit costs the leader's process 3 to 6 ms, and a site needs two for each batch. The profile is flat: no function has over 9%.
So the summaries of 500 sites need 4 to 12 s of the leader, and those of 40 sites up to 1 s.

**The summaries' limit of 0.7 s was wrong.** Those of `consortium` have 30 MB at 40 sites and 300 variables. They are noisy floats, and zlib saves 13%.
Every replica must receive all of them, so uploads to three replicas would gain only if the replicas had a second link among themselves. At 100 Mbit/s they take 2.4 s.

**A round's query is now compressed.** It has 135 to 306 kB at 300 variables, and zlib reduces it to about a quarter in 1 to 4 ms. The leader's link carries it to all sites at once, before any can compute.
By the bytes, that saves 0.9 to 1.3 s of a search with 40 sites at 100 Mbit/s. It was not timed on such a link. A site bounds the decompressed size, as it does that of any response.

**The grace period stays.** A site may return for 20 s, so no graph without it can be published earlier. A search with failures therefore ends 20 s after the last death, and only faster rounds before that death shorten it.
A death during the summaries also costs about 4 s, because the first plan may not be committed without the site until it has been silent for 5 s. Deriving that plan during those seconds is untried.

## Retries that kept the leader saturated

`benchmarks/many_sites.py` has real replicas and 500 scripted sites. Its first version ran the real agents as threads of two processes. Those starved, so its hundreds of offline records said nothing about the leader.
The sites now share event loops, with the agent's requests and timeouts. All runs are single ones, on 5 cores of a machine with a load of 100 to 150.

With 100 variables and the leader on two cores, the three rounds took 14, 30 and 17 s before these changes, and 13, 22 and 14 s after. Neither had a failed request.
To saturate it, the leader was stopped for 70% of every 50 ms, with 40 variables. Release 0.11.0 was then replaced within 25 s, and its unthrottled successor published after 95 s.

| Cause | How we knew | Change |
|---|---|---|
| The leader read requests for over 3 s without responding to one, and so was not busy | Its load, logged ten times a second | For the first 20 s of a backlog, connections and requests count too |
| With that alone the leader stayed, and the summaries did not end in 270 s. The election had hidden a collapse | The listen backlog grew to 2,050 | The rows below |
| The search's check of all sites had a limit of 0.5 s on its interval | 38% of the samples | The limit grows with the sites, so the check takes 10% to 15% |
| Handshakes of connections whose clients had given up | The backlog's length | They are closed at the accept |
| Every timeout costs a handshake, and sites retried at a constant rate. So did heartbeats, every 10 s | Handshakes were 63% of the main thread | A timeout doubles the next one, up to 30 s, [at over 150 sites](bugs/short-outage-excludes-site.md). Handshakes fell to 41% |
| With over 100 forwarded requests at once, httpx closed every connection after its response | httpcore's source | Each concurrent request has its own pool |
| Each answer put the round's query into canonical form twice, with the interpreter lock | 9% of the unthrottled leader's samples | The query keeps that form |
| Each request scanned all identities, and each check hashed every site's dictionary | 2% each | Both are cached |

The garbage collector was suspected, and takes 6%. Only the shares above were measured for each change.

**At 30% of a core the collapse remains.** The idle polls and offers of 500 sites need about that much. In one run the summaries advanced steadily, the leader was replaced after 50 s, and the search reached its last phase after 120 s.
In another, with no limit on the excuse, it stayed and stored about 900 segments in 140 s, so the limit of 20 s was added. With it, the leader was replaced during the summaries, no site was recorded as offline, and the graph was published after 118 s.
Next to try: accept few connections while established ones wait, and let a site keep a request
while a follower reports that the leader is backlogged. The first would slow a failover, and the second changes the protocol.
