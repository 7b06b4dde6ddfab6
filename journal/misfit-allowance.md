# The misfit allowance

## Problem

At 10 million rows the standard error is 0.0004, and true nulls show partial correlations of up to 0.03 even with
linear mechanisms and identical sites. With `min_effect` 0.003 and no allowance, 39 studies had 723 false edges
(mean F1 0.918). A `min_effect` large enough to cover that would lose weak effects and rare conditions.

## Cause

The test is doubly robust: a false dependence needs both residuals to keep the same function of Z. The largest
such function was not a poor spline, as we had assumed, but an **interaction**. A binary variable with a logistic
link is not additive on the probability scale, and the square of a sum has a cross term. For a feature with
curvature k in an additive predictor with coefficients b, the interaction of conditioners i and j is k * b_i * b_j.
So the misfit should be about

    k_x * k_y * sum over i < j of s_i * s_j,    where s_i = |b_x,i| * |b_y,i|.

For a discrete variable k is its skewness, which the marginal answer gives. For a quadratic feature it is sqrt(2).

## Fit

We ran every non-adjacent pair given a minimal d-separating set, in 12 scenarios and seeds 1 to 3, and regressed
the effect less four standard errors on the terms, at upper quantiles, with non-negative weights.

| Cells | Quantile | Interaction | Selection | Mixed interaction | Beyond the basis |
|---|---|---|---|---|---|
| Main (31,429 nulls) | 0.97 | 0.29 | 0.64 | 0 | 0 |
| | 0.99 | 0.49 | 1.04 | 0 | 0.03 |
| | 0.997 | 0.72 | 1.91 | 0.08 | 0.12 |
| Nonlinear (24,707) | 0.97 | 0.72 | 0.34 | 0.17 | 0 |
| | 0.99 | 0.74 | 0.59 | 0.62 | 0 |
| | 0.997 | 0.72 | 0.78 | 1.10 | 0.01 |

The nonlinear weight is the same at every quantile, so that term predicts the bias and does not just bound it. A term
in s_i alone, which was our first design, got weight 0; it remains at 0.005 and 0.02 for clipped tails.

Then we chose among weight sets by F1 over 39 studies:

| Interaction (main, nonlinear) | Selection | Mixed | Mean F1 | False | Missed |
|---|---|---|---|---|---|
| 0, 0 (no term at all) | 0 | 0 | 0.918 | 723 | 57 |
| 0.3, 0.5 | 0.1 | 0 | 0.979 | 116 | 71 |
| 0.5, 0.75 | 0.3 | 0.3 | 0.987 | 38 | 74 |
| 0.5, 0.75 | 0.6 | 0.6 | 0.987 | 20 | 88 |
| 0.7, 1.0 | 1.0 | 1.0 | 0.985 | 10 | 118 |

## An allowance must not prove independence

The extra misses above were true edges with effects of 0.05 to 0.2 that a large allowance excused. A test is now
inconclusive if its effect, without the allowance, is credibly above both 0.01 and a fifth of the pair's
unconditional effect. That made a larger selection weight affordable. With the whole search (40 variables,
5 million rows, three seeds):

| Selection weight | `missing_panels`: F1, nulls rejected | `combined`: F1, nulls rejected | `combined`: F1 of resolved edges |
|---|---|---|---|
| 0.5 | 0.973, 3.2% | 0.952, 1.7% | 0.922 |
| **1.0** | 0.978, 1.6% | 0.956, 0.6% | 0.901 |
| 2.0 | 0.984, 0.6% | 0.938, 0.1% | 0.856 |

## What remains

The allowance reads the additive coefficients. It cannot see an interaction between conditioners whose additive
effects are small or cancel. Such nulls leave effects of 0.004 to 0.013, which are rejected from about a million
rows a site: 5 of 1,429 nulls in three studies of 80 million rows.
