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
| **Vector IR for paired multiply-add, 1 x 4** | 4.3 | 22 | Chosen. It is portable LLVM IR, with no x86 intrinsic. |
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

## What is left

One test at a site of 100,000 rows takes 6.9 ms at best: about half in the three kernels, and the rest in encoding, ten noise
calls and building the design. Reaching 100 times less CPU than python-fedci would need about 3.2 ms, which means the peer's
model: linear terms, one pass.
