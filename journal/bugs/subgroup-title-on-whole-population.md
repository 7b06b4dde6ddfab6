# The effect over all records had a subgroup's title

Found by a trial of the product, by a model.

**Symptom.** The dictionary gave a drug and an outcome `applies_if diabetes=0`, and every patient had values. `effect` printed 1.32 "where diabetes is 0", for a true 0.7.

**Cause.** Sites do not apply the declaration. The estimator took any value outside the subgroup for a constant, which the selector removes as a covariate.

**Fix.** The covariance with the selector gives the features' means outside the subgroup. Those equal the features of one value only if the variable is constant there.
A cohort with values outside is kept only if the cohorts together rule out variation.

A sweep had sites of 1,500 to 150,000 records, subgroups of 5% to 97%, and real values outside:

| Version | Intervals with the subgroup's title that miss | That cover |
|---|---|---|
| Before | 182 | 55 |
| The test of variation | 17 | 45 |
| Also overlapping counts and the other cohorts' verdict, and no title if no selector shows a record outside | 1 | 11 |
| The test must also exclude half of what real values would give | 0 | 1 |

The second row still gave 3.2 for 0.7: where the count gate suppresses a small subgroup, its selector has no features.
The sweep also showed that an odds ratio per unit of a zero-filled exposure is biased, 0.57 for 0.70, so that is refused too.

**Cost.** Of 150 questions about zero-filled columns, 41 are now refused. Before, 12 missed, and now none does. Correct exports are not refused, but 12 of 144 lose the subgroup in their title.

**Alternative.** Refusing every filled column is simpler, but loses the 47 right answers about zero-filled columns. Once sites apply `applies_if` to each record,
`outside_variation.py` and all of the estimator's detection of filled columns can be deleted.

**Tests.** `tests/effects/test_filled_subgroups.py`.

**Replaced in 0.8.0.** Sites now apply `applies_if` to each record, so the detection and the tests named above are deleted. `tests/effects/test_subgroups.py` checks that values outside a subgroup change nothing.
