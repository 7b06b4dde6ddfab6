# The pooled search on one core

## Problem

`reference` on 300 Gaussian variables and 100,000 rows should take half the time of tetrad-port's PC. The earlier benchmark
compared our call with the peer's call, and our whole command with the peer's call. It now times both tools in both ways, on
the same Parquet file and with cached bytecode. At f39547f our whole command took 9.6-10.4 s and the peer's 6.7-7.3 s.

"Idle" is an idle Zen 3 machine, and "busy" a Zen 5 machine at a load of 15 to 40. The idle machine's speed still varies by a
third from one hour to the next, for both tools. `python experiments/reference_phases.py STUDY --threads 1` at commit 5bd2c7f prints the parts.

## Roofline

| Part | Ceiling (idle), s | Why |
|---|---|---|
| Gram pass | 0.54 | 42 billion multiply-adds, 32 in a cycle, at 2.45 GHz. The peers fit one feature for each variable, a ninth of this |
| Importing NumPy, numba, pyarrow and typer | 0.4 | Measured alone |
| Parquet decoding | 0.09 | The library's time for 30 million values |
| Digest, three histograms, coding | 0.12 | Five passes at about two cycles a value |
| 255,000 tests | 0.17 | The [test kernel](moment-speed.md) |
| **Sum** | **1.3** | The rest is Python: the search's bookkeeping, the report and our own imports |

## What each change gained

| Change | Gain by itself |
|---|---|
| [Compiled layout](graph-layout.md#speed), without SciPy | 2.0 s (busy) |
| [Loading only kernels' machine code](kernel-cache.md#loading) | 0.6 s (busy) |
| [Integer Gram kernel](integer-gram.md) | Half of the products' time: 0.4 s with AVX-512 and 0.7 s with AVX2 (busy) |
| No command lets pyarrow import pandas | 0.3 s (busy) |
| Decoded blocks stay as they are, instead of being concatenated | 0.23 to 0.09 s (idle) |
| No `scipy.special` for two functions | 0.2 s (busy). The package no longer depends on SciPy |
| One kernel describes all sites of a test; keys are converted in batches; the report's index of 44,000 pairs is built on first use; stability reads only verdicts | Together 0.54 to 0.21 s (idle) |
| Compiled cell weights of the feature maps, with identical results | 0.14 to 0.05 s (idle) |
| The cycle collector does not scan the results at the end | 0.11 to 0.02 s (busy) |
| No `cryptography.x509` in the reference | 0.06 s (busy) |
| One BLAS thread in every command | With `--threads 1`, idle BLAS threads had spun for 45 CPU seconds (busy) |

The graph of the benchmark was byte-identical before and after the integer kernel and the compiled cell weights.

## Result

| Idle, seconds | 4e0197f, six runs | 2f3635c, three runs on another host |
|---|---|---|
| Our call | 1.5-1.7 | 1.7-2.5 |
| tetrad-port's call | 4.1-6.3 (2.6 to 4.0 times ours) | 4.5-6.0 (2.4 to 3.3 times) |
| Our process | 2.7-3.2 | 3.6-4.1; without the report 2.8-4.2 |
| tetrad-port's process | 4.7-7.9 (1.6 to 2.4 times ours) | 5.3-7.1 (1.5 to 1.9 times) |
| causal-learn's process | | 299-322 (74 to 88 times) |

The two commits take the same user time and page faults on the busy machine, so the columns probably differ by their hosts.

The call meets the factor of 2, and the whole process misses it by about 0.45 s. Of its 2.9 s, imports take 0.5, the Gram pass
0.65, the search 0.6 and the report 0.33. No other part exceeds 0.2 s. The known further gains add up to about 0.2 s.

## Threads and many sites

`reference` works on several sites at once. Loops of short NumPy calls release the interpreter lock in every call, and on
these virtual machines one handover takes about 35 microseconds. Such loops now hold `SHORT_CALL_LOCK`, so one thread runs a
whole loop while the others run kernels.

| Reading, then summaries, in seconds (busy) | 1 thread | 8 threads before | 8 threads now |
|---|---|---|---|
| 48 sites, 1,000 variables, 400,000 rows | 12, 16 | 32, 112 | 7, 17 |
| 40 sites, 300 variables, 4 million rows | | 17, 30 | 5, 6 |

About 0.6 ms of Python for each variable of each site remains serial. Worker processes would divide it, but `reference` is meant
to be one process, and `run` already has one for each site.

## `run`

With 40 sites, 300 variables and 20 million rows, `run` went from 31.1-35.8 s (f39547f) to 20.7-22.1 s (5b64ede), and its site
summaries from 12.9-14.2 s to 8.5-9.1 s (idle). That includes the [search's](search-throughput.md) gains of the same period.

| Change | Gain by itself (busy) |
|---|---|
| The nodes are killed concurrently | 2.1 to 0.7 s |
| Their directories are removed concurrently | Not measured alone |
| One argument of a kernel was an int in the warm-up and a float in a search, so a first run compiled it twice | 4.1 s of a first run |
| The warm-up process also compiles the search's and the report's kernels | About 5 s of compilation leave the worker |

Fetching the report and the bundle at the same time was not built: the second request would start a second worker, whose
imports and loading of answers take as long as the wait.

## What failed, or was left

- Moving `Role` out of the credentials module did not remove `cryptography.x509`: two more paths imported it. A test now lists the
  libraries that a warm `reference` must not import.
- Sorting the separations with NumPy columns was slower than `heapq.nsmallest`: 17 ms against 6.
- Higher glibc thresholds for `mmap` and trimming removed 4% of the page faults and no time.
- `os._exit` after the last file would save 0.05 s (busy). It skips finalizers, so it was not adopted.
- typer imports pydantic to convert arguments, which takes 0.1 s (busy).

## With family rounds

The figures above are those of the method without families. Release 0.10.0 derives a plan, passes over the records twice more, samples nine chains of orders, and explains every edge for the report.
On one idle core its call takes 8.4 to 8.8 s, against 3.9 to 4.1 s for tetrad-port's PC, with 4 false edges instead of 13. BOSS had not ended after a minute.
The target needs 2 s, and eight chains on one core probably take longer than that. So no tuning was attempted.
