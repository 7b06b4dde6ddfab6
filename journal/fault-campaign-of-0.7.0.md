# Fault campaign of 0.7.0

An independent test of the site's history and of witnessed log positions, by a model that wrote neither. It found two bugs, both on the replicas' side.

## Promises

| Promise | Source | Check | Result |
|---|---|---|---|
| An old site directory undoes no withdrawal, restriction, addition or refresh, and the steward repeats nothing | Requirements, stewards.md | P12 on each later offer; P2 and P10 on graphs | Held |
| A recovery costs nothing, and no budget is exceeded | Requirements, stewards.md | P4, P8 | Held |
| A site that was stopped during a rollback returns after `site confirm-spending` | stewards.md | P5 | Held |
| A site or client that saw a lost write stops the cluster, and `cluster status` says why | replication.md, operators.md | P11 | **Not after its own power loss** |
| A stopped cluster confirms no write, and serves only its last graph, labelled | replication.md | P11 | Held |
| Lag, failovers, partitions, one old disk and an upgrade raise no alarm | replication.md | P11, in every profile | Held |
| A search id never names two graphs | replication.md | P11 submits each earlier id again; P2 | Held on one machine; **a power loss erases the receipts** |
| The cluster continues once its newer disks are back | operators.md | A script | **Not with two newer disks of three** |
| Decided tests and graphs never return different, and an upgrade loses nothing | Requirements | P1, P2, P6 | Held |

## Finds

**1. A replica diverged for good, and the status was healthy.** All three replicas were rolled back, and the alarm was raised. Two then got their newer disks back. The third
kept its forked entries and applied the leader's on top: it had the same applied slot, 120, and another latest graph. It voted, and `cluster status` exited with 0.
With the fix, which compares logs in each handshake, the two refuse the third, and the cluster has no quorum until the operator acts. I did not run that repair.

**2. A power loss erases a witness.** Its files are written without an fsync. At their first power loss, 4 to 6 minutes after their start, all 8 sites lost their position and
every receipt (72 to 139 each). Later power losses dropped up to 164 writes of the position and 29 receipts. The effects:

- The alarm after a rollback of all replicas named no lost search, although searches were lost.
- A `cluster revoke` was confirmed, the sites lost power 8 s later, and all replicas were rolled back. The sites continued without an alarm. Only the operator's next command raised it.
- All 8 sites later sent a report with a malformed receipt, which P3 flags. The one that I examined was torn, and padded with zero bytes.

The fix syncs every update. I checked that it calls fsync on both files, but repeated no power loss, and did not measure its cost.

## One machine

In the new profile `rollbacks`, every disk is copied at one instant. The stewards then lower budgets, refresh, add, withdraw, exclude a variable and withhold evidence.
Every site returns to its copy, about half with the old checkpoint too. Then all replicas do, the operator accepts the loss, and every site returns to its copy again.
Single replicas fail in between. `tests/checker` plants 14 violations of P11 and P12, and each is reported.

| Profile | Seeds | Violations |
|---|---|---|
| `rollbacks` | 710 to 713 | 0 |
| `upgrade` from 4c0182a | 701, 702 | 0 |
| `restore`, `lost_additions`, `combined` | 720, 722, 724 | 0 |
| `upgrade`, with the fix of find 1 | 704 | 0 |

Three failures were errors of the checker. It took a leader hint for current state; it did not recognize the second wording for a search that a rollback fails; and
`lost_additions` added records before the wiped site had recovered. The first two were checked again on the same history, and the third with the same seed.

Scripts found no fault with: two old disks of three, with the third replica running, restarted or late; old disks of different ages; a backup copied over a site's
directory, also while its service ran; and a withdrawal or an approval in an old directory without a coordinator.

## Separate machines

The question, written beforehand: on one machine a killed process keeps its page cache, so no run there loses a write that lacked an fsync, and partitions are imitated.
Do real power losses, partitions and delay during searches raise a false rollback alarm, or lose a witness's or a history's record? And are real
rollbacks still caught afterwards: of all replicas, of a majority, and of a site's directory?

Commit 9a99057 ran for 17 minutes on six machines of two cores: three replicas, two with four sites each, and the analysts. Sites and analysts had a round trip of 60 to 90 ms and 0.5% loss.
Power failed 4 times at one replica, 4 times at all three, and 5 times at each site. There were 7 partitions, and two replicas had 500 ms of delay in turn.
The checked history has 42,301 requests, 151 graphs and 315,345 reads of tests. It ends before the rollback of a majority and that of the revocation, which were judged from statuses and logs.

| Question | Answer |
|---|---|
| A false alarm? | None |
| A lost history entry? | None, also with a power loss at every site and replica about a second after the last command |
| A lost witness record? | Yes: find 2, which caused the only violations |
| Old directories at all 8 sites? | No decision was undone |
| All replicas rolled back by 1,441 writes? | A site detected it, after its own power loss |
| Two replicas rolled back, losing 2 writes that the third lacked? | A site detected it |

`cluster reinstate` sends one request for each token, so accepting the rollback with the run's many probe identities took over 2 minutes.

## Not tested

A site backup made by 0.6.0; a site and all replicas rolled back at the same time; forced removals; forged positions; moved exports under load; a restriction of variables or evidence
at a site that is in graphs; 40 sites; and the profiles that the table omits. The violations were planted in a recorded history, not in the product.
