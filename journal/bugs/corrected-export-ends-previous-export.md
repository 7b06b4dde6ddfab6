# The retraction of the new full export also ends the previous one (open)

**Found by** a model that read the code, with [the fix for additions](moved-site-leaves-earlier-dictionary.md).

**Symptom.** A steward moves to a proposed dictionary, retracts that export and freezes its correction. The site is then `not_approved` under the dictionary in service until the switch, and a large site pauses every search.

**Cause.** `_remove_entries` discards the previous export with a retracted full export, and no command freezes an export under an earlier dictionary.

**Not fixed.** Keeping the previous export was examined in the code, and not built. `site retract` promises that no earlier export returns, since that can hold records which the retracted one corrected or deleted.
An offer without an export in service cannot carry a previous one. Replicas of every release also recognize a retracted plan source by the absence of a previous export, so a correction would answer the plan that the wrong records shaped.
No data is lost, and the pause names the site. A `snapshot` of the correction without a retraction keeps the previous export, if the wrong export has answered no plan.

**Test.** `test_correction_of_the_new_export_keeps_the_previous_one`, an expected failure.
