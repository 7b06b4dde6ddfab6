# Odds ratios from score intervals

## Problem

Independent variables got significant odds ratios if the outcome was rare: 13 of 36 pairs at 12 sites of 50,000 records, found by an independent test, by a model.
The privacy noise on a cell is about 11 records, whatever the site's size. Each site's log odds ratio had Woolf's variance, computed from its noisy cells, so a site
whose noise enlarged the smallest cell got more weight. More sites narrow the interval and leave that bias. A true log odds ratio of -1.5 came out as -1.11 at 40 sites, and 1 of 20 intervals covered it.
An empty cell was raised to half its noise, and got a finite interval, which cannot cover 0 or infinity.

## Options

Only the last was built. The others were rejected by second-order expansions, not by measurements.

| Option | Objection |
|---|---|
| Keep each site's logarithm, and take weights from the marginals | The logarithm of a noisy cell is biased by half its variance, and a negative cell has none |
| Linearize each site at its shrunken estimate, as penalized quasi-likelihood does | A variance between sites that arises by chance brings the site's own noise back into its weight |
| Integrate each site's likelihood over the random effect | Exact, but an estimated 0.3 s for each effect, and a report has over 1,000 |
| Invert the score test | Chosen |

A covariance is unbiased and nearly normal. A hypothesized log odds ratio predicts each cohort's covariance and its variance, and one Newton step turns the difference into a working estimate.
The usual meta-analysis of those accepts or rejects the hypothesis. For one table without noise this is the score interval of statsmodels, and for straight curves it is the Wald interval. Five details were needed:

- A site is linearized at the nearest effect within 4 standard errors of its own data. Otherwise precise sites that differ would give the mean odds ratio, not the mean logarithm.
  Noisy sites still lean to the former, by at most half the variance between sites.
- That variance is limited to its value at the estimate. Where the curves are flat, it would otherwise absorb any evidence.
- A negative cell counts as empty, or it would reject every effect.
- The noise on a level's share is about 4 times that on a cell, and decides whether the cell "outcome without exposure" is empty. The old variance omitted it.
- The 1% allowance for bias applies to the covariance, not to the logarithm. So an empty cell stays unbounded at any number of records. The cost is that a cell under about 1% of the covariance is never told from an empty one.

## Results

`python -m benchmarks.rare_effects`, on seeds 101 to 106; seeds 1 to 4 served for development. The last two rows are `--designs million_40 --seeds 101 102`. Widths are medians, in log odds.
Each pair is asked with and without covariates, so the effects are correlated in twos.

| Odds ratios | Asked | Covered, before and after | Refused | Unbounded | Width |
|---|---|---|---|---|---|
| All | 3,600 | 93.0%, 97.0% | 16.9%, 11.6% | 8.3% | 0.18, 0.20 |
| 40 equal sites | 720 | 87.6%, 97.6% | 24.0%, 19.4% | 3.8% | 0.10, 0.11 |
| 20 sites with different effects | 720 | 91.0%, 94.9% | 11.0%, 4.0% | 8.5% | 0.30, 0.31 |
| Exposure of 0.5% | 604 | 84.7%, 97.3% | 42.7%, 20.2% | 28.6% | 0.43, 0.83 |
| Outcome of 0.1% | 720 | 91.2%, 95.6% | 60.4%, 45.8% | 39.0% | 1.59, 2.93 |
| Outcome of 0.5% | 720 | 89.5%, 97.6% | 17.6%, 6.4% | 13.8% | 0.42, 0.50 |
| Outcome of 2% | 720 | 90.4%, 97.0% | 2.1%, 1.4% | 2.0% | 0.18, 0.18 |
| 40 sites of a million records | 240 | 92.7%, 97.1% | 3.3%, 0% | 0.8% | 0.060, 0.064 |
| Those with an outcome of 0.1% | 48 | 75.0%, 91.7% | 16.7%, 0% | 4.2% | 0.20, 0.23 |

The protective effect above is now -1.50, and 20 of 20 intervals cover it. In five studies with structurally empty cells, no interval covered before, and every combined one does now.
With a covariate, the synthetic population diverges for about a third of those pairs, and there is then no odds ratio.
An effect takes 18 ms instead of 11, as the mean of 1,312 questions to 12 sites, timed once each.

## The other measures

Slopes and correlations had a mild form of the flaw. Under the null they were unbiased. But a slope's weight held its own noisy estimate and the square of its noisy denominator, so
60 sites of 3,000 records gave 0.978 for a slope of 1, and 0.696 for a correlation of 0.707. With variances at the common effect and an unbiased square, they give 0.995 and 0.701. The two changes were not measured apart.
The benchmark's coverage is 97% before and after. Where effects differ between sites it is 93.1% for slopes and 91.7% for correlations, of 144 each.
By a reading of its code, the independence test is free of the flaw: its precisions do not use the pair's own covariance.

## Wrong guesses

- The first benchmark had mostly uneven sites, and the faulty estimator covered 95.6% there. The bias needs many similar sites with an expected cell of 10 to 50 records.
- Moving every allowance to the covariance widened adjusted intervals past the limits of four tests, mostly because the covariates' inflation then multiplied them.

## For fitted models

- Sum the sites' scores at common coefficients. Do not pool their own fits by their own information.
- A weight from a noisy information matrix shrinks the step by 1 / (1 + c²), where c is that matrix's relative noise. The bias does not average out over sites.
- Do not drop a site because its own fit diverges or its own cell is small. That selects on the noise.
- Separation is common in clinical data, since a drug has an indication. Keep intervals that reach 0 or infinity.
- Near the count gate, a released marginal count is too large, such as 350 for 250. Take it from an answer that the gate did not select.
- Most remaining refusals are for outcomes of 0.1% at sites of up to 100,000 records, whose count the gate suppresses. A fit must not depend on that marginal answer.
- Take the reference from expected outcomes. A fit on the same drawn outcomes shares their sampling error, and flatters the coverage.
