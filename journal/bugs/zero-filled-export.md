# An export with a zero-filled end was accepted

**Found by** a review of the readers, by a model.

**Symptom.** A crash or an interrupted download can leave a file at its full size, with zeros in place of data. In Stata and SAS files the last rows became patients with 0 in every variable.
A text file lost them, if the zeros began in a last column that is not read.

**Cause.** The Stata and SAS readers check only the number of rows, and the zeros were a valid text.

**Fix.** These are refused:

| Format | Sign |
|---|---|
| Stata 117 or later | The closing tag is absent |
| Earlier Stata | It ends with 4,096 zero bytes, and with those of two rows |
| SAS | It ends with a run of rows of zeros whose probability is under 1e-9, at their share among the earlier rows |
| Text | It ends with 2 NULs, or has 4,096 in sequence |

**Cost.** A SAS or earlier Stata file without an identifier that is sorted so that rows of zeros come last, and text that is padded with that many NULs, must be exported as Parquet.
Shorter ends of those two formats pass, and so do zeros in the middle of a SAS or Stata file, which have no checksum.

**Tests.** `test_file_whose_end_is_filled_with_zeros_is_refused` and the next ones in `tests/ingest/test_misreads.py`.
Shorter ends need a [checksum](../ambiguous-exports.md).
