# A search lost a healthy site at its next releases

**Found by** the promise checker's nightly runs.

**Symptom.** The site was excluded as `snapshot_changed` after two releases of its pool, or a merge.

**Cause.** It answered only for a pool's last two releases, and for nothing that a merge had replaced.

**Fix.** It answers for every release of its two newest pools, whose quotas were always separate. Cohorts that a merge replaced stay in the offer
until the next pool's second release. They repeat paid answers, and refuse others as `quota_exhausted`, so the search keeps the site and lists the
tests as skipped.

**Cost.** The coordinator keeps up to 12 earlier releases for each site.

**Second fix.** A search that outlived eight releases still lost the site. The coordinator now takes such a site's current releases into a new roster
version, up to 3 times for each site and leader. That restarts the search.

**Third fix.** A search that outlived a merge skipped that site's new row-level tests, since the merge had taken their quota. Before it publishes skipped tests,
an official search now restarts with the merged cohort, within the same 3 renewals. If the site does not answer for the merge, the first graph is published.
Cost: that search takes up to twice as long, also if the tests were skipped for another reason. An exploratory search does not restart, which would spend the merge's quota.

**Test.** `tests/site/test_long_search.py`, `tests/site/test_release_schedule.py`, `tests/site/test_budget.py`, `tests/coordinator/test_roster_life_cycle.py`.
