# How near the family rounds are to their limit

## Problem

At full size the two family rounds took 16.1 and 11.3 s on Zen 5, and 23.3 and 14.7 s on Zen 3, on busy machines. The targets were 7 and 4 s, with the same bytes and the same sample. **They are not met.**
A site now needs 10% to 25% less CPU time, and [the count below](#the-limit) shows that no exact pass can be twice as fast again.

The figures are for the largest site of a clinical study (development generator, seed 1201, 40 sites), with that study's plan. It has 2.05 million rows, and computes 193 and 122 families.
Stage times come from the cycle counter, in a copy of the kernel. Variants took turns on one core, 25 times, because the host's other tenants changed a pass by up to 1.5 times.

## The limit

In the first round an average record is complete in 143 families, with 3,640 terms and 59,000 products. Zen 5 starts two multiplications of 512 bits in a cycle. Zen 3 has four vector operations of 256 bits, and a product takes two.

| Stage, for one row | Limit with AVX-512, cycles | At 3.45 GHz, ns | Measured on Zen 5, ns | Limit with AVX2, cycles | Measured on Zen 5 with AVX2, ns |
|---|---|---|---|---|---|
| Information matrices | 920 | 270 | 325 | 1,840 | 670 |
| Norms, predictors and links | 580 | 170 | 250 | 1,150 | 490 |
| Scores and weighting | 170 | 50 | 120, before the last change | 290 | 140 |
| Decoding, bitmaps and lookups | 100 | 30 | 165 | 200 | 210 |
| Copies of complete records, and products of features | 0 | 0 | 135 | 0 | 215 |
| All | 1,770 | 520 | 1,000 | 3,480 | 1,730 |

Reading the frozen file takes another 30 ns, and selecting a sample 70 to 110 ns for each sampled row. For 300 million sampled rows, the limit is 2.4 s on 64 cores of Zen 5, and 5.4 s on 64 cores of Zen 3 at 3 GHz. That assumes evenly loaded machines.
If two vCPUs share a core, both times double.

The fixed costs of a round are the design (0.24 s, of 0.5 before), the kernel's program (0.04 s) and the query's validation. The noise and the encoding take under 0.03 s together.
At 1,000 variables the design takes 1.0 s, of 2.0 before.

## What each change gained

| Change | Gain by itself |
|---|---|
| Features with equal integers share a column, and a binary feature needs no lookup | 88 lookups for a row instead of 195. With the next two rows: 1.09 times with AVX-512, 1.10 with AVX2 |
| The predictor has its own loop, over the nonzero coefficients. With the two norms it spilled AVX2's registers | 700 to 560 ns with AVX2 |
| One loop adds the scores and weights the terms. The sums are prefetched | The prefetch: 10 to 25 ns |
| Complete records are copied under 3/4 of a tile, not 7/8 | With a first use of `pmulhrsw`: 1.10 to 1.13 times with AVX2, and none with AVX-512 |
| Levels stay packed until a tile reads them, and the bitmaps are built there. A block's 32 MB of codes went to memory once and came back twice | About 50 ns with AVX-512. The pass compiles in 4.3 s; its two kernels took 5.6 s |
| `pmulhrsw` rounds a product in one instruction instead of four, and an odd row of a Gram matrix is not padded | 1.14 to 1.17 times with AVX2 |
| The floor: a sorting network for sets of four, contiguous factors, and three small kernels in place of arrays that were only summed | The design: 0.63 to 0.37 s, and 2.04 to 1.03 s at 1,000 variables. Every precision keeps its bits |

`pmulhrsw` is the first x86 intrinsic in the kernels. LLVM 22 derived it from neither of two portable forms. Other processors use one of those, which a test compares with NumPy.

| CPU seconds of both rounds; three alternating runs | b117a665 | After |
|---|---|---|
| Zen 5, busy | 5.4, 5.1, 5.5 | 3.9, 5.1, 4.2 |
| The same, compiled for AVX2 | 7.8, 7.6, 9.9 | 6.3, 6.2, 7.9 |
| A site of `consortium`, 730,000 rows | 2.7, 2.8, 3.3 | 2.2, 2.4, 2.8 |
| A site with 1,000 variables, 71,000 rows | 5.3, 5.0, 5.0 | 2.4, 3.8, 3.1 |
| Zen 3, 8 threads, without `pmulhrsw` and the odd row | 12.0, 13.6, 11.5 | 10.7, 11.5, 10.4 |

Every answer has the same digest before and after, also with a sample.

## What failed

**A program of shared subsets** (`experiments/family_subsets.patch`, for b117a665). Families that require the same incomplete variables shared one copy of their records' codes, and each feature and product was computed once for it, in reused columns.
I expected 1.5 times. It made 887 copies for 2,768, but 394 lookups for 88. It gained 1.06 times with AVX-512 and 1.20 with AVX2, against 1.09 and 1.13 for the small changes at that time. On Zen 3 the two were within each other's spread, and it needs 350 more lines.

| Attempt | Outcome |
|---|---|
| Running a part of those families over a whole block, so that their sums and tables stay in the second-level cache | 1.06 to 1.10 times, against 1.07. The codes are read again for each part |
| Summing 512 or 256 rows at once, to keep the weighted terms in the first-level cache | The scores gain 10 to 20 ns, and the reductions lose 20 to 70 |
| Looking up a variable just before its first family, in reused columns | No gain. A lookup writes 8 columns, so the tile did not shrink |
| Decoding the continuous variables for each tile too | No gain, and 9.3 s of compilation |
| Two prefetches for each term, or none | No difference |
| Two threads for each of five sites on 8 cores of Zen 3, instead of eight | 5.7 to 6.0 s against 5.7 to 7.3 s. The largest site would then be last |
| `vpmaddwd` beside `vpdpwssd` | They share two pipes on Zen 5 |
| Winograd's inner product for a part of the entries | A loop of the instructions alone makes 2.9 products a cycle instead of 2. It suits only full blocks on Zen 4 and 5, about 5% of the pass, so it was not built |

These were rejected by counting:

- **Sparse flags.** A logistic family rounds `sqrt(w h) x` for each record, so a centered flag is dense. Adding the other terms to a bucket for each root takes 5 cycles a row, and saves 3.6.
- **One Gram matrix for the linear families.** They have 20% of the clinical products, and their clipped records differ.
- **Reusing the first round.** The second has other coefficients, and so other weights for every record.
- **Work before the query.** Only reading and selecting, a tenth of the pass, do not depend on it. Keeping their result would put gigabytes of records outside the frozen cohort.

## What stands in the way

70% of the pass is the arithmetic that defines the answer's bytes, at 1.4 times its limit with AVX-512. A factor of two needs other answers: fewer terms in the plan, or information matrices that are not rounded for each record.
Neither was measured.

The [delay](answer-timing.md) is unchanged. No new branch depends on a record's values, and a tile is copied where both paths take about equally long.
