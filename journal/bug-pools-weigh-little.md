# Added records weigh little until a merge (open)

**Found by** the benchmark of continual release (K36).

**Symptom.** Doubling the records by pools did not raise F1, and a site that grows by under a third never merges.

**Cause.** Precision is rho times the squared record count of one release. Only releasing the earlier records again joins them to the new ones, and
they have paid 0.125 of their 0.2.

**Fix.** None. A snapshot's precision on each of 7 release days would cost the first cohort 7 times `search_rho`, and even one more full search
exceeds its part. Disjoint pools at the full rho cannot pass the sum of the squared counts. A refresh gives the full weight, and is what the steward
can do.

**Test.** `tests/site/test_release_schedule.py` (`test_added_records_have_the_precision_of_a_snapshot_within_the_interval`, an expected failure).
