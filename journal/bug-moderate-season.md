# A moderate season gives a false edge (open)

Found by an independent test of the method's changes, by a model. Release 0.3.0 has it too; the fix in `bug-unrepresented-confounders.md` covers only strong seasons.

**Symptoms.** Two measurements follow a yearly cosine over 12 years, with an amplitude of 0.4 residual deviations. They are `adjacent`, and the time is `separated` from both.

**Cause.** Polynomials show only a small part of 12 periods, so the time does not count as irregular.

**Attempt that failed.** Accepting a correlation of 0.01 in place of 0.04, where the high degrees explain four times as much as the low ones, marked nothing at amplitudes of 0.2 and 0.4.
Periodic features would show the season, but they change the sites' answers.

**Workaround.** Add the month as a categorical variable.

**Test.** `test_moderate_season_gives_no_false_claim` in `tests/accuracy/test_known_errors.py` is an expected failure.
