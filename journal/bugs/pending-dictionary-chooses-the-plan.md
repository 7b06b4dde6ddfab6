# A dictionary that was not in service chose the plan, and no graph said that it waited

Found by an independent test, by a model (`pending_dictionary_keeps_old_plan.py`). The missing note was a known issue.

**Symptom.** With a proposed dictionary that two of six stewards had approved, refreshed exports answered the old plan, although enough had refreshed for a new one.

**Cause.** A search tries the newest dictionary first. That assessment saw only the approving sites, chose a plan for them, and sent its requests before the search fell back to the dictionary in service.

**Fix.** No request is sent under a newer dictionary while too few sites offer an export for it. A graph under the earlier dictionary has a note, from `waiting.has_waiting_dictionary`, so that `verify` repeats it.

**Cost.** None measured.

**Test.** `tests/coordinator/test_pending_dictionary.py`.
