# End-to-end speed

`docs/performance.md` has the current figures. "Busy" below means a 32-vCPU Zen 5 machine at a load of 20 to 30, and a single
run; "idle" means an idle 32-vCPU Zen 3 machine.

## Roofline of each phase

For 40 sites, 300 variables and 20 million rows: about 4.2 billion values and 1 million tests, on 32 cores. The ceilings are
estimates; the shares are of the samples of one profile of all processes (busy).

| Phase | Ceiling | Observed |
|---|---|---|
| Decoding Parquet and freezing | 7 ns a value is the library's cost: 0.9 s | 21% of samples; with process starts, 5 s idle |
| Gram pass | About 800 features: 13 TFLOP, or 3.6 s at 110 GFLOP/s a core | 33% of samples, in syrk itself |
| Coding, marginals, features | Four passes at about 1 ns a value: 0.5 s | About 21%. With the Gram pass, 12 s idle |
| Row-level passes | Proportional to the number of queries | 6%, 1 s idle |
| Noise | 0.2 microseconds for each of 13 million sums: 0.1 s | 0.5% |
| Transfer and log | Under 200 MB on loopback, three copies: under 1 s | 3%, overlapped |
| Test kernel | 13 to 50 microseconds a test: 1 s | 3% |
| Search bookkeeping | A few cache misses a test: 0.3 s, on one thread | Most of 5.5 s idle |
| Report and bundle | Serial | 7 s idle |

## The bottleneck as it moved

1. Row-level answers were 55% of the baseline. Asking fewer ([selection](row-level-selection.md)) and faster kernels
   ([speed](row-level-speed.md)) took them from 42 s to 1 s. Site summaries became 2.5 s slower meanwhile; we did not find out why.
2. On separate machines, a rehearsal with the four largest sites (b0c9d0f) took 434 s: 180 s of summaries, with a site using 1.4
   of 8 cores because of interpreter lock handovers ([moment speed](moment-speed.md)), and 242 s of row-level answers.
3. Then waiting dominated: the full run took 337 s with the default `site_timeout` of 300 s and one dead site. A repeat search
   waited the whole timeout again until 8efb0f1; with all sites up it took 3.1 s.
4. The first run with 200 sites and 1,000 variables did not end within 200 s (idle). I guessed at the engine's memory or at
   dispatch. Both were fine: the time went into Python loops of the search that are invisible at 300 variables.

## What each change gained

The stress case has 40 sites, 1,000 variables and about 1 million rows, so that noise leaves 3,200 edges and millions of
inconclusive tests among 13.6 million. It took 283 s on a cluster, and 69 s when replayed in one process after these changes,
with a byte-identical graph (busy). A 300-variable case and the pooled benchmark were byte-identical too. The last three rows
of the table came after those comparisons.

| Change | Gain by itself (busy) |
|---|---|
| Undecided tests stay in arrays, instead of becoming a tuple and a bitset each | The step after the last test: 125 s, to 17 s with the rest of the result |
| Closures of the separator pools compiled (`search/closures.py`), and a 1 MB transposition no longer repeated for each edge | From the start of the colliders to the first Possible-D-Sep test: 57 s to 15 s |
| The key index prefetches the slot and the stored hash of later probes | `benchmarks/decided_tests.py`: decide 6.8 to 4.8 s, replay 1.3 to 0.8 s |
| A batch of only new tests returns its records without a second look-up | Not measured alone |
| A simulating worker receives its own site's parameters only | 200 sites took 2.6 s of pickling each, and now 35 s in all |
| One more process compiles the row-level kernels at the start of `run` | 16 to 20 s leave the critical path of a first run; measured only together with smaller kernels |
| Local site processes do not let pyarrow import pandas | 0.25 s and 41 MB for each site |
| Rows gathered with `take`, and no array views in the hash loop | Not measured alone |
| The cycle collector runs less often in a search and a report | Lost in the noise; the profile charged about 8% of `reference` to lines that only allocate |
| `reference` does not copy a table that is already in memory | About 0.1 s |

## What failed

- `sys.modules["pandas"] = None` crashed sites with CSV files, because pyarrow took `None` for the module. An import hook that
  raises `ModuleNotFoundError` replaced it.
- Raising glibc's mmap and trim thresholds changed neither page faults nor time. Arrow's system allocator saved 0.1 to 1 s of
  system time in two noisy runs, which was too little evidence to adopt it.
- numba failed to type the first version of the closures, which used assignment expressions. A process whose compilation fails
  keeps that kernel's lock, so other processes waited for the lock's timeout.
- The row-level ratio to python-fedci was above 100 on the busy machine and 14 to 18 on the idle one. The peer's CPU time was
  three times higher on the busy machine, and our kernels are 2.5 times slower on Zen 3, which lacks AVX-512. The lower ratio is the one we report.

## What is left

- Decided tests were under 200,000 a second. [Search throughput](search-throughput.md) continues from there.
- The pooled search, the report, shutdown and `reference` on many sites were taken up later: see [pooled speed](pooled-speed.md).

## The full run again

With the later changes and all defaults, the 500-million-row run took 338 s, against 337 s before: the dead site's timeout hides
every gain. The restarted largest site finished at 96 s (116 s before, but it was then killed 13 s later), tests and search took
3.4 s instead of 10, and a repeat 7 s instead of 10. Row-level answers rose from 19 to 30 s, because there are now three round
trips and each reads the large sites' rows again. F1 went from 0.991 to 0.994.

F1 at 1,000 variables fell over the same changes: from 0.976 to 0.967 with 40 sites, and from 0.977 to 0.945 with 200. I feared
false edges. With 200 sites there is no false `adjacent` edge; all 161 false pairs are `unresolved`, most often because one test finds
no dependence and others contradict it. The rules of [hidden separators](hidden-separators.md) are the likely cause, but I did not
bisect it. Those rules were measured at up to 300 variables, with far more rows for each feature.
