# A cause that is recorded only above a threshold of its effect gives false claims

Open. Found by a model, in the sweep for [the bound of an incomplete cause](bug-incomplete-cause-bound.md).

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

**Likely cause** of the first row. A covariance with Z is from Z's records, but the effect's variance is from all. The threshold shrinks the covariance, so the other effects can cancel the edge.
`_check_incomplete_causes` then no longer counts Z as a common neighbour.

**Fix.** None was attempted.

**Test.** `test_cause_that_is_recorded_above_a_threshold_of_its_effect_gives_no_false_claim` in `tests/accuracy/test_known_errors.py`, an expected failure.
