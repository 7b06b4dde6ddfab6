# Explaining a graph once, and keeping the result

## The problem

With 40 sites and 300 variables, the report, the bundle and the shutdown took 82 s of a 155 s `run`. The report explained every edge on one thread. Thirty seconds after the
publication every replica explained them all again, into a cache that a restart lost. A bundle of an earlier test version could show no effect, because a release has only its own method.

## Less work

`consortium` with 10 million rows has 608 edges and 500 explained separations. These are seconds under cProfile on one busy core, which about doubles them. Compilation is left out.

| Part | Before | After | Change |
|---|---|---|---|
| Loading families | 34.9 | 12.5 | Edges are grouped by outcome, so 271 loads replace 612. A load computes only the mean products: one eigendecomposition for each cohort instead of two, and no inverse |
| Estimating from a loaded family | 35.4 | 10.6 | Projection, reduction and allowances take all cohorts in one array |
| The bounds of "no effect" | 8.8 | under 0.9 | A matrix replaces a dictionary of frozen sets |
| Minimal adjustment sets | 11.7 | 3.3 | Each variable's ancestors are cached, and a set is reduced only if no preferred one is valid |
| Scales of variables | 7.5 | 3.8 | What a cohort's feature maps share is computed once |
| Total, with the parts that did not change | 124 | 51 | |

All 1,108 explanations kept their bytes. The remaining profile is flat. Its largest entries are LAPACK's `eigh` (10% on `registry`), score intervals (15% on `clinical`) and the cohorts' feature tables.

## Processes

| Option | Result |
|---|---|
| Threads | Not tried: the work is short NumPy calls, which hold the interpreter lock (pooled-speed.md) |
| More workers | Not built. Each would import for 1 s and load the engine for 4 to 8 s, which exceeds the target |
| **Fork the worker that ran the search** | Chosen. It has the engine. The children share it without a copy, and each rebuilds only the feature tables of its own variables |

A forked child must not use the worker's socket or its threads. So the parent loads every answer first, the channel refuses a call from another process, and the engine's pool runs tasks inline there.
The parent computes whatever a child does not return. The pool first kept whichever worker became idle first, which was the new one that had written the bundle; it now keeps the oldest.

## Where the result lives

| Option | Why not, or why |
|---|---|
| A cache on each replica | Repeats the work. Effects use LAPACK, so two machines could sign different bundles. It cannot be refilled after an upgrade |
| Part of the publication | Delays the graph by the whole computation |
| **A segment that a later command names** | Chosen. 3.7 MB for `consortium` and 9.1 MB for `registry`. Replication, backups and expiry need no new code |

Each pair is compressed by itself, so a replica answers `explain` without a worker. An entry names the sites that it conceals, and is served only under exactly that consent. The least concealed
entry is kept too, because consent can return after an upgrade. Fits are left out: a fit changes only its own pair, which is then explained on request.

A follower asks the leader to compute, and waits for the commit. Computing at once after every publication would have needed no request, but would take the only warm worker from a search that follows.
Answering 503 with the leader's address would have failed browsers and scripts.

The explanations are the bundle's last member before the manifest. The other 80 to 110 MB are sent while they are computed, since they take 6 to 9 s at 100 Mbit/s.

## A failed verification

`verify` exited with 1 on a `registry` bundle of 40 sites, and the benchmark did not keep its output. The explanations were the first suspect, because they use LAPACK. But all 3,178 kept their bytes across
hash seeds, process counts, a warm and a cold engine, and OpenBLAS's Haswell kernels. One of four runs with `MALLOC_PERTURB_` aborted with a corrupt heap. The family solver of that commit used matrices after
they were freed, which f615fa70 fixed. That is the likely cause, but the failing run was not repeated.

## What is left

- On 32 cores the report and the bundle of `consortium` take 9.7 s, against a target of 5 s. Loading before the fork takes about 1.5 s, and the bundle needs a second worker, which starts cold. The other phases were not timed separately.
- Each family answer quotes its query: 17 MB of the 85 MB. Deflate would reduce that to 3 MB, but gains only 12% on the sums. Storing each query once needs a new answer layout, and was not built.
- The report is rendered after the explanations are committed, in a second fork. Rendering it in the first would save that step on the leader only.

## Tables once, and `verify` in parallel

On 32 cores, the children of `registry` with 40 million rows used 322 CPU seconds, although one process explains a graph of that size in about 100. Each child built the feature tables of nearly every variable for 40 cohorts.
A first fork now builds each variable's scale and tables once, and returns them to the parent, which forks again. The children then used 170 CPU seconds, and those of `consortium` 55 instead of 76. The first fork takes about 1.2 s, so `consortium` gains little wall time.
The explanations kept their bytes.

`verify` recomputed the tests, replayed the search and recomputed the explanations in sequence. One more child now does the first and the last beside the replay, and its result is discarded if the replay fails.
With the faster order sampler, `consortium` went from 16 s to about 11. On `registry`, the derivation of the first round alone takes about as long as the target.
