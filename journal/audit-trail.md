# The audit trail

## Problem

Downloads of evidence and failed sign-ins left no record. A trail must survive the loss of a replica, cost under 10% of the read throughput at 2,000 reads a second, and withstand a flood of bad requests.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Every entry through the replicated log | Each read would wait for fsyncs on a majority, and a replica without a quorum could record nothing |
| One chain for the cluster, or for each replica | One needs consensus. The other forks when a replica restarts from an old disk, and several HTTP processes would share its head |
| Push a write's entry to a majority before the response | A leader that dies between the commit and the push leaves an applied write without an entry, and writes would depend on the peers' API ports |
| A write's entry inside its log entry; all else in a chain for each process and category, which peers pull | Chosen. An applied write has an entry exactly when it has an effect. Reads have a window of 2 s |

The state keeps only the last 1,000 entries of writes. Each replica moves them to its own chain, and the reader joins the copies by request id.
Peers pull all blocks, not only the source's own. That doubles the traffic, but a replica with an empty disk then gets its own earlier entries back by the same code.

One quota for all entries would let a flood of refusals delete reads. A ring buffer for refusals alone would still let it delete the failed sign-ins that preceded it. So refusals have a rate limit
and their own quota, and over that quota they are counted instead of deleting anything younger than two years.

Blocks are not signed. Whoever can rewrite a replica's trail also has its key. The peers' copies and the auditor's checkpoint detect a rewrite.

A charge's requester is in the site's signed ledger entry, not in this trail. The coordinator could attribute a charge only while it still holds the batch, which a cancellation or a failover ends first.

## Measurements

`python -m benchmarks.audit_overhead` on 2 cores of a machine with a load average of about 24. One run's rate varies by 20% or more, which is larger than the effect.

| Pairs of runs | Cost of the medians | Cost of the means |
|---|---|---|
| 5 of 3 s | 16.2% | 4.0% |
| 15 of 2 s | 9.3% | 4.1% |
| 60 of 1 s | 2.3% | 1.2%, with a standard error of 2.6% |

The runs without the recording still pay for the idle trail: each replica polls each peer twice a second, and each request allocates its audit object.
