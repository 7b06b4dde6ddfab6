# Fitted effects

## Problem

Adjusted effects came from the moments, with a synthetic population and many allowances for what covariances cannot show. They could have the wrong sign under an interaction, a season or a subgroup.
`effect --fit` must instead fit the analyst's model at a price that is known beforehand. Its intervals must cover 93%, at most 5% of fits may be refused for outcomes of 1% or more, and at 40 sites of a million records
the intervals must be at most 1.5 times as wide as the same meta-analysis without noise. [The guide](../docs/effects.md#measurements) has the current figures.

## Design

| Module in `effects/` | Part |
|---|---|
| `models`, `terms`, `strengths` | The family of a question, from the dictionary, the marginals and the moments |
| `prediction`, `planning` | The predicted width, the price and every refusal before a charge |
| `fit` | `start_fit` and `advance_fit`: a pure function from the stored rounds and their answers to the next queries or the result. The coordinator, `verify` and the tests share it |
| `newton_step`, `equations` | One Newton step for each cohort, and the variances and allowances of its estimates |
| `estimator`, `family_effects`, `moment_effects` | The free sources |

1. Every coefficient is local to its cohort. From common coefficients, the prototype missed in 2 of 6 studies whose confounding differed by site.
2. A cohort's next coefficients are shrunk toward the other cohorts' by their noise. Starting each round from its own diverged at a 1% outcome, and steep coefficients also raise the next round's noise, through the floor.
3. A cohort's weight comes from its marginals and the other cohorts' information, so its own noise does not change it. [Score intervals](score-intervals.md) shows the bias that this avoids.
4. Cheap rounds repeat until the step is small, and only the last round gives the estimate. The interval allows for the curvature that the last step ignores, for the error of the information, and for omitted polynomials.
5. The coordinator commits a round's queries before it sends them. A new leader therefore sends the same queries, which the sites repeat for free.
6. The moments no longer adjust. The synthetic population, the allowances for steps and selective records, and the detection of zeros outside a subgroup are deleted.

## What sets the price

**The floor does.** The treatment's score is the count of one cell. With 10,000 events and a treatment of 20% without effect, its sampling deviation is 40.
A width of 1.5 allows noise of 45, which is a floor share of 0.05 in a single perfect round. No unbiased estimator can do much better, so a year's allowance of 0.1 buys about one fit at a 1% outcome.
Dozens of such fits need noise that is added once to the sites' total, by secure aggregation, which gives no estimate for each site.

The prototype had these widths at 40 sites of a million records, for a treatment of 20%. Each is the mean of two studies, which differ by up to 0.5.

| Rho, floor share | 1% | 3% | 10% | 50% | Linear |
|---|---|---|---|---|---|
| 0.0005, 0.0025 | 5.43 | 3.22 | 1.96 | 1.70 | 3.46 |
| 0.005, 0.025 | 2.05 | 1.37 | 1.17 | 1.13 | 1.51 |
| 0.0005, 0.1 | 2.41 | 1.56 | 1.19 | 1.13 | 2.57 |
| 0.005, 0.1 | 1.36 | 1.18 | 1.04 | 1.08 | 1.33 |

Under the log link, the floor assumed the largest fitted count, which gave widths of 2.2 to 12. Clipping the fitted count at 0.5 was wrong by 6.7 margins at a 10% outcome.
The kernel now weights records with a large fitted count down, by a factor that does not read the outcome, which gave 1.15 to 1.66.

## Options and failures

These figures are from development seeds. The guide's figures use other seeds.

| Option | Result |
|---|---|
| Shrinking each entry of the coefficients and the information separately, as in the prototype | It oscillated with 44 terms. A hazard ratio of 0.75 had the interval 0.48 to 1.07, and 0.69 to 0.80 with a spike-and-slab prior and a level for each cohort |
| Bayesian shrinking of the starting coefficients | At 10 small sites and a 1% outcome, the width fell from 17.8 to about 3 |
| Moving every curve and product in each round | Their noise raised the floor's noise on the information fourfold. Moving only those with a z-score of 2 narrowed hazard and rate ratios by about 30% with 44 terms, and the small suite's intervals by 7%. A z-score of 3 gained nothing there |
| Judging an empty cell by the step alone | The information of a rare level is mostly its prior, so 2 of 10 intervals missed. The cell's implied count is now compared with the noise too, and none of 20 missed |
| Lower `term_weights` for the covariates | They raise the noise on the information, and the floor fixes the treatment's noise anyway |
| Higher `term_weights` for the treatment, 1.7 and 3 | No gain |
| Curves of degree 8 everywhere | A width of 1.56 instead of 1.38 at a 1% outcome, so only cohorts with much information get them |
| Summing the floor's bound over a variable's main effects | 8 times the noise for 24 indicators. It now uses their joint range |
| Cheap rounds of 3% or 1.5%, at 40 sites of a million records and a 1% outcome | Median widths of 1.39 and 1.50 on 14 studies, against 1.41 with 6%. A worse start takes back what the last round gains. The studies above 1.5 mostly have a treatment of 5% |
| One or two rounds from coefficients of 0 | 1 and 4 of 12 intervals covered. A logistic fit needs about four |

## Free effects from the search's families

A second generator, `benchmarks.effect_coverage`, showed four errors that the first lacked. Each now has an allowance or an exclusion in `family_effects.py`.

| Cause | Error |
|---|---|
| The sites' record weights attenuate the path through a removed regressor | 6% of the estimate |
| They also move the trend of a curved effect | 12% |
| A site whose coefficients are far from the plan's has a larger Newton error | 3 margins at that site |
| Noise gave one site's marginal a false tail, and so a wrong unit | 33% at that site |

## A new-user cohort

A simulated cohort of 5 sites and 3 million records has censoring, unequal follow-up and 6 covariates. In `fedcausal run --seed 202`, four fits shared one allowance.

| Effect of the drug | True | Fitted |
|---|---|---|
| Hazard ratio of stroke | 0.75 | 0.743 (0.716 to 0.767); the search's family gave 0.755 (0.743 to 0.768) for free |
| Hazard ratio of cancer | 1 | 1.03 (0.93 to 1.14) |
| Rate ratio of visits | 0.7 | 0.695 (0.675 to 0.716) |
| Odds ratio of kidney injury without diabetes, from a separate fit with `--by` and the whole allowance | 0.8 | 0.81 (0.76 to 0.85) |
| The same with diabetes | 2 | 1.94 (1.89 to 1.99), which just misses |

The drug was adjacent to stroke and separated from cancer. With seed 201, the first pair was unresolved, since its paths nearly cancel given smoking alone.

## Not built

- **A sandwich variance.** It needs a second matrix in each answer, at the cost of the information's precision. The dispersion and the variance between sites stand in for it.
- **Ordinal and multinomial links.** Binary fits of each threshold or pair of levels estimate the same odds ratios without a new release, but each takes its own share of the allowance.
  The common odds ratio of an ordinal outcome is the thresholds' mean, weighted by p (1 - p), with the correlation that they have without covariates. It covered in all of 60 studies (seeds 301 to 360), at a margin of 0.042, where the narrowest threshold had 0.038.
- **Fits of outcomes that the count gate suppresses in the marginals.** At 0.1%, nearly all small studies are refused. Selecting sites by their events could bias the result, so this needs a gate of its own.
- **Starting from the search's family of the outcome.** With 6 strong covariates, the search's own family gave a hazard ratio 2 to 8 times narrower than a fit at a quarter of the allowance, partly because it starts near the solution.
  The fit's queries would then depend on the plan's sources, so `verify` and the rules for withheld sites would have to cover them.
