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
