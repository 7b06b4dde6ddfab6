# A restore skipped the search that fell due in the outage

**Found by** an independent test, by a model.

**Symptom.** There was no new graph until the next day, and no warning.

**Cause.** The restore retired the day's id, and also marked the schedule as handled.

**Fix.** It only retires the id, so the leader submits the search late under another one. That id depends on the restore, since a later test, by a model, restored one backup twice.

**Test.** `test_search_that_fell_due_before_a_restore_is_submitted_late_under_a_new_id` in `tests/coordinator/test_state_machine.py`.
