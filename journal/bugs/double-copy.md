# A double click on "Submit a copy" submitted two searches

**Found by** an independent test of the web app, by a model.

**Symptom.** Two searches with different ids.

**Cause.** Each click cleared the search id.

**Fix.** A button clears only the id of the search that it copies. The second click of a double click is ignored, because it can hit the copy's own button. A copy's cost is checked like any other's.

**Cost.** None.

**Test.** `tests/web/test_interaction.py`.
