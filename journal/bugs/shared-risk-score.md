# Two effects of many shared causes had a false `adjacent` edge

Found by an independent test of the method's fixes, by a model. Release 0.4.0 has it too.

**Symptoms.** Age, laboratory values and comorbidities add up to a risk score. Death is logistic in it, and heart rate is linear in it.
With 7 or more causes the two were `adjacent`, with support 1.0 and an effect of 0.05 to 0.06 given all causes.

**Cause.** Both residuals keep the square of the score, that is, the products of all pairs of causes. That dependence does not shrink with the number $k$ of causes.
The bias bound's term $(\sum_{a<b} P_a P_b)^{1/4}$ shrinks like $k^{-1/2}$. A row-level regression cannot refute the edge, because it has at most 6 conditioners.

**Fix.** The term is $\sqrt{\sum_{a<b} \sqrt{P_a P_b}}$, with the same weight. It is unchanged for two causes, and tends to a constant for many equal ones.
Of ten variants (3 to 24 causes, 0.7 to 2 log odds, a binary or continuous second effect), seven had the false edge, and none has. In five of the seven the pair is now `unresolved`.

**Cost.** Bounds are wider given three or more common causes. On 18 registries with two noise draws each, right marks fell from 135 to 131 a study,
false separations went from 2.3 to 2.4, and wrong marks did not change. On 118 random networks no count of errors changed.

**Second fix.** The bound caps the curvature at 1, so a rare outcome and a count kept a false edge in 4 of 22 further studies. `omissions.py` computes the second-order term from
the pooled correlations, without a cap, and withdraws an edge under twice that. None remains. Taking a count's curvature as 0.4, as the bound does, would have needed a factor of 3.
An independent test by a model found two more costs. Beside 15 shared causes, true effects of 0.06 to 0.15 residual deviations were `adjacent` and are now `unresolved`, even in an additive outcome.
And the wider bound excused a true edge, which a restored check now withholds (`weak-edges-decide-the-order.md`).

**Limit.** The bound is still calibrated, not proved: `test` can call such a pair dependent. With 8 causes and 170,000 records, it bounds the effect between 0.12 and 0.38.
`test_rare_outcome_and_count_of_one_risk_score_are_not_dependent_given_all_causes` is an expected failure.

**Test.** `test_effects_of_one_risk_score_are_not_adjacent` in `tests/accuracy/test_withdrawal_rules.py`, and `test_rare_outcome_and_count_of_one_risk_score_are_not_adjacent`.

**A further cost,** found by an independent test of this fix, by a model: beside 15 shared causes, true effects of 0.06, 0.10 and 0.15 deviations became `unresolved`. It is open. `test_weak_effect_beside_shared_causes_is_adjacent` in `tests/accuracy/test_known_uncertainty.py` is an expected failure with 9 causes.
