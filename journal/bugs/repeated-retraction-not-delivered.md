# A repeated retraction did not reach replicas of 0.10.0

**Found by** an independent test, by a model (`repeated_retraction_with_earlier_replicas.py`).

**Symptom.** After exit status 3, the repeated `site retract` exited with 0, and the next graph had the records.

**Cause.** Those replicas name no cohort, and the remaining comparison covers only variables, evidence and populations.

**Fix.** Against such replicas, `site retract` replaces the offer of every study that has a retraction.

**Cost.** Without the service, that also empties an offer that needed no change.

**Test.** `tests/site/test_retractions.py`.
