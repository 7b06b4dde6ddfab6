# A graph's note showed that one patient was added

**Found by** an independent test, by a model (`waiting_note_shows_added_patient.py`, `addition_waits_a_year_after_repeated_snapshot.py`).

**Symptom.** With the service stopped, a repeat that declared `patient_id` and an addition left the repeat waiting. The offer showed that, and a large addition waited a year.

**Cause.** The export in service had no identifiers, so only the repeat took the addition, and was then no longer unchanged.

**Fix.** The repeat supplies the identifiers of the export in service. Any other addition that only a repeat would take is refused, as it is with a running service.

**Test.** `tests/site/test_waiting_exports.py`.
