# `describe --by` read residuals as values

Found by an independent test, by a model (`describe_by_misstates_events_and_counts.py`).

**Symptom.** Stroke was shown in 7.9% of the untreated and 10.1% of the treated, where the rows have 10.7% and 4.8%.

**Cause.** For a variable with a follow-up time, the moments hold outcome minus rate times time. Only the effect estimator checked that.

**Fix.** Both readers get their cohorts from `MomentTable.find_value_cohorts`, which has none for such a variable. The moments have no column of times, so the value cannot be recovered: the variable gets no numbers and a caveat, and is refused as `--by`.
A comparison of every other type with the rows showed two omissions in the stated noise, of up to a factor of 2.8: the noise on a small group's count, which divides its mean, and hidden records. Both are now included.

**Cost.** There is no table of events by group. `effect` gives the rate ratio.

**Test.** `tests/effects/test_group_descriptions.py`.
