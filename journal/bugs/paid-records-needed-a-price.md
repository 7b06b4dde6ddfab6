# Paid records could not return without room for a correction

**Found by** an independent test's lead, and by reading, by a model.

**Symptom.** After a correction, retracting the export and freezing the same records left the site out until the next period. Likewise, a new price dropped an unanswered correction while another export waited.

**Cause.** An export needed a new reservation before its earlier release was looked up. A new price table restarted only the waiting export.

**Fix.** Without a price, released records return under their earlier reservation. That takes no additions, so the snapshot also keeps waiting. An unanswered export is priced again if the waiting one cannot start.

**Cost.** Additions to such an export wait for `site replace` or the next period.

**Test.** `tests/site/lifecycle/test_steward_model.py`.
