# The skeleton from family regressions

## Problem

Release 0.6.0 tests every pair on one additive Gram matrix, which cannot see its own bias. So 24 rules withdraw whatever might be biased.
At 120 variables, 12 sites and 3 million rows, it calls 37% to 58% of the clear edges `adjacent`. A clear edge has an odds ratio of 1.3 or a
partial correlation of 0.05, and z over 10. The goal is 80%, within three limits: 1 in 1,000 `adjacent` edges false, 1% of the clear edges
`separated`, and false `unresolved` pairs at most 15% of the true edges.

The family method replaced those rules in release 0.8.0. **This file records its prototype:** the design, the options, and the results and failures at that time.
[Planned search](planned-search.md) has how it entered the product, [whole studies](whole-studies.md) and [false separations](false-separations.md) have the later changes, `docs/method.md` and `docs/search.md` describe it as it is now, and `docs/accuracy.md` has its current figures.
This command scores the product's search, with and without each check:

```sh
python -m experiments.family_method development --seeds 1 2 3 --size medium --ablate
```

## Method

1. **First round.** Sites release today's count, marginals and moments (rho 0.075), and a *profile* (0.005): for each variable with a flat
   distribution, such as a calendar time, the sum of every other variable in 128 bins. Its principal components are that variable's learned shapes.
2. **Pooled matrix.** The sites' correlations are averaged, and moved to the nearest positive definite matrix, weighted by their precisions. It only proposes sets.
3. **Order.** Eight chains sample causal orders. The plan uses the order that agrees with most of the sampled edges.
4. **Parents.** Moment tests grow and shrink each variable's parents among the earlier ones, and screen every other pair given them.
5. **Family round** (0.018). A family is one regression of a child on its parents, their polynomials, up to 6 products and up to 12 candidates.
   It is logistic for a binary child. A site releases the score and the information at the plan's coefficients. A test needs the complete cases
   of only those parents that lie on a notable path between its ends; any other variable is 0 where it is missing, beside a mask.
6. **Repair round** (0.027). Every family is evaluated again, after one Newton step and stepwise selection. The round also *challenges* edges:
   the pooled matrix predicts which other sets could separate a pair, moment tests dismiss most of those, and families test up to two of the rest.

A plan depends on earlier answers only. A test is a pure function of its key `(x, y, given, regression)` and the stored answers.

