# Fitted effects

The prototype is in `experiments/fitted_effects/`, with tests in `tests/experiments/fitted_effects/`. It calls the real family release, count gate and
`FlooredMechanism` on sites in memory. **No command, site or coordinator uses it yet.**

## Problem

`effect --fit` must fit the analyst's model at a price that is known beforehand. Its intervals must cover 93%. At 40 sites of a million records, they must be at most
1.5 times as wide as the same meta-analysis without noise, for outcomes of 1% or more. The rounds, the price and the changes to the query must be known before answer version 4 is frozen.

## Findings

- **A logistic fit needs four rounds** from coefficients of 0. A linear one stopped moving after two in the one trace that was read.
- **A quarter's allowance, rho 0.005 and floor share 0.025, buys no fit of that width at a 1% outcome.** It buys one at 3%, about four at 10% or more, and one linear fit.
- **The floor sets the price.** A 1% outcome needs rho 0.0025 and a floor share of 0.1. Even that misses the width for most subgroups, incomplete data and treatments of 5%.
- **Poisson fits fail with today's family query,** in width and in coverage. A small change to the kernel removed most of the excess width in three cases.

## Design

1. Each round is a `FamilyQuery` of one family. The rounds take 5%, 5%, 10% and 80% of the price. Only the last gives the estimate.
2. The coordinator takes one Newton step for each site, over all coefficients, so every nuisance coefficient is site-local. A site's information matrix is first shrunk toward the other sites' mean, by its noise.
3. Each coefficient is pooled by random effects. A site's predicted variance, and so its weight, comes from its marginals and the *other* sites' information. Its own noise enters only the variance between sites, which all share,
   and its starting point.
4. The first step moves only the main effects. No step moves a coefficient, or the linear predictor's deviation, by more than 1.
5. Each site starts the last round from its own shrunken coefficients. **So that query differs between sites.**
6. A fit is refused if fewer than two sites release it, or if the square of its last step exceeds its margin. That refusal comes after the charge.

## Measurements

Run `python -m experiments.fitted_effects SUITE OUTPUT.csv`. Seeds 1 to 9 served for development, and the estimator did not change after them. The lists `small` and `large` were extended with further seeds after a first look, and all cases count.
The model has a binary treatment, a cubic curve of age, two binary covariates and one product. The reference is the generating coefficient. *Pooled* is the coverage of statsmodels' estimate on the pooled rows, which shares
the sampling error. *Exact* is the coverage of the meta-analysis of statsmodels' fits at each site, and a *width* is relative to that. One generator was used, and the analyst's model is nearly right for it.
All but the last 196 cases of `large` ran before the floor covered curves of tied variables.

### Coverage, widths and refusals

Treatments have shares of 5%, 20% or 50%, and effects are -0.7 to 1.1. Suite `large` has 40 sites of a million records, 35 cases in each row, and the price (0.005, 0.1): **four times a quarter's floor share.**

| Outcome | Refused | Covered | Pooled | Exact | Median width | Within 1.5 |
|---|---|---|---|---|---|---|
| 0.1% | 13 | 95.5% | 100% | 97.1% | 5.6 | 0 |
| 1% | 1 | 94.1% | 97.1% | 97.1% | 1.45 | 21 |
| 3% | 0 | 97.1% | 100% | 88.6% | 1.17 | 34 |
| 10% | 0 | 94.3% | 100% | 94.3% | 1.07 | 35 |
| 50% | 0 | 88.6% | 100% | 94.3% | 1.05 | 35 |
| Linear | 0 | 94.3% | 100% | 91.4% | 1.40 | 22 |
| Poisson, 10% | 1 | **85.3%** | 88.2% | 100% | 2.7 | 6 |
| All 245 | 15 | 92.6% | 97.8% | 94.7% | 1.23 | 153 |
| The 175 linear, or logistic from 1% | 1 | 93.7% | 99.4% | 93.1% | 1.16 | 147 |

A row's coverage has a standard error of about 4 points. At 1%, the median width is 1.37, 1.40 and 1.80 for treatments of 50%, 20% and 5%. It is 1.77 in a subgroup of half the records, and 1.87 with missing values.
At the quarter's real allowance, the first 49 cases had median widths of 2.37, 1.46, 1.23 and 1.26 for 1% to 50%, 1.50 for linear fits and 5.5 for Poisson ones.

