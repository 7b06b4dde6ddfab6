# A schedule was accepted for a variable that was being dropped

**Symptom.** `set-dictionary` and `search schedule` both succeeded when they overlapped, and left a schedule that names a variable outside the dictionary.

**Cause.** Each request checks the other's state in a thread, and commits afterwards.

**Fix.** The leader holds one lock from the check to the commit, also for a search that changes the official settings, which schedules follow. The state machine cannot make the check, because it holds only the dictionary's digest.

**Test.** `test_schedule_is_refused_if_its_variable_is_being_dropped`.
