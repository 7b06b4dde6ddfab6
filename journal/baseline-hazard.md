# A piecewise baseline hazard

## Problem

A hazard ratio came from a Poisson model with a constant baseline. Where treated patients are followed for half as long, a Weibull shape of 0.6 moved its logarithm by 0.25, at a margin of 0.023.
A hazard that is 40 times higher in the first month moved it by up to 1.09. A fix must keep the bytes of every earlier query, and a record's weight must not depend on its time, which is part of the outcome.

## Design

The exposure of a family is any spline of the time, so it can be the cumulative baseline hazard u(T). What was missing is a way to estimate u.
A fit may now have *time terms*: splines of the exposure's own variable, with coefficients of 0. `effects/baseline_hazard.py` makes them polynomials of u(T), because the integral of such a polynomial over the hazard is again one.
The site's ordinary scores and information then give the likelihood's scores for the log hazard, and the baseline becomes part of the same Newton step. Its error enters the interval like that of any covariate.

| Concern | Treatment at the site |
|---|---|
| Sensitivity | The kernel is unchanged. A time term's precision moves to the intercept, whose column holds the largest integer, so the norm is an upper bound and the weight ignores the time |
| Noise floor | The term is not centered. Its jump is twice its magnitude, which covers its product with the exposure, and its mean counts against every cell |
| Count gate | The sums cover the family's complete cases, as before. Like any spline, a term can cover few records, and the floor protects those |

## Options

Each cell is the mean error of the log hazard ratio, then the mean margin, at 4 sites of 250,000 records on seeds 1 to 3, 6 or 9. "Spike" is the high first month. The treated are followed for a half, or for a fifth, of the time.

| Option | Constant, half | Weibull 0.6, half | Weibull 2, half | Spike, half | Spike, fifth |
|---|---|---|---|---|---|
| Release 0.8.0 | 0.007, 0.026 | 0.249, 0.023 | -0.574, 0.039 | 0.363, 0.025 | 1.033, 0.024 |
| Degree 2 | 0.005, 0.027 | -0.004, 0.027 | 0.003, 0.053 | -0.064, 0.016 | -0.183, 0.017 |
| Degree 4 | 0.000, 0.026 | -0.006, 0.026 | 0.012, 0.053 | 0.002, 0.020 | -0.048, 0.022 |
| Degree 6 | 0.005, 0.030 | 0.002, 0.037 | -0.012, 0.065 | 0.001, 0.020 | -0.013, 0.021 |
| Degree 6, with the terms' own information predicted | 0.005, 0.032 | -0.034, 0.085 | -0.024, 0.067 | -0.020, 0.042 | -0.028, 0.048 |
| **From 2 to 6, while the highest two have large steps** | 0.004, 0.028 | 0.003, 0.033 | 0.007, 0.048 | 0.004, 0.020 | -0.010, 0.035 |

A fixed degree of 6 failed where events are fewer. At 8 sites of 200,000 records and a constant hazard, its intervals were 2.7 to 6 times as wide as without noise, where release 0.8.0 had 1.7.
The terms share one floor, and their noise made the baseline jagged. Halving their `term_weights` did not help. The chosen rule has 1.5 to 2.9 on 12 studies, with a median of 2.0.

On seeds 301 to 312, the chosen rule covered in 116 of 120 studies of ten baselines, event rates and lengths of follow-up, with mean errors of at most 0.010.

**Cost.** With a constant hazard and unequal follow-up, at 40 sites of a million records, the median width relative to a constant-hazard fit without noise rose from 1.50 to 1.81, at 30% of the allowance.
Predicting 2.5 times the noise raised the default share to 100%, and alone gave only 1.63 on other seeds. At 10 small sites the width rose from 2.3 to 2.9.

Two designs were rejected on paper. A term of log time with a free coefficient (Aitkin and Clayton, 1980) makes the weights depend on the outcome. A separate round for the baseline has no covariance with the coefficients.

## Narrowing the interval

