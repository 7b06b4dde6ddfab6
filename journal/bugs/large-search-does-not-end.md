# A benchmark of 1,000 variables did not end in 45 minutes

Known from the project's own benchmark. Its command was not recorded; it was probably `python -m benchmarks.search_accuracy --variables 1000 --scenarios consortium`.

**Cause.** The time goes to simulating records, before any search starts. Without `--rows`, that command has 500 million rows, for each of three seeds. The 113 s of release 0.1.0 were for
20 million rows, through `run`, on 32 vCPUs. Tables over a fifth of the memory are not cached, so the reference simulates them again for each pass.

Measured with py-spy on seed 201, with 2 shared vCPUs and 125 GB, at a load of 30 to 75:

| Rows | Result |
|---|---|
| 500 million | Stopped after 72 s, in the first pass over the first two sites. 97% of the samples were in `SimulatedTable.read_block`. At the measured 65 million values a CPU second, one pass over its 362 billion values takes 93 CPU minutes |
| 20 million | Stopped after 19 minutes, in the moments of the third and fourth largest of 40 sites. In the last profile, 98% of the samples were in `SimulatedTable.read_block` |
| 4 million, cached | **Ends** in 230 s: 84 s for rows and answers, and 137 s for a search of 2.8 million tests. F1 is 0.916, with no missed edge and none false among 1,528 `adjacent` ones |

Of those 137 s, the replicates took about half, and the drafts most of the rest.

**Fix.** None, because no loop or hang showed. Use `--rows 4000000`, or `benchmarks/local_run.py`. The search itself was not reached at 20 million rows or more, so its time there is unmeasured.

**Test.** None: it would be a timed test.
