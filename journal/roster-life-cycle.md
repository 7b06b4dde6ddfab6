# Deciding when a site has failed

## Problem

A search must end with one roster, name every site that it leaves out, pause instead of publishing from too few, and
resume by itself. It must do so under a new leader that knows only the log.

## Failure is computed, not recorded

The first sketch had one task for each site that ended in "answered" or "failed", and a retry round while paused. It
has a race: when an outage ends near the end of a round, 32 sites get in and 8 miss it by a moment, and the search
publishes from 80% of the sites although all are back.

Instead, one function maps what a site owes, its last progress and its offer to ready, pending or excluded, and the run
calls it in a loop. Requests stay queued, so a late answer turns an exclusion back into readiness, and resuming needs no
event. Only a committed roster makes an exclusion final. A paused search that regains its quorum waits 10 s more for
sites that timed out. The loop first woke on every change of state; it now sleeps ten times as long as the check took,
so that sites with hundreds of cohorts cannot saturate the event loop.

Queues and timers are not replicated. A new leader derives the same batch ids by replay, so sites keep their passes.

## Choices

| Question | Choice | Why not the alternative |
|---|---|---|
| When is the roster committed? | After counts, marginals and moments | Committing after the counts makes every failure during the long pass a new roster version, and holds a worker for minutes |
| One batch for all three? | The count has its own | A site that dies in its pass would have no size for the record quorum |
| Does a site that never connected, or has not approved, count? | Yes | 3 of 40 invited sites could publish the official graph |
| When does the timeout start? | When the work is issued | Counting from the last contact would skip the wait for a dead site, but would exclude sites that start a moment after the search |
| Is a withdrawn site's stored answer used? | No; publication itself checks | The steward would see a graph appear from their data after withdrawing |
| A site in a crash loop reports progress forever | After 3 restarts without an answer it no longer counts | Requiring a new maximum of progress would time out a site that restarts a long pass once |
| Readmit returned sites at each new roster? | Only when the search would otherwise pause | Each roster can cost new row-level answers, and a flapping site would never let it end |

## Dispatch

`python -m benchmarks.coordinator_dispatch`: 8 scripted sites in one process, 40 ms round trips, three alternating runs,
load average 35-65.

| Case | Seconds |
|---|---|
| The other sites deliver their moments, with no slow site | 1.54, 1.94, 1.71 |
| The same, with one site 100 times slower (it takes 21 s) | 1.53, 1.45, 1.82 |
| 100 row-level tests in one batch | 1.73, 1.69, 2.29 |
| The same, one request for each test | 51.4, 48.1, 45.5 |

A single request needs three round trips and two commits for each site. The sites share one interpreter here, so both
figures are mostly their CPU time; the network alone would cost 0.12 s against 12 s.

## Found by testing

After a restore from a backup, a running site polled happily and never resent its offer, so the search waited for the
site's periodic resend (35 s for the test). The leader now refuses a poll from a site without an offer, and the test
takes 8 s.

## A site that stays down

In the first run with 40 machines and 500 million rows, one site was stopped for good. The first search waited its 300 s
and published. Each repeat search then waited 300 s for the same site again, although everything else was stored: the
timeout started at each search's request.

Counting from the site's last contact would exclude, at once, a site that was down for maintenance all day and is just
starting. So the wait carries over only after it has timed out once, ends with the site's next poll, and still leaves 5 s
for each search. The state is the leader's alone, so a failover costs one more full timeout.

## Noise decided the quorum

A timeout test hung in 7 of 25 repeated runs. It looked like a search that failed to resume, but the search had paused by its
own rule: "the available sites hold 80.0% of the records; the quorum is 80.0%". Four of five equal sites sit exactly on both
default limits, so the noise in the counts decided, and the noise follows the sites' names, which followed the test order.
Anyone who splits a file into five equal sites for a trial meets the same coin toss.

Rounding the share to whole percent would accept 79.5% of 500 million records, which noise cannot explain. The quorum now
allows a shortfall of five standard deviations of the default noise, capped at 0.25% for small studies.

That still cost a full timeout for a site that had been dead for days, or invited and never started. Silence before the
wait now counts, from the site's last poll or from the start of the term, whichever is later. The objection above is met by
a grace period: 30 s for the first wait, ten times a site's start, and 5 s after a timeout as before. A site that polls
within it gets the whole timeout. So such a site costs 30 s instead of 300 s.

A site that dies during the search still costs the whole timeout. Two remedies were rejected:

| Option | Why not |
|---|---|
| A shorter timeout for a site with no connection than for a slow one | A dead machine and a rebooting one look the same, and a reboot can take minutes. Waiting costs time; an exclusion changes the graph |
| Search without the site while waiting | It saves at most the time of tests and row-level answers (29 s of 337), and spends budget on a roster that may never be published |
