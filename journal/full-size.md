# The first user's full size

## Question

The family method had never run on 40 sites, 300 clinical variables and 500 million rows. One machine cannot hold that study, nor give the largest site and each replica 8 cores of their own.
How long does an epoch's first search take on separate machines, with and without three site deaths and the loss of the leader? Which phase decides that time? Do the error limits hold when sampling error no longer hides a model's bias?

`benchmarks/full_size` generates each site's rows on its own machine, and starts every trial from replicas and ledgers without answers. `verify` derives the plan and the graph again from the published answers,
and `check` recomputes those answers from the records on each machine. Together they replace `reference`, which would need all records in one place.

## Development runs

These used the development generator with seed 7, whose largest site has 50 million rows. Eleven machines had 8 cores each, nearly all Zen 3 without AVX-512: three replicas, the largest site, and seven with 64 million rows of five or six sites.
Each row is one run, in seconds. The first three compiled Python's bytecode at every start of a process, by a mistake in the setup.

| Code | Faults | Summaries | First plan | Families | Second plan | Follow-up | Search | Total | Report and bundle | `verify` |
|---|---|---|---|---|---|---|---|---|---|---|
| f3bc09ca | None | 3 | 16 | 45 | 6 | 30 | 8 | 108 | 29 | 46 |
| f3bc09ca | Three sites and the leader | 7 | 18 | 47 | 13 | 34 | 19 | 139 | 23 | 42 |
| a492b35e, with a faster family kernel | None | 3 | 14 | 35 | 4 | 23 | 6 | 86 | 28 | 38 |
| With the first version of the sample | Three sites and the leader | Not comparable | 15 | 37 | 11 | 27 | 16 | | 23 | 42 |

- **The protocol costs little.** Dispatch, charges, uploads and replication add about a second to a round, and the new leader was elected within 2 s. The passes and the plans decide the time.
- **A death cost 7 s that no timeout explains.** The engine pools the summaries of exactly its roster's sites, so both the second plan and the search began by building a new one.
- **The largest site took 61 s for its snapshot and 55 to 63 s for its summaries,** twice the figures of the benchmark on one machine. For 20 s of the summaries the interpreter lock left over half of the cores idle. [The sites' journal](site-passes.md) has the changes.
- **One machine's speed varies.** In the last run the largest site needed 35 and 26 s. The same two passes took 18 and 15 s on that machine a few minutes later. The hosts also drop page cache that is idle.
- **The errors were bias.** Both prices, with and without three sites and the sample, gave the same two false edges (laboratory values with sex), two wrong marks at one diagnosis, and one separated clear edge. 93% of the clear edges were `adjacent`, and 61% had an arrowhead.

## Loading the engine during the wait

| Option | Judgement |
|---|---|
| Subtract the dead site from the pooled summaries | The result would differ in its last bits from a new engine's, and so from the reference |
| A hook in the leader's preparation | A follower would not load it, and the case that matters has a failover too |
| **A duty on every replica** (`searches.engine_preload`) | It reads only the log: the plan's sources, less the offline sites that owe its answer. A wrong prediction costs at most one load |

The next plan round or search waits for that worker. Otherwise the pool would start a second one, which lacks the kernels too.

## Explanations on three replicas

The leader's 8 cores took 16 s for the explanations, while 16 cores at the followers were idle, with the answers loaded by their replay of the search. After the feature tables were shared, the profile was flat at 62 CPU seconds.
So each replica now takes every third batch (`coordinator.explanation_parts`), and the merged bytes are those of one process. The leader computes a part itself if the request fails, or takes twice as long as its own part.

Racing the followers was rejected: cancelling a task kills the worker that has the engine. A compute pool moves the whole task to one other machine, which gains nothing. The floor is the link: the bundle and the report have 110 MB, or 9 s at 100 Mbit/s.

## Final runs

Commit 07656b68, seed 601. With the sample, packing would have decided the rounds, so the sites got 13 machines of 8 cores. All machines were Zen 5 this time, so **the gain over the development runs is partly the processor's.**
During the first runs, later studies' exports were being generated on the sites' machines, at the lowest priority.

| Generator | Rho | Run | Seconds | Report and bundle | `verify` | Other settings | Clear `adjacent` | Arrowhead | False edges | Wrong marks |
|---|---|---|---|---|---|---|---|---|---|---|
| Development | 0.125 | From the exports | 101.5 | 16.6 | 25.8 | 5.5 | 92.6% | 64.1% | 0 | 2 |
| Development | 0.031 | | 29.7 | 15.4 | 19.2 | 4.2 | 90.9% | 62.2% | 0 | 2 |
| Development | 0.031 | Deaths at 0.5, 11.0 and 26.7 s; the leader stopped at 23.2 s | 46.7 | 21.2 | 14.7 | 6.2 | 92.3% | 61.8% | 0 | 2 |
| Development | 0.125 | `tier` column | 28.7 | 16.4 | 20.8 | 3.6 | 95.8% | 83.5% | 0 | 0 |
| Development | 0.031 | Deaths at 0.5, 18.3 and 33.4 s; the leader's power at 11.5 s | 53.3 | 22.2 | 18.8 | 7.1 | 92.3% | 61.8% | 0 | 2 |
| Held-out | 0.125 | From the exports | 87.2 | 16.2 | 19.0 | 4.9 | 96.1% | 67.1% | 3 | 0 |
| Held-out | 0.031 | | 30.5 | 15.2 | 20.2 | 5.2 | 95.9% | 65.7% | 5 | 2 |
| Held-out | 0.125 | Deaths at 0.4, 11.3 and 28.7 s; the leader stopped at 27.2 s | 48.5 | 19.4 | 24.0 | 5.2 | 96.2% | 66.0% | 2 | 0 |
| Held-out | 0.031 | `tier` column | 32.6 | 16.1 | 17.0 | 3.5 | 97.6% | 84.5% | 2 | 4 |
| Development | 0.031 | The largest site unrounded, with 6 GB of memory left | 36.3 | 15.1 | 22.0 | 6.1 | 91.8% | 62.5% | 0 | 2 |

The two development runs with faults published the same bytes, although the leader failed in different rounds. The share of `adjacent` edges moves by a point between rosters, so 92% at the quarterly price is within reach but not met.

- **The held-out study exceeds the limit on false edges** in every run. Its pairs were not examined, so that the generator stays held out.
- **The early load was not seen to pay.** The rounds now last 6 to 10 s. A death is recorded after 5 to 6 s, and a new leader records none for 10 s, so every search after a fault still spent 2 to 3 s on loading.
  It needs longer rounds, as on slower processors or links. Neither it nor the division of the explanations was timed by itself.
- **The report and the bundle miss 15 s** by up to 2 s, and by up to 7 s with a replica down. The bundle's end arrives after 14 to 16 s, of which the link needs 8.
- **After the power loss, the new leader took 5 s more for the first plan,** although it should have had its own copy by then. The cause was not found. In the other two runs the failover cost about 1 to 3 s.
- **One of 13 simultaneous first downloads failed** while a replica was stopped. The client gave up after its 30 s of retries, and its last attempt ended because a live replica did not answer a probe. So `check` missed that machine's three sites.
