# A selector's margin missed ordinal and distant amounts, and covered a side that 0 is not on

**Found by** an independent test, by a model, of the fix that lets a subgroup's amount count as 0.

**Symptom.** An outcome is proportional to a dose that only the treated have. The treatment is `adjacent` to it in 6 of 6 draws if the dose is ordinal, and in 6 of 6 if 0 is 20 deviations from its mean, as in release 0.11.0.
Conversely, a real effect of the treatment of -0.8 is `unresolved` beside a dose with a positive slope, although counting the dose as 0 would give a positive one. Release 0.11.0 confirms it.
In 40 random studies of a selector and a continuous amount, the fix removed 19 false edges and 28 true ones.

**Cause.** Only a continuous variable had a distance from 0, which counted only under 8 deviations. The margin applied that distance with both signs.

**Fix.** An ordinal variable has that distance too, with levels from 1. It counts only if the selector's effect has the sign that an amount of 0 predicts.
Beyond 8 deviations, that effect must also be 0.5 to 3 times the predicted one. With 1.2 instead of 3, 11 of 30 distant amounts kept their false edge, since the outcome's transform distorts the slope.

**Result.** Each cell has 30 studies, before and after. No edge of 48 clinical studies changed.

| Amount | False edges of the selector | True edges of the selector that are `unresolved` |
|---|---|---|
| Ordinal | 25, 1 | 9, 14 |
| 9 to 30 deviations from 0 | 30, 5 | 4, 18 |
| Log-normal | 1, 1 | 16, 11 |
| Curved effect | 0, 0 | 19, 15 |

**Open.** The edge stays if the amount's own slope is not detected. That happens if it is weak, or if the step between 0 and the subgroup is several deviations of the outcome.

**Test.** `tests/accuracy/test_subgroup_amounts.py`, with an expected failure for the large step.

**Expected failure.** `test_selector_keeps_an_edge_with_the_sign_that_an_amount_of_zero_gives` in `tests/accuracy/test_subgroup_amounts.py`. It shows the cost: effects of 0.3, 0.5 and 0.8 are `unresolved`, where an amount of 0 would give 1.
