# A retracted addition still counted as records in service

**Found by** an independent test, by a model (`retracted_addition_delays_later_ones.py`).

**Symptom.** After a retracted file of 60,000, an addition of 4,000 to 20,000 waited two months.

**Cause.** The export kept one sum of noisy counts.

**Fix.** Each sealed cohort keeps its noisy count, and the thresholds and the offer omit the retracted ones. A retracted waiting addition's own noisy count is subtracted, which repeats a draw and costs nothing.

**Cost.** A cohort that release 0.10.0 sealed has no count of its own, and counts until the next full export.

**Test.** `tests/site/lifecycle/test_steward_model.py`.
