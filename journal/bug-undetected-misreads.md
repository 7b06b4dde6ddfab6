# Misreads that the data do not show (partly open)

Reports: K13 and K35, from the project's own tests of exports, by a model.

**Fixed.** A heap at 777, 999 or the like inside a real range, with 10 times the rows of its 20 nearest values, is refused. So is -1
in at least 50 rows below counts, where a real score would have a tail. Cost: a real value of that kind needs `valid`.

**Open: a code of 0.** A zero far below the other values is a missing blood pressure, or no dose. The two columns can be equal, so no rule
on the values separates them, and refusing both would stop every dose. A lower bound in the dictionary refuses the first.

**Open: a cut text file.** A file that is cut at a line end is a valid shorter file. One that is cut in its last field equals a valid
file without a final line break, which editors and many tools write. No fix is possible from the bytes. Compressed files, Parquet and
`sqlcmd`'s footer show a cut, and a refresh with under half the records is refused.

**Open: a ragged row with invalid UTF-8** prints pyarrow's traceback before the error, which still names the row. pyarrow decodes the row
before it calls the handler. Replacing invalid bytes beforehand would make distinct binary identifiers equal.

**Tests.** `test_code_near_real_values_or_in_every_row_is_refused` and the two after it in `tests/site/data/test_misreads.py`. The open cases are expected failures.
