# A confirmed retraction left copies of the records in use

**Found by** an independent test, by a model (`retract_keeps_export_in_service.py`, `previous_export_cannot_be_retracted.py`).

**Symptom.** After a repeated `snapshot`, `site retract` took only the waiting copy. The previous export could not be named at all, and a further study kept the same file. Repeating the command took the previous addition of the same path.

**Cause.** A retraction named one directory of one study, and left no record of itself.

**Fix.** It names records, covers each copy in each study, and is stored ([design](../steward-commands.md)). The previous export keeps its entries.

**Cost.** `site.json` has version 6. `site retract` exits with 3 without the coordinator also for a waiting export, which a restored directory may wrongly take for one.

**Test.** `tests/site/test_retractions.py`, `tests/system/test_site_wide_commands.py`, `tests/site/lifecycle/test_steward_model.py`.
