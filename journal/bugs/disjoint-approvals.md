# An old `site.json` made withheld variables the default

**Found by** a review of the code, by a model.

**Symptom.** A file of release 0.4.0 approved two variables, and the newer copy two others. `approve --yes` approved the first two.

**Cause.** An approval cannot be empty, so the intersection of disjoint ones kept the file's variables.

**Fix.** `approve` then needs `--variables`. Until then the site counts as withdrawn, as before. Cost: none.

**Failed attempt.** Testing only for an empty intersection also refused the case in which one of the files has no approval.

**Test.** `test_old_configuration_without_a_shared_variable_approves_none_by_default` in `tests/site/test_lost_cohorts.py`.
