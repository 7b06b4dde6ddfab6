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

`edge_probabilities.py` has the first three. The next table has clear edges separated and false `unresolved` pairs from this check, both in percent, at a threshold of 0.05.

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

**At 300 variables and 10 million rows the limit is out of reach at this price.** Most missed edges join two rare conditions, with a z-score of 2 to 3.5 under the noise, among 44,000 pairs.

| Threshold | 0.05 | 0.03 | 0.02 | 0.01 | 0.005 |
|---|---|---|---|---|---|
| Clear edges `separated` | 2.5% | 2.1% | 1.8% | 1.5% | 0.9% |
| False `unresolved` pairs from this check, of the true edges | 1.7% | 4.3% | 6.6% | 13% | 34% |

## The bound

| Bound | True edges above it, of 451 | Its width at the 90th percentile |
|---|---|---|
| That of the tests | 84 | 1 |
| Divided by the residual deviation of the earlier end | 71 | 1.07 |
| Also plus the adjustment by a parent that some order puts later | 38 | 1.25 |
| Or by a parent that depends on the earlier end | 33 | 1.15 |
| Or by any parent | 28 | 3.8 |

`bounds.py` divides by the deviation, and adds the adjustment by a doubtful parent: one that follows both ends in a tenth of the samples, or that depends on the earlier end and has an unresolved edge.
Without the tenth, one sample gave a plain chain a bound of 0.35, where its test had 0.028. With the stricter check, about one in ten of the separated true edges still exceeds its bound.
Those are cancellations that every sampled order accepts, and seasons. **The bound holds given the set. It is no guarantee for the direct effect.**

## What failed

- Resting no mark on a separation with a probability over 0.015 removed none of the wrong marks. They come from cancellations that are exact within the noise.
- Using the other end's rate only where it is the earlier one missed a hub that the order had put after an independent variable. The rate is now averaged over the sampled orders.
