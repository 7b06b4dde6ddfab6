# An empty replica in an old cluster, and the object store

## The problem

A replica voted only once it held every live segment, at 2 to 3 ms for each small file and 80 MB/s. Extrapolated to five years of 200 sites and 1,000
variables, that is 1 to 17 hours in which three replicas tolerate no further fault. Every replica's disk also had to hold all of it.

## When a replica may vote

- **Once it has the unsealed segments.** Rejected on paper. The promise counts a disk as bad until its replica votes, so an operator may wipe the next disk
  then, and three such steps lose the archive.
- **The same, with a weaker promise.** Rejected: it moves the check to the operator.
- **Once it holds everything, or a majority of the members do.** Chosen. Count the members that hold the archive or do not vote. A wipe leaves that count
  unchanged, and a vote either leaves it unchanged or happens while the holders alone are a majority. So it is always a majority, a minority of bad disks
  leaves a holder, and the promise is the same. A membership change treats a voter without the archive as one that does not vote.

The gate still waits 15 s for the archive, because a small cluster is then fully repaired when it votes, and its operator can go on at once.
The backfill asks a follower first, to spare the leader's link.

`benchmarks.empty_replica`, one run on one busy core: with 100,000 sealed segments of 4 kB, the replica voted after 15.9 s and lacked 84,573; it had all, as the old gate required, after 95.3 s. The benchmark has
a test state machine, so it omits the decoding of five years of real state (2 kB a search, or about 4 MB). The model check and the simulation cover
the core's gate, and not this rule; `tests/replication/test_backfill.py` does.

## Whose objects they are

- **One shared copy, recorded in the log.** Rejected on paper. It needs a third of the space, but a new command and state format, and deletions that are
  ordered with uploads across leaders. It also makes the store a single copy.
- **A tier of each replica's own disk.** Chosen. Nothing replicated changes, each replica can use another store, and garbage collection is the existing one.

Three details keep an outage harmless. The index of objects is repeated on disk, so a boot needs no store. A replica whose store is down does not answer
that it lacks a segment, which peers would take as evidence of a loss. After one failure, reads fail at once until a listing succeeds, so they cannot
use up the transfers that new entries need.

An object with a wrong hash is not deleted: a proxy's error page would look the same on every replica at once.

obstore was chosen for its asyncio interface; no other client was measured. The tests use SeaweedFS 4.18. No other store, and no HTTPS endpoint, was tested.

## An independent check

A review of the argument found no gap in successive wipes, stale reports, ordinary membership changes, packing, expiry or backups. The check found two faults, each now with a test in `test_backfill.py`.

- **A forced removal escaped the count.** Five members, two of them voters without the archive, became three with one holder, so one lost disk would have lost the archive.
  The removal is now refused until those replicas have it or are restarted. Withdrawing their votes instead was rejected on paper: one of them may lead, and would then confirm no write.
  A remaining member that is unreachable during the request is not checked.
- **The vote was often not early.** The repair task also passes the gate. If it ran between the loading of the state and the gate's entry, it fetched the whole archive first,
  and without the backfill's check of free space. A replica that does not vote yet now leaves the archive to the backfill.

| Check | Result |
|---|---|
| 12 random schedules of wipes, old disks, restarts, seals and membership changes, on 3 or 5 replicas in one process with stalled backfills | The count held at each step, through 79 early votes and 24 membership changes. Without the majority rule, 3 of 4 schedules fail |
| The checker's `combined` (seeds 901, 902), `archive` and `disk_wipes` (902), before the fixes | No violation in 10 early votes |
| Three replica processes, two with SeaweedFS; each wiped once, two of them during an outage | Graphs and a bundle were unchanged, the backup had the objects, and no other file or status had the key. Only 2 segments were cold |
| 11 searches of one roster on two compute machines, with a paused leader, a wiped leader and a killed machine | Every graph equals the reference |

The checker's ordinary runs rarely vote early, so these used a patched copy: no 15 s wait, a backfill that stalls for 12 s, and earlier seals and compactions.
`disk_wipes` was written to require every segment at the vote. Unpatched, seed 902 passed, and seed 904 reported a replica that voted without 46 segments. The copy accepted a majority of holders instead, and passed both seeds. The deterministic simulation has only the core, and cannot reach this rule.

## The early vote was removed

The fault checker's profile `disk_wipes` requires a replica to hold every live segment when it votes, and reported the early vote on seed 904.
A patch that excused sealed segments while a majority holds them would have made that check less strict, and the rule that a replica catches up before it votes is older than the goal of one minute.
So the boot gate waits for the whole archive again, and the membership rules and tests that only the early vote needed are gone. `experiments/early_vote.patch` restores the source.
The cost is the 95 s above, in place of 16 s. A cluster with an object store does not fetch its cold segments, and that time was not measured.

## Batches

Each small segment cost a request, two thread jobs and two syncs. A request now names 64 segments, the peer reads those of up to 64 kB in one job, and the receiver syncs the directory once.
Whatever the reply lacks is fetched singly, so only that path decides that a segment is lost. A peer of an earlier release ignores the new field.

With 100,000 segments on 4 cores, alternately, the replica voted after 23.7, 20.8 and 23.5 s, and release 0.9.0 after 174, 138 and 140 s. The disk was shared with other work.
A first version ran all batches before any single fetch. The first snapshot resets every connection, so all batches could fail within milliseconds. The two now alternate.

The minute holds for the number of files, and not for their bytes: five years of 40 sites have about 60 GB. Only an object store avoids that, and its time is still not measured.

The backfill was a task of its own so that the gate could pass without it. The gate now fetches the archive itself, and the wait for free space, which only a voter could reach, is gone.
