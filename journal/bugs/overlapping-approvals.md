# One `approve` reverted another

**Found by** an independent test of the site and the steward's tools, by a model.

**Symptom.** An `approve` that waited at its prompt restored a variable and the evidence that a second one had withheld.

**Cause.** It read the approval outside the lock and wrote it whole.

**Fix.** It writes only if `site.json` is as it was shown. With `--yes` it starts again, unless the site was withdrawn meanwhile. At the prompt it
fails.

**Cost.** A nightly addition during the prompt makes the steward repeat the command.

**Test.** `tests/site/test_steward_decisions.py`.
