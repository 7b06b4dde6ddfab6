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

On a cluster of three replicas and five site processes (seed 701, with tiers), the four fits shared one allowance, and `verify` repeated them. Each pair's dossier had its fit.

| Effect of the drug | Started from | Share | True | Fitted |
|---|---|---|---|---|
| Hazard ratio of stroke | The command line | 30% | 0.75 | 0.752 (0.721 to 0.785) |
| Hazard ratio of cancer | The client | 25% | 1 | 0.987 (0.934 to 1.04) |
| Rate ratio of visits | The command line | 10% | 0.7 | 0.698 (0.691 to 0.706) |
| Odds ratios of kidney injury, without and with diabetes | The web app | 35% | 0.8 and 2 | 0.808 (0.769 to 0.848) and 1.94 (1.87 to 2.01) |

With each of the noise seeds 701 to 706, the drug was adjacent to stroke and separated from cancer.

## Why 95% intervals cover 97%

I expected the allowances to explain it. On seeds 1 to 41, the errors divided by the fixed-effect standard error had a deviation of 1.02, so the variances themselves are right.
The largest allowance was that for omitted polynomials, which took the noise on the upper degrees for confounding. It now subtracts that noise's variance.
On the same answers of 2,128 fits, that narrowed the intervals by 1.5% on average and by 35% at most, and moved the coverage from 97.2% to 97.0%.

The rest is the random-effects model. The meta-analysis without noise covers 97.2% of the same cases, because its variance between sites is above 0 in about half of the studies whose sites are equal.
Fixed effects would remove that, and would fail wherever the sites differ, so the model stays.

## Ordinal and categorical outcomes

| Option | Result |
|---|---|
| Baseline-category logits, each on the records of two levels | Chosen for a categorical outcome. They estimate the multinomial coefficients (Begg and Gray, 1984), and all 168 intervals covered those of `MNLogit` |
| Continuation-ratio logits | Not built. Their likelihoods are independent, but their common coefficient is not the proportional-odds ratio that analysts ask for |
| The mean of the cuts' combined intervals, with the correlations of sampling errors (release 0.9.0) | Wrong in both directions. The privacy noise of two cuts is independent, and their variance between sites is nearly the same quantity. It also gave no result if one site suppressed a level |
| The mean of the cuts within each cohort, with sampling error, noise and bias apart, and then the meta-analysis | Chosen. All 84 intervals covered the estimate of `OrderedModel`, and the test of proportional odds rejected in 1 of them |

On seeds 1 to 8, the earlier margin was 1.19 times the new one at equal sites, and only 0.83 times at sites with different effects.
My first pooled reference gave all sites one coefficient for a confounder that differs by site. Only 2 of 12 intervals covered that biased estimate, and all 12 the truth.

## Sites with other units

I first blamed the weights, as the bug's file did: a site with larger values has a larger variance. Nearly equal weights for sites that clearly differ changed the failing case in no digit. The sentence showed the cause: its values were clipped at a typical site's limits.
Each cell has the combined intervals that cover the sites' mean, of 48, and the share of the sites' own that cover. One of 8 or 6 of 30 sites have the exposure or the outcome in a unit that differs by 3 or 8.

| Option | Result |
|---|---|
| 0.11.0 | 41, 88% |
| Common limits that include the widest site | 44, 96%. A site with a narrower exposure stays hidden in the noise of that range |
| The same with nearly equal weights | 44, 96% |
| **Limits of its own for a cohort whose range is much wider or narrower** | 48, 96% |

On seeds from 7001, 0.11.0 has 40 and 87%, and the chosen design 48 and 97%.

## Nearly separated outcomes

Refusing them from the moments' correlations was rejected: a covariate with a slope of 5 or 10 gives good intervals, and has the same correlation as one of 30.
Instead the fit reports what its last round shows. Along the coefficients, the score over the intercept's information is about (π²/6)(1 - s²/s'²), for the predictor's deviation s and the solution's s'. That needs no matrix, and its upper confidence bound gives the outer bound.
Applying it from a deviation of 2.5 left 4 of 24 development fits missing, since noise ends the rounds as early as 2.1. It now applies from 1.5.

