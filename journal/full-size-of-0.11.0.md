# Release 0.11.0 at full size and at its limits

## Questions for a cluster

One machine cannot hold 500 million rows, give each replica 8 cores of its own, or separate the links.

1. Before the speed work: where does the time go with default settings, and which edges are false at 500 million rows? 12 machines.
2. After it: what did each phase gain, old and new alternately, on a new seed, cold, warm and with faults? Do 20 simultaneous downloads succeed at 100 Mbit/s? The same 12 machines.
3. How long do 200 sites with 1,000 variables take, and is a search of 500 sites published without an election?

## Where the time goes

Every machine was a Zen 3 with 8 cores and only AVX2, while [the earlier table](where-the-time-goes.md) had AVX-512 and another generator. So only the old and new runs below can be compared.
This is a first run of commit ee96b222, with empty kernel caches and default settings: development generator, seed 1413, 40 sites, 300 variables, 500 million rows. Links to the replicas had 40 ms and 100 Mbit/s.
`python -m benchmarks.full_size table` printed it. Seconds are from each phase's start, and shares are up to the 90% time. What is neither computing nor on disk is waiting for the other side.
A replica's share of the link includes its uncapped traffic with the other replicas. The limits are the earlier estimates, scaled to this study's rows, and assume AVX-512.

| Phase | Half | 90% | Last | Limit | Sites' machines | Busiest replica | The last one |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `site snapshot`, each site with a whole machine | 10.8 | 42.3 | 69.3 | 7.7 | 80% computing, 0% on disk, 0% of the link | 54% computing, 0% on disk, 1% of the link | 46 million rows; its machine has 6 sites, and was 74% busy |
| Summaries on approval | 17.3 | 31.4 | 43.5 | 4.0 | 88% computing, 0% on disk, 0% of the link | 6% computing, 0% on disk, 2% of the link | 46 million rows; its machine has 6 sites, and was 94% busy |
| The same, until the site is idle | 17.7 | 34.2 | 49.5 | 4.0 | 84% computing, 0% on disk, 0% of the link | 6% computing, 0% on disk, 2% of the link | 46 million rows; its machine has 6 sites, and was 91% busy |
| Releasing the summaries | 2.9 | 2.9 | 2.9 | 0.7 | 5% computing, 0% on disk, 19% of the link | 37% computing, 2% on disk, 273% of the link | 40 million rows; its machine has 5 sites, and was 2% busy |
| First plan |  |  | 9.0 | 2.0 | 2% computing, 0% on disk, 0% of the link | 44% computing, 0% on disk, 4% of the link |  |
| First family round | 16.0 | 20.1 | 27.0 | 3.7 | 85% computing, 0% on disk, 1% of the link | 8% computing, 0% on disk, 21% of the link | 46 million rows; its machine has 6 sites, and was 96% busy |
| Second plan |  |  | 5.7 | 0.5 | 3% computing, 0% on disk, 0% of the link | 21% computing, 0% on disk, 5% of the link |  |
| Second family round | 10.0 | 12.9 | 18.1 | 1.8 | 84% computing, 0% on disk, 1% of the link | 23% computing, 0% on disk, 22% of the link | 46 million rows; its machine has 6 sites, and was 96% busy |
| Search |  |  | 4.6 | 1.0 | 1% computing, 0% on disk, 0% of the link | 24% computing, 0% on disk, 65% of the link |  |
| **Submit to published** |  |  | 67.2 | 9.7 | 45% computing, 0% on disk, 2% of the link | 19% computing, 0% on disk, 29% of the link |  |
| Report and bundle |  |  | 20.1 | 7.0 | 1% computing, 0% on disk, 0% of the link | 52% computing, 0% on disk, 42% of the link |  |
| `verify` |  |  | 40.9 | 4.0 | 1% computing, 0% on disk, 0% of the link | 16% computing, 0% on disk, 4% of the link |  |
| **From the exports to the report** | | | 206 | 28 | | | |

## Old and new

Old is b117a665. New is a8022e58, and final is ee96b222. The runs are in their order, on the same machines and records. Each figure is the last site's, in seconds.

