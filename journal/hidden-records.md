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
