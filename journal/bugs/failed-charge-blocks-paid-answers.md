# A failed charge blocked answers that were already paid

**Symptom.** While the coordinator did not commit one charge, the site answered no other batch.

**Cause.** The one compute thread retried the charge until it succeeded.

**Fix.** A computed batch whose charge fails waits in a list, and is tried again between the other batches. That alone was not enough: the connection had its own retry loop, so a charge is now sent once for each attempt.
Waiting batches hold the upload slots that bound a site's memory, so four failing charges still stop it. A coordinator can always stall a site by sending no work.

**Test.** `tests/site/test_failed_charges.py`.