Suite `small` has 10 uneven sites of 150,000 records on average, and 252 cases in each row. A fit takes such a site's whole yearly allowance, (0.02, 0.1).

| Outcome | Refused | Covered | Pooled | Median width |
|---|---|---|---|---|
| 0.1% | 100% | | | |
| 1% | **20.2%** | 93.5% | 95.0% | 2.9 |
| 3% | 2.0% | 97.6% | 98.8% | 1.79 |
| 10% | 0 | 98.8% | 100% | 1.35 |
| 50% | 0 | 97.6% | 100% | 1.17 |
| Linear | 0 | 96.0% | 98.8% | 1.77 |
| Poisson, 10% | 19.0% | 93.6% | 94.6% | 18.5 |

Of the 1,408 intervals, 96.4% cover. By setting, with 186 to 208 intervals each: plain 96.6%, nulls 96.6%, interacting confounders 96.0%, a subgroup 95.5%, values missing by age, disease and treatment 98.4%,
confounding that differs by site 96.6%, and effects that differ by site 95.1%. The required 500 effects in each setting are still to be run.

### The price

Suite `prices` gives these widths, for a treatment of 20% and equal effects at all sites. Each is the mean of two studies, which differ by up to 0.5.

| Rho, floor share | Part of a quarter's allowance | 1% | 3% | 10% | 50% | Linear |
|---|---|---|---|---|---|---|
| 0.0005, 0.0025 | A tenth | 5.43 | 3.22 | 1.96 | 1.70 | 3.46 |
| 0.00125, 0.00625 | A quarter | 3.41 | 2.37 | 1.45 | 1.32 | 2.31 |
| 0.005, 0.025 | All | 2.05 | 1.37 | 1.17 | 1.13 | 1.51 |
| 0.0005, 0.1 | | 2.41 | 1.56 | 1.19 | 1.13 | 2.57 |
| 0.00125, 0.1 | | 1.63 | 1.39 | 1.12 | 1.06 | 1.89 |
| 0.0025, 0.1 | | 1.39 | 1.19 | 1.10 | 1.06 | 1.56 |
| 0.005, 0.1 | | 1.36 | 1.18 | 1.04 | 1.08 | 1.33 |

No unbiased estimator can do much better under this floor. The treatment's score is the count of one cell. With 10,000 events and a treatment of 20% without effect, its sampling deviation is 40.
A width of 1.5 allows noise of 45, which is a floor share of 0.05 in a single perfect round. Where effects differ between sites with a deviation of 0.1, the noise hardly matters: the median width is 1.01 at the quarter's allowance.
In one study, 16 further covariates without effect left the width at 1.48, against 1.49.

### Rounds, and what each part gains

Suite `rounds` has 12 large studies with outcomes of 1% and 10%, at (0.005, 0.1), without the refusal. The distance is that from the exact meta-analysis, in margins.

| Variant | Covered, of 12 | Largest distance | Median width |
|---|---|---|---|
| 1 round | 1 | 7.8 | 4.05 |
| 2 rounds | 4 | 4.8 | 1.35 |
| 3 rounds | 11 | 1.2 | 1.20 |
| **4 rounds** | 12 | 0.4 | 1.16 |
| 5 rounds | 12 | 0.4 | 1.21 |
| 4, the last from common coefficients | 10 | 1.7 | 1.29 |
| 4, without shrinking the information | 12 | 0.8 | 1.15 |

Both misses from common coefficients are among the six studies whose confounding differs by site. The next table has the first 112 cases of `small` with a 1% outcome, from a script that is not kept.

| Variant | Refused | Covered | Largest distance | Median width |
|---|---|---|---|---|
| The prototype | 21 | 92.3% | 1.8 | 3.0 |
| Without shrinking | 14 | 94.9% | 1.9 | 3.4 |
| Weights from the site's own information | 17 | 96.8% | 1.0 | 3.0 |
| Both of those | 6 | 96.2% | 2.3 | 3.0 |
| Round shares of 10%, 15%, 25% and 50% | 6 | 96.2% | 2.6 | 3.8 |

**Neither the shrinking nor the predicted weights gained anything measurable.** The likely reason is that the noise on the information is independent of that on the scores, and multiplies only the last, small step.
The bias in [score intervals](score-intervals.md) needed many similar small sites, which neither suite has. Test 40 sites of 50,000 records, and delete both parts if they gain nothing there.

### The log link

