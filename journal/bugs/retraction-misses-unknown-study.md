# Open: a retraction misses a removed study without a directory or a checkpoint

**Found by** an independent test, by a model.

**Symptom.** `site retract` reports success. After `study add`, the service restores the study from the coordinator's history, and offers the retracted file if that still exists.

**Cause.** The coordinator names only the studies of which the site is a member, and refuses the site's requests in the others.

**Fix.** Open. A study that is restored would have to apply the site's retractions, and needs an order between them and its own snapshots, so that a file that was frozen again stays.

**Test.** `test_retraction_covers_a_lost_study_that_has_removed_the_site[False]` is expected to fail.