Splitting the variance showed two causes. The sampling part alone was 1.15 to 1.57 times the whole margin without noise, and with half of the patients treated, the time terms brought more noise than the treatment's own score.

The log link gives a record a weight w below 1. The variance was the inverse of the information, which sums w h, but the scores' variance sums w² h. The answer already has that total, as the sum of squared residuals.
The smaller group of the exposure decides the variance, and its weight can be far from the mean: 0.55 against 0.85, or 0.52 against 0.36. So `estimate_mean_weight` moves the mean weight to each group's mean predictor.
In 18 studies, its result was 0.88 to 1.28 times the exact sandwich's factor for the link's weights alone. Only a single contrast of two levels gets it, and any other keeps the upper bound of 1.

These are median fixed-effect margins, relative to a constant-hazard fit without noise, in 9 studies of 6 sites of a million records (seeds 1 to 9).

| Change | Margin |
|---|---|
| Release 0.9.0 | 1.96 |
| Predicting 3 times the noise, and a weight of 0.5 for curves and products | 1.55 |
| Also the mean weight | 1.43 |

| Option, at the whole allowance in 4 studies | Result |
|---|---|
| A weight of 0.5 for curves and products, with 2 for the time terms | 2% to 10% narrower. The noise on the time terms' information nearly halves, because the terms share the floor's limit on fitted values. At sites of 200,000 records, which have fewer curves, the median of 12 studies was equal, so only detailed models get it |
| Weights of 2 or 3 for the time terms, or 2 for the treatment | No change, since the floor binds |

On seeds from 4001, at 40 sites, the median width is 1.47, and 11 of 21 are within 1.5. The default share rose from 30% to 100% in the median, which `--share` can lower. At 10 small sites, 96.7% of 429 intervals cover.

## Tied times

The equations assumed that an event at u(T) stands for a point. With ties it stands for the interval of u that ends there. And u(0) was 0, so an event on day 0 had no exposure.
A direction is now constant on each tied interval, and least squares gives the polynomial nearest to its mean. The site's terms and its kernel are unchanged. The problem was to find the ties.

| Option | Result |
|---|---|
| Read the ties from the released quantiles | Failed. Whole years gave quantiles such as 1.43, 2.20 and 3.33 |
| A positive exposure at time 0, with the polynomials raising it | Results, but 5 to 7 rounds and margins of 0.16 to infinity. Polynomials spread the excess over the first month |
| **An indicator of the first time, as a term of the first round** | Its score is the excess, which sets u(0) at once. Three rounds, and a margin of 0.04 |
| A wave of period 1, summed over the fitted values | It found whole numbers, but censoring at exactly 1 or 3 years would pass for them |
| **Waves summed over the events, for up to three units** | Chosen. The horizon selects among 1, a week, a month and a year |

Six sites of 50,000 or 200,000 records, an event of about 8%, and shorter follow-up among the treated; 12 studies each on seeds from 7001. Each cell has the results, those that cover Cox's estimate, and the median margin.

| Times | 0.11.0 | Now |
|---|---|---|
| Days | 12, 12, 0.061 | 12, 12, 0.059 |
| 3% have the event on day 0 | 0 | 12, 12, 0.038 |
| The same on day 1 | 12, 12, 0.085 | 12, 12, 0.036 |
| 12 whole months | 11, 3, 0.064 | 12, 12, 0.052 |
| 5 whole years | 3, 0, 0.087 | 12, 12, 0.043 |
| 5 steps of 0.2 | Not run | 5, 3, 0.145 |

The last row stays open. The first round has no further term, and a wave finds only the period that it has.

An independent test, by a model, found two more cases. The first version probed only units that nearly divide the horizon, and decided once for all sites, so it tied the exact times of a minority.
Other units now take the spare probes. Each cohort's own wave decides, with the pooled share as its prior. The errors below are against Cox's estimate, at 6 sites of 100,000 records, on 2 or 3 seeds.

