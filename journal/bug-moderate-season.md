# A moderate season gave false edges, false separations and a reversal

Found by an independent test of the method's changes, by a model, and as the reversal in the independent registry of seed 4014. Release 0.3.0 has it too.

**Symptoms.** Two measurements that follow a yearly cosine over 12 years, with an amplitude of 0.3 to 0.5 residual deviations, were `adjacent`, and the time was `separated` from both.
In the registry, `admission_time - lab_00` was `adjacent` with one draw of the noise and `separated` with another.

**Cause.** Polynomials show only a small part of many periods, and the noise decides how many degrees a site keeps. One draw kept six at one site, and found a correlation of 0.073.
The other kept at most four and found 0.033, under the 0.04 that makes a variable irregular.

**Fix.** Where the high degrees explain over four times as much as the low ones, 0.02 suffices. With the second draw, the pair is now `unresolved`, false separations fall from 10 to 3,
and correct marks rise from 101 to 148; wrong marks rise from 1 to 2. One unused registry has the same counts as before.

**Cost.** More variables count as irregular, so more true edges between their effects are `unresolved`.

**Second fix.** At 3 sites of 100,000 records, each stratum dropped the high degrees before they were pooled, and a fifth degree within the noise also dropped all later ones.
`polynomials.py` now pools every released degree. In 20 studies with amplitudes of 0.15 to 0.4 over 5.5 to 20 years, false edges fell from 11.5 a seed (5000, 5001) to 4 (5100), and false separations from 18 to 13.
Letting tests use the degrees after a gap left a pair of `fork_threshold` unresolved, so only the pool does.

**Open.** A season of amplitude 0.2 or less over 12 years, or 0.4 over 20, often has no degree beyond 3 standard errors at that size. Periodic features would show it, but they change the sites' answers.
Add the month as a categorical variable. `test_weak_season_at_small_sites_gives_no_false_claim` in `tests/accuracy/test_known_errors.py` is an expected failure.

**Test.** `test_moderate_season_gives_no_false_claim` in `tests/accuracy/test_clinical_shapes.py`.
