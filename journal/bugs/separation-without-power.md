# True edges were published as `separated`

Found by independent tests of the statistics and of a 120-variable registry, by a model, and known in part.

**Symptoms.** 26 to 49 plain edges of each registry were `separated`, eGFR from death at z = 80 among them, and `adjust` said `no_effect`.

**Cause.** One independent test settled a pair. But a set can cancel the edge (a treatment without its indication), take an end's variance (a marker, or a
derived variable's inputs), or leave only sites with few exposed patients. A left-out specialist site and the bias of logistic risks did the same.

**Fix.** `search/withdrawals.py` compares each separation with the pair's other tests. A withdrawn pair is `unresolved`, and its facts are dropped.
The checks run once, after the row-level tests, and not in the replicates. Limits for binary ends are log odds ratios.

**Cost.** On the six tuning registries, false `unresolved` pairs rose from 23 to 160 a study, and right marks fell from 151 to 112. False separations fell from 37 to under 4.

**Attempts that failed.**
- Withdrawing every separation that is dependent given both ends' parents lost the true PAG with exact tests: a hidden cause makes a parent a collider. Precise separations are exempt.
- Adding the separator's own parents to that set removed one error in six studies.
- Exempting a derived variable where its input has an arrowhead kept BMI separated from diabetes, because the false separation had made that arrowhead.
- Withdrawing every binary pair with a bias bound over 0.01 added 47 unresolved pairs a study and removed no error there. The rule needs a marginal dependence too.
- Moments that disputed any table cost a discrete network an F1 of 0.04.

**Open.** About half of the remaining errors are rare conditions whose correlation is within the bound. The others are cancellations that every set tried shares,
and effects of a threshold flag. A cause without a main effect is still missed (`tests/accuracy/test_known_errors.py`).

**Tests.** `tests/accuracy/test_clinical_shapes.py`.

**Open with the family method.** In `test_cause_that_a_derived_variable_cancels_is_not_separated`, an expected failure, sex is `separated` from death
given age and creatinine, where its term in eGFR cancels its direct effect. [The bound](../false-separations.md#the-bound) of a separation now covers a cancellation through one variable.
