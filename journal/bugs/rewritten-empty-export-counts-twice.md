# An empty export that is written again during a recovery counts twice

**Found by** an independent test of sites, by a model. It is a cost of [an earlier fix](recovery-needs-empty-exports.md).

**Symptom.** After a disk loss, a steward exported each night again. The two last nights were empty, and 3 additions became 5, which shows the coordinator that they were empty. The spent rho was unchanged.

**Cause.** The site restores empty additions from the ledger, and takes a file that was written since the recovery began for a new one.

**Why no rule could tell.** The site has the same inputs if the steward repeats an empty night as if the steward omits it and the next night is empty: the ledger names no file, and the file has no record.
Taking it for a repeat would show whether a new night had a patient, which is the earlier bug and follows from the documented steps. The steward can avoid this one by omitting empty exports.

**Fix.** With [epochs](../epochs.md), neither the offer nor the ledger shows a waiting addition, so a second empty one is invisible.

**Tests.** `tests/site/test_empty_additions.py`.
