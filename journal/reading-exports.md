# Reading hospital exports

## Problem

Forty sites export with different tools and locales. A rejected file costs a steward minutes; a misread one
changes a published graph and spends a budget that cannot be refunded. So each form either gives the clean file's
columns or an error that names the file, line, column and cause.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Who parses values | Arrow's typed CSV reader; bytes, then our converter | Bytes. Arrow has one list of null spellings for all columns, so a level named `NA` would vanish, and its errors do not say what to do. Each distinct text of a block is parsed once, plain numbers in bulk. It costs 74 ns a value against 7 to 14 for Parquet. |
| `1,234` | Decide by delimiter; infer the mark, then accept thousands; infer the mark for fractions only | My first version took a comma delimiter to mean decimal points, and so read a quoted `"1,234"` as 1234, though spreadsheets in decimal-comma locales write exactly that for 1.234. Refusing every such number rejects any tab-separated file with three decimals. Now it is a fraction if the file's unambiguous numbers use that mark, and thousands only if declared. |
| Out of bounds | Clip; set missing; refuse | Refuse by default. The usual causes are another unit and a code such as 999, and clipping hides both. The mapping file offers the other two. |
| `None` | Missing everywhere, as in pandas | Missing only in continuous columns. In a discrete one it is too often a level that the dictionary forgot. |
| Mapped codes | Accept the dictionary's levels as well | No. With `1 = 0, 2 = 1`, a stray 0 would silently become level 0. |
| Rows without values | Keep; drop in text only; drop everywhere | Everywhere. A spreadsheet's blank rows would count towards the minimum record count, and dropping them in text only would make the digest depend on the format. |
| A part without a column | Fill with missing; refuse | Refuse: a renamed column would lose a year of values without a sign. |
| Line numbers | Parse again on error; count rows | Count rows, with blank lines as rows. A second parse of 50 million rows would delay the message by many minutes. A quoted line break counts once, as in a spreadsheet. |

## Silent misreads found after the first version

- A final `Total` row passed as a patient when no column had bounds.
- A mapping file with a misspelled name was ignored, so its unit conversion was not applied.
- `2026.csv` beside `2026.parquet` in one directory doubled those patients.
- A variable's `missing = [9]` lost to a declared level `9`.
- A float of 2.00000001 matched level `2`, because cells were formatted to seven digits.

Two guards were there from the start: an unclosed quote in the last column, which can swallow the rest of a file,
and a link to another part.

## Checks

Rewriting a sample export in 73 ways (delimiters, encodings, titles, number spellings) gave the clean result 42
times, 25 refusals and 6 results that followed a deliberate change of the data; none was misread. For
`variables.csv`, 65 ways gave 37, 19 and 8, and one failure in the test harness's own printing. 10,500 runs on files with
one to four random bytes changed raised two uncaught exception types, from unsupported zip methods and from invalid
UTF-8 in Parquet strings; after the fix, none.

## The default output of other tools

One table with awkward notes was written by R 4.5 (`write.csv`, `write.csv2`, `write.table`, readr, data.table, haven's `.dta`) and by
Spark 4.1 (CSV with and without a header, gzip, partitions, Parquet v1 and v2). 15 of the 16 exports give one content digest; unquoted
row names are refused. The layouts of `sqlcmd`, `bcp`, SAS's CSV and REDCap were only imitated, and one `.sas7bdat` (haven's `iris` example) was read.

Spark writes a quote as `\"`, and RFC 4180 as `""`:

| Option | Result |
|---|---|
| Arrow's `escape_char` | My first plan. It applies outside quotes too, so the missing value `\N` becomes `N`, which is "no". Spark itself writes `C:\temp\` unquoted, and R writes `"C:\temp\"`; it would take either backslash for an escape. |
| Parse as RFC 4180, and again on an error | Two parsers' worth of states, and `\N` breaks in the second. |
| A mapping key alone | Refuses Spark's default. |
| **One fixed rule**: `\"` is a quote unless the field can end there | Chosen. The stream is rewritten before Arrow parses it, and `backslash_escapes` settles the rest. A 1-million-row file takes 1.1-1.4 s, against 0.9-1.1 s before. |

- The rewriting stream first cost nothing, but Arrow reads it ahead on its own threads. After a ragged row, 17 of 20 processes aborted or hung while
  exiting. The iteration now waits until Arrow has released the stream, and Arrow copies what it reads: 0 of 48 fail, at a quarter more time.
- Arrow's cast of DECIMAL 999.9 is not the double 999.9, so the missing code did not match. Codes are now compared in float32, the precision that is kept.
- Skipping every name that starts with `_` copied Spark's rule, and lost `_2025.csv`. The markers are now listed.
- R's row names are accepted only when quoted, as they are by default. Unquoted, they cannot be told from a stray last field, and every column would shift.
- SAS transport files are not read: pandas does not read their version 8, which haven writes.
- Reading SAS and Stata files needs pandas, so the commands no longer block its import, which takes 0.37 s.
- At the old lower bounds, typer 0.15 to 0.18 crashed at start, and msgspec before 0.21 let a mistyped mapping key end in a traceback. CI now runs the oldest versions.
  With msgspec 0.21.0 and httptools 0.6.3, a replica crashed with a segmentation fault in 1 of 17 faulted runs. The cause is unknown; both bounds are now the locked versions.

## Known limits

- A stray opening quote that a later row's quote closes in the same column is valid CSV, and merged the rows between
  without an error. It is now refused: such a field holds exactly one row's worth of delimiters for each line break. That
  needs every column parsed, also the ignored ones, which are dropped at once.
- A plain text file cut at the end of a line, or inside its last field, looks complete.
- A row with both the wrong field count and invalid UTF-8 is refused, but pyarrow also prints a traceback.
- One thread parses a text file, at about 115 MB/s, while others convert its values. A 286 MB file took 5.6 s with one converting
  thread and 2.9 s with eight (busy Zen 5). Arrow's streaming reader was no faster with its own threads (2.6 s against 2.4), and
  blocks of 0.25 to 16 MB were all slower than 4 MB. Its parallel reader holds the whole file in memory. Cutting the stream into
  parts ourselves would need a second parser for quotes, and a stray quote would then be misread.
- Identifiers are hashed one by one in Python, at about 6 microseconds each: five minutes for 50 million.

## A second table

Another table was written by R 4.2, Spark, pandas and pyarrow, with imitations of SQL Server's, SAS's and REDCap's text. Every export
that was accepted gave the same values; none was misread. These needed a mapping key, as their errors say: Spark's CSV without a header,
UTF-16, Windows-1252, and Stata's value labels. These were refused:

| Export | Reason |
|---|---|
| `write.table` with a text that ends in a backslash | R writes `"C:\temp\"`, which looks like an escaped quote. Without that text the file is read |
| `readr::write_tsv` with a line break in a text | It is not quoted, so the row is ragged |
| `readr::write_delim` | Spaces separate unquoted names |
| haven's `write_sas` | pandas reads three column names as empty |
| `.xpt`, `.rds` | Not supported |

Value labels were considered again. pandas keeps the map from columns to label sets private, and its `convert_categoricals` fails on a
repeated label and gives each chunk other categories. Reading labels would also change the content, and so the snapshot, of files that
are accepted today.

`dictionary draft` made ICD-9 codes continuous, without a note, in `principal_diagnosis`, `diagnosis1` and `diag_cd`, and its pattern for codes also matched
`age_at_dx`. Values cannot decide it: 250.01 and 414 could be cholesterol. So the names were extended, words for amounts excluded,
and any continuous column with at most 30 values gets a note.
