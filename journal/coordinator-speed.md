# The speed and memory of planning and searching

## Problem

With 40 sites and 300 variables, the two rounds of the plan and the search ran mostly in Python on one core, and each of the three
started from the stored answers again. The goal was 10 s for all three on 32 cores, with the same plan and graph.

All figures are for 10 million rows and seed 7, on 6 cores of a machine with a load of 25 to 65. Repeats differ by up to 30%.
The sites' answers were stored once, and every change was checked by the bytes of both rounds and of the graph.

## What each change gained

The seconds are those of the named part, before and after, from profiles of single runs.

| Change | Study | Before | After | Same bytes |
|---|---|---|---|---|
| Family tests are one kernel without the interpreter lock, and their verdicts and records are arrays over a batch. The children's stepwise selections advance in lockstep, so that there is a batch | `consortium`, round 2 | 6.8 | Under 1 | Yes |
| A round's answers are decoded for all sites at once, and stay packed in float32 | `consortium`, each round | 0.7 | 0.2 | Yes |
| `EngineCache` keeps the strata, the summary, the fitted graphs and the plan's tests for the next round and the search | `consortium`, each later stage | 4.3 | 0 | Yes |
| The candidates for joint causes are screened as arrays | `registry`, round 1 | 6.6 | Under 0.2 | Yes |
| The sets of a child's moment tests come from one pattern for each subset, and a parent's from a submatrix | `registry`, round 1 | 4.0 | 0.5 | Yes |
| Subsets of toggles are enumerated in a kernel, only the first four sets are reduced, and witnesses are counted only up to two | `registry`, challenges of round 2 | 6.9 | 2.7 | Yes |
| The predictions of the pooled matrix are cached by their arguments | `registry`, challenges of the search | 2.7 | 1.6 | Yes |
| The screen for an exclusive or sorts only the triples above its threshold | `clinical` | 1.4 | 0.2 | Yes |
| The 20 replicates of the marks read their common records once | `registry` | 1.0 | 0.7 | Yes |
| The matrix repair refines a subspace | 559 features | 2.0 | 0.8 | No |

Reading the tests of all pairs as arrays, with the hidden effects cached for each child, stayed within the noise of the machine.
Building the cohorts' family designs under one lock took a whole pooled pass over `consortium` from 192 to 106 s, of which the system's time fell from 108 to 39 s.

The family kernel adds in another order than NumPy did. Its records are float32, and none of the three studies' plans or graphs changed.

## The matrix repair

The repair took 40 eigendecompositions, but only the eigenvalues under the floor matter: 1 to 40 of 350 to 560. Above 256 features, the iterations between the first and the
last now take one step of LOBPCG from the previous vectors. The last is exact, so the result is still positive definite.

| Change of the repaired entries of `registry`, in their standard errors | Largest | Root mean square |
|---|---|---|
| A 41st exact iteration, for comparison | 0.054 | 0.0006 |
| One step of LOBPCG | 0.029 | 0.0008 |
| Two steps | 0.008 | 0.0003 |

One step is as close as the iteration's own convergence. Any change redraws the Gibbs chains, so smaller matrices keep the exact path and their bits.

## Memory

A stratum's covariances were converted through five float64 copies of its Gram matrix, on every thread at once. A kernel now writes the float32 result directly, and the conversions in
progress are bounded by their size. The tests within a subgroup copied every stratum for each batch, and now copy only their own variables. The cells of a chunk are bounded over all strata.
A worker no longer keeps large answers that its engine has converted.

Each stratum still keeps its feature matrix and five float32 matrices by variable. So memory grows with the sites times the pairs, by about 20 bytes and the features' share.

## 1,000 variables

The budgets of terms were fixed at 13,000, and now grow in proportion to the variables beyond 300. No study was run with both budgets, so the gain of that change by itself is unknown.
The goal of 200 sites with 100 million rows was too large to generate here. Two smaller studies of the development generator stand in for it, with one seed each.

| Study | Clear edges | `adjacent` | `separated` | False `adjacent` | Wrong marks |
|---|---|---|---|---|---|
| 40 sites of 400,000 rows, the default noise (seed 307) | 2,507 | 19% | 14% | 0 | 0 of 537 |
| 200 sites with 4 million rows, 625 times the rho and a count gate of 1 (seed 7) | 2,351 | 41% | 5.7% | 3 | 4 of 804 |

Neither is near the goal of 70%. The largest groups of unresolved clear edges have a family test. They are unresolved because another set leaves no dependence, or because no site has enough
records of the pair with a possible separator. That suggests the noise and the count gate as the cause, and not the budget. A first attempt at the second study kept the count gate of 10, and 624 variables had no usable feature.

## What failed

