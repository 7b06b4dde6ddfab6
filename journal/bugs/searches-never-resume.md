# Searches never resumed, or lost a healthy site

**Found by** independent tests, each by a model, and by the manual's own limits.

| Symptom and cause | Fix |
|---|---|
| After `set-dictionary` removed a variable, the quorum counted it as lost, because the offers as submitted held it | Only variables of the roster's dictionary can be lost |
| A paused search took a refusal of its old row-level queries for lack of quota as an exclusion | The paused search withdraws those queries, as a running one does. A refused summary still excludes the site |
| Two searches that waited for a dead site held both compute slots | After 10 s, a waiting search gives its slot to a queued one, waits without a worker, and replays its decided tests |
| One refused schedule ended the loop over all schedules | Each schedule, roster and site of a duty fails alone |
| Each link outage counted as a restart, and after three all progress was ignored | Only a fall of the progress count is a restart. Returns from silence have their own limit |
| Ten kills by the kernel failed the search | A worker that exits other than by a fault signal counts as starved, so the search pauses and tries again |

**Cost.** A search that gives up its slot repeats its replay.

**Tests.** `tests/coordinator/test_search_resumption.py`, `test_refused_schedule_does_not_block_the_next`.
