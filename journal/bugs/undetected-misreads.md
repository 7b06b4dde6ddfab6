# Misreads that the data do not show (partly open)

Known from the project's own tests of exports, by a model.

**Fixed.** A heap at 777, 999 or the like inside a real range, with 10 times the rows of its 20 nearest values, is refused. So is -1
in at least 50 rows below counts, where a real score would have a tail. Cost: a real value of that kind needs `valid`.

**Fixed: a code of 0 far below the measurements.** It is a missing blood pressure, or no dose, and no rule on the values separates them. So
it is refused until the mapping lists it under `missing` or `valid`: 0 in at least 10 rows and 0.4%, at most 2% of the other values below half
their median, and 20 distinct other values (40 if a third of the rows are 0). Variables with `applies_if` are exempt. With 0 in 10% of the
rows, it is found in 220 of 365 positive NHANES columns and 12 of 15 of BRFSS. The others have small or few values, as a real amount has.
Cost: a real 0 of that kind needs `valid = [0]`. `several-missing-codes.md` has the false alarms.

**Fixed: a code of 0 in the same rows of two variables.** That is what gives a false edge, also beside small values. It is refused if 0 fills at least 50 rows and at most a third of each, the indicators correlate at 0.9,
and the other values below 0.3, unlike drinks and days with a drink. Declared scales that are used from end to end, derived variables, those with `applies_if`, and an addition whose snapshot mostly shares those zeros too are exempt. (Exempting only what the snapshot would be refused for refused 6 of 12 honest additions.) With 0 in a shared tenth of the rows, it is found in 104 of 110
random pairs of NHANES, and 7 of 80 of BRFSS, whose counts are mostly 0 already. None of their 19 sites, nor of 52 simulated ones, is refused. Cost: real shared zeros need `valid = [0]` in one of the variables.

**Open: 0 beside small values, in one variable.** A cost with 10% of zeros and a laboratory value with 10% of codes can be the same bytes. An expected failure shows it, in `tests/ingest/test_ambiguous_exports.py`.

**Open: a cut text file.** A file that is cut at a line end is a valid shorter file. One that is cut in its last field equals a valid
file without a final line break, which editors and many tools write. No fix is possible from the bytes in general. A full disk and most interrupted copies cut at a multiple of 4,096 bytes, so a file of such a size must end with a line break
(`test_text_file_that_is_cut_at_a_block_boundary_in_its_last_field_is_refused`). Cost: so must 1 in 4,096 complete files that lack one. Compressed files, Parquet and
`sqlcmd`'s footer show a cut, and a refresh with under half the records is refused.

**Fixed: a ragged row with invalid UTF-8** printed pyarrow's traceback, because pyarrow decodes the row before it calls the handler. Replacing
invalid bytes would make distinct binary identifiers equal, so `invalid_bytes.py` escapes them, and restores them in the columns that are read.

**Tests.** `test_code_near_real_values_or_in_every_row_is_refused` and the two after it in `tests/ingest/test_misreads.py`. The open case is an expected failure.

**Open: a small code beside a short scale,** such as 9 beside 1 to 5. Doses of 1 to 5 and 9 have the same bytes, so only a declared bound tells them apart. The same file has the expected failure.

**Open in 0.11.0.** `tests/ingest/test_open_bugs.py` now has the expected failures: a truncated text file and a few zero-filled rows without a checksum, 0 beside small amounts, and a rare 999 inside the range.
9 beside 1 to 5 is refused, [even if it is real](valid-exports-resemble-faults.md).
