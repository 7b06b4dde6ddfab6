# One addition cut a site's quota until its next restart

**Found by** an independent test of long runs, by a model.

**Symptom.** A site added 6% once. On night 200 its official quota was still 0.055 instead of 0.125, and the graph skipped 9 tests. After a restart, the same roster skipped none.

**Cause.** The reserve for a merge depends on the rate of growth, which falls with time. The service planned again only while an addition waited.

**Fix.** The rate is computed by the day, and a plan with a reserve expires at the end of that day. Cost: one more plan a day at such a site.

**Test.** `test_reserve_for_a_merge_ends_when_the_schedule_expires`.
