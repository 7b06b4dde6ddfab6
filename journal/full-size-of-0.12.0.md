# Release 0.12.0 at full size

## Questions for separate machines

1. How long does a first search of 500 million rows take with the final method, and is its graph right? One machine holds neither the records nor the links.
2. Do 20 downloads of its bundle succeed at 100 Mbit/s during a first search, with a replica killed halfway, and without another election or an offline record?
3. How many reads a second remain, now that each audited read waits for a sync?

The smallest cluster has 3 replicas, 8 machines for the sites and one for the analysts, each with 8 cores.

## Results

Commit d863c604, the development generator with the unused seed 2102, and packets of 1,500 bytes. The analyst's machine had an AMD EPYC with AVX-512. This is the first run, with empty kernel caches, in seconds.

| Phase | Half | 90% | Last | Limit | Sites' machines | Busiest replica | The last one |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `site snapshot`, each site with a whole machine | 9.0 | 32.0 | 76.9 | 6.4 | 61% computing, 16% on disk, 0% of the link | 4% computing, 0% on disk, 1% of the link | 40 million rows; its machine has 1 sites, and was 53% busy |
| Summaries on approval | 13.2 | 25.3 | 32.4 | 4.0 | 86% computing, 0% on disk, 0% of the link | 4% computing, 0% on disk, 2% of the link | 29 million rows; its machine has 6 sites, and was 95% busy |
| The same, until the site is idle | 14.0 | 28.4 | 37.2 | 4.0 | 81% computing, 0% on disk, 0% of the link | 4% computing, 0% on disk, 2% of the link | 29 million rows; its machine has 6 sites, and was 92% busy |
| Releasing the summaries | 3.1 | 3.1 | 3.3 | 0.7 | 8% computing, 0% on disk, 15% of the link | 47% computing, 1% on disk, 241% of the link | 21 million rows; its machine has 6 sites, and was 13% busy |
| First plan |  |  | 5.6 | 2.0 | 3% computing, 0% on disk, 0% of the link | 57% computing, 0% on disk, 5% of the link |  |
| First family round | 9.1 | 14.6 | 17.0 | 3.8 | 77% computing, 0% on disk, 2% of the link | 11% computing, 0% on disk, 27% of the link | 16 million rows; its machine has 5 sites, and was 95% busy |
| Second plan |  |  | 2.4 | 0.5 | 8% computing, 0% on disk, 1% of the link | 23% computing, 0% on disk, 8% of the link |  |
| Second family round | 5.7 | 10.7 | 12.2 | 1.9 | 74% computing, 0% on disk, 2% of the link | 18% computing, 0% on disk, 26% of the link | 16 million rows; its machine has 5 sites, and was 94% busy |
| Search |  |  | 4.1 | 1.0 | 1% computing, 0% on disk, 0% of the link | 21% computing, 0% on disk, 59% of the link |  |
| **Submit to published** |  |  | 44.7 | 9.9 | 45% computing, 0% on disk, 2% of the link | 22% computing, 0% on disk, 42% of the link |  |
| Report and bundle |  |  | 15.9 | 7.0 | 2% computing, 0% on disk, 0% of the link | 57% computing, 0% on disk, 51% of the link |  |
| `verify` |  |  | 55.5 | 4.0 | 2% computing, 0% on disk, 0% of the link | 11% computing, 0% on disk, 3% of the link |  |
| **From the exports to the report** | | | 175 | 27 | | | |

The summaries' 241% is the replica's whole traffic: only the links to the sites were capped. The machines of the earlier release's runs lacked AVX-512, so its 58 to 70 s are not comparable.

| Price | Published after | Clear edges `adjacent` | With an arrowhead | `separated` | False `adjacent` | Wrong marks | False `unresolved` |
|---|---|---|---|---|---|---|---|
| Rho 0.125 | 44.7 s | 840 of 893 | 572 | 0 | 0 | 0 of 1,097 | 46 |
| Rho 0.031 | 43.5 s | 834 of 893 | 558 | 0 | 0 | 0 of 1,074 | 47 |

`verify` passed for both. No run had failures of sites.

**Downloads.** With each replica's whole link at 100 Mbit/s, 20 downloads of 77 MB ran beside a population's first search, and the leader was killed after 31 s. All gave the same bytes, the first after 29 s and the last after 101 s.
The search was published after 94 s with all 40 sites. There was one election and no offline record. The clients received 1.88 GB for about 1.6 GB of files, and the replicas sent 2.06 GB with their replication.
The links need 53 s. The new leader sent 1.1 GB and the other replica 0.7 GB, so the downloads that moved were spread unevenly. A replica's temporary files reached 129 MB.

**Reads.** 200 clients on four machines made 2,380, 1,310 and 2,199 reads a second in three runs of 12 s, with a p99 of 193, 446 and 201 ms. The slow run was not traced.
Each machine had its own seed, so its ranks named other keys, and the merged count of differing responses means nothing. No machine's own count had any, and there was no error.

## One machine, against 0.11.0

`run` on `consortium` with 40 sites, 300 variables and 10 million rows, alternately, on 32 cores. Both find all 569 edges, 566 of them `adjacent`, and no false `adjacent` edge.

| Release | Seconds | CPU seconds | Seconds that its cores waited for the host | False `unresolved` pairs |
|---|---|---|---|---|
| 0.11.0 | 33, 36, 33 | 425, 447, 432 | 12, 22, 7 | 18 |
| 0.12.0 (6204cbd6) | 45, 38, 34 | 465, 459, 446 | 126, 42, 12 | 36 |

So the fixes cost about 6% of the CPU time, and double this study's false `unresolved` pairs. The larger difference of the wall times follows the host's load.
