# A large text export ended at the boundary of a block

**Found by** an independent test, by a model.

**Symptom.** With CR CR LF, which Python's `csv` writes on Windows without `newline=""`, 21,129 of 40,000 rows were read, with exit code 0. A blank row at the boundary had the same effect with CRLF.
Otherwise a valid file was refused for an unclosed quote: an ordinary file of 700,003 rows with CRLF was, and so were files whose notes have line breaks. With lines of L bytes, about one in L blocks of 4 MiB triggered it.

**Cause.** `TranslatedStream.read` returned the remainder of a chunk as a short read. If that was the LF of a CRLF, Arrow removed it and took the empty block for the end of the file.
The blank lines that are added to detect an open quote then did not arrive, which was noticed only if the last row read was not blank. A short read within a quoted field had no row's end, which Arrow refuses.

**Fix.** Every read but the last has the requested size. With blocks of 90 to 260 bytes, 2,500 random files (4 line ends, 4 encodings, quoted line breaks, blank rows) gave 121 wrong results and 511 refusals before, and none after. Parsing 244 MB takes 2.3 to 2.8 s of CPU time, against 2.7 to 3.2 s before.
A snapshot of an earlier release can lack rows. Its record count shows that, and `site recover` refuses its file, which now gives more records.

**Test.** `test_rows_do_not_depend_on_the_boundaries_of_blocks` in `tests/ingest/test_text_files.py`, and `tests/cases/clients/large_crlf_export_loses_rows.py`.
