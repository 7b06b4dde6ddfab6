# When a test may remove an edge, and when it gives a mark

Release 0.3.0 changed several of these rules: see [claims and noise](claims-and-noise.md) and [family tables](family-tables.md).

Figures are from tuning seeds with default privacy, without row-level tests or replicates unless stated.

## Separator tests are needed, and dangerous

A hidden confounder or a wrong order adds edges that only another set removes. Let k be the largest ratio of a test's upper bound to the
effect that the edge has shown, at which it may remove the edge.

| k | `registry`: F1, false, missed | `u_shaped` (no quadratic nodes yet) | 300 variables, degree 6 | Mean of 30 studies |
|---|---|---|---|---|
| 0 (no separator tests) | 0.893, 265, 118 | 0.588 | 0.989 | 0.958 |
| 0.15 | 0.896, 233, 135 | 0.638 | 0.993 | 0.969 |
| 0.5 | 0.878, 194, 223 | 0.789 | over 0.998 | 0.980 |
| 1 | 0.857, 148, 320 | 0.862 | over 0.998 | 0.983 |

**Wrong guess: fixing the known ancestors in the set prevents chance cancellation.** It does on precise data. On `registry` only 60% of the marks are
known and bounds are about 0.03, so even from the true parents the stage removed 100 true edges (0.933 fell to 0.906).

No single k serves both. What separates the cases is the prior: an edge that the order's score proposed is usually real, and one that
tests added is often an artefact of the order. With k = 0.15 for the first and 2 for the second, `registry` has 0.92 and the sparse scenarios keep their F1.
An independent test that fails the limit makes the pair `unresolved`. Ignoring such tests left 29 false `adjacent` edges; counting them left 1.

| Further change | `registry` F1 before, after |
|---|---|
| Pairs without a verdict are tested given fewer parents | 0.898, 0.917 |
| A proposed edge needs an upper bound under 0.12 in the parents step (0.04: 0.904; 0.08: 0.916) | 0.914, 0.920 |

## The audit

**Wrong guess: the averaged correlations rank the true separator well enough.** In `shifted_studies` (12 variables, strong site differences, often one site
for a pair), 8 of 48 studies had a false `adjacent` edge above 0.02. The subset search had 1 in 1,620. A wrong order had kept the separator from being proposed.

| Further tests of each edge, which can only make it `unresolved` | Studies with a violation |
|---|---|
| The best-ranked sets, without marks or a limit on changes | 7 of 96 |
| A descent on the tests from the weakest set, for intervals wider than 15% of the effect | 9 of 144 |
| Also from the empty set, and down to 5% | 5 of 144 |
| **Also from the four most relevant variables, which need not be neighbours** | 1 of 144 |

These are tuning seeds. The one left is seed 3533, where two parents are missed at the only site that holds the pair.
The price is more unresolved true edges on imprecise data, because a descent also finds cancellations.

It also costs tests: a clique of 40 variables takes 89 for each pair, and took under 30. An edge that a common effect cancels is now `unresolved`,
not `adjacent`, and a small dense graph has 8 unresolved pairs of 83, where it had at most 4. Three tests were relaxed to say so.

## Disputed separations

The promise checker found pairs that were `adjacent` under one noise draw and separated under another. The rules below withhold a separation, and publish the pair as
`unresolved`. They were compared on the checker's study 2 (36 draws, 3 thresholds), which has an effect near `min_effect`, and on 30 other studies (5 draws), which had no reversal.

| Withheld if | Reversed separations | Withheld, beside 13,077 listed pairs |
|---|---|---|
| Most replicates keep an edge | 38 | 10 |
| A fifth keep an edge | 19 | 194 |
| **Most keep an edge, or a fifth show a dependence** | 19 | 75 |
| Most keep an edge, or a tenth show a dependence | 3 | 137 |

Wrong guess: that any kept edge should count. Replicates add noise to noisy data, so many are merely inconclusive, and a plain collider got a doubtful pair in 5 of 6 seeds (now 1).
Four tests now allow a withheld separation. A tenth would be a new constant fitted to one study, and we have not measured its cost on large graphs. So P9 is still broken near the threshold.

## Why `registry` stays under 0.95

Given the true order and the true parents, and no separator tests, F1 is 0.933. So the rest is the test, not the search. A test needs one
site to hold its whole set, a panel has as few as 10% of that site's rows, and members of a block keep 2% to 20% of their variance. About half of
the missed edges that we inspected have no verdict of dependence even given the true parents; 103 of 154 touch a block. More would need a test that
combines sites entry by entry, which site differences bias, or less noise along the blocks' contrasts.

## Marks

A fact needs the dependent test's lower bound above the independent test's upper bound. With the dependent test's estimate instead, `registry` states 69% of the
true marks in place of 60%. But BRFSS then gave up to 25 marks that did not recur in other seeds, 12 arrowheads into age, sex or race, and a cause of age. We kept the
strict rule. Its price is that the two surveys get no marks under privacy noise.

## Row-level tests

Moments alone give `discrete_network` 0.85. Two rounds that only remove edges gave 0.96 to 0.98; the remaining false edges came from a
missed one, whose sign differs between strata (0.003 in moments, 0.45 in a table). Restoring such pairs gave 0.986, but only once moment tests could no longer remove them again. It also restored
false edges through common effects, so a third round tests a restored edge without each member. With weak edges also tested
without their weak neighbours, nine seeds have a mean of 0.994.

## Support

Replicates that repeat everything decided 1.9 million tests on `registry` and took 78 s on 7 threads. Starting each from the original's separating sets
and parents cut that to 0.5 million. A replicate then challenges a separation only by its noise or by proposing the edge. Starting replicates from random orders would also show local optima, but costs a
full order search each; on the surveys it changed no published mark under noise.

On `registry`, support raises the share of right marks from 99% to 99.9%, and lowers the share stated from 62% to 52%.
