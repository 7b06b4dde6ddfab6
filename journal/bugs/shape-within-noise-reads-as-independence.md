# A shape within the noise counted as independence

Found by an independent test, by a model (`population_misses_season_false_edges.py`).

**Symptom.** At a population's price, family tests called a date independent of effects whose correlation with its season is 0.3. The date was then no parent, and its effects got false edges.

**Cause.** A shape whose information is within the noise has no estimate, and the date's linear feature decided alone.

**Fix.** If the profiles show a notable shape, a family test must show an effect or exclude that shape. Otherwise it is untestable, and the earlier round's test decides.

**Cost.** None measured.

**Test.** `test_family_whose_shapes_are_within_the_noise_does_not_separate_a_season_from_its_effect`. A season that no profile shows is still open: `test_season_that_is_within_the_noise_of_every_answer_gives_no_false_edge` is an expected failure.
