# When a separation is too doubtful to publish

## Problem

At most 1% of the clear edges may be `separated`, and a separation's bound must cover the true effect. With the prices of answer version 4, the
[prototype](family-method.md) separated 1.4% at 120 variables, 2.2% at 300 and 3.9% at 40. Of 451 true edges that it separated in 48 studies, 84 exceeded their bound.

All figures are from tuning seeds of the development generator and of `clinical_registry.py`, with privacy noise. [Accuracy](../docs/accuracy.md) has those of unused seeds.

| Cause | Remedy |
|---|---|
| Another set cancels an edge that the parents show | Stricter limits on such a separation |
| The test is too imprecise for a notable effect, mostly between two rare variables | The probability of an edge |
| The set holds a common effect, or a score that nearly determines one end | A wider bound |
| A season in a variable that a tenth of the records have | None. Its profile is within the noise |

## Separations by another set

Where the effect given the parents was over 0.6 of a notable one, 23 of 136 such separations hid a clear edge. Of 103 with a smaller effect, one did. So the set must now
exclude a notable effect, and allow at most 0.15 of the first effect, times the squared share of the sampled graphs that lack the edge. That was 0.5.
A subset of the parents may still allow 0.06, for hidden confounders, unless a dropped parent is shown to be a mediator. The cost is about 3 points of false `unresolved` pairs.

## The probability of an edge

`check_precision` had four thresholds. A logistic regression over all independent pairs of 48 studies selected these features in turn, for whether a pair has a clear edge.

| Feature added | Negative log likelihood | Coefficient with three features |
|---|---|---|
| The test's likelihood ratio for a notable effect | 1,651 | 0.68 |
| The share of the sampled graphs with the edge | 1,418 | 0.78 |
| The share of the later variables that depend on the earlier end | 1,285 | 1.03 |
| The adjustment by a parent that may be later | 1,237 | |
| Four further features | 1,189 | |

