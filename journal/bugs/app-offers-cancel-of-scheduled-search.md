# The app offered every analyst Cancel on a scheduled search

**Found by** an independent test, by a model.

**Symptom.** Bob got the button on Alice's scheduled search, and then a refusal.

**Cause.** The status did not say who had set the schedule.

**Fix.** The status has `scheduled_by`, and the app applies the coordinator's rule to it. The field is set only in responses, so stored statuses are unchanged.

**Cost.** A replica of an earlier release omits the field, so its list offers the button only to an admin.

**Test.** `test_only_its_author_is_offered_to_cancel_a_scheduled_search` in `tests/web/test_offered_controls.py`, and `test_due_schedule_submits_its_search`.