| Attempt | Result |
|---|---|
| A branch-free, vectorized scan for the best parent in the order sampler | 0.89 to 0.95 s, 1.87 to 1.5 s and 1.97 to 1.8 s for one chain of the three studies, within the noise of the machine. No instruction has over 7% of the samples. It was removed |
| Starting the 8 chains beside the first, with a guess of the corrected model | Not built. The bias share or the precedence changes in two of the three studies |
| Computing the notes on a second thread from the start of the round | Each short NumPy call of the main thread then waited for the interpreter lock: one closure took 1.9 s. They now run only beside the first chain |
| Forking the Python loops over pairs | Not built. It would fork a process with threads about twenty times in a search |

**A kernel freed its own matrices.** `solve_filtered` passed views of an array that it had allocated to `borrow_arrays`. Numba then freed the array before its use. On one thread
nothing reuses the memory, so all comparisons passed, as did a test that fills freed memory. With many threads, `verify` failed twice. Four threads on one `malloc` arena gave
20 different solutions of one system, and that is now a test.

## The order sampler

A timeline of a whole `run` on 32 idle cores showed a first plan of 8 s on `consortium` and 47 s on `registry` (40 million rows, seed 8), mostly on one core. The pilot chain alone took about 17 s of the latter.
`perf` by basic block gave 26% to the scalar scan for the best parent, and 35% to the swaps that change no parent. These are CPU seconds of one chain, as single runs on a busy Xeon. Every step keeps the sampled orders' bits.

| Change | `consortium`: pilot, chain | `registry`: pilot, chain |
|---|---|---|
| Before | 3.4, 2.1 | 4.0, 3.4 |
| A vectorized loop without divisions flags the few possible parents. Each fit keeps its pair costs, so a plain swap is two loads | 2.3, 1.4 | 3.1, 2.2 |
| Rows start at a cache line and have whole vectors | 2.0, 1.2 | 2.4, 1.8 |

The earlier branch-free scan had failed because it kept two divisions for each lane.

**The pilot is shorter.** Only its last order is used: for the bias share, the joint causes and the corrected variances. It now has 12 sweeps after the coarse ones instead of 50, and takes about a third of the time.
This can change a plan, so 18 stored studies of the tuning seeds compared its outcome with that of the long pilot, and with a long pilot from another seed.
The edge count stayed within 6%. The joint causes had the same count in 18 studies (17 with another seed), and the decision to correct variances was the same in 16 (16). The bias share moved by at most 0.01 in 17, and by 0.06 in one, where another seed moved it by 0.03.
No graph was scored for this change alone.

## 32 threads were slower than 4

On 32 cores the moment tests of that `registry` run took 17.5 s, although 2 threads took 13 s for a study of 10 million rows. Each chunk called the kernel once for each of 40 strata, and every call passed the interpreter lock on.
One call now reads all strata by their addresses. Tasks that are mostly Python get at most 4 threads. The table has seconds on 32 idle cores after both changes, for both rounds and the search of `registry` with 10 million rows, one run each.

| Threads for those tasks | Loading the strata | Annotating records | Family tests | Replicates of the marks |
|---|---|---|---|---|
| 1 | 2.1 | 0.9 | 3.7 | 2.3 |
| 2 | 2.2 | 0.9 | 2.6 | 1.4 |
| **4** (two runs) | 1.9-2.2 | 0.6-0.7 | 1.3 | 1.1-1.2 |
| 8 | 2.4 | 1.2 | 1.3 | 1.1 |

The moment tests took 5.2 to 5.5 s with four chunks for each core, 4.9 s with two and 4.2 s with one. A smaller least chunk did not help.

## Further kernels

Each kept the digests of both rounds and of the graph on the stored studies, except that the last was checked by the rounds' digests and the tests only.

| Change | Before | After |
|---|---|---|
| The solver eliminates whole padded vectors | 25 and 120 µs for 30 and 60 conditioners | 10 and 42 µs |
| A hub's variance takes one kernel call, and the hubs run on threads | 1.0 s on `registry` with 10 million rows; 5.6 s with 40 million | 0.3 s with 10 million |
| Smaller sets are selected without updating the whole matrix | 1.1 s on a clinical study | Not among the profile's entries |
| The bias of omitted terms is one kernel call | 0.5 s on `consortium` | Not among the profile's entries |
| The orders that allow a set are counted in a kernel, and the cycle collector waits for 10 million objects | About 4 s and 6 s at 1,000 variables | Not measured alone |

Computing `regress_features` in panels that fit the first-level cache gained 30% with 60 conditioners, and lost a factor of 2 to 3 with 6 to 15. It was removed.
A sampling thread in Python misled the first profile: it gets the interpreter lock when a kernel releases it, so it overstated the kernels. `py-spy --nonblocking` does not.

## What remains

The profile is flat: at 300 variables few functions of the Python loops over sites, pairs and edges have over 0.3 s, but together they have more than half of the time.
Forking the loops over edges would cost about 0.2 s each time and lose the result cache, so it could pay only on dense graphs and at 1,000 variables. It was not built.
Nor was starting on each site's answer as it arrives: loading all strata takes 0.6 to 2.2 s, which bounds that gain.
