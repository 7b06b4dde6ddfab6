# Records that the count gate hides from an effect

## Problem

A level with under about 400 records at a site is suppressed, and its records get the features of a released level. Up to about 200 missing values get no mask, and count as average ones. Both are small against a site, but not against the exposed patients or the events.
`python -m benchmarks.hidden_records` draws such studies, and compares with statsmodels on the pooled rows.

## Options

| Option | Result |
|---|---|
| Filter a level only where the uncounted records exceed the noise, as 0.10.0 did with a further limit of 2% | The noise on that count is about 100 records, so 150 records of a strong confounder are invisible. Rejected without a run |
| In a fit, add the worst case to the interval | For 100,000 records, 20% exposed and an outcome of 10%, 60 records at each site move the log odds ratio by 0.03. The standard error of 10 sites is 0.008, and a filter multiplies only the floor's noise by 1.4. Rejected |
| One filter for all sites | One small site would remove a level that all others release. Rejected |
| **Each cohort filters the levels that it has not released** | Chosen for fits. A cohort that needs over 8 filters, the limit of a query, takes no part |
| Refuse a free effect with a suppressed level | A declared level without records would refuse every effect of its variable. Rejected |
| **Add the worst case of the uncounted records to a free interval** | Chosen. Their number is the cohort's count less its released levels, plus the noise on the mean over cohorts |
| A symmetric allowance for unmasked missing values | With 450 exposed patients it exceeds the estimate, so a strong effect would lose its sign. Rejected: average values only shrink an effect, so **only the outer bound moves** |

The first guess about the missing values was incomplete. Most sites of such a study do have a mask, and the slope is still too small, because the change of the exposure's variance is within each cohort's noise. Pooling that change corrects the estimate itself.

## Measurements

The design was checked on seeds 1 to 24, and measured once on seeds 5001 to 5040. A margin is half the interval's width, of the logarithm for a ratio. Each pair of figures is 0.10.0, then this design. The refusals are the same in both.

| Hidden records | Source | Intervals | Refused | Cover the pooled estimate | Median margin |
|---|---|---|---|---|---|
| Rare binary confounder | Fit | 36 | 4 | 33, 36 | 0.216, 0.203 |
| Rare level of a confounder | Fit | 40 | 0 | 30, 40 | 0.031, 0.026 |
| Rare level of the exposure | Fit | 40 | 0 | 37, 39 | 0.063, 0.078 |
| Missing outcomes or exposures | Fit | 80 | 0 | 80, 80 | Unchanged |
| Rare binary confounder | Free | 2 | 38 | 1, 2 | 0.144, one unbounded |
| Rare level of a confounder | Free | 8 | 32 | 3, 8 | 0.046, 0.149 |
| Rare level of the exposure | Free | 40 | 0 | 32, 40 | 0.053, 0.082 |
| Missing outcomes | Free | 40 | 0 | 37, 40 | 0.029, 0.034 |
| Missing exposures | Free | 40 | 0 | 40, 40 | 0.038, 0.039 |

In all, 89.9% and 99.7% of 326 intervals cover. The generator is the one that the design was checked on.

## An ordinal exposure

Its suppressed records count as the nearest released level. No answer shows their level or their outcome.

| Option | Result |
|---|---|
| Their summed distance times the largest residual, as for an ordinal outcome | Rejected without a run. It ignores that far records also raise the exposure's variance, and gives a margin of about 1 for a slope of 0.5 |
| Report the trend among the released levels, as a fit does | Rejected. It is narrower, but misses the pooled slope if a far tail levels off |
| Read their outcome from the curvature at the last released level | Rejected. A saturating effect at that level can cancel it |
| **The exact change of the slope if all lie on one suppressed level, at either extreme of the outcome** | Chosen. The two bounds differ, so a rare event widens mostly one side |

Two tests had limits on the width that only a linear tail met: with a flat tail the answers are nearly the same, and the pooled slope is half as large.

The benchmark now also has trends, a threshold and events on day 0. These are seeds 6101 to 6140, each with 40 questions. Each pair of figures is 0.11.0, then 0.12.0, whose noise also differs.

| Hidden records | Source | Refused | Cover the pooled estimate | Median margin |
|---|---|---|---|---|
| Rare top level of a trend | Free | 0 | 29, 40 | 0.010, 0.024 |
| The same, adjusted | Free | 11 | 25, 29 | 0.012, 0.026 |
| Rare far levels of a trend | Free | 0 | 30, 40 | 0.026, 0.099 |
| Threshold of a confounder | Free | 26 | 13, 14 | 0.036, 0.049 |
| Threshold of a confounder | Fit | 0 | 37, 40 | 0.072, 0.094 |
| Events on day 0 | Free | 5 | 35, 35 | 0.033, 0.035 |
| Events on day 0 | Fit | 10, 0 | 30, 40 | 0.098, 0.050 |

With the earlier questions, 95.3% of 679 and 99.9% of 688 intervals cover. The allowances are worst cases, so the intervals are conservative.
