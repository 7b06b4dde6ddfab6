# A dictionary's column `units` was ignored

**Found by** an independent test, by a model.

**Symptom.** `units` and `descripton` gave no error. The dictionary then had no unit, against which a study file's unit is checked.

**Cause.** `read_dictionary` omitted `unit` and `description` from the columns whose misspellings it refuses.

**Fix.** One tuple lists all optional columns.

**Cost.** Such a dictionary is refused until the column is renamed, or an empty one is added. Synonyms, such as `min` or `unit_of_measure`, are still other columns.

**Test.** `test_misspelled_annotation_column_of_a_dictionary_is_refused` in `tests/ingest/test_column_types.py`.
