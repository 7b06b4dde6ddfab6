# A graph was not explained again when a site's consent returned

**Found by** an independent test, by a model.

**Symptom.** After a later upgrade, its bundle had concealed explanations beside all answers, and failed `verify`.

**Cause.** The leader's duty skipped every graph that had any explanations.

**Fix.** It explains a graph whose stored explanations all conceal a site that now consents. A graph that release 0.10.0 left in that state cannot be repaired.

**Test.** `tests/coordinator/test_explanations_before_upgrade.py`.
