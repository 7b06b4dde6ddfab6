# A set with a later variable left a strong edge `unresolved`

**Found by** a model, which traced the clear edges that clinical studies of 300 variables leave `unresolved`.

**Symptom.** An edge such as that of age and PSA, with an effect of 0.5, was `unresolved`. Given a follow-up measurement it kept 0.29, at 30 standard errors.

**Cause.** An incomplete member gives a moment test a lack of fit of about its whole path, and the second round has no terms left to repeat every such challenge in a family.

**Fix.** An edge of every sampled graph passes a set that adds a variable which 98% of the orders put after both ends, if it keeps 0.4 to 1.5 times its effect and 10 standard errors.

**Options.** Of 1,800 pairs that only a challenge left `unresolved`, 243 had no edge. None of those passed any of 24 variants, down to a quarter of the effect and 6 standard errors.
The chosen limits are among the stricter ones, because a cause that is missing by its own value also keeps part of an effect. Without the upper limit, `registry` got a false edge whose challenge had three times its effect.

**Result.** These are the same stored answers, before and after. All of them served to choose the limits.

| Studies | Clear edges | `adjacent` before | After | False edges |
|---|---|---|---|---|
| Clinical, 300 variables, seeds 1801 to 1804 | 3,497 | 2,812 | 2,843 | 0, 0 |
| Clinical, 120 variables, 10 seeds | 3,530 | 3,058 | 3,067 | 2, 2 |
| Clinical, 40 variables, 40 seeds | 4,300 | 2,990 | 2,998 | 0, 0 |
| `check_site_differences.py`, 24 seeds | 1,914 | 1,745 | 1,744 | 1, 1 |
| `registry`, all edges | | 837 | 852 | 1, 1 |

**Test.** `test_edge_that_keeps_its_effect_given_a_later_variable_is_adjacent`.
