# `search list` called a complete list stale

Found by a review of the commands, by a model, and then reproduced.

**Symptom.** If the quorum returned during the command, it printed every search, and warned that the list had only the last official one.

**Cause.** The warning followed from the failure of the first request, whatever the second one returned.

**Fix.** It follows the response's `Fedcausal-Stale` header. It has no cost.

**Test.** `test_search_list_warns_only_if_its_list_is_stale`.
