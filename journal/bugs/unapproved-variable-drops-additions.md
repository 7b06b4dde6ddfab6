# Removing an unapproved variable deleted a site's additions

Found by an independent test of the fixes to a site's cohorts, by a model.

**Symptom.** After `set-dictionary` removed a variable that the site excludes, `snapshot` deleted 20,000 added records, and the next addition cost a refresh.

**Cause.** Additions were dropped if any of their columns had changed, approved or not.

**Fix.** They are frozen again without such columns, which leaves their ids unchanged. Cost: one copy of each addition.

**Test.** `test_change_of_an_unapproved_variable_keeps_the_additions` in `tests/site/test_kept_additions.py`.
