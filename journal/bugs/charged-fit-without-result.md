# Open: a fit can be charged and give no result

**Found by** a review of the documents and the journal, by a model.

**Symptom.** A nearly separated outcome is accepted and charged for seven rounds, and then refused because it did not converge. The count gate, or a refresh during the fit, has the same effect.

**Cause.** The planning does not predict these outcomes.

**Fix.** None yet.

**Test.** `test_fit_of_a_nearly_separated_outcome_is_refused_before_its_charge_or_has_a_result` in `tests/effects/test_open_bugs.py` is an expected failure. It covers only the convergence.
