# A treatment of one sex was adjacent to other effects of its indication

Found with the generator of the independent test of a registry, in 1 of 38 studies.

**Symptoms.** A treatment for women, without an `applies_if`, was `adjacent` to another treatment with the same strong indication, with support 1.0.
In 48 small studies of that shape, 6 had false edges.

**Cause.** The treatment's risk is the product of sex and its other causes, which additive regressions miss. Another effect of sex and the indication has that product through its curvature.
The check for undeclared subgroups needed both ends in one sex, and an effect under 0.12 or 5 bias bounds. The false edges had 1.3 to 2.2 bounds with one such end, and up to 7.4 with two.

**Fix.** The limit for two ends is 10 bounds. With one end, an edge under 2.5 bounds is withdrawn if the other end is adjacent to the selector.
With these rules and the other fixes of that time, one of those 48 studies keeps a false edge, between two outcomes of both sexes, and none of 48 unused ones has any.

**Cost.** On 22 registries, clear edges that are `adjacent` went from 61.8% to 61.7%.

**Open.** Three of each 48 studies have one or two wrong marks, as before, beside a true edge that is `separated`.

**Test.** `test_treatment_of_one_sex_is_not_adjacent_to_other_effects_of_its_indication` in `tests/accuracy/test_withdrawal_rules.py`.
