# A moderate season gave false edges, false separations and a reversal

Found by an independent test of the method's changes, by a model, and as the reversal in the independent registry of seed 4014. Release 0.3.0 has it too.

**Symptoms.** Two measurements that follow a yearly cosine over 12 years, with an amplitude of 0.3 to 0.5 residual deviations, were `adjacent`, and the time was `separated` from both.
In the registry, `admission_time - lab_00` was `adjacent` with one draw of the noise and `separated` with another.

**Cause.** Polynomials show only a small part of many periods, and the noise decides how many degrees a site keeps. One draw kept six at one site, and found a correlation of 0.073.
The other kept at most four and found 0.033, under the 0.04 that makes a variable irregular.

**Fix.** Where the high degrees explain over four times as much as the low ones, 0.02 suffices. With the second draw, the pair is now `unresolved`, false separations fall from 10 to 3,
and correct marks rise from 101 to 148; wrong marks rise from 1 to 2. One unused registry has the same counts as before.

**Cost.** More variables count as irregular, so more true edges between their effects are `unresolved`.

**Open.** At 3 sites of 100,000 records, amplitudes of 0.2 and 0.4 still give the false edge, also with a limit of 0.01. Periodic features would show the season, but they change the sites' answers.
Add the month as a categorical variable. `test_moderate_season_at_small_sites_gives_no_false_claim` in `tests/accuracy/test_known_errors.py` is an expected failure.

**Test.** `test_moderate_season_gives_no_false_claim` in `tests/accuracy/test_clinical_shapes.py`.