| Run | Snapshot | Summaries and sample | Release | First plan | First round | Second plan | Second round | Search | Published | Report | `verify` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Old, first run | 73 | 68 | 2.8 | 14.8 | 29.1 | 7.3 | 21.4 | 10.8 | 86 | 28 | 106 |
| Old | | 74 | 2.9 | 11.6 | 29.2 | 5.6 | 18.3 | 8.7 | 76 | 20 | 31 |
| New, first run | 48 | 46 | 2.8 | 13.6 | 25.3 | 4.7 | 14.8 | 5.7 | 67 | 24 | 50 |
| New | | 48 | 2.3 | 6.1 | 25.3 | 4.4 | 16.6 | 5.9 | 60 | 21 | 19 |
| Old | | 58 | 2.9 | 12.7 | 28.5 | 5.0 | 19.4 | 8.9 | 77 | 20 | 33 |
| New | | 46 | 2.7 | 8.8 | 23.7 | 4.1 | 14.2 | 4.5 | 58 | 20 | 24 |
| Old | | 58 | 2.9 | 11.4 | 27.8 | 5.3 | 22.4 | 8.9 | 79 | 21 | 27 |
| New | | 47 | 4.1 | 9.5 | 26.8 | 4.8 | 18.5 | 6.3 | 70 | 20 | Cut off by the schedule |
| New, with faults | | 55 | 5.4 | 9.0 | 27.4 | 3.4 | 19.6 | 8.1 | 73 | 34 | 24 |
| Final, first run | 69 | 50 | 2.9 | 9.0 | 27.0 | 5.7 | 18.1 | 4.6 | 67 | 20 | 41 |

The snapshot's code is the same in its two new runs, so the difference of 21 s is the machine's or the disk's; it was not traced. From the exports to the report took 256 s before, and 186 and 206 s after.
The runs of one version without faults had equal scores, and every `verify` that finished passed. The method's fixes changed the graph: 802 instead of 806 of 903 clear edges are `adjacent`, and neither has a false one.
In the new first run, the replicas compiled the sites' kernels during the first plan. [That is fixed](cold-start.md) in the final one.

On 32 cores, `run` on `consortium` with 10 million rows took 48.6, 32.5 and 32.0 s with the old commit, and 32.5, 28.7 and 28.1 s with 5c3fbf89, alternately. The host was busy during the first pair.
The gain of each change by itself is in [stored-form](stored-form.md), [family-pass-limit](family-pass-limit.md), [derivation-speed](derivation-speed.md), [search-arrays](search-arrays.md), [after-publication](after-publication.md) and [cold-start](cold-start.md).

An earlier series used the held-out generator with seed 601, and empty caches. It published after 72 s with the old commit, 62 s with cf2c90b9, and 51 s with 36bea988. Its first `verify` took 80, 112 and 58 s.
Two further trials of it failed in the benchmark: a site's copied directory held a log position of the previous trial's cluster, and the new cluster rightly stopped for lost writes.

## What stands in the way

| Miss | Cause | Measurement |
|---|---|---|
| Submit to published: 58 to 70 s, not 22 | The family rounds take 38 to 45 s. The answers' bytes fix their arithmetic, so a further factor of 2 needs another answer version, or more cores | The machines are 78% to 85% busy, and 70% of a pass is that arithmetic. It needs 3,480 cycles a row with AVX2, and 1,770 with AVX-512 |
| The rounds' tail | The largest of six sites on one machine. Its work cannot move, since its records cannot | 90% have finished 5 to 7 s before it, and its machine is 96% busy |
| The plans and the search: 16 to 21 s, not 3.5 | Serial Python over the family tests and the challenges, the matrix repair and the pilot chain | The leader is 21% to 44% busy |
| With faults: 73 s, not 40 | The same. The graph also waits 20 s after the last death, which is a promise | The last death was at 47 s |
| Report and bundle: 20 s, not 12 | The bundle ends with the explanations, after 14 s. The report follows 5 to 8 s later, against 1 to 3 s in the warm old runs, which cancels the bundle's gain. That delay was not traced | The replicas are about 50% busy, and the links 42% |
| First `verify`: 41 s, not 20 | The compiler. A regulator's wheel has no machine code, so nothing can be compiled earlier | 19 to 24 s with compiled kernels, which is bound by the explanations' CPU time |
| Snapshot and summaries: 94 to 119 s, not 12 | Decoding Parquet is half of a snapshot, and the Gram pass 70% of the summaries. One large file is decoded on about 5 of 8 cores | 80% and 88% busy |
| 200 sites: 277 s, not 150 | Collecting the summaries took 46 s, for a cause that was not traced. The derivations took 98 s and the search 87 s, after the leader was killed | An earlier release took 396 s, on another seed. Stand-ins from stored answers need 12 to 52 s for the search |
| Its first `verify`: 235 s | It includes the compiler, and was not profiled. The earlier release took 187 s on another seed | 1,330 CPU seconds |

## Limits

- **20 downloads** at 100 Mbit/s passed with commit 36bea988. They ran beside searches from stored answers, and not beside a first search. A follower was killed; the leader's death was tested only on one machine.
- **500 sites** published without an election, but the leader's event loop was saturated, and it logged 24 changes of the sites' presence. [That is open](bugs/saturated-leader-records-sites-offline.md). The leader's checks changed afterwards, in 2e0b855d, and that run was not repeated.
- **A site with 900 variables** took 90 µs a row for its summaries, because most records fell back to the dense kernel. One block takes 11 instead of 64 µs since db23c0f1. The deployed site was not timed again.
- **Not run:** 200 analysts during the large search, slow links at 200 sites, and the recomputation of the sites' answers from their records.
