# `enrol` failed on a damaged `secret` or `site.json`

**Found by** an independent test of the site and the steward's tools, by a model.

**Symptom.** The documented remedy exited with 2.

**Cause.** It treated only an absent file as lost.

**Fix.** `--secret` replaces a file that holds no secret. A damaged `site.json` is kept as `site.json.damaged`, and counts as lost.

**Test.** `tests/site/test_steward_decisions.py`.
