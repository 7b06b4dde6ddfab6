# An effect that is steep within a mode of infants gave false edges

Found by an independent test, by a model.

**Symptom.** Four measurements fall steeply in the first year of an age whose records are 3% to 25% infants. Their pairs are `adjacent` given the age, with effects of about 0.02. Of 24 studies with 12 designs, 17 had false edges.

**Cause.** The polynomials are nearly constant within the mode, so no term measures what they omit. Such an age has no profile. A site also evaluates every feature on a grid whose cells are about half a year wide there.

**Tried.** Both attempts found the mode as a range of quantiles that is 8 to 1,000 times narrower than the next interval.

| Attempt | Studies with false edges | Why it was dropped |
|---|---|---|
| Two linear splines within the mode, as the last terms of the age | 13 of 24 | The grid does not resolve them |
| A lack of fit of 2 to 10 times the path through the age's curves | 9 of 36 | It left true edges of 0.10 and 0.15 between two curved effects `unresolved`. It missed some modes, and took the tied values of counts for modes |

**Fix.** The [bound from the last polynomials](steep-common-cause.md) needs no mode. The test's pairs are `unresolved` in 16 of 16 seeds; the other 11 designs were not run again. Separating them needs a grid that follows the quantiles.

**Test.** `test_effect_that_is_steep_within_a_mode_of_infants_gives_no_false_edge`.
