# `--save-export` overwrote a mapping file

**Found by** an independent test, by a model.

**Symptom.** Saving `north.parquet` replaced the `north.mapping.toml` of `north.csv`, which then lost its scale.

**Cause.** The command wrote the saved export's mapping without looking for one.

**Fix.** It refuses the name before the extraction if another mapping is there. It also copies the steward's own mapping beside the export, so that a recovery finds it.

**Test.** `test_saved_export_replaces_no_mapping_file` in `tests/ingest/test_database_commands.py`.
