# Sites and clients witness the log

## Problem

When all three replicas returned with old disks, a published graph gave 404, a withdrawn site was in the next graph, and `cluster status` exited with 0.
[An earlier note](bugs/undetected-rollbacks.md) called that undetectable, but it looked only at the replicas. In the same trial a running site held 6 confirmed ledger entries against their 3.

**Recovery is impossible; detection is not.** Let A and B confirm an entry while C is cut off. If both disks are rolled back, if B resumes from older memory while A is down, or if
both are removed by force, no reachable replica holds the entry's bytes, and the survivors equal those of a history with any other entry. So no rule can return the right one.
`test_confirmed_entry_survives_the_loss_of_every_reachable_copy` demanded exactly that. It became `test_witness_detects_the_loss_of_every_reachable_copy`, which runs the same three fault scripts,
asserts that no running replica's disk has the entry, and requires detection both while the log is shorter and after it has grown. `tests/system/test_rollbacks.py` does so on real processes.
Its memory snapshot rewinds the state machine inside running replicas; no hypervisor was used.

## Design

The options were compared by counterexample. Only the chosen ones were built.

| What identifies a history | Verdict |
|---|---|
| The slot number | Misses a log that has grown past it, and every election adds slots |
| The leader's term and the slot | A leader that resumes from old memory keeps its term, and fills the same slots again |
| Hashes of the last N entries | Cannot judge a client that was absent for longer |
| The sites' ledgers | Miss graphs, withdrawals and revocations |
| **4 bytes of a hash chain for every applied command** | Exact up to 2^-32 for each witness, at 4 MB of state for a million writes |

| Who signs | Verdict |
|---|---|
| A key in the replicated state | A rollback to before its creation, such as to the disks from before an upgrade, makes every witness look forged |
| **The replica's certificate key, with the certificate attached** | The authority's certificate verifies it in any state. A removed replica's signature is ignored. That of one removed by force is the only evidence of what the removal lost, so it counts until the next acceptance |

A position that the log contains needs no signature check. Any other gets a read barrier, then status 428, and the witness posts a report. The comparison that stops
the cluster runs inside the state machine, so it sees every earlier write, whatever the serving replica knew. The stop is replicated state: a failover keeps it, and the right disks do not have it.
A replica gives a witness a new position only if it contains the old one, so no response overwrites the evidence.

Accepting a rollback calls the same function as a restore. It is signed with the authority's key, because the rollback may have revived a revoked admin or lost the operator's own token.
It suspends the other tokens by default. Keeping them whenever the newest reported position has the same identities was rejected: a revocation can be newer than every witness that has connected.

The witness's files are beside the credential. One file for each user would be shared by all copies of a cluster on that machine, as in the rehearsal of an upgrade, and the copy would stop the original.

## Search ids

| Option | Verdict |
|---|---|
| Append the generation to every id | A program that puts an id and then gets it breaks. If the bare id still resolves, it names two graphs again |
| Accept only generated ids after a restore | [Tried before](bugs/restore-revives-access.md); it breaks the same programs |
| Rename the second search when a witness reports the first | A receipt from before a restore is signed by a key that may have leaked, which could then rename any graph |
| **Witnesses keep signed receipts, and hand them in** | A site's first request after a restore carries them, and no graph is published without a quorum of sites. If the second graph exists already, the id is refused to the reporter alone, so a forged receipt harms no published graph |

What remains: a script that sends no position can meet two graphs under one id, if the second was published before any witness of the first connected. The cluster is then in the same state as if the id had never been used.

## Cost

`python -m benchmarks.request_overhead`, processor time on one core of a busy machine, range of three runs:

| Step | Microseconds |
|---|---|
| Replica, each request | 4.1 to 4.3, which is 0.9% of a core at 2,000 requests a second |
| Replica, once for each write (hash, signature; 60 identities) | 76 to 89 |
| Verifying a signature, which only a report needs | 273 to 286 |
| Witness, each request (reads its file, which other processes share) | 8.1 to 8.3 |
| Witness, each new position (no fsync) | 22 to 23 |

The header has 818 bytes. A response has it only if the position changed.

## Wrong guesses

- The witness first skipped the fsync, on the guess that a power loss would cost only the last seconds. In an independent test on separate machines, by a model, all 8 sites came back with no position and none of
  their 72 to 139 receipts, and a rollback at the same time undid a revocation without their alarm. Every update is now synced.
- The manual told the operator to put the newest disks back, as if all of them would exist. An independent test, by a model, put back two of three. The third replica applied the leader's later entries on top of its
  forked ones, voted, and `cluster status` said healthy, because Paxos assumes that chosen entries agree. Each handshake and each periodic report now carries the ballot of the last chosen slot and the hash chain's head,
  and diverged replicas refuse each other. The ballot finds forks that hold only elections; the hash survives compaction. The operator chooses the side, since the majority may be the rolled-back one.
- A stopped cluster was expected to explain itself to every client. With a replica down, the client reported only its last attempt, "connection refused". The error now also has the last refusal.
- An archived graph's id could be used again without any fault, and a test relied on it. It is now retired too.

## A quorum after revoking every site

After a restore, revoking a site takes it out of a waiting search's quorum, which is how an operator drops one that has left. With all revoked, the first to be readmitted was the whole quorum.
Such a search now forgets its submitted sites, so the existing rule for a search without any applies: it needs a quorum of the official graph's roster. Failing it instead would have ended a search that can still finish correctly.