`edge_probabilities.py` has the first three, and [a fourth](#the-fourth-feature). The next table has clear edges separated and false `unresolved` pairs from this check, both in percent, at a threshold of 0.05.

| | 40 variables | 120 | 300 |
|---|---|---|---|
| The four thresholds | 3.5, 2.1 | 1.0, 1.8 | 1.9, 7.4 |
| Three features | 2.5, 5.7 | 0.9, 2.9 | 2.2, 3.5 |
| Eight features | 2.2, 6.6 | 0.7, 2.4 | 2.1, 2.6 |
| Gradient boosting on 27 features, cross-validated | 2.1, 8.9 | 0.9, 1.6 | 1.6, 9.5 |

So no rule on the existing tests reached 1% at 40 or 300 variables. More measurements helped:

- The probability also selects the candidates of the families, from 0.005 on.
- It multiplies the likelihoods of a pair's moment test and family tests, since each has its own noise. Their sampling errors count once. A test with over twice the deciding test's error is left out, because it only diluted that test.
- The rate counts only effects under 0.3. Otherwise a chain of three variables with 25,000 rows was `unresolved`.

Together with a third less noise on rare pairs in the moments, these gave 1.0% to 1.3% at 40 variables and 0.3% to 0.6% at 120. The result is calibrated:
of the pairs with a probability of 0.01 to 0.02, 0.02 to 0.05 and 0.05 to 0.1, the shares with a clear edge were 1.2%, 3.2% and 9.5%.

### The fourth feature

A second study had 40 tuning seeds of 40 variables, 6 of 120 and 1 of 300, each at both prices, and about 70 features. Only one lowered the negative log likelihood by over 2%:
the **hidden effect** of [the bound](#the-bound), over a notable effect. The table has the percent of the clear edges that are `separated` when this check lists as many false pairs as 4% of the true edges.

| Model | 40, run | 40, quarterly | 120, run | 120, quarterly | 300, run | 300, quarterly |
|---|---|---|---|---|---|---|
| Three features | 1.20 | 4.74 | 0.10 | 0.78 | 1.80 | 7.30 |
| **With the hidden effect** | 1.02 | 4.14 | 0.05 | 0.93 | 1.68 | 6.96 |
| Also the common neighbours | 0.97 | 4.14 | 0.05 | 0.88 | 1.80 | 7.30 |
| Gradient boosting on all features, cross-validated | 0.95 | 4.46 | 0.00 | 0.59 | 1.68 | 6.29 |

These gave nothing: the study's share of positive effects as a prior on the sign, the pooled partial correlation as a further test, and the degrees of both ends.
One probability for all pairs without a dependence, in place of the other checks, gained under a tenth. The pairs that those checks list have a clear edge about as often as those at this check's threshold.

The threshold is 0.06, where studies of 40 variables are near both limits at the price of a run. Each cell of the trade-off has the clear edges `separated` and all false `unresolved` pairs, in percent,
for the model with the common neighbours.

| Threshold | 0.1 | 0.07 | 0.05 | 0.03 |
|---|---|---|---|---|
| 40 variables, run | 1.2, 15 | 1.0, 16 | 0.8, 18 | 0.7, 23 |
| 40 variables, quarterly | 3.9, 20 | 3.3, 23 | 2.8, 28 | 2.0, 38 |
| 120 variables, run | 0.2, 11 | 0.2, 12 | 0.1, 12 | 0.1, 13 |
| 120 variables, quarterly | 1.0, 12 | 0.9, 13 | 0.9, 14 | 0.6, 18 |
| 300 variables, run | 2.1, 10 | 2.0, 11 | 1.9, 12 | 1.6, 15 |
| 300 variables, quarterly | 7.3, 18 | 7.3, 20 | 6.4, 23 | 5.3, 32 |

### Where both limits cannot hold

`python -m experiments.separation_limit` gives an oracle the precision of the search's tests. It also has the true sets, no bias, the true tiers and the true distribution of the effects, and needs no pair for any other doubt.
By the Neyman-Pearson lemma, no rule on those z-scores does better.

| | 40, run | 40, quarterly | 120, quarterly | 300, run | 300, quarterly |
|---|---|---|---|---|---|
| Clear edges `separated`, with 15% false `unresolved` pairs | 0.06% | **1.25%** | 0.11% | 0.35% | **3.7%** |
| False `unresolved` pairs, with 1% `separated` | 0.3% | **20%** | 0.1% | 0.6% | **290%** |

**So at the quarterly price, no rule on these tests meets both limits at 40 variables and 200,000 rows, or at 300 variables and 10 million.** An edge is clear by its z-score without noise, and half of the missed edges at 300 variables
have an expected z-score under 2 with it. An oracle that also had the pooled matrix without its bias would reach 0.65% at 40 variables, and 3.2% at 300. Sites of those sizes do not export quarterly by default.

At the price of a run and 300 variables, the oracle meets both limits and the method does not. Half of its missed edges have an expected z-score over 3.4, and are cancelled by a wrong or incomplete set. That remains open.

### A limit for the whole study

A third study had 70 tuning seeds of 40 variables, 8 of 120 and 2 of 300, each at both prices, and 12 of `clinical_registry.py` with 49. It added the pooled effect given the causes of the *earlier* end, and given only the
causes of nearly all sampled graphs, and the z-score with which the pair could replace a neighbouring edge. A cell has the percent of the clear edges that are `separated` when about 14% false pairs are listed.

| Model | 40, run | 120, quarterly | 300, run |
|---|---|---|---|
| Four features and the other checks | 1.43 | 1.16 | 1.14 |
| Eleven features in one logistic model | 1.10 | 1.09 | 1.20 |
| A sum of three odds: no power, a wrong set, a substitute | 1.19 | 1.02 | 1.20 |
| Gradient boosting on all features, cross-validated | 0.94 | 0.87 | 1.14 |

The effect given the earlier end's causes was built into the product. It gave 1.07% with 16.5% false pairs at 40 variables, against 1.16% with 16.1%, and nearly doubled the false pairs of win95pts. It was removed.
**The guess that better features would meet both limits was wrong.** At 300 variables, 20 of the 24 missed edges had only a moment test, whose error is two to four times that of a family. Only the plan can change that.

Until release 0.10.0 the limit followed the study. It is constant again, and [a rule for tests without power](tests-without-power.md) replaces it. The probabilities of the separated pairs add up to the expected number of missed edges, and the limit falls from 0.06 to 0.035 while that sum exceeds 0.5% of the notable edges.
Each cell has the clear edges `separated` and the false `unresolved` pairs, in percent.

| Limit | 40, run | 40, quarterly | 120, run | 120, quarterly | 300, run | 300, quarterly |
|---|---|---|---|---|---|---|
| 0.06 | 1.16, 16.1 | 3.5, 22 | 0.14, 10.7 | 0.99, 15.1 | 1.37, 10.8 | 6.2, 18 |
| **By the study, from 0.035** | 0.81, 18.8 | 2.6, 29 | 0.11, 10.3 | 0.97, 15.4 | 1.20, 12.5 | 5.6, 23 |
| By the study, from 0.02, with the further feature | 0.94, 17.9 | 1.9, 42 | 0.14, 10.8 | 0.47, 23.2 | 1.20, 18.3 | 3.4, 68 |

Within one size, a constant limit does as well, as the Neyman-Pearson lemma says. But a limit of 0.03 for all studies left the ends of a chain of three variables `unresolved`, so a study may always miss a quarter of an edge.
In win95pts the lower limit found no edge, and lowered F1 from 0.81 to 0.74, so a study with tables keeps 0.06.

## The bound

A test bounds the effect given its set. The direct effect is that given the true causes, and `hidden_effects.py` covers the difference: it takes the pooled partial correlation of all features of the pair,
given each set that has one variable more or less than the parents. A set counts if its share of the sampled orders, times the test's bound over its effect, exceeds 0.002. That product is about the probability of the cancellation.

The table has the 246 separated true edges of 37 tuning studies. The width is relative to the test's bound over the residual deviation of the earlier end.

| The bound also covers | True edges above it | Median width | 90th percentile |
|---|---|---|---|
| Nothing | 25 | 1 | 1 |
| The adjustment by a doubtful parent, as in release 0.8.0 | 18 | 1 | 1.06 |
| All pooled features, given the parents | 16 | 1.02 | 1.31 |
| The unadjusted correlation | 14 | 1.41 | 3.6 |
| The parents in 95% of the sampled graphs | 7 | 1.07 | 1.48 |
| One change that a tenth of the orders allow | 8 | 1.09 | 1.54 |
| **One change with a probability over 0.002** | 3 | 1.12 | 1.69 |
| Any one change | 2 | 1.49 | 3.4 |

In 20 draws each, the bound of a cancelled effect of 0.34 was 0.34 or 0.35, and that of a plain chain at most 0.02. The cost is that two causes of one effect get a wide bound if the orders cannot exclude a cancellation.

A derived variable had a bound of 0 with every earlier variable, also with its own effect when the order was wrong. It is now tested as a cause of that variable.

On seeds from 301, 10 of 397 separated true edges exceed their bound, where release 0.8.0 had 30 of 382 on other seeds. In 7 of the 10, the effect has a hidden cause, and the benchmark's true effect is that given it.
Where the path through that cause cancels the edge, the distribution is that of a graph without it, so **that is a limit of any method**. The sets of five of the 7 also lack an observed cause. The other three lack two or more weak causes, or exceed the bound by 2%.

In later tuning studies, 33 development edges exceeded their bound, about 3% of those that were separated. Also covering the effect given the earlier end's causes left 29, and a factor of 1.5 on every bound left 11. Neither was kept then.

A third study had the 425 separated true edges of about 120 development searches from seed 1801. Most of the 17 above their bound had a set with several wrong or absent members, which no single change covers.

| The bound also gets | True edges above it | Median width | 99th percentile |
|---|---|---|---|
| Nothing | 17 | 1 | 1 |
| The sum of all probable changes, in place of the largest | 12 | 1.04 | 1.44 |
| The same, however improbable | 10 | 1.05 | 2.5 |
| The lack of fit once more | 8 | 1.08 | 1.54 |
| Both the sum and the lack of fit | 6 | 1.16 | 1.64 |
| Half of what the set explains | 5 | 1.12 | 2.95 |
| A factor of 2 where the probability of an edge exceeds 0.0001 | 10 | 1 | 2 |
| A factor of 1.2; of 1.3 | 8; 6 | 1.2; 1.3 | 1.2; 1.3 |
| **A factor of 1.5** | 3 | 1.5 | 1.5 |

**The guess that a targeted margin would be much cheaper was wrong:** the excess is mostly under a third, and no feature predicts it. The factor applies to the slope r / √(1 - r²), since a bound of 1 makes a pair `unresolved`, which cost one of the 300 oracle graphs.
Of the three that remain, two are one edge that a hidden cause cancels, at both prices.

## Seasons

In `clinical_registry.py` with 49 variables and 200,000 rows, 20 of 52 separated true edges exceeded their bound, and all were seasons, with effects of up to 0.36. The profile's chi-square over 80 frequencies needs a z-score near 8.
A peak of its periodogram needs 5.6, so a sine wave is now learned where no principal component is. The probability and the bound of a pair also use its pooled shape, which a test without a dependence omits.

| | Before | After |
|---|---|---|
| Separated true edges above their bound, in six of those studies with a missed season | 13 of 20 | 1 of 13 |
| False separations in ten draws of two sparse effects of a season, with 36,000, 60,000 and 90,000 rows | 20, 20, 19 | 19, 4, 2 |
| Clear edges `separated` at 120 variables, at the price of a run and at the quarterly price, by the probability alone | 0.51%, 1.95% | 0.36%, 1.59% |

The last row includes one more change: the hidden effect is compared with a notable effect times the residual deviation of the earlier end, since a derived parent can leave it little variance.
A flat variable without a learned shape now has a bound of at least 7.6 errors of its profiles, since a weaker wave can stay under the peak of 5.6. In studies of 49 variables that is 0.13 to 0.8.
It applies only if most of the variable's records have a profile, because a small site also profiles variables that only its noise makes flat. Before that change, at the quarterly price, the seasons of the small studies stayed within the noise, and 9 of 55 separated true edges exceeded their bound.

## Support of an unresolved pair

A replicate without a verdict counted half, and a doubted separation had a support near 0. Such replicates now count with a weight of 0.2, plus 0.35 times the sum of the share of the sampled graphs and the probability of a notable edge.
The table has the `unresolved` pairs of 44 clinical tuning studies, on which the two constants were chosen.

| Support | Under 0.3 | To 0.45 | To 0.6 | To 0.8 | Above | Brier score |
|---|---|---|---|---|---|---|
| Before: mean support, and share with an edge | 0.07, 39% | 0.36, 67% | 0.50, 79% | 0.70, 98% | 0.98, 92% | 0.27 |
| Now | 0.23, 26% | 0.36, 54% | 0.53, 44% | 0.70, 74% | 0.90, 91% | 0.16 |

In 60 random networks of 15 variables, the Brier score fell from 0.29 to 0.12. Most of their few pairs with a low support still have an edge, because half of those networks have hidden causes, which no sampled graph has.

## Results on unused seeds

These are development studies from seed 321, without tiers, with the pooled reference on commit 571b9275. Bold figures miss a limit.

| Variables, price | Studies | Clear `adjacent` | False `adjacent` | Wrong marks | Clear `separated` | False `unresolved` | Separated true edges above their bound |
|---|---|---|---|---|---|---|---|
| 40, run | 20 | 71% | **3 of 1,587** | 0 of 848 | 0.89% | **15.4%** | 5 of 69 |
| 40, quarterly | 20 | 58% | 1 of 1,273 | **2 of 399** | **3.2%** | **21%** | 2 of 156 |
| 120, run | 5 | 83% | 0 of 1,741 | 4 of 1,704 | 0.34% | 11% | 1 of 18 |
| 120, quarterly | 5 | 75% | **2 of 1,512** | **5 of 1,151** | 0.95% | 13% | 5 of 55 |
| 300, run | 2 | 81% | 0 of 1,635 | 1 of 1,212 | **2.0%** | 7.6% | 2 of 83 |
| 300, quarterly | 2 | 66% | **2 of 1,297** | 0 of 748 | **6.5%** | 14% | 1 of 198 |

An earlier version had 1.6% `separated` at 120 variables and the quarterly price, on seeds 301 to 303. So that limit is not reliably met.

With tiers and five noise draws, BRFSS has 41 to 50 `adjacent` edges and 52 to 62 `unresolved` pairs, and NHANES 31 to 38 and 346 to 403. [The ablations](verdict-ablations.md#real-surveys) have the causes.

## What failed

- Resting no mark on a separation with a probability over 0.015 removed none of the wrong marks. They come from cancellations that are exact within the noise.
- Using the other end's rate only where it is the earlier one missed a hub that the order had put after an independent variable. The rate is now averaged over the sampled orders.
