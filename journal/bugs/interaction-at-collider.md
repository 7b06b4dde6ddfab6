# An interaction made a treatment's other causes adjacent to its outcome

Found by an independent test in the role of an analyst, by a model. Age acted on a treatment T and on bone density Y in women only.
Distance and income (X), which cause only T, were `adjacent` to Y with support 1.0, at 4 sites of a million records.

**Cause.** To an additive test, the product of age and sex is a hidden cause of T and Y, so X and Y are dependent with and without T.

- The bias bound counts conditioners that explain both ends. Age and sex explain X only through the collider T, so the bound was 0.0013 and the bias 0.024.
- A regression given T, age and sex has an effect of 0.0005, but none was planned. The draft put Y before T, and the weakest test had the empty set, so no candidate set had T.
- With 120 variables, the 16 regressions went to other edges, and an untested edge stayed `adjacent`.

**Fix.** `search/colliders.py` lists paths X, T, Y with the two strongest possible causes of T and Y, and tests the edge given all three.
The induced effect is about the slope of T on X times the two paths from T to Y through the causes. Under 1.5 times that, the edge gets one of the first 2 regressions of a round trip,
and is `unresolved` unless a row-level test confirms it. Under 8 times that, its regression competes with the others.

| Study, before and after | False `adjacent` | `unresolved` | Marks |
|---|---|---|---|
| 28 variants of 6 variables, on seeds unused in development (from 42500) | 25, 0 | 25, 42 | 173, 171 |
| 8 variants of 120 variables, likewise | 8, 0 | 428, 456 | 3,427, 3,413 |
| The independent clinical registry, seed 42001 | 0, 0 | 300, 299 | 121, 120 |
| Its control | 0, 0 | 12, 12 | 486, 486 |

**Cost.** Up to 6 of the 16 regressions. The false pairs often end `unresolved`, since a cancellation given a later T fits them too.
During development, one study of 120 variables (seed 42117) gained 4 false edges among other effects of age and sex when its regressions changed.

**Failed attempts.**

- Paths from the weakest tests' effects were too small, and left false edges in 5 of 36 studies.
- Paths from unconditional effects withdrew about 50 more edges among 120 variables, and 9 in each registry study.
- Paths given only the test's set shrank beside other effects of age, and left false edges in 2 of 72 studies.
- Without a limit of 2 paths for each edge and direction, and with linear variables as T and Y, a clique took 4 times its limit of tests, and a dense linear graph had 15 `unresolved` pairs for 83 edges.

**Open.** If T's effect on Y is weak, the interaction can cancel it, so that the pair is `separated` (4 of the 28 studies), or can give an arrowhead at T (2 of them, at 40,000 records a site).
Both counts are the same without the fix. No fix was attempted, and each has an expected failure.
Slopes with opposite signs exceed the ratio of 1.5, so only a regression removes their false edges, and a large graph may have none left.

**Test.** `tests/accuracy/test_collider_interactions.py`.

**A fault of this fix,** found by an independent test, by a model. Where weakest effects were 0, a path could name the collider as its own cause. The search stored a test of a variable against itself,
and `verify` called the bundle altered. Both causes now need a path: `test_path_repeats_no_variable_if_weakest_effects_are_zero`.

The same test showed that a probe's set can hold a common effect, which separated a true edge in 4 of 30 additive studies. A probe now only doubts its edge, so such a false edge stays `unresolved`.
`test_probe_that_conditions_on_a_common_effect_separates_no_edge` has the two of 36 seeds that this repairs. Twelve others, whose weights start at 0.05, separate some true edge either way.

A third test, by a model, found false edges also in a small study if the slopes are exactly opposite. No fix was tried: `test_exactly_opposite_slopes_give_no_false_edge` is an expected failure.

**Fixed in 0.9.0:** the wrong arrowhead and the false edge. See [unmodelled terms](../unmodelled-terms.md).
