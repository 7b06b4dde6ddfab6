# Censoring by another outcome, or by a date, gave false edges

Found by independent tests, by a model (`death_censoring_false_edges.py`, `unrecorded_risk_factor_false_edge.py`).

**Symptom.** Visits that end at death were `adjacent` to death, with an effect of -0.3. So were two competing events. The date of admission got an edge to death if some sites lacked a risk factor.

**Cause.** A raw count or event depends on its own follow-up, so it predicts the outcome that ends that follow-up. Without a risk factor, the hazard falls over time, so the rate depends on any cause of censoring.
The moments' residuals have one rate for all records, which gives the same bias.

**Fix.** The rate of the censored outcome given the terminal one has no such bias, and no answer shows which is which. So an edge between two outcomes needs both families, and an outcome is no parent of another if the reversed family refutes it.
A negative effect between two events is never confirmed. For a date or an outcome as the cause of an outcome:

- A moment test confirms only a shape that the profiles show.
- The family of an event requires its strong risk factors.
- The lack of fit has 0.08 of the variance that the set explains. For a date and an event it also has 0.1 of the prevalence, which covers a hidden log hazard ratio with a deviation of 1.

**Cost.** One more family for each pair of joined outcomes. A protective effect of one event on another is `unresolved`, and so are most censored pairs. A plan of an earlier release lacks the reversed families, and leaves a censored pair `unresolved` too.

**Test.** `tests/accuracy/test_censoring.py`.
