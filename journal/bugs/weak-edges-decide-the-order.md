# Near cancellations still gave wrong marks, false separations and reversals (reduced)

Found by the independent test of a registry, by a model. It continues `local-optimum-gives-wrong-marks.md`.

**Symptoms.** On 18 unused registries with two noise draws each, a study had 1.4 wrong marks and 3.4 false separations, and 4 claims were reversed in all.
A typical case is `age` separated from a diagnosis given a treatment that both cause.

**Cause.** A cancellation saves an edge, so the sparsest order puts a common effect before one of its causes. The edges that such an order adds from the other
causes are often under the 0.04 that a proposal needs, so they cost nothing. Row-level separations were exempt from the check against the order.

**Fix, first part.** The measurements that selected these rules were lost, so they were measured again, and only together.
- A last order search counts edges above 0.02 and 5 standard errors. The order before it is a fourth rival.
- A row-level fact that contradicts the order has lower odds, as a moment fact has.
- A row-level separation given a likely effect of both ends is withdrawn if moments show a dependence given the parents.
- So is a separation of an irregular variable by two of its effects.
- A test is inconclusive if it is dependent with the site that was left out, and the other sites keep a notable effect.

**Fix, second part.** Seven of about 16 remaining wrong facts had a separation with an effect of over 6 standard errors, which only the bias bound excused.
In five studies that made `female` a collider of `creatinine` and `haemoglobin`. A fact whose separation leaves 0.01 and 4.5 standard errors now has lower odds.

| Means of a search, two noise draws a study | Wrong marks | Right marks | False separations | False unresolved | Reversals in all |
|---|---|---|---|---|---|
| 18 unused registries: before | 1.44 | 135 | 3.4 | 123 | 4 |
| First part | 0.67 | 135 | 2.3 | 111 | 0 |
| 60 unused random networks: before | 0.38 | 24.2 | 2.2 | 1.6 | 0 |
| First part | 0.23 | 23.8 | 2.2 | 1.5 | 0 |

The second part was selected on 38 registries. Applied to their stored orientations, it removed 14 of 43 wrong marks and 1.3% of the right ones (with 0.012 for 0.01, and no exemption for strong facts).
`docs/accuracy.md` has the result on unused seeds.

**Cost.** One more rival draft, except above a mean degree of 20, where it exceeded the limit on a clique's tests. With three rivals everywhere the 18 registries had 28 wrong marks for 24.
With the first part, six dense graphs of 100 variables had the same missed edges, no false `adjacent` edge and F1 0.989 or more. None of the 24 scenarios missed another edge; five had up to 3 more false pairs, and three had one less.

**Regressions, all fixed.**
- `test_discrete_network_is_recovered` failed, because two true separations by tables were withdrawn. A table of an end with several contrasts is exempt: its effects do not cancel together.
- `test_null_and_constant_columns_add_no_edge` failed. The cause was older: a replicate's draws were keyed by dictionary indices, which an empty column shifts, and the new order left five marks with a support near 0.8. The keys now count only usable variables.
- The rule against a remainder over a tenth of the unconditional effect was deleted as removing no error. After the bias bound grew (`shared-risk-score.md`), an independent test by a model found an edge with an odds ratio of 1.31 `separated`. The rule is restored.

**Attempts that failed**, on the stored orientations of 18 or 38 registries and 240 random networks.

| Rule | Result |
|---|---|
| Facts need a strength of 8, not 2 | 24 wrong marks became 11, but 22% of the right ones went |
| No fact that a rival's order contradicts | 24 became 14, but the control lost 14% of its marks |
| Lower odds if an equally sparse rival has the edge and the opposite fact | 43 became 35 for 1%. But a collider among five variables lost its marks, because its triangle has only one more edge |
| Lower odds for a collider that precedes both ends in the order | The same gain, and the same loss |
| No non-collider between unconditionally independent ends | No wrong mark went |
| The density of a separation does not subtract its bias bound, also in replicates | No better than the second part, and 2% fewer right marks |

**Open.** Most remaining errors are cancellations that the best order and every rival share, such as `age` and `smoker` given one laboratory value.
They can reverse a claim: in one of the 38 registries `female` and a laboratory value were `adjacent` with one draw and `separated` with the other.
In 27 small random models of the independent test, the new order had 4 false separations that the old one lacked, and the old one 3.
Other false separations are rare conditions whose correlation is within the bound. `test_near_cancellation_gives_no_wrong_mark` is an expected failure.

**Tests.** `tests/discovery/test_search_rules.py` and `tests/accuracy/test_withdrawal_rules.py`.
