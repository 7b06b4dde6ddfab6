# Why the replicated log is our own

## Problem

A decided test and a site's budget charge must never be lost or changed, even when a replica returns with an old or
empty disk. A search also stores hundreds of megabytes, and years of searches must fit.

## Options

The first three rows were measured before this code existed: three nodes on loopback, three runs a cell. The probe copies B's
disk, stops C, confirms X on A and B, kills both, restores or wipes B, and starts B and C.

| Option | B has an old disk | B is wiped | 256 KiB writes, 8 in flight | Next write after killing the leader |
|---|---|---|---|---|
| etcd 3.4.23 | X lost; replicas then disagree | the same in 4 of 6 runs | 45-66 MB/s | 1.1-1.7 s |
| NATS 2.15.1, `sync_interval: always` | X lost, and erased from A | pauses, then correct | 64-70 MB/s | 4.5-10.4 s |
| A 100-line prototype with a boot gate and no election | pauses, then correct | pauses, then correct | 41-55 MB/s | not comparable |
| This log, on a busier machine | pauses, then correct | pauses, then correct | 21-32 MB/s | 0.12 s |

Raft assumes that disks never go back, so the losses are no bugs in etcd or NATS. But a gate around either would have to
reach into its voting. etcd also limits a request to 1.5 MiB and the store to a few GiB, so segments would need their own
replication anyway. PySyncObj never fsyncs and unpickles network messages.

We own the log, on three conditions: a core free of I/O, a seeded simulator and a model check. The model check found a
real flaw that over 60,000 random schedules had missed ([boot-gate.md](boot-gate.md)).

## Shape of the protocol

Classic Multi-Paxos accepts slots in any order, and a new leader re-proposes each one. That allows a later entry of a term to be
chosen without an earlier one, which a pipelined search cannot use. Here slots are accepted in order, and a promise goes only
to a candidate whose log is at least as recent, as in Raft. An election moves no entries or segments. Ballots end in random digits,
and the higher one wins a tie, so there are no split votes.

## What each change gained

The machine was shared (load average 20-55), so old and new ran alternately, three times each, where a range is given.

| Change | Before | After |
|---|---|---|
| Push segments up to 64 KiB ahead of their entry, during the leader's own fsync. Append with 4 KiB, 80 ms round trips | 183-184 ms | 92-93 ms |
| The same on loopback | 16.5-16.9 ms | 8.3-9.5 ms |
| A voter's read request counts toward the quorum that confirms it. Three replicas, 80 ms | 168-169 ms | 84 ms |
| The same on loopback | 0.8-1.0 ms | 0.4 ms |
| Keepalive thread. Leader changes in 20 s, 45 busy processes on 2 cores, 200 ms of work on the leader's event loop between appends (one run each) | 7 | 0 |

Closing a connection starts the election at once. A killed leader costs 0.12 s, and a paused one, whose connections stay open, 1.05 s.

### Election storms

We expected pre-votes, and a clock that ignores the time for which the process did not run, to be enough. With idle replicas they
were: no leader change. But a leader with 4% of a core needs over 4 s for 200 ms of work, is replaced, and its successor does the same work.

- A longer timeout would slow every failover.
- A timeout that grows after each false suspicion cannot tell overload from repeated pauses, so it would slow failover exactly when faults are frequent. Not built.
- The whole replica on its own thread would put a thread hop into every append and apply. Not built.
- Chosen: a thread that sends a keepalive only while the event loop is late, for at most 20 s. A paused or killed process sends none.
  It carries the ballot, or a slow former leader would keep its followers from ever holding an election.

### Segment throughput

SHA-256 ran at 1.06 GB/s here under load, and the leader hashes a segment once to name it and once for each follower that fetches it.
TLS and fsync come on top, so the ceiling is a few hundred MB/s. We reach 66-153 MB/s with 8 MiB segments, and only 21-32 MB/s with 256 KiB ones.

Wrong guesses: the disk (tmpfs gave 38 MB/s), and `malloc` mapping a fresh buffer for each TLS read (a raised threshold gave 42 against 38).
A profile of three replicas in one process showed about 200 context switches a segment: Python's TLS releases the interpreter lock for each 16 KiB
record, and every file operation is a thread hop. We stopped there. 500,000 tests a second at 40 bytes a record are 20 MB/s before keys,
and a writer gets several times that by batching megabytes.

Blocking sockets in threads were not tried: each 16 KiB read would wait up to 5 ms for the interpreter lock whenever the event loop is busy.

## Disk errors

After a failed fsync, the page cache can no longer be trusted, and the usual advice is to exit. That would also stop reads of the last
published graph. Since every boot distrusts its disk anyway, the replica drops its consensus state and boots again in the same process.

Fuzzing the database file (300 mutations) found one that SQLite reads and checks as intact but refuses to write. The replica would have retried forever. A boot now
tries a write, and rebuilds the file from its checksummed rows.

The tests inject the out-of-space error. Once, on a real 32 MB tmpfs filled to the last block, a follower kept serving its segments, restarted while full, and caught up when space was freed.
