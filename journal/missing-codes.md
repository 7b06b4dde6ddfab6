# Undeclared codes for missing values

## Problem

Two independent variables that are both -999 for unmeasured patients get an edge. Bounds in the dictionary catch that, but they
are optional. The snapshot has to stop, and must not refuse real measurements, which heap, have long tails and sit on grids.

## What was tried

The rule sees a variable's distinct values and their counts in a sample of about 65,536 rows. Its centre is the median of the
distinct values, because a code may fill 90% of the rows. A spike has almost no rows between itself and halfway to that centre,
and only up to five spikes from itself outwards.

| Rule | False alarms in subsamples of 200-3,000 rows: BRFSS; NHANES | Codes found in 392 NHANES columns, at 2%: -999; -9; -1; 999; 9999 |
|---|---|---|
| As above; a negative integer needs a gap of twice the span of the lowest values | 137 of 450; 46 of 5,895 | 391; 378; 349; 377; 392 |
| Also 2 interquartile ranges from the centre; a negative integer only must not continue the grid 2, 1, 0 | 0; 0 | 392; 392; 392; 377; 392 |

My wrong guess was that an empty interval implies distance. On a grid, the neighbour of the centre has an empty interval too, and
albumin of 3.5 to 3.9 was reported as a code. The final rule also has no alarm on the whole surveys, on 5,811 columns of all simulated
scenarios, or on NHANES resampled to 65,000 rows a wave. Resampling multiplies each outlier, so a value that does not look like a
code (99, 998, 7777, -9) needs 0.4% of the rows.

Comparing the gap with the range of the other values was rejected on paper: triglycerides span thousands, so -999 would pass, and
one typing error would hide any code. The check takes 0.45-0.64 s of CPU on 2 million rows of 300 variables, a tenth of freezing.

## Limits of this first rule

`bugs/undetected-misreads.md` and `bugs/several-missing-codes.md` describe the later rules.

- 999 inside a real range (triglycerides, vitamin B12, FEV: the 15 misses), and -1 below counts that start at 0, are not found.
- Zero is never reported. It is too often a real amount.
- A code that fills a whole column is not found. A constant gives no edge.

## False refusals of valid columns

An independent test had 63 of 248 random studies refused, nearly all for suspected codes. Its generator was not kept, and a study is refused for any one of up to 39 columns at 15 sites.
`python -m benchmarks.valid_exports` draws 33 kinds of clinical column without codes or bounds, at 30 to 60,000 rows. No rule was tuned on it.

| Columns | Refused |
|---|---|
| 32 kinds, with heaps, caps, detection limits, doses, titres, signed scores and 98% of missing or equal values | 0 of 1,280 |
| 0 for the untreated, beside doses of 55 with a deviation of 8 | 31 of 40 |
| All kinds, with 2% of -999; -1; 999; 9999 | 320; 185; 320; 330 of 330 |

The refused kind has the bytes of a diastolic pressure with 0 for "not measured", so only `valid = [0]` or `applies_if` can tell them apart.
