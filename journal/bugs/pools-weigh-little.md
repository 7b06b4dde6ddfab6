# Added records weigh little until a merge (open)

**Found by** the benchmark of continual release.

**Symptom.** Doubling the records by pools did not raise F1, and a site that grows by under a third never merges.

**Cause.** Precision is rho times the squared record count of one release. Only releasing the earlier records again joins them to the new ones, and
they have paid 0.125 of their 0.2.

**Fix.** None. A snapshot's precision on each of 7 release days would cost the first cohort 7 times `search_rho`, and even one more full search
exceeds its part. Disjoint pools at the full rho cannot pass the sum of the squared counts. A refresh gives the full weight, and is what the steward
can do.

**Failed attempts.** The schedule was run for 1 million records and 10,000 more each night, with 9/16 of `search_rho` for a merge. The table gives the precision as a share of a fresh snapshot's.

| Policy | Night 14 | 42 | 70 | 100 |
|---|---|---|---|---|
| Present | 0.77 | 0.51 | 0.37 | 0.55 |
| Disjoint pools at the full rho | 0.78 | 0.52 | 0.38 | 0.55 |
| Merge after 14 or 28 nights | 0.77 | 0.55 | 0.39 | 0.29 |
| Merge after 56 nights | 0.77 | 0.51 | 0.56 | 0.40 |

An earlier merge only moves the gain. A refresh every 14 nights would reach it, and spend the default lifetime budget with its eighth release.

**Test.** `tests/site/test_release_schedule.py` (`test_added_records_have_the_precision_of_a_snapshot_within_the_interval`, an expected failure).

**Since [epochs](../epochs.md).** There are no pools. A sealed group has the full price, which is the table's second row, until the next full export. The expected failure is `test_added_records_have_the_precision_of_one_export`.
