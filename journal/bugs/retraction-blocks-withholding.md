# After a retraction, the steward could not withhold the evidence

**Found by** an independent test, by a model: `tests/cases/operator/retraction_blocks_withholding.py`.

**Symptom.** After `site retract`, `site approve --no-evidence` exited with 2, "has no snapshot". Bundles kept serving the wrong export's answers until another export was frozen.

**Cause.** An approval took its variables' definitions from a snapshot, and the site had none.

**Fix.** Without a snapshot, an approval may have any subset of the approved variables, and keeps their definitions. It costs nothing.

**Test.** `test_steward_withholds_the_evidence_of_a_retracted_export` in `tests/site/test_rolled_back_site.py`.
