# Three controls of the app acted on an earlier state

**Found by** an independent test, by a model.

**Symptom.** "Print dossier" printed the dossier from before a fit. The Changes menu named another graph than the one compared. Submit after a cancellation started nothing.

**Cause.** The printout was filled once, the menu's value was never set, and the form kept the cancelled search's id.

**Fix.** The dossier is loaded for each print, the value is set, and an ended search gets a new id.

**Test.** `tests/web/test_repeated_actions.py` and `test_changes_page.py`.
