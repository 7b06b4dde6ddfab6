# Freezing took up to 5 GB, not 1.5 GB

Found by an independent test of the file readers, by a model.

**Symptom.** CSV with all digits took 2.3 GB for 120 variables, and a wide Stata file 2.4 GB.

**Cause.** Blocks were bounded by rows, whatever their text. Stata's reader converted every column.

**Fix.** A block of text holds at most 64 MiB, fewer blocks are pending, and only the variables' columns are converted. Cost: such snapshots
have smaller blocks.

**Test.** `test_blocks_of_long_texts_have_fewer_rows` in `tests/ingest/test_misreads.py`, and
`test_stata_columns_that_are_no_variables_are_not_converted`.
