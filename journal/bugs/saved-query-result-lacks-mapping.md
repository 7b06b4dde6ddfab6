# The saved result of a query was read without its mapping

**Found by** an independent test, by a model.

**Symptom.** After `--sql query.sql --save-export north.parquet`, that file gave a largest creatinine of 1.5, and the query 132.6.

**Cause.** Only `--omop` wrote a mapping file beside the saved export.

**Fix.** Both use `_save_mapping`, which also refuses a name whose mapping file belongs to another export. A table of codes is not copied, so in another directory the copy is refused until that table is there.

**Test.** `test_saved_result_of_a_query_has_the_mapping_of_the_query` in `tests/ingest/test_database_commands.py`, and `tests/cases/clients/saved_query_result_lacks_mapping.py`.
