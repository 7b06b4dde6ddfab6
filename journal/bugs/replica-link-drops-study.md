# A replica's link switched the study

**Found by** an independent test, by a model.

**Symptom.** A link to another replica opened the default study under an identical header, and a submission replaced its official graph. A plain address kept showing the tab's previous study.

**Cause.** The study lived in the tab's storage, which another origin does not share, and no page named it.

**Fix.** Only the address selects the study. Links and single sign-on keep it. The header, the title and the form name it, and a user who is no member gets links to their studies.

**Test.** `tests/web/test_study_selection.py`.
