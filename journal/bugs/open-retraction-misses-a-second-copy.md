# A retraction misses patients who were added again (open)

**Found by** an independent test, by a model, on real processes and two seeds.

**Symptom.** A steward adds 8,000 patients, moves to a dictionary with a renamed variable, and adds them again. `site retract` then prints that no new graph uses the records, but the next graph has all of them:

- if it names the first copy's id, or a path that the other copy lacks. Release 0.11.0 does the same;
- if the second file has the same path and one patient more or fewer. The previous export then keeps the first copy, and a repeat says "Already retracted".

A path that both copies share, with the same patients, retracts both.

**Cause.** `list_copies` needs equal content, or an equal path and comparable columns. `_remove_previous_entries` needs equal digests of the identifiers.

**Fix.** None was tried, since it was found after the last change of the source. A command that names every entry in service that shares identifiers with the retracted one would cover both cases. The previous export keeps no identifiers, so it would have to drop all its additions.

**Test.** `test_retraction_covers_patients_who_were_added_again` is an expected failure for the first case. The second has no test: in that test's setting, the site refuses the rewritten file.
