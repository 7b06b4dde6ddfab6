# A cancelled first search kept its settings official

Found by an independent test of the coordinator, by a model.

**Symptom.** In a new cluster, a first search and a second one with `changes_official` were both cancelled. The first one's settings stayed official, so a search with the defaults ran as exploratory.

**Cause.** The change recorded the first search's settings as its fallback, as if they had a graph.

**Fix.** Beneath the settings of an unfinished first search, the fallback is to have none. Log entries of state format 5 replay as before. It has no cost.

**Test.** `test_cancelled_first_search_and_change_leave_no_official_settings`.
