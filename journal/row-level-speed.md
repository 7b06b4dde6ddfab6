# Speed of the row-level passes

## Problem

A regression makes two to four passes, each with 20 to 60 design columns, and its sums must be exact. The first kernels
(5bfb4b2) took 49 ns a row for the first pass and 37 ns for the last, at 33 columns. All figures here are from a machine
that other jobs kept busy, and repeats differ by up to 2 times.

## The Gram kernel

Nanoseconds for each row, at 20 and 48 columns:

| Kernel | 20 | 48 | Note |
|---|---|---|---|
| BLAS `syrk`, float32 | 17 | 49 | Too narrow for BLAS. |
| numba loop, int16 | 7.5 | 46 | The first version. |
| numba, float32, blocks of 2 x 4 | 5.0 | 29 | Exact only for 8-bit values, too coarse for a rare outcome's residual. |
| **Vector IR for paired multiply-add, 1 x 4** | 4.3 | 22 | Chosen, and later made 2 x 4. It is portable LLVM IR, with no x86 intrinsic. |
| The same, 1 x 8 | 5.2 | 26 | I had guessed that latency was the limit. |

The chosen loop is one `vpdpwssd` with a memory operand for every 32 products, and nothing else.

## Other changes

| Change | Gain |
|---|---|
| No reference counting in subroutines; spline columns computed in one loop with their norms | design 14.4 to 11.3 ns a row |
| Four columns for each pass over a linear predictor | 2.7 ns for one predictor, to 2.1 ns with its residual |
| Skipping the known zeros between one variable's hats or indicators | not measured alone; it matters with dozens of levels |
| No gradient step for linear models at large sites | one pass of three |
| Encoding 16 columns in each call | not measured alone; a batch now keeps 6.5 of 8 threads busy |
| Asking fewer queries ([selection](row-level-selection.md)) | 10 times on complete data, more than all of the above |

## Rejected

A subsample for the fitting passes must not depend on row order, so it has to hash a row's values. Identical rows then share
their fate, and health records with few measured variables have many identical rows.

## From 50 to 100 times less CPU than python-fedci

At this point one test on 40 sites of 100,000 rows took 0.35 to 0.48 s, and I believed that 100 times would need the
peer's model: linear terms, one pass. That was wrong. The model, the three passes and the ten noisy sums are unchanged.

The profile of one site was 1.5 ms of encoding (three times, once for each pass), 4 ms in the three kernels and about 3 ms of
Python. The design has 25 columns.

### Roofline

The machine exposes no cycle counters. With other jobs running, a loop of nothing but `vpdpwssd` and its loads issues 3.5 to 4
a nanosecond, and the float32 loops about 9 operations of 512 bits. My first estimate assumed twice that, and so
predicted that explicit float32 vectors alone would be enough. They were already at the limit, so only fewer operations helped.

| Work for one row | Operations of 512 bits | Limit, ns | Measured, ns |
|---|---|---|---|
| Normal scores of 4 columns, once | 15 | 1.7 | 2.7, with the read from memory |
| Design and features, in each of 3 passes | about 9 (28 in float32) | 1.0 | 1.5 |
| Finding and copying complete rows, in each pass | not counted | | 0.4 |
| Gram matrix | about 10 multiply-adds | 2.4 | 2.4 |
| Two linear predictors, in 2 passes | 3 multiply-adds | 0.8 | 0.7 |
| 4 residual features with the design | 3.5 multiply-adds | 0.8 | 0.8 |

The limits for multiply-adds come from the same loop, so they show only that the reductions around it cost little.

### What each change gained

Times are for one site unless a unit is given. The load changed between runs by up to 1.7 times, so each row compares
runs of the same minute, or is scaled by the Gram kernel's time.

| Change | Before | After |
|---|---|---|
| Explicit float32 vectors of 64 lanes (`lanes.py`) in place of LLVM's loop vectorizer, and Gram blocks of 2 x 4 with one reduction tree: the three kernels | 4.0 ms | 2.6 ms |
| The same vectors for normal scores, with the sum of 12 ramps in registers | 1.5 ms | 0.94 ms |
| Keeping up to 256 MB of codes between passes | 0.94 ms | 0.3 ms |
| Hats in uint16 with saturating arithmetic; their norm from the sums of even and of odd hats | 3.7 ns a row | 2.6 ns |
| Factors, products and norms in int16; zeroing excluded rows only in the first pass | 2.6 ns | 1.9 ns |
| Linear predictors by paired multiply-add with 16-bit coefficients | 1.1 ns | 0.9 ns |
| One design for all queries with the same variable types, level shares and tier | 0.6 ms (profiled) | 0.06 ms |
| Score ramps in plain Python, not 20 NumPy calls on 12 values | 0.5 ms (profiled) | 0.13 ms |
| Spline details as one matrix product | 0.4 ms (profiled) | 0.05 ms |
| Noise scale from integer ratios, not `Fraction` (same bytes) | 0.47 ms (profiled) | below 0.05 ms |

