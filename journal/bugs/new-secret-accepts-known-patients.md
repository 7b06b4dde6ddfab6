# Known patients were added after a change of the secret

**Found by** an independent test of recorded releases, by a model.

**Symptom.** 5,000 patients were counted twice, and the ledger showed half their charge.

**Cause.** Identifier hashes are keyed by the secret, and did not name their key.

**Fix.** Each cohort records its key's fingerprint, and `--add` refuses to compare across keys. When `enrol` installs a secret, cohorts of earlier
releases get the key of the last ledger entry.

**Cost.** A secret that was changed under an earlier release is not detected.

**Test.** `tests/site/test_steward_decisions.py`.
