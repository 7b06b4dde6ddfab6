# The boot gate

## Problem

A replica cannot tell an old disk from an ordinary restart. If it votes, it can form a majority with a lagging replica and
lose a confirmed entry. Copying state from peers is not enough: an acknowledgement or promise sent before the rollback can
arrive later and complete a quorum on which the replica has no memory of being counted.

## Options

| Option | Result |
|---|---|
| Fence: prepare a fresh ballot on the other replicas, merge their slots | The first plan. Every rejoin unseats the leader, and so restarts the running search. On paper it is also unsafe with 5 replicas: the 3 that answer can miss a candidate with a higher ballot that holds the old boot's promise. Not built |
| Crash vectors: every reply carries each replica's boot counter | Safe in the literature, but a counter that survives a wipe needs its own two-round protocol. Not built |
| Vote once caught up with the leader's chosen entries | Loses an entry that a delayed acknowledgement confirms. Kept as the planted bug `pass_gate_after_copying_state` |
| **Vote once holding a chosen entry that was created after the boot** | Chosen |

The chosen rule reuses the log. The new entry follows everything that the old boot acknowledged in this ballot. A candidate that holds the old
boot's promise fixed its log before the entry existed, so the majority that holds the entry refuses it. There is no recovery
protocol, and the leader keeps its term.

A full restart has no voters, so a quorum is **a majority of voters, or every member**. The same 10-line function serves elections, writes
and reads. With 5 replicas, "any 4" would let a full restart finish with one replica down, but would tolerate only one bad disk. We took two bad disks
and the pause, with an operator override. When a majority know that they lost data, the cluster pauses too.

Ballots need no persistent counter. A replica promises only a strictly higher ballot, and two quorums share a replica that remembers, so one ballot
has one leader even after a wipe. Half of the simulator's schedules remove the ballot's random digits to check that.

## What the checks found

**A real flaw, found by the model check** (3 replicas, 2 ballots, 3 entries, 2 reboots). "Every member" was first counted over any replies.
A paused, deposed leader could collect them over a long time: each follower in turn is rolled back, acknowledges the stale entry as a
non-voter, and recovers. Only one disk is ever bad, yet two entries are chosen for one slot. The real core needs 5 replicas and four rollbacks for this;
over 60,000 random schedules had not reached it. We reproduced it as two scripts, one for writes and one for elections.

The argument for "every member" holds at one instant, so the boots must overlap. Now a non-voter's reply counts only if its boot was running when the
request was created: for entries from its gate slot on, and for promises only from a boot that answered the pre-vote. No message was added.
The old behaviour is the planted bug `count_replies_of_any_boot`.

**A false alarm that named an assumption.** With 3 ballots, the model let a replica pass the gate on an entry chosen in a ballot above its own promise.
The code cannot: it learns the chosen slot only together with the ballot. The model now says so.

**A simulator too weak at first.** It missed two of eight planted bugs in 2,000 schedules each. Violations in 2,000 schedules:

| Planted bug | First version | With small message limits, slow fetches and a check of who could be elected | With hastened elections | At commit 24881d7 |
|---|---|---|---|---|
| Pass the gate after copying state | 0 | not counted (the checker failed) | 7 | 3 |
| Choose an earlier ballot's entry by counting | 0 | 0 | 5 | 2 |
| Read without confirming leadership | 34 | 23 | 10 | 4 |
| No joint quorum | 163 | 266 | 128 | 80 |
| All but one member is a quorum | 124 | 382 | 364 | 330 |
| No gate | not counted (wrongly planted) | 599 | 624 | 622 |
| Accept without segments | 1,449 | 1,506 | 1,340 | 1,266 |
| Acknowledge before the fsync | 1,840 | 1,719 | 1,597 | 1,336 |

A bug that shows once in 1,000 schedules is why the full run has 100,000. The rare ones also have scripts or a model variant.

**A stall, found by the first full run.** Seed 1086199 alone made no progress; [compaction.md](compaction.md) has the cause. After the fix, the same 100,000 seeds
and 100,000 new ones (`--first-seed 2000000`) gave no violation. The new ones held 2.4 million chosen entries, 711,000 crashes, 354,000 disk rollbacks, 314,000 leaders and
30,000 membership changes, and took 269 s on 8 cores.

## A boot on a full disk

Once the promise checker filled disks, 2 of 120 runs had a replica that exited: it booted on a full disk with an empty or
damaged log, and could not write the new database. It now starts silent and retries, as it does after any other disk error.

Retrying alone would have added a worse fault. The damaged file was renamed before its replacement was written, so the next
attempt would have found a half-written replacement, and renamed that over the kept copy. The replacement is now written
under another name first.