| Times | 0.11.0 | First version | Now |
|---|---|---|---|
| Weeks, horizon of 30 days | 0.17 to 0.20 | 0.09 to 0.11 | Under 0.01 |
| Weeks, horizon of 180 days | 0.03 | 0.04 to 0.05 | Up to 0.01 |
| Years at 2 of 6 sites | 0.05 | 0.05 | Up to 0.01 |
| Years at 4 of 6 sites | 0.09, or no result | -0.06 to -0.13 | Up to 0.01 |
| Years, horizon of 1,000 days | No result | No result | 0.01 to 0.03, at margins of about 0.03 |
| Weeks, horizon of 60 days | 0.08 | 0.07 to 0.09 | The same: 1, 12 and 30 take the probes |

The further probes share the first round's noise. At 6 sites of 15,000 records, the median margins of 40 fits went from 0.148, 0.161 and 0.164 to 0.175, 0.151 and 0.161, at horizons of 30, 180 and 1,000 days.
At that size the noise often hides the probes, in both versions. With whole years, 14 of 40 fits had no result, and 6 of the other 26 missed Cox's estimate.

## Times at any spacing

A wave finds only the period that it has, so the probes missed visits every 50 days, and at small sites their noise hid whole years. More waves do not help: the floor divides one limit among all terms of the time.

| Option | Result |
|---|---|
| Put the bias of unknown ties in the interval | Rejected on paper. The bias is about half a step of u, times the difference of 1 / mean(u) between the groups. Without any knowledge of the step, that is 0.3 for the studies above |
| A histogram of the events, with one indicator for each bin | Rejected on paper. With 64 bins, a bin's noise is 8 times that of one count: about 2,800 at 6 sites, whose 5 times have 1,800 events each |
| **A round of 128 cosines and 128 sines of the time, over all records** | Chosen. The noise of each sum grows with the root of their number, and the inverse transform averages that out. All records are ten times as many as the events |
| The same with 12 segments in each period | The interpolation's 11th harmonic gave the horizon's records a false peak of 0.8%, at 4.6 deviations. It now has 24 |

`effects/time_spectrum.py` takes the peaks by matching pursuit, adds the best equal spacing from a matched filter, and drops the times at which a cohort clearly has no records.
Censoring alone can be tied, so the first Newton round still has one wave over the events, which peaks at those times. Its period is 1.03 horizons, since the horizon would otherwise share the phase of time 0.
The records at time 0 give the prior of the first hazard where its indicator is too noisy. Without that prior, 7 of 8 fits of whole years from 0 failed at small sites, and with it 1 of 8.

The exposure is now a step function of tied times. With events at visits and continuous censoring, the interpolated one gave an error of -0.137, and the steps give -0.009.

The true log hazard ratio below is 0, at 6 sites of 15,000 records, on 24 seeds from 101. Each cell has the results, those that cover, the mean error and the median margin.

| Times | Waves of fixed units | Spectrum |
|---|---|---|
| Exact | 24, 24, 0.00, 0.20 | 24, 24, 0.01, 0.21 |
| 3% have the event on day 0 | 24, 23, 0.03, 0.19 | 24, 24, 0.01, 0.19 |
| 5% are censored on day 0 | 24, 23, 0.02, 0.21 | 24, 24, 0.02, 0.24 |
| Whole years from 0 | 14, 13, 0.08, 0.28 | 23, 23, -0.02, 0.21 |
| Visits every 50 days | 24, 9, 0.16, 0.17 | 23, 21, -0.02, 0.15 |

**Cost.** One more round of 6%, a query of 118 kB, and about 3 s of one core for a million records at each site.
On 200 studies of 10 sites with continuous times (seeds from 53001), the median width rose from 2.77 to 2.98, and 197 intervals cover before and after.

### Events between the tied times

The steps assumed a hazard of 0 between the tied times, once half of the events were on them. Every other event then counted at the previous tied time. Three inputs showed that:
events that are partly found at visits, a narrow peak of exact times, which the spectrum took for a tie, and monthly visits, whose late times were dropped as empty.

The wave already measures the share of events between the times. At a regular spacing, that share of each interval's hazard is now continuous. The wave's peaks are flat, since an error of 3 days in a yearly time had cost 8% of the share.

