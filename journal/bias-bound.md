# One bias bound, and a kernel for large sets

## The kernel

An order's tests come in groups: every earlier variable against Y, given the same parents. The earlier kernel factorized 16 unrelated tests in the lanes of a
vector, which suits sets of up to 6. The new one eliminates Z once for a group and stratum, with all targets as further columns. Each column is computed by itself, so a record
still depends on its key alone. It needs no vector type of our own and no thread pool. All 44,850 pairs of `registry`, over 40 sites, take 0.3 s on 14 threads.

Targets' residuals are no longer whitened against each other. Whitening a 200-level target costs more than its test, and it correlates the privacy noise, which is independent between raw cells.
The effect of a categorical target now differs from the canonical one by about 3%.

A stratum drops polynomials that correlate with nothing. Linear data then has one feature a variable and no curvature, so its bound is 0. A screen over the whole roster would have more power,
but a record must not depend on sites that do not contribute to it.

## The bound

The [earlier allowance](misfit-allowance.md) had eight terms, fitted on sets of up to four. On `registry` its 90th percentile was 0.14 to 0.22, where the nulls' 99th was 0.01 to 0.06.

We took every pair given the true parents in ten scenarios, and selected terms forward from 15, to minimize smoothed counts of false and lost dependences.

| Terms | Loss | `registry`: false, lost |
|---|---|---|
| None | | 567, 0 |
| The earlier allowance | | 3, 271 |
| Interactions, as the geometric mean of the two largest products | 417 | 49, 65 |
| And the pair's shift under selection | 324 | 42, 56 |
| And selection through conditioners | 311 | 40, 60 |
| Any two more | 308 | 38, 59 |

The sum over all pairs of conditioners, the earlier main term, got weight 0. The two selection terms became one error matrix with one weight.

**Wrong guess: that fit transfers.** It gave the selection weight 0.025, and `missing_panels` fell to 0.90 on another seed, whose panels depend on a
conditioner. The fit had left out nonlinear cells, and `registry` dominated it. Mean F1 over ten studies was 0.969 at 0.025, 0.978 at 0.05 and 0.08, and 0.971 at 0.12. The weight is 0.06.

Choosing a panel's anchors greedily, or allowing 64 or 100 features, changed the nulls' root mean square by under 5%.

All of these weights come from our own simulator. The checks on other generators and on real data are in `docs/accuracy.md`.

## Collinear conditioners

On exact, complete `registry` data the bound lost 49 edges, with values up to 0.36, where only 3 nulls had a main effect 0.01 above its margin. Two members of a block have
large coefficients that cancel, and the bound squared each. We compared forms on one exact site. Each cell has **false dependences, lost edges**. "Independent" is the generators of
`tests/accuracy/` and a dense probit and Poisson network, and is what stopped us from just lowering the weight.

| Energy of a conditioner | Weight | `registry` | Independent |
|---|---|---|---|
| No interaction term | | 158, 0 | 200, 0 |
| Squared coefficient (0.2.0) | 0.25 | 2, 40 | 15, 1 |
| The same | 0.125 | 19, 24 | 54, 0 |
| Not divided by the residual variance | 0.5 | 1, 33 | 5, 2 |
| With a ridge of 0.25 | 0.5 | 2, 40 | 9, 2 |
| Coefficient times covariance | 0.25 | 2, 43 | 16, 2 |
| The whole explained covariance, in place of pairs | 0.12 | 32, 42 | 54, 1 |
| **The variance that it alone explains** | 0.35 | 2, 18 | 14, 2 |
| The same, as a squared partial correlation | 0.5 | 1, 19 | 6, 3 |

The last row did no better with noise and panels (146 lost edges for 148, and wider bounds). Other powers and curvatures traded one error for the other.
No form covers random probability tables: at least 97 of their 199 false dependences stay, and need row-level tests.

The selection term was multiplied by one plus the skewness, which is 30 for a rare condition. On tests with missing values, in `registry`, `missing_panels` and `combined`:

| Selection term | False, lost |
|---|---|
| None | 253, 19 |
| 0.2.0 | 56, 59 |
| With the new energies | 57, 47 |
| **Also without the skewness and the term within Z, at weight 0.12** (we use 0.11) | 56, 35 |
| From the shift of the residual, in place of the variable's | 132, 22 |

Wrong guess: the residual's shift is the invariant quantity, so it would fit best. What the correction leaves is mostly the changed variance of discrete variables, which that shift does not show.

## Merged levels

At 5,000 to 12,000 rows a site, a conditioner with 50 levels keeps 7 to 18 contrasts, and two of its effects had a dependence of 0.3 with a bound of 0. The bound now has twice the odds of
a merged level times the fitted effect. With the odds alone, 4 of 8 studies stayed dependent, and with twice the odds 1. An ordinal conditioner with 30 irregular levels still leaves 0.34 to 0.42:
its few polynomials look the same as those of a smooth effect.