The benchmark's 40 sites share a process, so they share the design. A real site pays about 0.4 ms for the first query of each
shape, and for most queries with a discrete conditioner. Without sharing the test would take about 10% longer.

| Whole commands, old and new | Before | After |
|---|---|---|
| One continuous test | 0.24 to 0.43 s | 0.12 to 0.19 s |
| Ratio to python-fedci, six runs | 39 to 53 | 97, 103, 107, 114, 117, 148 |
| The same test compiled for AVX2 | 0.34 s | 0.19 s |
| Batch on 10 million rows, CPU for a row and query | 142 to 144 ns | 77 to 92 ns |
| Cold compilation | 13 to 18 s | 11 to 14 s |

F1 on `missing_panels`, `combined` and `discrete_network` is the same to three digits, and no estimate that is compared with
statsmodels moved by more than 0.1%. Over 200 data sets of 10 sites with 10,000 rows, the mean z at a slope of 0.1 went from
7.35 to 7.34, and under an interacting null from 2.49 to 2.39.

### What failed

- **Padding the column stride** by one cache line, against 4K aliasing: no gain (fill 2.6 to 2.8 ns).
- **Tiles of 256 rows**, to fit the first-level cache: no gain in the design, and the Gram kernel lost more than the load explains.
- **128 lanes**: no gain.
- Not built: **fused multiply-add** has the same bits everywhere, but is emulated in software on a virtual machine that hides it.
  **Keeping the design between passes** would write and read 62 bytes a row, about as slow as computing it.
  **One noise call for each pass** would save about 8%, but the stages' sensitivities could no longer be tested one by one.

### A fault that the rewrite exposed

Rounding differences moved the z of two independent rare outcomes from 2.90 to 3.05, past a test's limit of 3. Other seeds
gave up to 4.3 with the old code: two Newton steps had not converged, because each is limited to 1.2 in log odds. A fit whose first
step was limited now takes three steps, which share the same rho. Mean z under the null, for outcomes of 1% to 2%:

| Rows | Noise | Two steps | Three steps |
|---|---|---|---|
| 600,000 (30 seeds) | None | 2.86 | 0.53 |
| 2 million (10 seeds) | None | 5.00 | 0.08 |
| 600,000 | Default | 0.97 | 0.85 |
| 2 million | Default | 0.12 | 0.33 |

With noise the difference is within the sampling error at these sizes. The gain is for `reference` and for larger sites.

### What was left

Of one continuous test, the kernels take half, encoding a tenth, noise a seventh, and the rest is Python with no line above 1%.
Large sites gained less, probably because their wider designs spend more of their time in Gram matrices, which were near the limit already.
A logistic model needs one for each feature and step.

## The same test without AVX-512

The ratios above came from a loaded Zen 5, where the peer is slow. On an idle Zen 3, which has AVX2 only, the test took 370 to
460 ms against the peer's 6.4 to 6.8 s. The target is about 64 ms: 1.6 ms a site, or 50 cycles a row with everything included.
The kernels assumed 32 wide registers: 64 float32 lanes are 8 of the 16 that AVX2 has, and a Gram block needed all 16 for
its accumulators.

### Roofline

Zen 3 issues at most 4 vector operations of 256 bits a cycle, 2 of them multiplications, and one store. At about 3.1 GHz and a
sustained 3.5 operations a cycle:

| Work for 16 rows | Operations with hats | With hinges | Limit, ns a row | Measured |
|---|---|---|---|---|
| Normal scores of 4 columns | 540 | 280 | 1.6 | 2.2 |
| Columns, in each of 3 passes | 180 | 100 | 0.6 | 1.4 |
| Gram matrix | 640 | 500 | 2.9 | 3.7 |
| Two residuals, in 2 passes | 240 | 130 | 0.75 | 0.8 |
| Products with residuals, both passes | 300 | 300 | 1.7 | 2.3 |
| All | 2,500 | 1,640 | 9.5 | 14 |

