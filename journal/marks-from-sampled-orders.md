# Marks from sampled orders and paired tests

## Problem

Release 0.6.0 left most true directions unpublished. In two clinical studies, 425 of 1,668 true ends had a leaning without a mark, and 415 of those were right. A refresh at one site changed a fifth of the marks. Three causes:

1. A fact needed two disjoint intervals, each of about 5 errors plus a worst-case bias. But its two tests share their noise.
2. A pair kept the first set that separated it, with members that cost sites and precision.
3. A mark needed 16 of 20 repeats of the whole search to reach it, and five further rules consulted single rival orders.

The tuning studies are those of [order-sampling.md](order-sampling.md): clinical and development seeds 1 to 6, and `registry` seeds 1 to 4. Each has three sets of answers:
the original, a refresh that keeps 98% of the median site's rows, and another noise draw. **Churn** is the share of the ends with a mark in either graph whose mark differs.
"Latent" is 25 random linear networks of 25 variables, 5 of them hidden, with 75,000 rows. Declared edges never count.

## Design

`docs/search.md` has the rule. The orientation reads only `Adjacencies`, sampled orders and a tester, so either skeleton can use it. Zhang's rules and the derivations are unchanged, and the
oracle tests still give the true PAG. The orders only weigh facts, which is why the marks stay sound with hidden confounders.

A cell has marks, wrong marks, and the churn of a refresh and of another noise draw. Both rows have the skeleton of 0.6.0.

| | Clinical | Development | `registry` | Latent |
|---|---|---|---|---|
| 0.6.0 | 114, 0.44, 21%, 26% | 71, 0.33, 19%, 24% | 215, 0.08, 24%, 37% | 16, 0.28, 18%, 30% |
| Now | 296, 0, 15%, 23% | 304, 0.39, 14%, 20% | 710, 1.92, 29%, 38% | 18, 0.21, 14%, 25% |

On `registry` the rate of wrong marks rose from 0.4 to 2.7 in 1,000, and the churn did not fall. Most of its errors are tails on unresolved pairs. On the small latent networks
the rate is 12 in 1,000, against 17 before. Those are tuning seeds. On the unused seeds 101 to 105 of `registry`, 7 of 3,301 marks are wrong, all on unresolved pairs; 0.6.0 has none among 873.

## What each part gains

The rows come from several stages of the work, so each has its own baseline. Cells are marks and wrong marks.

| Change | Clinical | Development | `registry` |
|---|---|---|---|
| A likelihood ratio instead of disjoint intervals, trusting the best order | 112, 0.8 to 468, 16.5 | 81, 0.7 to 468, 11.7 | 158, 0 to 990, 58 |
| The same with the true order | 414, 0.8 | 427, 2.0 | 961, 6.5 |
| Pruned sets, with the true order | 414, 0.8 to 469, 1.2 | 427, 2.0 to 463, 3.0 | 961, 6.5 to 1,030, 11 |
| 99% of the sampled orders instead of the best one, and no derived middles | 515, 17 to 324, 0 | 503, 14 to 354, 0.7 | 1,077, 69 to 775, 2.2 |
| No derived middles beside unresolved edges | 344, 0.61 to 310, 0.17 | 329, 0.89 to 314, 0.67 | 826, 2.8 to 819, 2.8 |
| A second set, from the likely causes | 284, 0.11 to 310, 0.17 | 289, 0.28 to 314, 0.67 | 725, 1.4 to 819, 2.8 |
| Both edges of a triple must be dependent | 322, 0 to 299, 0 | 338, 1.17 to 304, 0.33 | |
| 80% of the replicates of the tests | 322, 0 to 302, 0 | 255, 0.83 to 232, 0.56 | 741, 3.5 to 710, 2.8 |
| Required strength 20 to 80 | 318, 0.17 to 300, 0.06 | 321, 0.89 to 308, 0.56 | 901, 4.0 to 759, 2.0 |
| Required strength 80 to 160 | 309, 0.06 to 296, 0 | 318, 0.61 to 304, 0.39 | 770, 2.4 to 710, 1.9 |

The first three rows, and the baseline of the fourth, have three development and two `registry` studies.

- The second set also lowers the churn of a refresh by 3 to 4 points.
- With a required strength of 20, three marks were reversed on `registry` and one on the latent networks. From 80 on, none was.
- Given the true parents, a separation's effect has a median of 0.13 to 0.2 of its bias bound, and a 90th percentile of 0.4 to 0.6. So a quarter of the bound serves as a deviation.

## What failed