On seeds from 7001, 192 fits have a slope of 1.5 to 30 in the exposure or the covariate, at four sites of 50,000 or 300,000 records.

| Release | Charged without a result | Cover | Unbounded | Median margin at a slope of 2 in the exposure, then 3 |
|---|---|---|---|---|
| 0.11.0 | 20 | 153 of 172 | 9 | 0.07, 0.16 |
| Now | 0 | All 192 | 53 | 0.08, 0.21 |

## Fits while exports wait

In the first 14 days of a quarter, a graph keeps the previous exports of the refreshed sites, whose records are deleted. Over a fifth of such sites refused every fit, and advised a new search, which gave the same graph.

| Option | Result |
|---|---|
| Keep the previous records for fits | Rejected. A refresh is how a site removes corrected and withdrawn records |
| Let a search use the new exports at once | Rejected. A cohort answers each round once, so it would have the old plan for its whole life |
| Fit the new exports under a roster of their own | Not built, and the only complete fix. Reading, bundles and `verify` all find a fit through its graph's roster |
| Fit the sites that have not refreshed | Built. The search's own `decide_step` says which sites it would still hold back, and those do not count toward the fifth. If a new search would use them, the refusal stays |

The fit is still refused if the remaining sites are too small, as when the site with 91% of the records refreshes first.

A further attempt planned the fit from the graph's marginals, and asked its rounds of the new exports. Its price would stay free to ask, and it needs no second roster. It ran in one process, with 4 sites and 8 seeds for each row.

| Change between the exports | True slope | From the previous marginals | From the new export's own |
|---|---|---|---|
| None | 0.3 | 0.302; 8 of 8 intervals cover | 0.302; 8 |
| The exposure's deviation grows by 15% | 0.3 | 0.301; 8 | 0.300; 8 |
| None, with a confounder's level of 600 records at each site | 0 | 0.000; 8 | -0.008; 8 |
| That level falls to 250 records, under the count gate | 0 | **0.062; 0** | 0.000; 8 |

A site codes a suppressed level as another one, and only its new marginals show that the fit must filter it. So the fit needs those before it is planned, and asking for its price would charge the site and need it online.
The attempt was dropped: a fit that names its absent sites is better than a wrong one.

## Outcomes under the count gate

Twelve sites of 50,000 records with an outcome of 0.5% have 250 events each, and the marginals' gate needs about 400. Its margin keeps a refusal from revealing a count under the minimum, so it cannot be lowered without less noise or a larger delta.
To see what the gate costs, I set its margin to 0 in a simulation, which is not private, and estimated 36 odds ratios of independent treatments of 5%.

| Sites | Unbounded | Median interval from the moments | A fit with the whole allowance |
|---|---|---|---|
| 12 | 12 | 0.16 to 2.17 | Refused: a factor of 7.5 to each side |
| 40 | 1 | 0.48 to 1.51 | Refused: a factor of 2.8 |

The informative cell has 12 records at a site, and the noise floor exists to hide a cell of 10. So even without a gate, these sites give only very wide intervals.
A gate of the fit's own would gain nothing, since the fit is then refused for its width. Only noise that is added once to the sites' total would help.

## Not built

- **A sandwich variance.** It needs a second matrix in each answer, at the cost of the information's precision. The dispersion and the variance between sites stand in for it.
- **Ordinal and multinomial links in the kernel.** The binary fits above need no new release, but each takes its own share of the allowance, and one rare level can refuse them all.
- **Fits of outcomes that the count gate suppresses in the marginals.** At 0.1%, nearly all small studies are refused. Selecting sites by their events could bias the result, so this needs a gate of its own.
- **Starting from the search's family of the outcome.** With 6 strong covariates, the search's own family gave a hazard ratio 2 to 8 times narrower than a fit at a quarter of the allowance, partly because it starts near the solution.
  The fit's queries would then depend on the plan's sources, so `verify` and the rules for withheld sites would have to cover them.
