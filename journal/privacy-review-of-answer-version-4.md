# Privacy review of answer version 4

A model that wrote none of the reviewed code checked it against [Privacy](../docs/privacy.md), [the accounting's argument](epochs.md#privacy-argument) and [the family query's](family-queries.md).
All verdicts are model-labelled. The fixes are that model's own, and have had no review.

**It found no release that exceeds its rho, and no value of a record that leaves without noise.** It found four ways around the family query's noise floor, one bit that an offer gave without noise,
and statistics of a withholding site in the tests of other pairs. Those are fixed. Two smaller gaps remain, each with a strict `xfail`.

## Faults in the noise floor

The figures are the Fisher information about one cell, from the kernel's real clipped sums, as a multiple of the query's share. The limit is 1.
Each plan is a test in `tests/queries/family/test_disguised_cells.py`.

| Plan of a dishonest coordinator | Before | Fix |
|---|---|---|
| 40 linear families each have a periodic spline that is 1 on all real values, with a coefficient of 30. It acts as an intercept that the bound did not see | 24 | Each term outside a cell adds its largest possible offset to the predictor |
| The same under the logit link, aimed at a pair | 2.1 | The same |
| 12 families each have a coefficient on another copy of one variable. The range of its main effects replaced the jump, and lacked the factor for copies | 7.8 | The range has that factor too |
| Eight equal columns of follow-up time are regressors. The moments have no such column, so they showed no copies | 5.4 | All columns of time in a query count as copies |
| 40 Poisson families share one exposure, aimed at it and a regressor, or at the regressor alone | 1.9, 1.7 | The exposure has cells, as the response has. The bound on the mean residual allows for an exposure of 0 |

Each grows with the number of variables that the plan can use, until only rho limits it.

The fixes for offsets, times and exposures cost honest plans little. On a study with seasons and one with three outcomes over person-time, the median noise on a score was unchanged, the 90th percentile rose by up to 22%, and the 99th by up to 48%.
In 94 tests of fitted effects, the noise on the exposure's score was unchanged at the 90th percentile, and 42% higher at worst. The fix for copies changes only plans with copies; its cost was not measured.

### What remains

After the fixes, 1,955 random plans of 24 families combined constant splines, products, missing indicators, exposures, all three links and coefficients up to 40. Five exceeded the share, by at most 1.49 times, each for the count of one level.
`noise_floor.py` and `coefficient_floor.py` add the squares of two changes that can move the same sum in the same direction, which can understate their effect by a factor of 2. A plan built for that reaches 1.6, and is the `xfail`.
The exact bound would double the loads of honest plans too, so it was not adopted. It can be confined to the sums that have both kinds of change, which needs the two modules to share their list of sums.

The profiles' bound assumes a record on each side of a bin's edge. With whole numbers from 0 to 69 as the owner, a cell of one value and one level had 1.3 times the profiles' share, and with eight equal owners 7.7 times.
That is 23% of an export's floor. The manual already excludes continuous variables with many values, so the code is unchanged.

## Faults in consent

The method changes the stored answers of one site, keeps the plan, and compares all that stays visible while that site withholds its evidence.
The study is `registry` with 30 variables and 4 sites, of which the withholding one has 12.

| Visible figure | It depended on | Fix |
|---|---|---|
| The effect, error and misfit of a family test, as float32 | The site's family answers, moments and level counts, although it lacks the pair | Every family test is concealed |
| A separation's bound, as float32 | The pooled correlations | It is rounded up to a standard value of `min_effect` |
| `path_misfit` of a moment test, with five bits | The pooled correlation of one end with a conditioner. An analyst can ask for many such tests | A test is concealed if the site holds any two of its variables |

Of that study's 183 listed pairs, 141 were visible before, and 51 keep their weakest test's statistics now. A site that holds nearly all variables concealed nearly everything already.

**What remains:** `notable_effect` and `path_misfit` of a visible test still keep five bits of pooled prevalences and shares. They derive from noisy answers, so they breach the steward's choice but no patient's guarantee.
Concealing every test would close that. It would also let a laboratory with three variables remove every statistic, and all that `verify` can recompute.

By reading, these held: a bundle omits the plan and its answers with any withholding source, a fit that read such a site is hidden, new fits omit a site that has left, and a fit's status has only rounded figures.

## A bit in the offer

A steward could repeat a full export and drop its additions. The offer then lost its previous export exactly if there had been one, even of a single waiting patient.
It now does so only if a sealed cohort is dropped, which a noisy count has already shown. `tests/site/lifecycle/test_additions.py` has the test.

## Timing

A coordinator could choose coefficients that are subnormal in float32, on a term that is 0 outside one cell. Processors that multiply those slowly would then take longer for each record of the cell, and the delay assumes equal times.
On an AMD EPYC the difference was within the noise of the measurement, and no other processor was tried. Such coefficients now count as 0.

## What held

| Claim | Check | Result |
|---|---|---|
| The family query's sensitivity | 3,903 random plans at the limits of validation, with filters, exposures, ranges from 1e-9 to 1e6 and rho from 1e-7 to 1e5; 31,224 neighbouring cohorts | At most 0.9989 of the bound. No exception, which would be an uncharged refusal |
| The summaries' sensitivity | 24 extreme records on a cohort with 8 profiles, 60 rare variables, events, a count and subgroups, at three prices | Moments 0.9982, profiles 0.9994, rates 1 |
| The floor of a filter on the response | One contrast under two links | 0.36 of the share |
| Refusals and charges do not depend on a record | A running site and a mock coordinator, with 13 hostile batches on three neighbouring cohorts | Equal reasons, texts and charges |
| One noise key serves one statistic | Reading: the key covers the cohort id, the query, the stage, the scale and the exact sums. The id covers every definition that an answer reads, the price and `min_record_count` | Held |
| No integer overflows | Reading: int32 sums of one tile, int64 totals, and scaled sums under 2**50 | Held up to 2**30 records in a cohort |
| The lifetime rho, an epoch's floor and five floors in all | Reading: every charge passes `_check_ledger_limits`. Forged entries, clones, returning exports, corrections, retractions and a new price table were followed through it | Held |

The accounting, the count gates and the migration were read, and their tests were run, but they got no new experiment. The charges of releases before 0.8.0 count against rho and against no floor; the manual now says so.
The review did not cover the readers of exports, the transport, or the timing of a real network.
