# The download, the first reads and `verify`

**Problem.** At 40 sites and 300 variables the report and the bundle took 23 s over a link that needs 7 s, on 3.3 of 8 cores, and `verify` took 17 to 28 s. At 200 sites and
1,000 variables a replica loaded a new graph for 100 s, and used 20 GB.

"Busy" below means 4 cores of a Zen 5 machine at a load of 40, where two runs of one program differ by up to a quarter. The large study is the development generator's, with 200 sites, 1,000 variables and 5,108 edges.

## The work was repeated, in cold processes

A replica had one warm worker, which held the search's engine. The explanations took it, so the bundle started another, and the readers' parent a third, which built the engine again.
Any other export could take the warm worker first, and the explanations then built the engine too.

| Option | Result |
|---|---|
| A second spare worker | Not built. It saves the imports, but no loading |
| The readers load the engine during the search | Not built. It doubles the memory, and takes the search's cores |
| The search's worker becomes the readers' parent | Not built. The next search would lose the engine, and readers would keep the search's niceness |
| **Fork the idle worker for each export, and for the readers' parent** | Chosen. The worker stays idle, so any number of tasks share its engine |

A process cannot lower its niceness, but on Linux each thread has its own. So the worker forks from a thread that it started before it raised its niceness.
A child used to exit with its parent's standard input. It now watches its own connection, because cancelling a search kills the parent.
Only an official search replaces the readers' parent, since an exploratory one would evict the official graph. The previous parent serves its graphs until it is idle.

## Loading a large graph

Seconds on the large study, in one process (busy).

| Step | Before | After | Change |
|---|---|---|---|
| Engine, summary, families and subgroup matrices | 44, and 4.2 GB | 0 | Inherited |
| Family answers | 3.4, and 0.5 GB | 0.15 | Offsets replace 190,000 tuples of slices, and a family is unpacked on demand |
| Index of the pairs | 1.3 | 0.4 | Tuples replace frozen sets |
| Scales and feature tables of all variables | 19 on 4 cores, and 1 GB | 0 | On demand above 40,000 variables times sites |
| Marginals, moments and the adjustment graph | 3.7 | 2.5 | None |
| A first explanation of an edge; of a separated pair | 0.03 to 0.6; not timed | 0.02 to 2.4; 0.1 | It builds its own variables |

The 20 GB were mostly caches whose limits counted entries, not cohorts. By their sizes, one reader could keep 8 GB of continuous bases, 2 GB of families and 1 GB of quantile points.
A basis is now dropped once its tables exist, and the other two have limits of about 400 and 80 MB.

## The bundle

Every family answer quotes its query. That is 15 of 62 MB of answers on `consortium`, and 590 of 1,490 MB on the large study.

| Option | Answers of `consortium` | Why |
|---|---|---|
| Each query once, in a new format | 47 MB | It breaks every reader of `answers/*.msgpack`, and the digests that archives compare |
| The same, with the floats' bytes transposed and Huffman-coded | 39 MB | The same. The sums are noise in their low bytes |
| **Deflate the unchanged members** | 45 MB | Chosen. No digest or format changes, and earlier releases read it |

Deflate does 45 MB a second on floats, so members are compressed on up to 8 threads. The bundle of `consortium` went from 70.9 to 53.5 MB. That of the large study has 943 MB, where stored answers would give 1,544 MB, and takes 11 s to write (busy).
A query is now decoded once for all answers that quote it, and put into canonical form once for their signatures.

## `verify`

Each of four processes loaded its own engine, and the explanations started only after the tests. Now the parent loads one engine and forks both derivations, the tests and the explanations, and replays the search itself.
The explanations have a higher niceness, since only they can use every core. Their result is discarded unless the tests and the replay pass.

On 4 cores this gained nothing (25.0 against 24.7 and 25.5 s), because `verify` was already bound by its 80 CPU seconds. So the total matters as much as the order.

## The explanations are still flat

No function has over 8% of the profile of the clinical study, or 16% of that of `registry`. The largest is LAPACK's `eigh`.

| Attempt | Result |
|---|---|
| Skipping `eigh` where a Cholesky factorization proves that no eigenvalue is raised | Not built. The proof holds for 0% to 6% of the work on whole families, and for 7% to 34% of the cohorts' own reduced systems |
| Caching the projections of a variable and the masked arrays of a family; arrays in place of loops over coefficients and sites | 17% on `consortium`, and 0% to 10% on the clinical study (busy) |
| Keeping the last 16 family effects, and dropping an unreached covariate without another search | 19% on `consortium` in one pair of runs, and lost in the noise of two others (busy) |
| Kernels for the shrinkage and the score intervals | Not built. Together they are a sixth of the profile, and each kernel delays a first `verify` |

Sums over sites are added in another order, yet all 1,087, 1,712 and 3,367 explanations of the three studies kept their bytes. The last change was compared on `consortium` only.

## Results

`benchmarks/after_publication.py` ran once for each version on 32 cores with AVX2 only: `consortium` with 40 sites and 10 million rows, 8 cores for each replica and for `verify`, and 100 Mbit/s.
The versions were not alternated. The new one also has that hour's changes to the derivations and the search, and the changes above were timed only together.

| Seconds | b117a665 | Now |
|---|---|---|
| Report and bundle, with an empty kernel cache and a concurrent read | 12.8 | 11.7 |
| Report and bundle, warm | 12.5, 12.2 | 8.2, 8.4 |
| Their bytes alone, without the gzip of the report | 6.2 | 4.8 |
| A follower's first explanation of a separated pair | 7.2 | 1.0 |
| Memory of each replica, in GB | 1.6 to 2.2 | 1.3 to 1.4 |
| `verify` | 13.6, 13.2, 13.7 | 12.6, 12.6, 13.0 |

From a bundle of the clinical study, `explain` and `test` of a separated pair went from 5.0 and 4.6 s to 2.4 to 3.0 s (busy). Part of that is the faster loading of the engine.

**`verify` misses its target of 8 s.** It takes 46 CPU seconds on Zen 5: 28 for the explanations, 10 for the derivations, 3 for the tests and 2 for the replay. Imports and the engine take 3.5 s before the first fork.
On the other machine one program took 51 to 81 CPU seconds and 10.2 to 16.2 s, depending on the minute. Two variants were timed there, three times each:

| Variant | Seconds | Decision |
|---|---|---|
| As it is | 15.2, 10.2, 16.2 | |
| Explanations at the same niceness | 16.1, 10.4, 15.1 | No difference |
| Explanations fork before the engine is loaded, and load their own | 9.9, 11.3, 15.1 | Not kept: about 0.5 s at equal CPU time, for a second engine in memory |

Reaching 8 s needs explanations that take half the time, and so a rewrite of the estimators over arrays of all edges.

Not measured: the large study on a running cluster, and so the whole time until a replica serves it; its download and `verify`; a link above 100 Mbit/s, where deflate may cost more than it saves.
The bundle's first byte still waits for up to 1 s of polling and for the whole head, whose digest is its `ETag`.
