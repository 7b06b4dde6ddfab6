# An ordinal with over 40 irregular levels gives false edges

**Symptom.** An ordinal has 60 levels, whose effects on two variables are the same random numbers, with a deviation of 1. At 170,000 records, those two are `adjacent` in 12 of 16 draws with release 0.8.0, and about as often now.
With a deviation of 0.3 it is 2 to 4 of 16, and with 13 or 30 levels at most 1. Declared as categorical, the variable gave no false edge in 96 draws with 45 to 100 levels.

**Cause.** A family has at most 40 features of the variable, and the noise damps most of them. The lack of fit counts those by the plan's coefficients, which are far too small for such contrasts.

**Attempts.** Ten times the weight on those coefficients left 7 of 16. A path through the pooled features, times the number of levels, left 6 of 16: three polynomials are too small a sample of 59 contrasts.
Without evidence of irregularity, that factor would leave every pair beside an age in years `unresolved`.

The [bound from the last polynomials](steep-common-cause.md), times half the number of levels, has that evidence. With new level effects for each seed, it lowered the false edges from 16 of 16 to 8. Four polynomials are still a small sample.

**Not fixed.** `test_cause_with_60_irregular_levels_gives_no_false_edge` in `tests/accuracy/test_known_errors.py` is an expected failure for an ordinal.
