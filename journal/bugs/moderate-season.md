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

**Third fix.** Two effects of one season have the same correlations with the time's polynomials, so their sum has twice the noncentrality of each. `_check_shared_shapes` tests that sum, only for weak edges.
In 200 unused studies (from seed 33000; amplitudes of 0 to 0.4, 5.5 to 20 years, 2 to 4 effects), false edges fell from 92 to 66, and false separations from 105 to 70.
It costs about 2 clear `adjacent` edges of a registry, mostly by chance. Withdrawing both separations at the edge's own limit removed 5 more false ones, but added 3.5 false unresolved pairs to a registry.

**What the moments can show.** With 3 sites of 100,000 records and two effects, the 16 released correlations with the time have a mean chi-square of 15.6 without a season (3 to 28 in 40 draws).
It is 29 (6 to 51) for an amplitude of 0.15 over 12 years, and 23 (8 to 41) for 0.3 over 20. The ranges overlap, so no rule on them can withdraw all those edges and keep the true weak ones.

**Open.** A season of amplitude 0.2 or less over 12 years, or 0.4 over 20, often has no degree beyond 3 standard errors at that size. Periodic features would show it, but they change the sites' answers.
Add the month as a categorical variable. `test_weak_season_at_small_sites_gives_no_false_claim` in `tests/accuracy/test_known_errors.py` passes with one seed, and is an expected failure with another.

**Test.** `test_moderate_season_gives_no_false_claim` in `tests/accuracy/test_clinical_shapes.py`.

**Since 0.9.0,** a long date gets annual harmonics. [Unmodelled terms](../unmodelled-terms.md) has that fix, and the limit for other variables.
