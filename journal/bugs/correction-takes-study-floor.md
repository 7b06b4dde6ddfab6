# A further study's export was reported as in service, and refused in every search

**Found by** an independent test, by a model: `tests/cases/operator/random_commands.py`, and then `correction_takes_study_floor.py`.

**Symptom.** After `site replace` in the default study, a further study's new export "counts from the next search", and `site status` exited with 0. Its graphs excluded the site as `over_budget`,
and the new export had displaced the paid one. Once it waited, the commands named 1 January, although it starts with the next quarter.

**Cause.** The quote counted the default study's export only once it had answered, while the authorization counts it from its start. `find_start_date` stepped by periods, but the floor is a quarter's.

**Fix.** Both use `list_reservations`, and the start date steps by quarters. It costs nothing.

**Test.** `test_study_waits_for_the_next_quarter_beside_a_correction_that_has_answered_nothing`.
