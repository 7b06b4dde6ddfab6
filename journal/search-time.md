# The time of the order search, its tests and its report

## Problem

The order search made every job slower than 0.1.0: a sparse `run` 35 s against 18, a first `demo` 58-72 s against 26-33, and
dense shapes took minutes. `search_accuracy --variables 1000` did not end in 22 minutes.

Figures are from 6 vCPUs of a Zen 5 machine at a load of 14 to 34, where one measurement varies by a third. They are single runs
unless stated. The shapes have 300 variables and 2.4 million rows at 6 sites. "Mixed" has mean degree 8, two hubs, 12 blocks of 8 variables
correlated at 0.95 to 0.99, and a hidden factor behind 50 variables. A "clique" is a hidden factor behind 100 or 150.

CPU seconds of a search at 0.2.0, from stored answers:

| Study | Wall | Test kernel | Order | Subset ranking | Ridges |
|---|---|---|---|---|---|
| `demo`, 1,000 variables | 119 | 16 | 132 | 12 | 110 |
| `registry` | 78 | 238 | 37 | 27 | 1 |
| Mixed | 69 | 124 | 48 | 46 | 1 |
| Clique of 100 | 37 | 64 | 6 | 22 | 0 |

We expected the orientation rules, which were the cause in 0.1.0. They took under 10 s everywhere. Most of the 22 minutes were no search
at all: 10 million rows of 1,000 variables exceed the reference's table cache, so they are simulated again for each pass.

## What each phase must cost

With k parents or conditioning features among n, and 8 to 16 multiply-subtracts a cycle from the first level of the cache:

| Step | Was | Needs |
|---|---|---|
| One change of a feature's parents | k²n/2, and k³/2 for the shrink | kn |
| One test's regression at one site | k³/2, in rows too short for SIMD | k³/6, and as much for the pivots' errors |
| Influence of each of m members on an edge | m eliminations of all members that the site lacks | One |
| 1,024 subsets of an edge | Scalar, with all covariances within both ends | SIMD, without those |
| Ridges | Up to 8n rank-one updates, each a pass over 10 MB at 1,000 variables | The same arithmetic, from the cache |

## What each change gained

| Change | By itself | Same result? |
|---|---|---|
| Fits keep their inverse, and take rank-one updates (`stepwise.py`) | A replicate's order: mixed 2.23 to 0.54 s, `registry` 3.87 to 0.49, pathfinder 22.7 to 2.4. All orders at 1,000 variables 132 to 12 s | The order in 12 of 12 inputs. One input differed in 2 of 2,547 parents |
| Subsets as SIMD lanes (`subsets.py`) | One round: clique 0.48 to 0.12-0.19 s, mixed 0.84 to 0.41, pathfinder 1.40 to 0.80 | The same sets in 8 of 8 rounds |
| Symmetric elimination with sums in registers (`elimination.py`, `row_operations.py`) | Sampled batches: mixed 0.66 to 0.38 s, pathfinder 9.4 to 3.3 s | Effects within 2e-6 |
| Its residuals skip their zero blocks, and rows start at a cache line | Pathfinder 12.0 to 7.3-8.4 s, together | Yes |
| Chunks sized by the batch's work | Mixed: 39,000 chunks to 2,200, and the kernel's wall time from 37 to 9 s with the new solver | Yes |
| Ridges in blocks of 16 updates | 1,000 variables: 110 to 48 s | Yes |
| Then only the upper triangle, in tiles | 48 to 27 s | Within rounding |
| The report's blocks in forked processes | Mixed 14.3 to 4.9 s; 40 sites 13.2 to 5.2 s | Mixed was compared: the same bytes |
| The search for an open path skips exhausted variables | The report on the clique of 150: 16.5 to 8.5 s | The same bytes |
| No cycle collection while compiling | One kernel 17.0 to 12.8 s, side by side | |
| The order, the rules and the subset ranking compile in their own processes | With the previous row, a first `demo` took 29 s beside 30 s for 0.1.0 at a load of 14 | |

Each update of a fit takes its pivot and covariance from the matrix, not from the running values. A rounding error then perturbs only
the current parents' block, and leaves with them. A test makes 2,000 changes on nearly collinear features and compares with a new regression.

## What failed

- **A faster kernel alone gained nothing on the mixed shape.** Its CPU time fell from 124 to 58 s, and its wall time rose from 32 to 37 s. Chunks of 30 tests
  kept six threads waiting for the interpreter lock.
- **One scratch array for all subsets** gave each matrix entry its own page. That is slow for a member with 64 features:
  pathfinder 0.96 and 0.57 s, against 0.80 and 0.31 s with arrays of the exact size and a scalar loop for one lane.
- **Faster kernels compile more slowly.** Subset ranking went from 10 to 19 s, because numba optimizes a subroutine again in each caller up the chain.
  Inlining one level gave 17 s and LLVM's level 2 gave 12.2 against 12.8 s, so neither is used. A first `demo` needs nearly twice the CPU time of 0.1.0,
  which shows on few or busy cores.
- **The solver is not at its ceiling.** Pathfinder's sets have about 125 features, whose two matrices exceed the first level of the cache. Blocking
  several rows at once was not tried.

## Why the report forks

Its profile is flat: the largest part, forest plots, has a fifth, and we estimated that tuning all parts would halve it. Threads cannot run it, and
a new process would spend 3 s on imports, answers and scales. A fork in a process with threads can inherit a held lock, and a child that kept the worker's
socket would hide the worker's death. So a child closes every file, ends after 120 s at most, and only returns values. The parent computes any share that does not arrive.

## Result

docs/performance.md has the figures of `run`. In three alternating runs a first `demo` took 42, 35 and 38 s against 38, 38 and 32 s for 0.1.0.
Before the small kernels also compiled ahead, it took 41, 60 and 52 s against 41, 39 and 39 s. A search of pathfinder takes 83 s. That of `demo`
with 1,000 variables took 46 s, and 66 s after family tables were added, at a load of up to 40. `registry` was not timed again.

## Not taken: a smaller ridge at 1,000 variables

`search_accuracy --variables 1000 --scenarios demo --seeds 1` gives F1 0.946. All 177 false edges are unresolved, and none of 1,198 `adjacent` edges is false.
Noise makes the pooled matrix so indefinite there that the mean ridge is 2.0, which shrinks every correlation to a third. Setting the entries
under three standard errors to 0 left a mean ridge of 0.005. That search did not end within 130 s, nor within 170 s, including new row-level answers, so its accuracy is unknown.

## What is left

- Table tests are combined one at a time in NumPy: 10 s on one thread for the clique of 150.
- Replicates choose slightly different parents, so most of their leave-one-out sets are new: 300,000 sets of 22 members on the mixed shape.
- `Skeleton.record_tests` stores every separation again in each replicate: 24 of 134 CPU seconds at 1,000 variables.
- A replicate still inverts the whole pooled matrix, which is cubic in the variable count.
