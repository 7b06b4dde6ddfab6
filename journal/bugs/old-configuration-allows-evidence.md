# A `site.json` of release 0.4.0 undid `--no-evidence`

**Found by** an independent test of sites, by a model. It is a regression of [an earlier fix](rollback-revives-configuration.md), and was never released.

**Symptom.** A steward withheld the evidence, lost `site.json`, repeated `enrol`, and then restored the file from before the upgrade. The site counted as withdrawn, but bundles had its answers again.

**Cause.** `enrol` writes a copy without an approval. Where only one of the two files had an approval, it applied unchanged, and a withdrawn site's offer keeps its consent to evidence.

**Fix.** A file without an approval withholds the evidence, so the stricter of the two does too. The other limits of the only approval stay the defaults of `approve`.

**Cost.** After such a restore, evidence needs `approve --evidence`.

**Rejected, not built.** Dropping the approval: the next `approve` would default to all variables.

**Test.** `test_evidence_stays_withheld_if_only_the_outdated_file_has_an_approval` in `tests/site/test_configuration_recovery.py`.