| Attempt | Result |
|---|---|
| A fixed required strength | A chain of six variables with tiers lost its tails at z-scores over 20. Hence the growth with the number of triples |
| The verdict `dependent` for the connecting test | A fifth fewer marks on both clinical generators, for 0.5 fewer wrong ones on development |
| No triple among an irregular variable's effects, and none with a substitutable edge, as in 0.6.0 | 255 instead of 370 marks on development |
| The orders of the likelihood as an eighth of the samples | 9% to 12% fewer marks, and the same rate of errors |
| Four or seven candidate sets | At most 5% more marks, more wrong ones, and the same churn |
| Pruning by 0.5 or 2 errors | No difference |
| Trusting moments where a row-level test refutes them | With an interaction that nine effects share, both scores put a cause last, and it became a collider. The family skeleton corrects that order instead ([hard cases](hard-cases.md)) |

## Unused seeds and the held-out generator

The prototype ran on seeds 101 to 105, in process with privacy noise at a rho of 0.125. [Accuracy](../docs/accuracy.md) has the product's figures. Nothing was tuned after these runs.
"Arrowhead" is the share of the clear edges that are `adjacent` and have an arrowhead at the effect.

| Size | Generator | Skeleton | Arrowhead; with tiers | Marks; with tiers | Wrong in all ten graphs | Churn without tiers |
|---|---|---|---|---|---|---|
| 120 variables, 3 million rows | Development | Product | 34%; 49% | 372; 657 | 0 | 10%, 20% |
| | Held out | Product | 38%; 67% | 251; 469 | 1 | 13%, 18% |
| | Development | Families | 52%; 74% | 385; 611 | 1 | 6%, 13% |
| | Held out | Families | 53%; 82% | 295; 483 | 0 | 9%, 18% |
| | *Target* | | 40%; 65% | | 3 in 1,000 | 5%, 15% |
| 40 variables, 200,000 rows | Development | Product | 22%; 57% | 48; 140 | 0 | 14%, 41% |
| | Held out | Product | 26%; 61% | 51; 122 | 0 | 17%, 36% |
| | Development | Families | 32%; 76% | 48; 143 | 0 | 19%, 34% |
| | Held out | Families | 35%; 77% | 51; 129 | 0 | 19%, 33% |
| | *Target* | | 15%; 35% | | | |

No refresh or noise draw reversed a mark. With tiers, the small studies' churn is 3% to 7% and 10% to 12%, but three quarters of their marks are the tiers' own.

With 300 variables, 40 sites and 10 million rows, one seed (101) on the family skeleton gives 42% and 71% with tiers on development, and 45% and 79% on the held-out generator. The target is 35% and 60%.
Of the 3,933 marks of those four graphs, 2 are wrong. Churn was not measured at this size.

**Real surveys,** five noise draws with each skeleton, with NHANES's three derived variables declared. No mark says that anything causes age, sex or race, and none is reversed.
But there are almost no marks: none on BRFSS and 0 to 9 on NHANES. With those three variables as a first tier, 0 to 5 marks go beyond the tiers. That target is missed. No mark that was a tail appeared in more than two draws.

**Dense graphs** of 100 variables and mean degrees 6, 10 and 20 keep their F1. They state 97.4%, 99.0% and 99.2% of the true marks, against 99.4%, 99.5% and 99.1% before.

## Churn is still too high

With an early version of the rule, on the clinical and development studies:

| Held fixed | Refresh | Another noise draw |
|---|---|---|
| Nothing | 14% to 16% | 26% |
| The pairs' statuses | 8% | 21% to 23% |
| Also the sampled orders | 3% to 4% | 10% to 11% |

So the statuses cause half of the churn of a refresh, which agrees with the lower figures of the family skeleton. The orders cause most of that of a noise draw, and four times the chains change nothing.

In the test of an addition to 12 small networks, four now change one or two marks. Before, three changed up to a third of theirs.

## Cost

Seconds on one busy core, three alternating runs on stored answers:

| | 0.6.0 | Now | Of that: sampling | Facts, rules and their 20 replicates | Replicates of the skeleton |
|---|---|---|---|---|---|
| Clinical 1 | 7.8, 7.8, 10.4 | 11.7, 10.4, 10.9 | 2.8 | 0.3 | 2.8 |
| `registry` 2 | 28.1, 28.2, 36.1 | 32.6, 33.9, 36.0 | 5 to 7 | 0.8 | 17 |

**The search is slower for now.** The marks no longer need the replicates of the skeleton, but the statuses of 0.6.0 do. The family skeleton has none.

## Support of an edge

A replicate without a verdict counted against the edge, so pairs with low support were often true edges. It now counts half, and `undecided_share` reports it. That alone left 4 true edges among 18 pairs
with support under 0.3. All four were withdrawn separations, whose discredited test every replicate repeats. Such a replicate now has no verdict either, so those pairs have a support near 0.5.
That is a statement of ignorance, not a probability: most of them have no edge.

## Next

1. Facts use only moment tests. A family's nested tests have less bias. Halving the bias deviation from 0.3 to 0.15 gave a tenth more marks, so that should help, perhaps also on the surveys.
2. Several weak witnesses of one arrowhead do not add up. A deviance of 9 instead of 16 gave a tenth more marks at the same rate of errors.
3. Measure the marks at 500 million rows.