So the model with hats could not meet the target even with no Python at all. With hinges the limit is 38 ms, which leaves 26 ms.

### Design

The kernels no longer compute the design. They sum over a **basis of hinges**, max(z - knot, 0) outward from 0, which cost one
saturating subtraction each. Hats, lines and the first level's indicator are integer combinations of the basis, because every
segment's width divides the hat's height. The transform is applied once to the exact totals, so the noise and the sensitivity are
those of the design. Within one spline, the product of two hinges follows from the square and the sum of the outer one.

### What each change gained

The rewrite landed as one change (3dbc2f0), so its parts were timed on the Zen 5 with `NUMBA_CPU_NAME=znver3` and AVX2
features, under load, for one site. Rows marked Zen 3 are from the idle machine (`experiments/row_level_stages.py`).

| Change | Before | After |
|---|---|---|
| Hinges, vectors of two registers whatever their width, 16-bit score ramps, compiled fits and one noise call a pass, together | 9.9 ms | 2.2 ms |
| [The sampler](noise-sampler.md#a-faster-exact-sampler) | 68 µs | 22 µs |
| Combining the sites with a leading cohort axis, not one site at a time | 84 µs | 21 µs |
| Continuous residuals in int16, with the response as a column of the linear combination: passes 2 and 3 | 6.6 ns a row | 5.9 ns |
| Planning the blocks in compiled code, for the first query of a shape | 2.6 ms | 0.28 ms |
| A column stride of one more cache line: three passes, Zen 3 | 13.3 ns a row | 12.7 ns |
| Reducing accumulators by in-lane shuffles, not `vphaddd`: Gram matrix, Zen 3 | 3.9 ns a row | 3.7 ns |
| Two vectors for each load of a ramp: scores, Zen 3 | 2.5 ns a row | 2.2 ns |
| Merging small blocks of codes; software prefetch | not measured alone | |

One noise call serves a pass because each part is multiplied by an integer gain first. I had rejected that since the parts'
sensitivities could not be tested one by one; the test simply divides the gains out again.

### What failed

| Attempt, Zen 3 | Three passes, ns a row |
|---|---|
| Tiles of 512 rows | 12.7 |
| Tiles of 384 or of 256, to fit the 32 KB first-level cache | 14.0, 14.2 |
| Unrolling the Gram loop 4 times | 13.8 |

- I blamed cache bank conflicts for the Gram loop's 6 cycles a step. Staggering by half a line gained 2%. The tile sizes showed the
  real cause: 40 cycles for each block's reduction.
- One loop over the rows for each hinge, in place of an inner loop over the knots, gained nothing (1.36 to 1.38 ns).
- LLVM widened a saturated int16 back to int32 to take its magnitude, and turned a high multiply followed by a shift into
  32-bit multiplies. Both were found only by reading the assembly, and fixed by moving a step to another loop or operand.
- Not built: **dropping the Newton pass** would save about 15 ms, but at 150,000 rows it cuts the bias under the null by two
  thirds ([statistic](row-level-statistic.md)). **Sorting rows by the signs of the conditioners** would leave 10 columns of 21, but
  helps only with two or three conditioners. **Starting from the moment answer** would tie a query to that answer's format.

### Result

Old and new alternately, three runs each, on an idle Zen 3, pinned:

| CPU time | Before | After |
|---|---|---|
| Continuous test | 226 to 229 ms | 84 to 85 ms |
| Binary | 540 to 706 ms | 222 to 325 ms |
| Categorical | 1,075 to 1,311 ms | 454 to 485 ms |
| Table | 42 to 77 ms | 21 to 32 ms |
| Mixed batch on 5 million rows, for a row and query | 137 to 179 ns | 79 to 92 ns |
| python-fedci, continuous | | 3.8 to 4.2 s |

The ratio is 46 to 48, so the target is missed. I had planned against the peer's 6.5 s, but that host was about 1.7 times slower for
both programs. Here 100 times means 39 ms, which is this model's limit with no Python at all. Meeting it needs fewer passes or fewer
columns, and so a less accurate test. On a contended host the peer took 9.2 s on one thread and the ratio was 67: load flatters it.

### Cost

Cold compilation of a regression went from 10 to 19 s on the loaded machine, half of it for the fits that used to be NumPy calls.
Python and noise still take over 0.5 ms a site, with no function above about a tenth of that.
