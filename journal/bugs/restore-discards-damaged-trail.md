# A restore discarded a damaged audit trail without a report

**Found by** an independent test, by a model.

**Symptom.** The restored replicas set the truncated file aside, and started an empty trail.

**Cause.** The restore copied the file unchecked.

**Fix.** It checks every block first, and is refused with the remedies.

**Test.** `tests/coordinator/test_operator_commands.py`.
