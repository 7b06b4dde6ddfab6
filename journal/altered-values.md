# Values that an exporting tool has altered

## Problem

A value that matches no code is refused, unless the mapping has the catch-all prefix. Then a 17-digit code that pandas or a spreadsheet had rounded, `#NULL!`, and a code in the wrong
encoding all became "other". A rounded identifier made a known patient new. And 99.9 in a SAS column of `LENGTH 4` is 99.89996, which `missing = [99.9]` did not match.

## Codes

| Option | Result |
|---|---|
| Refuse every value that looks damaged | Rejected on paper. R writes the exact code 100000 as `1e+05`, `1E50` is in ICD-11, and a rounded code far from all listed ones is rightly "other" |
| Give a rounded value the nearest code's level | Rejected on paper. Unlisted codes round to the same value |
| Refuse a value if it can stand for a listed code of another level | Chosen. An export whose levels were certain keeps its digest |

A number's notation or type gives the interval that it can stand for. A text is looked up among the forms that each listed code takes when written in one of 20 encodings and read in another.
One in five exact 17-digit integers looks rounded by chance, so those are accepted if another value of the block shows that the writer keeps all digits.

Markers that only tools write, such as `#NULL!` and `[NULL]`, are missing values. `None`, `missing` and `--` can also be answers, so under a catch-all they need a declaration.

## Short SAS numbers

Restoring every value to its shortest decimal would change the digest of valid exports. So only declared codes are truncated and compared, and levels are restored. A fraction that was truncated to 4, 5 or 6
bytes is recognized after a conversion to CSV, Parquet or Stata too. One of 3 bytes is not: 999.875 can be a measurement. My first version failed for levels, because such a double is also
a float32, and was formatted with too few digits to be recognized.

## Identifiers

| Sign | Written by |
|---|---|
| A float at or above 2^53, 2^24, or the limit of its SAS length | pandas with a null in the column, Stata's default type, SAS |
| Scientific notation that omits digits, unless another identifier shows as many | Spreadsheets, `%g`, SAS's `BEST12.` |
| All long identifiers have at most 6, 15, 16 or 17 significant digits, or are exact floats, with a chance under 2e-6 | The same, after a conversion back to integers |

Not detected: plain rounded digits in very few rows; and `1.2e+07` with one or two digits and under 12 places, which R writes for an exact number.
Intact identifiers of 16 or more digits that all end in 0 are refused, and need a prefix such as a letter.

Rewriting a sample as spreadsheets save it found one more fault: `1,234,567` and `1234567` were different patients. They are now the same. Hashes that an earlier release made of the
first spelling are still found under that spelling.

## Cost

One million Parquet rows, with 10-digit identifiers and three variables, of which one has about 4,000 distinct codes under a catch-all. CPU seconds of three alternating runs, on a busy machine:

| | Before | After |
|---|---|---|
| Conversion | 1.05, 1.32, 1.04 | 1.44, 1.45, 1.35 |
| Identifier hashes | 0.86, 0.95, 0.88 | 1.02, 1.07, 1.06 |

The content digest and the hashes are unchanged there, and so are the digests of the 19 sites of BRFSS and NHANES.
