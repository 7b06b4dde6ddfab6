# The search without an object for each pair

## Problem

From the last answer to the publication, a search of 40 sites and 300 variables took 4 s on 1.7 of 8 cores, and one of 200 sites and 1,000 variables 119 s. The targets were 1.5 and 25 s.
The second derivation and `verify` run the same code. The loading of answers, and the precomputation while the sites answer, are in derivation-speed.md.

The large study here is a stand-in: the development generator with seed 7, 200 sites, 1,000 variables, 4 million rows, 625 times the rho and a count gate of 1. Its graph has 1,215 `adjacent` and 3,893 `unresolved` pairs,
from 1.3 million tests. The other three have 40 sites and 300 variables: clinical with seed 1201, `registry` with 1202, and `consortium` with 1203.
All runs had 4 cores of an EPYC with AVX-512, whose 32 cores had a load of 30 to 60. Repeats differ by up to 60%, so a single figure shows only a large change.

Every change kept the bytes of the second round and of the graph, and the set of test records, on the three small studies. The first three were also compared on the large one. Only the order of the records in the segments changed.

## Where the time went

Seconds of the large study's search, in single profiles, after its second derivation. The middle column is after the first three changes below.

| Part | Before | Tables and kernel | All changes, and precomputed |
|---|---|---|---|
| Checks, bounds and statuses | 25.7 | 10.0 | 7.5 |
| Marks | 9.7 | 5.1 | 2.4 |
| Parents, with the family tests | 6.0 | 3.2 | 3.2 |
| The graph's separations and edges | 5.6 | 1.5 | 0.8 |
| Unconditional tests of all pairs | 4.6 | 2.9 | 0.2 |
| Passing the skeleton to the orientation | 2.2 | 0.3 | 0.2 |
| Notes on the sites' differences | 6.5 | 3.2 | 0 |

The notes' code is the same in the first two columns, so their ratio shows how much the machine's speed varied. The alternating runs under "Result" are the better comparison.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| `PairTable` holds the tests of all pairs as arrays, and creates a `Test` when a rule reads it. Statuses, bounds and separations are array operations. The tests that share a set share one regression for their omitted terms | The large search, CPU seconds | 78 | 61 |
| An elimination takes its 20 scratch arrays from an arena. `malloc` and reference counts had been a third of the kernel | The moment tests of a search on one thread, side by side: clinical; `registry` | 3.3 s; 25.9 s | 2.4 s; 21.8 s |
| A thread runs a whole chunk in a few strata, and not a part of the chunk in all strata | The same | 2.4 s; 21.8 s | 2.3 s; 17.1 s |
| Structured arrays are copied as bytes | Indexing and storing 500,000 records | 75 and 59 ms | 5 and 3 ms |
| A rare cause is checked only for a set that could count | The large search | 0.7 s | Not among the profile's entries |
| The holders of a set are counted by bitsets of sites | The same | 0.5 s | Not among the profile's entries |
| A profile's residuals are selected once | The same | 0.5 s | 0.15 s |
| The report runs all doubtful tests in one batch. The table had made each a new test | The same | 0.5 s | Not measured alone |
| Misspecified strata are found in a kernel, without the interpreter lock | `registry` | Two thirds of the combination of strata | Not measured alone |
| The check of underpowered tests skips those whose margin cannot hide a pooled effect, and sweeps use matrices of their own size | The large search, thread seconds | 3.5 | Not measured alone |

**The kernel waited for memory.** A chunk of 270 sets visited each stratum's matrices once, so nearly every entry that it gathered was a cache miss. One thread with whole batches as its chunks took 9.5 s against 15.7 s for the replication and collider tests of `registry`.
Splitting a chunk by strata keeps most of that with any number of threads. A study with few strata is still split by tests.

## What failed, or was not built

| Attempt | Result |
|---|---|
| Reading the symmetric matrices in the rows of the conditioners, which a group's tests share | 14.4 s against 12.9 s on the large study's batches, within the noise. It was removed |
| Forking the loops over edges | Not built. The tests and cached predictions of a child would have to return to the parent, and no such loop has over 4% of the time |
| The verdict rule as a kernel | Not built: about 4% of the search, and the rule would exist twice |
| Strata as the lanes of a vector | Not built. The strata keep different features of a variable, so their eliminations have different shapes and orders |
| Storing a plan with `pickle`, for the benchmark | Its queries came back with other ids, and the benchmark silently computed new answers. Use `encode_round_content` |

## Result

The three versions alternated. The new one includes the same day's changes to the method and to the loading of answers, and has 4% fewer tests in the large study.

| Search of the large study, three runs | Seconds | CPU seconds | Peak memory |
|---|---|---|---|
| Before | 47, 37, 41 | 69, 57, 61 | 8.3 to 8.4 GB |
| Now, after the second derivation | 25, 21, 23 | 42, 35, 38 | 8.4 to 8.5 GB |
| Now, after the precomputation too | 18, 12, 19 | 24, 16, 24 | 8.6 GB |

The memory includes 0.9 GB of stored answers, which only the benchmark keeps. Without any cache, as for `verify` or a new leader, the search took 52 s in one run, after 19 s of loading.

`fedcausal run` had all of its 43 nodes on the same 4 cores, for `consortium` with 3 million rows. Its phases from `loading` to `publication` took 3.7, 4.5 and 4.1 s before, and 2.3, 2.0 and 2.2 s now, in alternating runs.
No run had 8 idle cores.

## The pooled search

One core takes 4.5 to 4.8 s for the call of `benchmarks/peers/compare_pooled_search.py --seed 631`, against 8.4 to 10.8 s before, with the same graph. Those are two runs each on the busy machine, and include the faster order sampler.
tetrad-port was not run again; it took about 4 s on an idle core. So the target of half its time is missed. In a profile of 4.7 s, the order sampler had 2.3 s, the passes over the records 0.8 s, and the search itself 0.4 s.

## What remains

After the precomputation, the search runs almost wholly on one core. In the clinical study's 2.2 s, the family tests have 0.4 s, the 20 replicates of the marks 0.3 s and the other sets of the edges 0.3 s. No other part has over 0.2 s.
The family tests need the last answers, and everything after them depends on their verdicts. More cores would help only if the rules for an edge became array operations over all edges.
