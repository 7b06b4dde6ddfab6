# A cause that is recorded only above a threshold of its effect gives false claims

Partly fixed. Found by a model, in the sweep for [the bound of an incomplete cause](incomplete-cause-bound.md).

**Symptoms.** Z has eight effects with slopes of 0.4, and is recorded only where the first is positive, as a follow-up test would be.
In each of seeds 8600 to 8602, with 170,000 rows, Z is `separated` from that effect, which has three false `adjacent` edges.

In 1,020 studies of the sweep, 60 for each mask, the search gives 763 false `adjacent` edges in 151 studies, beside 17,536 true ones:

| Z is missing by | False edges | Studies with any, of 60 |
|---|---|---|
| A threshold of an effect | 210 | 31 |
| Sex, for all records of one sex | 143 | 30 |
| A threshold of age near its median | 63 | 20 |
| Its central values, and weakly by age | 210 | 15 |
| Its outer values, and weakly by age | 92 | 26 |
| A threshold of itself | 17 | 6 |
| Its low values | 11 | 6 |
| Each of the other ten masks | At most 6 | At most 6 |

**Cause** of the first three rows. Z's records lack most of the variance of the variable that selects them, so the slope between the two shrinks, often to about 0.
`_check_incomplete_causes` then missed Z as a common neighbour, or bounded its path with that slope.

**Fix.** `measure_path_shares` gives a pair an infinite share if one variable correlates above 0.7 with the indicator that the other is recorded.
Such a pair is not `separated`, and counts as an edge with a slope of at least 0.5. In seeds 20000 to 20203 of the sweep, 12 for each mask, without and with the rule:

| Z is missing by | False `adjacent` edges | Missed edges | True `adjacent` edges |
|---|---|---|---|
| A threshold of an effect | 31, 0 | 13, 10 | 157, 156 |
| Sex | 21, 1 | 18, 10 | 171, 140 |
| A threshold of age | 11, 0 | 9, 6 | 206, 179 |
| The other 14 masks | 47, 47 | 65, 65 | 2,899, 2,899 |

Seed 7741 of `registry` keeps its 769 true `adjacent` edges and 1,671 marks. With the rule, the independent generator misses two limits:
152.2 false `unresolved` pairs against at most 150, and 398 correct marks in the control against at least 420. Without the rule, those seeds (1 to 5) give 149.8 and 398. It stays, since false edges are worse.

**Second fix.** Without central values, the draft mostly orients Z as a collider of its effects, so the bound was skipped. At the largest share it now ignores the marks.
In a new sweep of 11 masks and 330 studies, false edges fell from 17 to 6 on tuning seeds, and from 22 to 16 on unused ones (from 33000). Seven registries lose 4 of 1,378 clear `adjacent` edges.

**Failed attempt.** An extreme threshold correlates less with its variable. Dividing the correlation by the power 3/8 of the mask's variance detected it, but 150 such studies had 9 false edges and 24 false separations with and without that.
Z's few records give bounds of up to 0.6, so it is separated from its weaker effects.

**Open.** Extreme thresholds, outer values, and edges between two effects of both Z and age. Masks at one of three sites gave 1 false edge in 180 studies, so no rule was added for them.

**Test.** `test_cause_that_is_recorded_above_a_threshold_of_its_effect_gives_no_false_claim` in `tests/accuracy/test_known_errors.py`.
`tests/accuracy/test_omissions.py` has the masks by sex, age and central values.
