# A schedule's new time kept a cancelled change of the official settings

Found by an independent check of clients' requests, by a model.

**Symptom.** While a search with `changes_official` ran, an analyst wrote the nightly schedule back with another `utc_time`. The search was cancelled, and its settings stayed official.

**Cause.** Any edit of an official schedule confirmed its settings. The schedule had followed the search's change, so the analyst could not send any others.

**Fix.** Only a new official schedule, or one with `changes_official`, confirms them. It has no cost.

**Test.** `test_new_time_of_a_schedule_confirms_no_change_of_the_official_settings` in `tests/coordinator/test_search_commands.py`.
