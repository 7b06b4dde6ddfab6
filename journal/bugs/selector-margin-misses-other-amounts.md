# A selector's margin misses ordinal and distant amounts, and covers a side that 0 is not on

**Found by** an independent test, by a model, of the fix that lets a subgroup's amount count as 0.

**Symptom.** An outcome is proportional to a dose that only the treated have. The treatment is `adjacent` to it in 6 of 6 draws if the dose is ordinal, and in 6 of 6 if 0 is 20 deviations from its mean, as in release 0.11.0.
Conversely, a real effect of the treatment of -0.8 is `unresolved` beside a dose with a positive slope, although counting the dose as 0 would give a positive one. Release 0.11.0 confirms it.
In 40 random studies of a selector and a continuous amount, the fix removed 19 false edges and 28 true ones.

**Cause.** Only a continuous variable has a distance from 0, which counts only under 8 deviations. The margin applies that distance with both signs.

**Open.** No fix was tried. The margin needs only 2 deviations on the side that 0 is not on.

**Test.** `test_selector_gets_no_edge_from_an_ordinal_or_distant_amount` and `test_selector_keeps_an_edge_whose_sign_no_amount_of_zero_gives` in `tests/accuracy/test_subgroup_amounts.py`, expected failures.
