# `adjust --assume-no-hidden-confounding` omitted a confounder whose tests lack power

**Found by** a review of release 0.11.0, by a model.

**Symptom.** A variable of an earlier tier whose pairs are all `never_observed`, such as a date in a small study, was in no set. The answer was `identified`, under the assumption that the preceding variables include every common cause.
In the other direction, the set for a rare condition had up to 137 variables, and 12% of the clear edges of 300 variables were `not_held`.

**Cause.** `never_observed` has two meanings. The adjustment took a variable without power for one without data, and a pair with a narrow interval for one without any test.

**Fix.** Only `latent_variables` are left out, and the answer names those that precede the exposure. The graph's `bounded_pairs` let it drop a variable whose back-door paths all have [two bounded pairs](../tests-without-power.md#the-cost-for-adjust).

**Cost.** `graph.json` has a further field. A graph of release 0.11.0 lacks it, and keeps its large sets.

**Tests.** The last three of `tests/effects/test_adjustment.py`, and `test_only_the_pairs_with_a_narrow_interval_are_bounded` in `tests/accuracy/test_low_power.py`.
