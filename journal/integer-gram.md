# The Gram pass in 16-bit integers

## Problem

The moment pass spent most of its time in float32 `syrk`, which already ran at the CPU's float32 ceiling. For 901 features
and 100,000 rows that is 41 billion multiply-adds, or 16 in a cycle with AVX2. It was a third of a `run` and half of the
pooled call, so only cheaper arithmetic could help. The sums must stay exact, with the same bytes on any machine.

## Options

| Option | Multiply-adds in a cycle (AVX2) | Outcome |
|---|---|---|
| float32 `syrk`, in chunks that keep sums under 2²⁴ | 16 | The earlier design (f39547f) |
| **int16 pairs summed into int32 (`pmaddwd`, then `paddd`)** | 32 | Chosen. With VNNI it is one instruction |
| int8 (`pmaddubsw`) | About 43 | Not built: a primary feature reaches 288, and the pair sums saturate |
| Sparse features | | Not built: the features are polynomials, which are dense. B-splines need more features for the same fit |
| Strassen on the blocks off the diagonal | 6% to 14% fewer | Not built: about 3% of the whole pooled command |

No BLAS has an int16 product, and NumPy's integer `matmul` is a scalar loop. `queries/moment/panels.py`, which [`numerics/products.py` has since replaced](site-passes.md), emitted the inner loop as
portable LLVM IR (widen, multiply, add even and odd elements). LLVM turns that into `pmaddwd` or `vpdpwssd`. A test runs it
for a generic x86-64 CPU; ARM was not tried. The number of records in a chunk follows from the largest table entry, so an
int32 sum cannot overflow.

| Products alone, 901 features x 100,000 rows (busy Zen 5) | `syrk`, s | int16, s |
|---|---|---|
| AVX-512 | 0.73 | 0.35 |
| Both limited to AVX2 | 1.33 | 0.64 |

A site's whole moment answer, for 5 million rows and 809 features on 4 threads, went from 43-46 CPU seconds to 24-27 (busy Zen 5,
three alternating runs of `python -m benchmarks.moment_speed site --variables 165 --threads 4 --repeat 10`).

## Tuning that gained nothing

`python experiments/integer_gram.py` at commit 5bd2c7f, on an idle Zen 3, in the quietest of three runs, with 256 record pairs in a chunk:

| Variant | Seconds |
|---|---|
| **Tile rows in groups of 6, 5 and 5** | 0.56 |
| Groups of 4 | 0.56 |
| Unrolled twice | 0.57 |
| Prefetching the next panel | 0.58 |
| int32 totals | 0.55 |
| Winograd's inner product, with half the multiplications | 0.55 to 0.58 |
| 64 to 1,024 pairs in a chunk | 0.60 to 0.55 |

I expected the third-level cache to limit it, because a chunk is 0.9 MB and Zen 3 has 0.5 MB of second-level cache. It does
not. At the machine's nominal 2.45 GHz, 32 multiply-adds a cycle give 0.54 s. Winograd's form trades multiplications for
additions, and both use the same four pipes.

## Filling the panels

| Change | Gain by itself |
|---|---|
| One lookup gives four features of a variable, not one | 0.056 to 0.028 s (busy Zen 5). On Zen 3 the whole pass showed no gain: 0.64-0.73 s before, 0.65-0.72 s after |
| Histograms count 16 variables' codes at a time, in one buffer | Not measured alone. It removes a 39 MB array from each pass over a block |
| Squared norms are skipped when no record can exceed the bound | Not measured alone. Only the noise-free reference gains |

I first blamed the fill for 0.27 s, by subtracting two timings from a busy machine. Timed alone it took 0.06 s.

## Mostly missing variables, and the tiles' cache misses

A profile of one site of the `registry` scenario (300 variables, 1,709 features, one thread) changed the plan. We had meant to fuse the
passes. But the three marginal passes and the norm pass take 1.0 us a row together, and the Gram pass 16. Only the products matter.

Times are for `_add_block` on 8,192 rows, in us a row: the least, median and 90th percentile of 100 interleaved calls on a busy Zen 5.
Separate processes differed by more than the changes did. Every variant gives the same bytes.

| Variant | `consortium`, no missing values | `registry`, 60 variables 56% to 90% missing |
|---|---|---|
| Before | 8.8, 9.3, 10.4 | 11.7, 13.1, 15.3 |
| Prefetch a tile's int64 totals before computing its products | 7.5, 7.8, 8.8 | 10.1, 11.4, 13.8 |
| **And multiply each group of sparse variables on its own records only** | 7.4, 7.8, 8.7 | 8.2, 9.5, 11.8 |

The groups are learned from the first 4,096 records (`gram_plan.py`). A group's records are copied from the filled panels, just before
they are multiplied.

What failed:

- Filling the panels again for each group, from the codes, gained 0% to 7% where the count of products promised 34%. The twelve groups
  together had 3.3 times the records, and each read the block's codes and the lookup tables again.
- Blocking the tiles for the second-level cache: 10.3 against 10.4.
- Two column panels at once, with 10 loads instead of 17 for 16 multiply-adds: 9.8 against 9.1. Loads are not the limit.

Not built: a rare binary variable has one feature, so a panel of 16 with a prevalence of 2% needs 28% of the records, and saves little.
A variable with 200 levels has 199 dense features. Summing the other features by level would save about a quarter of this pass.
