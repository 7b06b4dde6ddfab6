# A subgroup's E-value used the outcome's share in all records

Found by an independent test, by a model (`subgroup_e_value_is_overstated.py`).

**Symptom.** With an outcome of 10% overall and 50% in a level of `--by`, the E-value was 4.88 instead of about 2.75.

**Cause.** The share decides whether an odds ratio stands for a risk ratio, and every contrast got the marginal one.

**Fix.** `estimate_outcome_shares` derives each level's share from the fitted coefficients. The intercept does the same for an `applies_if` subgroup. It has no cost.

**Test.** `test_e_value_of_a_subgroup_uses_the_share_of_the_outcome_there`.
