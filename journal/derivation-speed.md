# The two derivations of the plan

## Problem

The sites wait while the coordinator derives a round. On 8 cores the two derivations took 7.6 and 3.7 s at 40 sites and 300 variables, on 2.6 and 1.5 cores, and 109 and 90 s at 200 sites and 1,000 variables.
The coordinator in turn is idle while the sites compute.

Unless stated, figures are seconds of single runs on 4 cores of a Zen 5 machine with a load of 30 to 65, so repeats differ by 30% or more. `clinical`, `registry` and `consortium` have 40 sites and 300 variables.
`wide` has 200 sites, 1,000 variables and 4 million rows of the development generator, with 625 times the rho. Every change kept the digests of the summary or of both rounds on at least two of these studies.

## The result

Three alternating runs of `wide`, on stored answers. The new code also has the array and kernel work on the search of the same day, and its changes to the method. It precedes the last row of the next table.

| | b117a665 | 818ee826 |
|---|---|---|
| First round | 97, 77, 75 | 53, 41, 39 |
| Second round | 27, 23, 25 | 17, 15, 10 |
| Peak memory, GB | 7.5-7.7 | 8.2 |

Three alternating runs of `fedcausal run --seed 1`, on `consortium` with 3 million rows and seed 77. A cell has its `planning` phase, which is both derivations with their commits.

| Machine | b117a665 | 8efdd3b0 |
|---|---|---|
| 32 idle cores | 8.7, 9.0, 7.7 | 5.7, 5.3, 5.1 |
| 4 cores of the busy machine | 12.2, 9.7, 10.0 | 7.3, 6.0, 6.9 |

The goal of 4 s is missed. On the idle cores the search fell from 3.3-3.8 s to 2.2-2.3 s, which includes the gain of its precomputation. A run with `--fault-seed 3` gave the bytes of the graph without faults.

## What each change gained

| Change | Study and part | Before | After |
|---|---|---|---|
| Forked processes convert the strata. They also decode the marginals once in place of five times, and measure the omitted shares | `clinical`, strata and omitted shares | 1.5 | 0.5 |
| | `registry` | 1.8 | 0.6 |
| A child's arrays return in one allocation with huge pages | `wide`, the parent's CPU time for the strata | 3.0-3.7 | 1.8 |
| Products in tiles of 4 rows and 32 columns, on threads; the repair's update is one kernel; a periodogram's waves are one product | `registry`, summary | 2.1-2.6 | 0.9 |
| A periodogram's Gram-Schmidt is one stack | `wide`, learned shapes, one core | 2.9 | 2.0 |
| Each thread pools its own rows over all strata, without temporary matrices | `wide`, summary, with the previous change | 7.5-8.3 | 5.0 |
| The sampler prefetches the column of pair costs that a variable's swaps read | `wide`, CPU time of one chain | 10.7 | 6.1 |
| The notes no longer run beside the pilot chain, whose NumPy calls waited for the interpreter lock | `wide`, pilot | 3.1 | 2.0-2.2 |
| The candidates of a round are ranked as arrays | `wide`, round 1, without the regressions | 2.0 | 0.1 |
| A feature is validated once for each query, and not for each family | `wide`, building a round | 1.45 | 0.7-0.9 |
| The subgroups' matrices are repaired in parallel, beside the orders | `wide`, before the first test | 3.5 | Not measured alone |
| `compute_shifts` regresses only the variables that its caller reads (2 cores; `registry` did not change) | `wide`, round 2; search | 21; 38 | 16; 34 |

The prefetch changed nothing measurable at 300 variables. A swap there finds its cost in the cache, and the profile has no instruction with over 6% of the samples.

## Work while the sites compute

`searches.engine_preload` predicts the next roster from the log, on the leader and on the followers of other hosts. So a new leader has the same caches.

| While the sites compute | The worker |
|---|---|
| Their summaries | Converts each cohort that has arrived. `StratumCache` keeps it, also for a roster that loses a site or gains a cohort |
| The first round | Plans the second round as if no site had answered |
| The second round | Computes the notes, and searches on the first round alone |

The results are discarded. The engine keeps the moment tests and the pooled predictions, which depend on no family answer.

| The stage's time, after | `clinical`: round 2, search | `registry`: round 2, search |
|---|---|---|
| No precomputation | 3.0, 6.6 | 8.0, 20.5 |
| **The stage without the pending round** | 3.3, 4.5 | 6.5, 12.2 |
| The stage with the answers of the 30 smallest sites | 2.6, 3.8 | 5.6, 14.5 |

The first row of `clinical` includes the loading of a few kernels. The search gains a third or more, and the second round at most a fifth: its time is in the family tests, and in the challenges of the edges that those leave.
Partial answers were no clear gain, and would start the work later.

The precomputation is a thread between two tasks, which any task cancels and joins. A task that polled the replica would have needed a new call, and would have made the worker busy, so that a report would start a second one.
Each cached result and each batch of tests checks for the cancellation, which took 0.04 s in a `run` of `consortium`.

When all summaries upload over one full link, they complete at about the same time, and their conversion overlaps with little. That is why it is also forked.

## What failed

| Attempt | Result |
|---|---|
| Tridiagonalization in one pass for each step, in place of two | 0.33 to 0.29 s at 1,335 features, and no gain at 563. It was removed |
| A caller that computes beside all threads of its pool | On 4 cores, 8 chains ran as 5 and then 3. A map now has at most the pool's number of threads |
| Forking the learned shapes or the regressions of each child | Not built. Pickling a query's features changes its bytes, because omitted defaults are compared by identity. Forking 4 children also takes 0.1 s, which is what those loops take at 300 variables |
| Starting the moment tests beside the refinement chain | Not built. It could hide about 0.2 s of 3, and a search that samples its own orders would count the extra tests |

## What remains

At 300 variables, about 1.8 s of the first round is serial: the matrix repair, the pilot and the refinement chain, three corrections of the variances, the hidden effects and the regressions. None has over 0.25 s.
The second round is almost all serial Python over the family tests and the challenges. At 1,000 variables those two take about 5 s each.
