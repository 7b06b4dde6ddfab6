# The site ran out of file descriptors

**Found by** an independent test of the site and the steward's tools, by a model, and two other such tests.

**Symptom.** The service exited at about 340 additions.

**Cause.** Three plans each opened every cohort.

**Fix.** All users of a file share one table and descriptor.

**Test.** `tests/site/test_cohort_identity.py`.
