# A redefined variable was released without approval

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After `set-dictionary` changed a variable's levels or bounds, a routine `snapshot` released it.

**Cause.** An approval held names alone.

**Fix.** `site.json` holds the approved definitions. While the snapshot's differ, the site is `not_approved`. Releasing the other variables meanwhile
would cost a second refresh.

**Cost.** `site.json` is at format 2. Format 1 is read as approving its snapshot's definitions.

**Test.** `tests/site/test_steward_decisions.py`.
