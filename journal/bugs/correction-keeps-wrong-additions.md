# A corrected export kept the additions' wrong values of an excluded variable

**Found by** an independent test of backups and recoveries, by a model.

**Symptom.** A steward excluded a variable with swapped codes, repeated the corrected exports, and approved it again. The site released both codings: an effect of 1.4 became 0.40.

**Cause.** A repeated first export was compared only in the approved variables, and the additions kept all their columns. The corrected `--add` was then refused for its known patients.

**Fix.** The additions lose each unapproved variable whose values have changed in the first export, as they do if its definition has. A repeated `--add` gives it to them again.

A second independent test, by a model, found that an intermediate export without the column hid the change: the effect was -0.02. The intact additions now also lose an unapproved variable that the first export loses. `test_correction_after_an_export_without_the_variable_removes_it_from_the_additions` shows it.
If the first export never had the column, it shows no correction: the corrected `--add` is refused, and needs a refresh.

**Open,** found by a third test: the same for an approved variable, or before the first approval. No fix was tried. `test_correction_after_an_export_without_an_approved_variable_leaves_one_coding` is an expected failure.

**Cost.** If such a variable has changed, two passes over the first cohort for each unapproved variable.

**Test.** `test_correction_of_an_unapproved_variable_removes_it_from_the_kept_additions` in `tests/site/test_kept_additions.py`.

**Fixed in 0.7.0.** The additions lose every variable that the repeated first export loses, approved or not. Losing an approved one already changes the first cohort's id, so this costs no further refresh.
