# The form started from settings that were not in force

**Found by** an independent test of the web app, by a model.

**Symptom.** An official search from the untouched form ran as exploratory.

**Cause.** The form took the official graph's settings. The official settings differ from those after a change by a schedule, or by a search that is not published yet.

**Fix.** The form reads the official settings, and says who set them and when.

**Cost.** One more request in each poll, once the form has been opened.

**Test.** `tests/web/test_interaction.py`.
