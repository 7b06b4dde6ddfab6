# Baseline

Commit `bdb6a9a`, tagged `baseline`, is the first that does the whole job from a fresh clone: `fedcausal run` takes a
study directory through 3 replica processes and one process per site, over TLS, with privacy on, to a published graph.
It already has row-level tests. Later versions are measured against it; `docs/performance.md` has the current figures.

All timings are single runs on a 32-vCPU AMD EPYC (Zen 5) virtual machine **while other jobs ran** (load average 37 to
89), with OpenBLAS held to its Haswell kernels. They show where the time went, not how fast the code is.

| Phase, seconds | `demo`, first run | `demo`, kernels cached | 40 sites, 300 variables, 20M rows |
|---|---|---|---|
| Start processes, freeze snapshots | 2.9 | 3 | 12.7 |
| Site summaries (marginals, moments) | 1.8 | 1.2 | 15.4 |
| Load answers | 4.0 | 0.0 | 0.3 |
| Skeleton | 20.6 | 0.2 | 3.8 |
| Row-level answers at the sites | 27.0 | 2.7 | 67.9 |
| Row-level tests | 0.1 | 0.1 | 3.5 |
| Colliders | 0.8 | 0.1 | 6.8 |
| Orientation, Possible-D-Sep | 0.0 | 0.0 | 1.4 |
| Start to published | 56.9 | 7.3 | 111.4 |
| Whole command, with report and bundle | 61.0 | not recorded | 132.0 |
| Tests | 10,251 | 10,251 | 837,644 |
| Adjacency F1 | 1.000 | 1.000 | 0.991 |

The large study is `fedcausal simulate STUDY --scenario consortium --rows 20000000 --seed 11`, searched with `--seed 1`.

## What the baseline showed

- The guess was that the moment pass and the test kernel would dominate. They took 15 s and 4 s. Row-level answers took
  68 s, for 378 queries that removed one edge.
- The search needed 0.8 million tests, not the 10 million planned for.
- About 20 s of the large run came after publication, in writing the report and the bundle.
- A first run spent 50 of its 57 s compiling kernels, and each site process compiled the same ones
  (`kernel-cache.md`).
