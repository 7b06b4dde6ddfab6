# An empty export that is written again during a recovery counts twice

**Found by** an independent test of sites, by a model. It is a cost of [an earlier fix](recovery-needs-empty-exports.md).

**Symptom.** After a disk loss, a steward exported each night again. The two last nights were empty, and 3 additions became 5, which shows the coordinator that they were empty. The spent rho was unchanged.

**Cause.** The site restores empty additions from the ledger, and takes a file that was written since the recovery began for a new one.

**Why it stays.** The site has the same inputs if the steward repeats an empty night as if the steward omits it and the next night is empty: the ledger names no file, and the file has no record.
Taking it for a repeat would show whether a new night had a patient, which is the earlier bug and follows from the documented steps. The steward can avoid this one by omitting empty exports.

**Test.** `test_empty_export_that_is_written_again_during_a_recovery_counts_once` in `tests/site/test_empty_additions.py`, an expected failure.

**Since 0.7.0,** [the site's history](../site-history.md) replaces this mechanism. The cases above are fixed, apart from the limits that it lists.