| Option | Result |
|---|---|
| Never tie if some events are untied | No bias, but 5 of 13 inputs did not converge |
| The untied share at any spacing | 5 of 6 fits of a peak did not converge, because one share does not suit a long last interval |
| Irregular times stay untied from a share of 15% | 5 of 8 fits of nine irregular visits failed at small sites, where the spectrum misses some visits. Over two times now need 35% |
| Always keep times with 30% of the mean count | Irregular visits kept a false lattice, and a margin of 0.52 instead of 0.08. So it applies only if most times have records |
| Skip each lattice that one peak dominates | The next lattice gave that peak a wrong time. The best lattice is now reduced to its peak |

The true log hazard ratio is 0, at 4 sites of 150,000 records with continuous censoring, shorter among the treated, on 12 unused seeds. Each cell has the intervals that cover Cox's estimate, the mean error and the median margin.

| Event times, up to 1,825 days | Waves of fixed units | No hazard between ties | Untied share |
|---|---|---|---|
| Exact | 12, 0.00, 0.04 | 12, 0.00, 0.03 | 12, 0.00, 0.03 |
| Exact, 64% near day 270 with a deviation of 10 | 12, 0.00, 0.04 | 6, -0.06, 0.02 | 12, 0.00, 0.02 |
| The same with a deviation of 3 | 12, 0.00, 0.07 | 2, -0.08, 0.03 | 12, 0.00, 0.12 |
| 65% at yearly visits | 0, -0.24, 0.04 | 0, -0.10, 0.05 | 12, 0.00, 0.05 |
| 90% at yearly visits | 0, -0.24, 0.04 | 6, -0.05, 0.05 | 12, -0.01, 0.04 |
| Monthly visits | 12, 0.00, 0.04 | 7, -0.04, 0.05 | 12, -0.01, 0.03 |
| Nine irregular visits, which also end the follow-up | No result | 12, 0.00, 0.02 | 12, 0.00, 0.02 |

At sites of 30,000 records, about 3 in 10 fits of the narrowest peak do not converge. Half of them had a wrong interval before.

### Tied times without events

With all events at one early visit, the fit converged to a wrong baseline. The first time, the visit and the horizon had one line in u, so the horizon's hazard could only fall if the first time's rose. The guess that the Newton steps were too slow was wrong.

| Option, at 4 sites of 100,000 records on 4 to 6 seeds | Result |
|---|---|
| The first time shares the second's position, unless it has a tenth of its hazard | The error fell from 0.13 to under 0.01. Events on day 0 and at one visit still had 0.17 |
| **Also positions by rank, and a degree up to the number of ranks with hazard, less 1** | Both under 0.01 |
| Ranks in the round with probes too | Its first step had the wrong sign for a late visit, since the site's terms are still those of continuous times |
| Leave one or two peaks untied if any events lie between them | 7 of 8 fits had no result |
| **A constant hazard between one or two irregular peaks** | With a tenth of the events between them, the error went from -0.05 to -0.01 |
| The same between more times | An error of 0.04, because those events were at undetected early visits |
| Detect untied events from 1.5 deviations instead of 3 | No clear change |
| **An allowance of 4% of the exposure's shift through censoring, unless the times are a regular series** | It addresses errors of 0.02 from undetected visits, and of 0.16 at a visit that 9% of the treated reach |

These fits have 34 shapes of hazard and censoring, log hazard ratios of 0 and 0.3, and unused seeds from 101. A miss is an interval without Cox's estimate.

| Version | Fits | No result | Misses | Median margin |
|---|---|---|---|---|
| Before | 69 | 7 | 12 | 0.060 |
| After | 69 | 5 | 0 | 0.059 |
| After, with further seeds | 115 | 7 | 1 | 0.054 |

A fit still has no result if about 70% of the events are at one visit, or 78% at irregular visits, and the others are continuous.

## The search's regressions

They keep a constant baseline, and no stored answer relates an event to its time. Their result is therefore reported as what it is, a rate ratio, and names `--fit` for the hazard ratio.
