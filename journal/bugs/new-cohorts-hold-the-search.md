# A site that keeps offering new cohorts held every search

**Found by** a model that read the fix for [renewed timeouts](one-site-holds-the-search.md), and reproduced with a scripted site.

**Symptom.** A site answered each cohort's count, and then replaced the cohort. A search with a `site_timeout` of 2 s never got a roster.

**Cause.** Any answer resets the limit on renewals, and each new cohort has another answer to give.

**Fix.** A site that owes summaries gets five lists of cohorts in one enrolment. With a further one, it is excluded as `snapshot_changed` once `site_timeout` has passed since the fifth.

**Cost.** An honest site that changes its cohorts that often during its first pass misses that search.

**Test.** `tests/coordinator/test_changing_cohorts.py`.
