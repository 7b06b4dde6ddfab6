# The snapshot and the passes of a large site

## Problem

A site of 50 million rows on 8 cores has about 40 s for its snapshot, and 25 s for the passes of a search. Its summaries are computed on approval, so only the two family rounds follow a submission.
No released byte may change. Unless stated, figures are single runs on 5 busy Zen 5 vCPUs, on about a million rows, and each change kept the digests of the frozen file and of the summaries.

## The Gram matrix

`queries/moment/runs.py` sums the records that share a variable's code, and multiplies each sum once. It replaces the groups of mostly missing variables of [the dense kernel](integer-gram.md).

| Moment answer, CPU ns a row | Features | Before | After |
|---|---|---|---|
| Clinical | 854 | 3,540 | 2,600 |
| `consortium` | 1,190 | 6,560 | 3,700 |
| `registry` | 1,624 | 11,570 | 4,450 |

The first two rows precede the tuning below, and the first includes 100 ns from removing subgroups' values without a branch.

| Rows in a chunk, columns in a panel | Sorting, filling and multiplying: clinical | `registry` |
|---|---|---|
| 2,048, 64 | 1,594 | 3,442 |
| 4,096, 64 | 1,381 | 2,914 |
| 8,192, 64 | 1,112 | 2,732 |
| **8,192, 32** | 1,138 | 2,794 |

The chosen panel takes 512 kB, half of the fastest one. The additions read about 32 bytes a cycle from the second-level cache.

- A sum of 16 features must fit int16. The first version left a whole cohort to the dense kernel if one feature exceeded 2,047, which `registry` does. Now only the records with such a feature go there, with the scaled ones.
- **The dense kernel stays.** By a count of operations it is faster for few features with many codes, so `plan_runs` chooses. The families' engine is a third one; they were not merged.

## The snapshot

| Change | Gain by itself |
|---|---|
| Up to 12 threads, with a bound on pending blocks that grows with them. It was 3 blocks at this width | Not measured alone |
| One kernel call encodes a block, and one hashes it | No CPU time. It removes 500 handovers of the interpreter lock for each block |
| Nulls are filled from the bitmap, without a branch | 0.3 to under 0.05 µs a row |
| `check_totals` summarizes blocks in its threads | Its serial part went from 0.4 to 0.03 µs a row |
| One kernel call converts all plain numeric columns | 4.7 to 3.0 s for 6 million rows. `SHORT_CALL_LOCK` was held for 4.0 s, and now for 0.4 |
| The file is synced while it is written | Not measured |

Dropping that lock, without the kernel, took 6.9 s. Parquet decoding is now half of the freeze. Columns of text, dates, scaled units and missing codes still take the serial path.

## The full size

[The manual](../docs/performance.md#the-largest-site) has the table. The snapshot meets its share, and **the families do not.** That machine has 512 kB of second-level cache, and is presumably a Zen 3 without AVX-512.
Its first round takes 7.3 CPU µs a row, where the busy Zen 5 takes 3.1 for a plan of three quarters of the terms. The family kernel was not changed.

On Zen 5, removing its parts in turn suggests that the products take 55% of it. They run at 110 GMAC/s. Both rounds need about 270,000 multiply-adds a row, which is 3.5 µs at the 78 GMAC/s of AVX2 on Zen 3, or 22 s for the site, before any lookup or weight.
So exact passes cannot meet 25 s there.

| Option, not built | By arithmetic |
|---|---|
| Skip each family's incomplete records | They are 26% of the products |
| Tiles that fit 512 kB | A tile's 730 lookup columns take 790 kB |
| Answer from a keyed sample of 10 million records | 15 s at this site. Of 500 million rows about 260 million remain, so standard errors grow 1.4 times, and privacy noise relative to the sums 1.9 times. It changes the answers, and its effect on graphs was not measured |