**The family test** is an efficient score test. With `a` the weights of x's residual on the conditioners, and `d` the plan's coefficients less those of
the fit without x, a site's score is `a'(U + I d)`. Errors in `a` and `d` bias it only by their product. Both come from the pooled sums, and each
site corrects them as far as its noise allows, so slopes may differ by site. The standard error covers sampling, noise, and the DerSimonian-Laird
variance between sites. A partial conjunction test finds effects that most sites show with different signs.

**Its lack of fit** is a sum over groups of terms: what omitting the group changes in the estimate, times a ratio. The ratio is 0.5 for polynomials
and for products (more if products are omitted), 2 for the last two polynomials, 1.5 times the odds of a missing value for an optional conditioner, and 0.02 for
all conditioners. These ratios are tuned, not derived. A moment test keeps its calibrated bound, and shows a dependence only at three times that.

**Statuses.** The test given the parents of the later variable decides, unless a check has a finding. A family test overrides a moment test unless it
lacks the power to see that test's effect. A dependence needs z of 5 beyond the lack of fit, and independence z under 3.5.

| Check | Finding |
|---|---|
| `check_verdicts` | The deciding test has no verdict |
| `check_other_sets` | Another set that could be the pair's ancestors shows no dependence |
| `check_precision` | A separation allows a notable effect, and its tests or the sampled graphs suggest one |
| `check_substitutes` | A separation given a close correlate cannot show which of the two has the edge |
| `check_derived_variables` | A neighbour of a main input may be an effect of the derived variable |
| `check_selectors` | A selector's effect depends on the value that its subgroup's variable counts as outside the subgroup |

A derived variable and its inputs are one block: the sets in which they replace each other are always challenges. Another set separates a pair that its
parents leave dependent only if a cancellation is unlikely, or would hide no notable effect. The published bound then covers both tests.

## Results

The runs use the pooled reference with the sites' real mechanism at rho 0.125. The families and profiles have a floor share of 0.45. Only the profile's noise is emulated.
Counts are means for one study. Seeds from 101 on were not used for tuning. The held-out generator was never read, and was first run after the last change to the method.

| Variables, sites, rows | Generator | Seeds | Clear edges | Clear `adjacent` | Goal | False `adjacent` | Clear `separated` | False `unresolved` |
|---|---|---|---|---|---|---|---|---|
| 120, 12, 3 million | Development | 5 | 369 | 82.1% | 80% | 0 | 2.2 (0.60%) | 33.6 (7.1%) |
| | Held-out | 5 | 315 | 91.4% | 80% | 0.2 (0.06%) | 2.6 (0.83%) | 42.4 (11.6%) |
| The same, with tiers | Development | 2 | 367 | 85.3% | 80% | 0.5 (**0.14%**) | 2.0 (0.54%) | 29.0 (6.0%) |
| | Held-out | 2 | 302 | 94.4% | 80% | 0 | 1.5 (0.50%) | 29.5 (8.3%) |
| The same, at rho 0.031 | Development | 2 | 367 | 76.4% | | 1.5 (**0.47%**) | 4.0 (**1.09%**) | 49.5 (10.2%) |
| | Held-out | 2 | 302 | 87.9% | | 0 | 3.0 (0.99%) | 42.5 (11.9%) |
| 40, 8, 200,000 | Development | 5 | 106 | 72.3% | 45% | 0 | 1.8 (**1.70%**) | 17.0 (13.8%) |
| | Held-out | 5 | 99 | 81.8% | 45% | 0.2 (**0.23%**) | 1.6 (**1.62%**) | 10.4 (8.9%) |
| 300, 40, 10 million | Development | 1 | 832 | 79.4% | 75% | 1 (**0.12%**) | 10 (**1.20%**) | 105 (8.7%) |
| | Held-out | 1 | 796 | 91.6% | 75% | 3 (**0.35%**) | 6 (0.75%) | 227 (**23.6%**) |

Bold figures exceed a limit. Five seeds have under 2,000 `adjacent` edges, so they cannot establish a rate of 1 in 1,000. The 14 tuning studies have 1 in 4,654.
At rho 0.031, the price of a quarterly epoch, the families have a floor share of 0.078, but the first round keeps today's floor. The table omits marks.

| Other study, one run | Result | Goal |
|---|---|---|
| Development, 80 variables, 6 sites, 30 million rows (tuning seed, before the matrix repair) | 93.6% `adjacent`, none false, 0.85% `separated`, 5.2% false `unresolved` | 92% at 500 million rows |
| `consortium`, 100 variables, 10 sites, 4 million rows | F1 0.995, with no false `adjacent` edge | 0.99 at full size |
| Dense graph, 100 variables, degree 10, 5% latent, 2 million rows | F1 0.987, with none of 475 false | 0.985 |
| `registry`, 100 variables, 10 sites, 4 million rows (tuning seed, before the order used the repaired matrix) | F1 **0.77**; 51% of the edges `adjacent`, none false | 0.90 at 20 million rows |
| BRFSS, without tiers | 59 `adjacent`, 36 `unresolved`; 0.6.0 has 57 and 49 | |
| NHANES, without tiers or declarations | 21 `adjacent`, **474** `unresolved`; 0.6.0 has 10 and 302 | |

Not measured: 500 million rows, the published networks, 15% latent variables with overlap, and linear against logistic families in this search.
**The final method has no complete run on `registry` with 300 variables and 40 sites.** With 20 million rows it did not finish in 15 minutes on three shared cores,
nor with 6 million in 400 s on six. The last complete run, with the ridge, had 489 false `adjacent` edges. With the repaired matrix, the stage before the families
has 4 false of 938, and an F1 of 0.73 (6 million rows, tuning seed).

### Each check

Means of the same five seeds at 120 variables, as development / held-out.

| Without | Clear `adjacent` | False `adjacent` | Clear `separated` | False `unresolved` |
|---|---|---|---|---|
| Nothing | 82.1% / 91.4% | 0 / 0.2 | 2.2 / 2.6 | 33.6 / 42.4 |
| `check_other_sets` | 96.6% / 96.4% | **4.0 / 5.0** | 2.2 / 2.6 | 29.6 / 37.6 |
| `check_precision` | 82.1% / 91.4% | 0 / 0.2 | **3.0 / 3.2** | 29.8 / 36.0 |
| `check_substitutes` | 82.1% / 91.4% | 0 / 0.2 | **2.8 / 3.2** | 30.6 / 40.8 |
| `check_derived_variables` | 82.2% / 91.8% | 0 / **0.4** | 2.4 / **3.2** | 32.8 / 38.6 |
| `check_selectors` | 82.1% / 91.7% | **0.4 / 1.4** | 2.2 / 2.6 | 27.6 / 40.2 |

Four fifths of the clear edges that the development generator loses go to `check_other_sets`: some set, usually with a common effect, cancels them by chance.

### The families and their error model

Totals of seven tuning studies of 120 variables.

| | Clear `adjacent` | False `adjacent` | Clear `separated` | False `unresolved` |
|---|---|---|---|---|
| The method | 84.0% | 0 of 2,326 | 0.91% | 7.3% |
| No family answers; their budget is unused | 75.7% | 2 of 2,074 | 1.03% | 13.2% |
| No lack of fit in family tests | 84.7% | 5 of 2,359 | 0.87% | 8.2% |
| No polynomials or products | 84.3% | 113 of 2,469 | 0.95% | 14.2% |

## Options tried

These figures are from tuning seeds of `clinical_registry.py` and the development generator, as totals of 7 or 14 studies with about 350 clear edges each.
Each row compares two versions of its time, so rows do not add up.

| Option | Result | Kept |
|---|---|---|
| Only families may show a dependence | 52% of the clear edges at 200,000 rows. Families are noisier than moments there. With moment tests too, and other changes, 81% | No |
| The order of release 0.6.0 | It reverses 25 to 55 clear edges a study, and gave 12 to 15 false `adjacent` edges in 2,490. The true order gave 0 to 2 | No |
| Sampled orders | 10 to 30 reversed, and 4 false in 4,873 | Yes |
| Polishing the sampled order by the likelihood | Up to three times the reversals on clinical studies; fewer on `consortium` and `registry` | No |
| Excluding sets by the colliders in the data | 89.0% and 15 false, against 87.2% and 5 without. A wrong order gives firm wrong colliders | No |
| Any tight set separates a pair | It made 17 of 45 false separations | Only as far as sampled graphs lack the edge, or for a subset of the parents |
| **A ridge makes the pooled matrix positive definite** | On `registry` at 300 variables the median diagonal became 1.7. Every predicted path shrank, no set was challenged, and **481** edges were false before the families. With the weighted projection, 3. Using it for the order too cut the false `unresolved` pairs from 1,679 to 1,022 | No |
| Parents from the pooled matrix at a low threshold | Families of up to 96 parents on `registry` | No: moment tests select them |
| The square and cube of the linear predictor | 83.9% with them, 84.5% without, and 1 false edge in each. They may have protected the risk-score case below | No |
| A family for every challenge that halves an effect | 78.8% against 83.9%, and the same false edges | No |
| Every imprecise separation at a hub is `unresolved` | 247 false pairs for 3 clear edges | No |
| Allowing 1.5 times the missing share for a path through an incomplete variable, instead of 0.5 | 83.5% against 85.0%. Two hard cases turn | Yes |
| Crossing all levels of two discrete parents | 4 false edges instead of 11 on one `discrete_network` | Yes |
| The noise floor for chosen coefficients | It cost about 2 to 3 points of the clear edges. Other changes coincided with it | Required |

Wrong guesses: that families would raise the share of edges (moment tests give most of it, and families keep the errors down);
that a learned shape is uncorrelated with its variable's polynomials (on a risk score that forced a ridge of 4); and that a family's weighted variance
is the scale of its effect (clipping weighs rare levels down, which understated bounds up to threefold).

## Failures

This section describes the prototype. [Hard cases](hard-cases.md) records how the product handles each class.

Of the 258 tests in `tests/accuracy/`, 174 pass on this skeleton without marks. Of the 63 that newly fail, **32 show a false claim**, 16 need marks or support,
and 15 expect another set of `unresolved` pairs; in 4 of those the graph now has no error.

| Open bug of 0.6.0 | On this skeleton |
|---|---|
| A weak or 20-year season; a weighted mean in place of its inputs; strong edges beside incomplete variables; weak effects beside many causes; subgroup conditions; hidden causes in small studies | Their tests pass |
| A cause whose high and low values are missing | Both of its tests pass, but neighbouring cases that 0.6.0 passes now fail |
| A cause that is recorded beyond a threshold; an interaction at a treatment; a strong interaction at small sites; exclusive or; a mediator too sparse to release | Still fail |
| A reversal by another noise draw; `test` on a risk score | Not measured: their tests do not go through the plugin |

| Class | Cause | Next attempt |
|---|---|---|
| A cause that is missing by its own value, or two causes with a strong interaction, and many effects | The moments are biased, so the order puts the cause after its effects. The pooled matrix then predicts only half of its path, and no challenge is asked | Let the repair round correct the order: give a hub with a clique of parents one reversed family for each parent. Until then keep the rules for incomplete causes and interactions |
| An interaction that cancels a treatment's effect | The pair's moment test has neither an effect nor a large bound, so it enters no family | Make every common neighbour of two weak parents a candidate |
| An ordinal with 30 irregular levels, suppressed levels, a detection limit | Eight polynomials or the pooled directions leave confounding that no held-out term measures | Indicators for all released levels, and for a tied value |
| A count and a rare event of 8 to 12 shared causes; one-sex treatments without `applies_if` | Six products do not cover the link | The query's `log` link for counts |
| Discrete networks with random tables: F1 0.88 to 0.92, and 11 false of 190 `adjacent` | Three-way interactions. A term has at most two factors | Keep tables for all-discrete families, inside the plan |
| Exclusive or | No product of non-parents is screened | Not attempted |
| An undeclared copy is `separated` from the effects of its original | `check_substitutes` needs an open challenge, and here has none | Treat a set that nearly fixes an end as untestable |
| eGFR and creatinine replace each other | With age and sex they span nearly the same functions | Publish the block's edge |
| A flag, or a sum, with a true effect is `unresolved` | Its inputs' curves, or a sampled graph with all inputs, leave it no variance | A bound on the inputs' coefficients instead of a challenge |

The causes of the first three classes were read from the tests of failing pairs. The others are the most likely reading, without a confirming experiment.

**A separation's bound does not always cover the true effect.** Of the true edges that are `separated` at 120 variables, 7 of 38 (development) and 11 of 29
(held-out) have a partial correlation above their bound. On tuning seeds, such pairs were conditioned on a descendant that the order had put first,
or were rare pairs whose linear correlation exceeds the logistic test's scale.

**Small studies miss the limit on separations** (1.6% and 1.7%). On tuning seeds most of those pairs involve a panel or a subgroup, whose tests have a standard error of 0.02 to 0.05.
