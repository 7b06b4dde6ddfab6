# Intact files were refused with a wrong cause

**Symptom.** A SAS file of sorted flags counted as cut off, although each row had a date. A zip file with Deflate64 was refused without a remedy. A compressed SAS file or a tar archive
was parsed as text. `encoding` had no effect on Stata files before format 118.

**Cause.** The check for rows of zeros ignored the columns that pandas converts to dates. The suffix alone chose the reader. pandas always decodes those Stata formats as Latin-1.

**Fix.** A date other than SAS's epoch is no zero. `signatures.py` compares the first bytes of a file, and of its content, with the suffix, and names the true format and the remedy.
A stated `encoding` applies to old Stata files. Their default stays Latin-1, so no digest changes.

**Tests.** `tests/ingest/test_signatures.py`, `test_sas_file_of_sorted_flags_with_a_date_is_read` and `test_encoding_applies_to_stata_formats_that_state_none`.
