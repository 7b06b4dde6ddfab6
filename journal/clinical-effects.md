# Signed effects in clinical units

Since 0.8.0 the moments give only unadjusted effects, and [fitted models](fitted-effects.md) the adjusted ones. What follows about covariates describes deleted code.

## Problem

A test's effect is a magnitude, so a correlation of -0.28 printed as 0.274, and the forest plot guessed a sign. Odds ratios
existed only for the few pairs with a row-level test, with fixed effects over sites. An epidemiologist needs an odds ratio or a
slope per unit for any edge.

## Source

| Option | Cost | Outcome |
|---|---|---|
| A row-level logistic fit for each edge | Budget, and a pass over every site | Not built: a dense graph has over 1,000 edges, and the allowance is a few hundred regressions |
| Stored moment answers | None | Chosen. Any pair and set works, also offline from a bundle |

Features are public functions of the marginal answer, so a value in its own units is a least-squares combination of them. That
makes slopes nearly exact. The work was in odds ratios, tails and missing values.

## Odds ratios

The sufficient statistics of a logistic regression are in the Gram matrix, but the joint distribution of the covariates is not.
The estimate is `(g(observed covariance) - g(explained covariance)) * inflation`, where `g` is the exact crude log odds ratio
for the two marginals.

The table has 100 direct effects, each from 200,000 exact records, against statsmodels on the same records. So all error is
the estimator's.

| Version | Median error | 90th percentile | Covered |
|---|---|---|---|
| Inflation 1 / ((1 - R²x)(1 - R²y)), the weak-effect limit | 4.2% | 19% | 66% |
| Inflation from discriminant analysis, and the exposure's variance within the two compared levels | 2.4% | 10% | 77% |
| Also a 12% allowance for outcomes with further levels | 2.4% | 10% | 91% |
| The same on new seeds (93 effects) | 1.7% | 12% | 91% |

The first version covered 100% on BRFSS, with a median error of 1.5%, and I took it for finished. Survey effects are weak.
The simulated ones are strong, and the misses were mostly categorical outcomes. Binary outcomes have a median error of 1.3%.

91% is a miss against 95%, and it is what a very large site gets, where no sampling error hides the bias.

## Heavy tails

On NHANES without noise, combined slopes covered 86%. The misses were glucose, CRP and insulin, whose tails the features clip.
The allowance for that was computed from quantiles trimmed at 5% in small cohorts, so it never saw the tail. The fit still uses
trimmed quantiles, but the allowance is now the median over cohorts of the untrimmed share of variance that the features miss.
On new pairs the coverage is 91% without noise and 94% with it. Age on RDW remains 3.7 against 3.0.

## Missing panels

Each covariance comes from the records that have both variables. Where a condition decides who gets a laboratory panel, its
variance among the tested differs from its overall variance, and one slope was -10.9 against -4.9.

| Version (132 slopes, exact answers) | 90th percentile of the error | Covered |
|---|---|---|
| Covariances between the patterns of missing values removed | 17% | 70% |
| Also the exact variance of a binary variable among the pair's records, and an allowance that grows with the shift of the means | 10% | 94% |
| The same on new seeds (137 slopes) | 6% | 96% |

The two changes were not measured apart.

## Combining sites

Paule-Mandel with Hartung-Knapp matches `statsmodels.stats.meta_analysis`. Against the mean of the six sites' own fits, the
combined interval covers 97% to 100% in the shift scenarios. That target is easy, since the interval is meant for the population
of sites. With five sites whose slopes are drawn anew, it covered the population's mean in 95.3% of 300 studies.

The price is width: where equipment gains differ, the median margin of a slope per unit is 70% of the slope, against 3.6% for the
correlation. Both are shown for that reason.

## Time

Cohorts are batched in NumPy. At 40 sites an edge takes 5 ms, so a report of 1,344 edges took 8 s longer. A compiled kernel would
be faster, but would add compilation to every `explain`.
