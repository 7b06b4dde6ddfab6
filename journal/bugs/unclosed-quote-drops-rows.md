# A stray quote dropped rows

Found by an independent test of the file readers,
by a model. Another found the ditto marks.

**Symptom.** 1,201 of 3,000 rows, and 1 of 3 variables, were read without a warning. A valid note of two lines was refused.

**Cause.** The check counted the delimiters of a field's later lines, whatever its column. A footer or a quote in the first column defeated
it, and tables had none.

**Fix.** Two stray quotes in one column leave an exact number of delimiters on the field's first line, which `holds_rows` tests. A quote
that never closes swallows a blank line that the reader appends. `strict=True` was not used, since it refuses a space after a closing quote.

**Test.** `test_export_is_refused_with_the_cause` in `tests/ingest/test_misreads.py`, and `test_dictionary_is_refused_with_the_cause`.

**A regression,** found by an independent test of this fix, by a model. The first version required exactly that number of delimiters, so a cut note
that holds a comma dropped 1,900 of 3,000 rows. It is now a minimum, and a whole row before the last line counts too. Cost: in an export of
very few columns, a note of several lines with as many commas as a row is refused.

A further test, by a model, hid that whole row behind blank lines, so any line of the field now counts. A cut note of several lines, whose quote the very next
row closed, still lost that row. That row's closing quote is read as text, so `holds_rows` also refuses a field that ends with an unpaired
quote and has a row's end on an earlier line (`test_cut_note_that_the_next_row_closes_is_refused`).
