# Five wrong marks in a registry without any difficult trait (reduced)

Found by the independent test of a registry, on the control study of seed 4011. It is an instance of two known bugs: near cancellations, and graphs that fit equally well.

**Symptoms.** Beside 448 correct marks, `bmi --> weight` and `bmi --> education` (unresolved) are published, and an arrowhead at `female` on its edge with `smoker`. All have a support of 0.95 or more.

**Cause.** Two separations are chance cancellations, which every replicate shares.
- `age` and `bmi` are independent given their common effect `systolic_pressure`, and `alcohol`. That gives a collider at `education`, and three further wrong marks near it.
- `alcohol` and `smoker` have two common causes, `female` and `education`, with paths of opposite signs. A set with neither separates them, which gives a collider at `female`.

**Fix.**
- The four starts ended about 2 edges' cost above the true order. `recombination.py` reaches that cost, and also finds an order of equal cost with other edges.
- Of the separations behind published marks on random networks, 22% gave a wrong fact if a rival proposed the pair, and 2% otherwise. Those facts have lower odds, and a rival
  with at most one more edge withdraws the claims that it contradicts. Both seeded reversals by another noise draw are gone.
- A fact is dropped if other tests show its opposite: `alcohol` and `smoker` are also independent given both common causes.
- A table without the continuous members of a separator restored a false edge, which another draw separated. It now counts only if moments find no dependence given its members.
- A separation without power is replaced by a tighter one before it is withdrawn.

| Tuning seeds, two noise draws each | 0.4.0 | Better order alone | All rules, before the exemptions below |
|---|---|---|---|
| 180 random networks: wrong marks of all; reversals | 117 of 4,235; 4 | 144 of 4,364; 2 | 47 of 3,315; 0 |
| 12 registries: wrong marks; reversals | 26; 3 | 20; 1 | 9; 0 |
| The same, means: false separations; false unresolved; right marks | 3.7; 162; 113 | 4.2; 156; 125 | 4.1; 133; 106 |
| 6 controls: wrong marks; mean right marks | 13; 448 | 7; 443 | 0; 433 |

The better order alone is worse, because a cancellation makes a wrong graph the sparsest. Three exemptions were needed. Without one for precise separations, 53 of 300 oracle graphs were not the true PAG.
Without one for a hidden confounder's extra edge, it lost both colliders. An opposite fact that no order expects has lower odds, because dense graphs have many by chance.

**Open.** A near cancellation in a triangle is within sampling error of a collider, so a method that states the one states the other. False separations did not fall.
The largest group is an effect of age or sex that a set with a common effect cancels in every order. Withdrawing remainders from 3 standard errors removed 0.1 of them a study, for 13 false unresolved pairs.

**Earlier attempts that failed.**

| Rule | Seed 4011: wrong, correct | Unused control (1 wrong, 445 correct) |
|---|---|---|
| No fact with a leg that a rival disputes | 2, 438 | 1, 436 |
| Also no collider whose middle is in a rival's separator of the ends | 1, 411 | 1, 436 |

Neither changed an unused full registry. On random linear networks of 10 variables the first rule removed 11 correct marks and no wrong one. So neither was kept.

**Test.** `test_near_cancellation_gives_no_wrong_mark` in `tests/accuracy/test_known_errors.py` is an expected failure.
`test_edge_that_only_one_of_two_equal_graphs_has_is_not_adjacent` covers the order of equal cost.

**Unused seeds.** The gain is smaller than in tuning: 120 random networks have 37 wrong marks of 2,531, against 47 of 2,717. Five registries have 1.2 wrong marks each and no reversal.
`independent_accuracy` has 30 wrong marks, against 28 recorded earlier. Neither set of errors is traced.

**A regression,** found by `test_null_and_constant_columns_add_no_edge`. Constant columns shifted the ranks that seed the perturbations, and so changed the graph. They now rank last.

**Reversals after release 0.5.0,** on seeds from 30000. Other noise reversed nothing in 170 linear networks of 75,000 records. It reversed one separation in 291 networks of 10,000 or 40,000:
`test_another_noise_draw_reverses_no_claim_in_a_small_study` in `tests/accuracy/test_known_uncertainty.py` is an expected failure.
Added records reversed no mark in 1,247 random networks that grew by a quarter or doubled, nor in 50 registries of 30 variables at four sizes.
