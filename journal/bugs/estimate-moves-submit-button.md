# A click on "Submit search" was lost

**Found by** a run of the project's tests on a busy machine, by a model.

**Symptom.** A click shortly after typing submitted nothing.

**Cause.** The estimate of the cost arrives after a delay, and was above the button. If its height changed between the press and the release, the release missed the button.

**Fix.** The estimate is below the button.

**Test.** `test_one_click_submits_names_that_were_just_pasted` in `tests/web/test_search_form.py` now holds the button until the estimate has arrived.
