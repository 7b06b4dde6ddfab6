# A higher minimum took a site out of its further studies

**Found by** an independent test, by a model (`raised_minimum_strands_further_study.py`).

**Symptom.** The study had no export, also in later years, and the command that the status named did nothing.

**Cause.** The calendar used the study's own minimum, and the offer the site's.

**Fix.** Both use `SiteConfig.limit_approval`. A study's calendar also advances whenever the site's limits change, and not only on the next day. The whole site's status has the required steps of each approved study.

**Test.** `tests/site/lifecycle/test_steward_model.py`, `tests/system/test_site_wide_commands.py`.
