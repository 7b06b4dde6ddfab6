# A renamed column was dropped from an addition or a refresh

**Found by** a review of untried leads, by a model, and reproduced with the steward's commands.

**Symptom.** With `crp` renamed to `lab_17`, `snapshot` exited with 0, and every new value of `crp` was missing.

**Cause.** An export may lack any variable, and was not compared with the earlier ones. Only a similar name gave a warning.

**Fix.** The command fails if the export lacks an approved variable of the first and the newest cohort, and has an ignored column that is not named
like an identifier.

**Cost.** A site that stops recording a variable passes `--allow-absent-variables` once.

**Test.** `test_renamed_column_is_refused` in `tests/site/test_repeated_additions.py`.
