# A site that stopped growing never merged, and kept the merge's budget reserved

**Found by** an independent test of long runs, by a model.

**Symptom.** A site grew by 44% in 46 nights. On night 365 it had not merged, and the graph skipped 13 tests while 0.070 of the snapshot's budget was unused.

**Cause.** A merge was considered only for a waiting addition, and by that addition's time.

**Fix.** It is also considered on each release day. A site that has stopped adding, and misses the merge after 84 nights, gets the reserved quota back.

**Cost.** A clock that is months ahead brings the merge forward, within the snapshot's budget. An upgraded site that has already grown enough merges at once.

**Tests.** `test_site_that_stopped_growing_merges_on_a_release_day` and the two after it in `tests/site/test_release_schedule.py`.
