# Tests without power

## Problem

At most 1% of the clear edges may be `separated`. Release 0.10.0 separated 1.5% at 300 variables, 4.7% at the quarterly price, and 10% with 200 small sites. P9 says that the graph claims nothing without power.
[An oracle](false-separations.md#where-both-limits-cannot-hold) had shown that no rule meets that limit together with the one on false `unresolved` pairs.

All tuning figures are from the development generator: 16 seeds of 40 and of 120 variables and 2 of 300, each at both prices, and one study of 200 variables at 200 sites with a million rows. [Accuracy](../docs/accuracy.md) has the unused seeds.

## Options

Of the 42 clear edges that the study with 200 sites separated, 41 had a test whose 3.5 errors exceed a notable effect. The edge probabilities were roughly calibrated there: they added up to 27.

| Option | Result | Kept |
|---|---|---|
| Lower the limit for `unresolved` until 1% is met | At 200 sites that lists about 6.7 false pairs for each true edge that has a test, and at 40 variables and the quarterly price 0.6. Each needs an explanation, and four export formats draw it as an edge | No |
| A fifth status | Every client, export and stored graph would need it | No |
| Withhold every separation whose error exceeds half a notable effect | It ignores the estimate, and a study of a few thousand records would have no separation at all | No |
| Refit the probability on the tests without power, with four more features | The negative log likelihood fell from 655 to 627, and the share at 40 variables stayed at 1.1% to 1.3% | No |
| **List the pairs as `never_observed`,** the most probable first, until the others are expected to hide 0.2% of the notable edges | The next table | Yes |

That status already meant that too few records have both variables, also because of the noise. No mark, adjustment set or export takes it for a separation, and it needs no explanation. Its cost is that `explain` shows no test of the pair, although `test` still runs one.

| Study, price | Clear `separated`: before, after | `never_observed` pairs after | False `unresolved`: before, after | With an arrowhead: before, after |
|---|---|---|---|---|
| 40 variables, run | 0.53%, 0.23% | 8% | 17%, 15% | 30.3%, 29.5% |
| 40, quarterly | 1.70%, 0.70% | 26% | 28%, 21% | 17.1%, 15.2% |
| 300, run | 1.26%, 0.11% | 15% | 12%, 10% | 39.1%, 39.3% |
| 300, quarterly | 6.3%, 0.40% | 34% | 26%, 21% | 21.3%, 20.7% |
| 200 variables at 200 sites, run | 7.4%, 0.18% | 80%, and 61% before | 37%, 32% | 1.8%, 1.2% |

The columns "after" include the [fixes for declared variables](bugs/derived-variables-give-false-claims.md). The false `unresolved` pairs fell because their limit no longer drops from 6% to 3.5% in a noisy study.

- The probability multiplies the square of the largest effect that any set shows, so it trusts a small estimate without power. Without the added term for the study's density of edges, 40 variables at the quarterly price stayed above 1% at any limit down to 0.2%.
- A constant in place of that density withheld 21% of the pairs at 300 variables, against 13%, for the same share of separated edges.
- A study may always miss 0.15 edges. With 0.1, a chain of six variables at small sites lost a separation and four marks.
- Counting only tests that lack power at an estimate of 0 left 0.88% at 40 variables, against 0.70%.

## The limit, measured again

At 300 variables that rule withheld 13% of the pairs and separated 0.3% of the clear edges, so the limit looked too cautious. Most of those pairs do lack power: their median error is 0.6 of a notable effect.
Each cell has the percent of the clear edges that are `separated`, and of the tested pairs that lose their separation. The studies are from seed 1801: about 70 of 40 variables at each price, two of 120 and of 300, one of 300 at the quarterly price, and one with 200 sites.

| Rule | 40, run | 40, quarterly | 300, run | 300, quarterly | 200 sites |
|---|---|---|---|---|---|
| Release 0.11.0 (on the first 46 studies of 40 variables) | 0.35, 5.8 | 0.66, 23 | 0.28, 12.8 | 0.45, 30 | 0.74, 48 |
| 0.4% of the notable edges, with the lack of fit in the power (the same 46) | 0.39, 4.1 | 0.74, 18 | 0.28, 9.1 | 0.34, 26 | **1.3**, 42 |
| 0.5% of the *dependent* notable pairs | 0.53, 2.3 | 0.79, 16 | 0.34, 6.3 | 0.45, 23 | 0.74, 47 |
| **The same, with the lack of fit in the power** | 0.46, 3.6 | 0.61, 18 | 0.28, 7.9 | 0.34, 25 | 0.74, 47 |
| The same at 0.7% | 0.53, 2.0 | 0.81, 14 | 0.39, 5.2 | 0.68, 21 | 0.93, 44 |

- The notable edges had included the inconclusive pairs, of which noise makes many. So the limit was highest where the probabilities are least reliable.
- A moment test whose lack of fit exceeds a notable effect had counted as powerful. Two of the three separated clear edges of one study of 300 variables had such a test.
- Two further changes gained under 0.15 points and were not kept: always withholding a pair from a probability of 1% or 2%, and a density term that keeps growing beyond an error of one notable effect.

## The cost for `adjust`

An independent test, by a model, compared commit b117a665 with this rule on two development studies with tiers (seed 1701). It asked for the total effect of each clear edge.

| Variables, sites, rows | `never_observed` pairs | Clear edges | `identified` | With `--assume-no-hidden-confounding` | Its largest set |
|---|---|---|---|---|---|
| 120, 10, 800,000 | 15, then 897 | 350 | 4, then 2 | 338, then 311 | 14, then 41 |
| 300, 40, 10 million | 24, then 5,075 | 865 | 18, then 4 | 865, then 771 | 19, then 115 |

Under the assumption, each lost effect is `not_held`: the set gains every earlier variable that is `never_observed` with either end. Only 9 of the 5,075 pairs are clear edges.

A test without power for an odds ratio of 1.3 between two rare conditions still bounds their correlation: to 0.008 at the median, and 0.018 at the 90th percentile. The graph had dropped that bound, so `adjust` could not tell the pair from one without any records.
It now lists the pairs with a bound under 0.05 as `bounded_pairs`. Concealment removes the pairs that a withholding site holds. The next table has the 893 clear edges of a study of 300 variables (seed 1801, with tiers), with the limit of release 0.11.0.

| A bounded pair | `identified` | Wrongly `no_effect` | With the assumption | Its largest set |
|---|---|---|---|---|
| May be any edge | 6 | 0 | 784 | 137 |
| Counts as separated | 14 | **5** | 879 | 29 |
| **May be any edge, but a back-door path with two of them is negligible** | 6 | 0 | 875 | 41 |

So the effects that `adjust` lost without the assumption cannot be restored rightly. Even with all bounded pairs separated, 828 of the 893 fail because no separation shows that their first edge is free of confounding.

## Why 200 small sites confirm so little

The study has 1,000 variables, 200 sites with a median of 16,600 rows, and 6 million rows in all (development generator, seed 1). Before any change, 10.4% of its 2,351 clear edges were `adjacent`.

| Clear edges | Share | Cause |
|---|---|---|
| An end is in no test | 57% | The count gate. With 1,000 variables a site releases a level from about 1,600 records on, and the largest site has 116,000. All 549 hidden variables are binary, and gated at every site |
| The test, or a challenge, is inconclusive or without power | 25% | The noise |
| Only a possible separator that no site holds with the pair | 8% | [A bug](bugs/rare-variable-blocks-edges.md) |
| `adjacent` | 10% | |

**The noise's limit.** Each site adds noise of about the same size to its sums, about 2,700 here, so precision grows with the sum of the squared site sizes. These sites are worth one site of 610,000 records.
A correlation of two common variables that all sites hold has an error of 0.0025 at best, and the median pair has 0.0067. By those errors, only 35% of the clear edges have a direct effect above the 6 errors that a dependence needs, before any conditioner or challenge.

**A wrong guess** was that the coordinator discards too much: only 98 sites have a usable variable, because the others' variances are within their noise. But those 98 have 97% of the sum of squares.
Only other answers can lift the limit: fewer variables, a gate on the pooled count, or noise that is added once after a secure aggregation.
