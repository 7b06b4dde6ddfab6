# Damaged exports that equal valid ones

Four expected failures asked the reader to refuse an input that is also a valid export. No rule on the content can refuse the one and accept the other. Each test now
shows both readings, and requires the refusal once something outside the values decides.

| Input | The valid export with the same content | What decides | Test |
|---|---|---|---|
| A text file cut at a line end, or in its last field | The export of fewer patients, or of a dose of 17 and no final line break. pandas writes the same text | A checksum or a line count | `test_sidecar_exposes_a_text_file_that_is_cut_at_a_line_end_or_in_its_last_field` |
| A SAS or Stata 114 file with 3 or 20 zero-filled last rows | The export whose last patients have only zeros. The files are equal byte for byte | A checksum | `test_checksum_exposes_a_few_zero_filled_rows` |
| 0 as a code beside small amounts | The same array is a real amount in `test_real_zeros_are_accepted[independent]` | `missing`, or a positive lower bound | `test_zero_beside_small_values_is_read_as_declared` |
| 10,000 visits of 5 patients, in which every measurement varies | 10,000 patients whose four discrete variables take five combinations | `patient_id` | `test_identifiers_expose_the_differing_rows_of_one_patient` |

Requiring a checksum, bounds or an identifier from every site would close all four, and refuse exports that are valid and accepted today. So they are checked where they exist. Only
`--add` requires identifiers ([record-source.md](record-source.md)). A first export without them still rests on the steward's `--one-row-per-patient`.
That can release a summary of five patients, so the [review](reviews-of-0.7.0.md) kept its expected failure, `test_differing_rows_of_one_patient_are_refused`.

## Checksums and row counts

Checksum files used to be skipped. `sidecar_formats.py` now parses each into statements about files, and `sidecars.py` decides which files of the export they are about.
The second step is where valid exports could be refused: a list in the parent directory covers other exports, `a.sha256` can describe `a.zip`, and `ROWS=64` in a SQL*Loader file is a batch size.
`tests/ingest/test_sidecars.py` has these.

Running the real tools found what my own samples had not: `b2sum -l 256`, SHA3-256 and `openssl dgst -binary` refused an intact file, and `sha256sum -z` and `wc` without `-l` were ignored.
The forms of PowerShell, `certutil`, Hadoop, Redshift, `psql` and `bcp` are written from knowledge of those tools, which were not run.

`wc -l` counts the header, and `SELECT COUNT(*)` does not. I first read a bare number in `NAME.count` as rows, which refused an intact file after `wc -l < FILE`. Such a number, and one before a file name,
may now be either. The price: if it counts rows and exactly one row is lost, the file passes. `NAME.rowcount` and keyed counts are exact.

A matching checksum also overrides the guess that many final zeros are damage, which a sorted file of flags triggers.

## Zero in a count

A 0 was suspected if under 2% of the positive values were below half their median. With a median of 1 or 2, no integer is. The first step of a grid such as 0, 1, 2 now counts as near 0.

| 600 random counts of each kind; means 0.14 to 20, and 300 to 65,000 rows | Refused before | After |
|---|---|---|
| Poisson | 0 | 0 |
| Negative binomial | 5 | 0 |
| Zero-inflated negative binomial | 3 | 0 |
| Poisson-lognormal | 17 | 0 |
| Zero-inflated Poisson | 18 | 18 |

The last row's refusals that I inspected have a mean of 12 or more, and hardly a value near 0. So does a respiratory rate with 0 for "not measured"; the next section separates most of them.
A frequent 9 after a gap above 0, 1, ... or 1, 2, ... is now suspected too. None of the 19 sites of BRFSS and NHANES is refused, before or after.

## Zero below a large count

A count is at least as dispersed as a Poisson variable, and a regulated quantity of similar size usually less. So the zeros below integers with a mean of up to 40 are real if those fit a Poisson distribution
by the Kolmogorov-Smirnov distance. With a `lower` bound of 0, it suffices that the values under the mean are as dispersed. The variance would not do: three typing errors raise that of a respiratory rate above its mean.

| Refused, of 600 columns of 300 to 65,000 rows with 5% to 33% of zeros | Before | Without bounds | With `lower` 0 |
|---|---|---|---|
| Zero-inflated Poisson, mean 8 to 38 | 463 | 0 | 0 |
| Zero-inflated negative binomial, shape 3 to 150 | 168 | 141 | 0 |
| A code below a rounded normal variable, mean 18 to 38, with 0.6 to 0.85 of the Poisson deviation | 564 | 548 | 544 |
| The same, mean 25 to 38, with 0.95 to 1.25 of it | 553 | 396 | 196 |

**The last row is the price:** a code of 0 in a mother's age in whole years can now pass, unless the variable has a positive `lower` bound. The check for zeros that two variables share still applies.
Accepting every integer column, or every mean, would also pass a pulse or a blood pressure, which are as dispersed as a count. Those, and counts with a mean above 40, still need a declaration.