The coefficient floor assumes the largest fitted count, which is 4 for an event whose real rate is 0.01. These widths are from three large studies at (0.005, 0.1), with a patched copy of the kernel.

| Limit on the fitted count | 1%, ratio 1.5 | 1%, ratio 0.75 | 10%, ratio 0.75 |
|---|---|---|---|
| Clipped at 4, as today | 4.37 | 12.3 | 2.24 |
| Clipped at 0.5 | 1.22 | 1.66 | 12.0, and wrong by 6.7 margins |
| **Weighted down to 0.5** | 1.22 | 1.66 | 1.15 |
| Weighted down to 0.25 | 1.15 | 1.63 | 1.35 |

Weighting multiplies the response by min(1, limit / exp(predictor)) in `_weigh_records`, with `max_variance` at the limit and `max_residual` at 1. That factor does not read the outcome, so the score keeps its mean of 0.
All weighted fits were within 0.3 margins of the exact one. Today's clip at 4 may also cause the low Poisson coverage; that was not isolated.

## Failures and wrong guesses

- Starting *every* round from a site's own coefficients diverged at a 1% outcome, with steps above 300. A full first step had taken a product's coefficient of 0.5 to 1.7.
  Steep coefficients also raise the next round's noise, through the floor.
- Lower `term_weights` for the covariates do not help. The floor fixes the treatment's noise at 34, whether their weight is 1 or 0.2.
- More rounds do not help a noisy fit. At a 0.1% outcome, five cheaper rounds gave a width of 7, and four gave 4.

## What must change before answer version 4

| Where | Change | Reason |
|---|---|---|
| Kernel | Weight the log link down to a limit of about half the largest response | See above. **The floor's argument must then cover that weight,** which was not checked |
| `Family` | A filter on the levels of a discrete variable, under the gate and the floor | Only an outcome's `applies_if` restricts the records today. `--by`, and a treatment's own subgroup, cannot be expressed |
| `FamilyQuery` | A round for fits, with its price in the query, and so in the noise key and the ledger | `round` is 1 or 2, and fixes the price. One noise key must never serve two scales |
| Site | Accept coefficients that differ between cohorts | The last round needs them. `verify` derives them from the earlier answers |
| Features | Let the query supply the prevalence of a level whose marginal is gated | At 0.1%, an answered large fit had 14 of 40 sites, and no small fit had two. Selecting sites by their events may bias too. This needs its own gate |
| Price table | Give fits `EPOCH_FIT_FLOOR_SHARE`, 0.1, in each quarter, and drop their limit of 5 times rho | It buys one fit at 1%, and by the table about four at 3% and ten at 10% |

The last change keeps one floor for each epoch. It weakens claim 4 of [Epochs](epochs.md) from 5 floors in a lifetime to 6.5, a deviation of 3.9 records instead of 4.5. That is a decision about the privacy promise.
A floor for each cell, across fits, would leave rho as the limit for unrelated outcomes: two fits at 1%, four at 3% and ten at 10%. Fits of one outcome would still share its cells with their covariates.
Dozens of fits at 1% need noise that is added once to the sites' total, by secure aggregation, which gives no estimate for each site.

The query has no ordinal or multinomial link, and releases no sum for a sandwich variance. A new link changes no existing answer, so it can follow later. An added sum would change them.

## Steps to land it

1. Make the changes above. Remove the expected failure `test_rate_ratio_is_as_precise_as_an_odds_ratio`, and measure Poisson coverage again.
2. Move `newton_step.py` and `fit.py` to `effects/`. Turn the loop into a pure function from the stored answers to the next queries, for the coordinator and `verify`. Delete `sites.py`.
   Give `combine_sites` a parameter for the weights, in place of `pool_estimates`. Pool a site's cohorts first.
3. Build the family from the adjustment set. Drop a covariate that is constant or gated at a site; the prototype drops the site. Support a single site.
4. Predict the width from the marginals and `build_design`, which read no record. Show it with the price, choose the round shares by it, and refuse a hopeless fit *before* any charge. Reserve all four rounds at once.
5. Start from the stored family of the outcome if there is one. In one study, two rounds from nearly right main effects gave a width of 1.28 instead of 1.49.
6. Measure what is missing: 500 effects in each setting, another generator, a continuous treatment, counts, a hazard that changes over time, heteroskedastic outcomes, and a misspecified model, whose estimand the clipping weights change.
