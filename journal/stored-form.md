# A site's work before a search

## Problem

At full size the summaries took 37 to 64 s on machines that were 45% busy, and the largest snapshot took 36 to 81 s. The targets are 15 and 16 s on 8 cores.
Answers, content digests and the verdicts of the checks must not change.

## Why the machines were idle

`python -m benchmarks.shared_machine` starts five real `site serve` processes with default settings. With 6 million clinical rows each, on 4 busy Zen 5 vCPUs, in single runs:

| Kernel cache | Seconds | Busy | User and system seconds |
|---|---|---|---|
| Filled | 18-20 | 89% | 65 and 6 |
| Empty | 33.5 | 66% | 80 and 8 |

One process compiled each kernel while the others waited for its lock, and a site compiled ahead only after its summaries. On 8 cores that would leave about half of the machine idle.
[Compilation on all cores](cold-start.md) addresses it. With compiled kernels, all other causes together leave a tenth idle. So the rest of this entry is about work.

## Result

These are the ranges of three alternating runs on 8 vCPUs of a Zen 3 with AVX2 only, whose other vCPUs ran the other rows of the table. The site has 265 clinical variables. Every digest was equal.

| Seconds | b117a665 | After |
|---|---|---|
| Summaries of five sites with 12 million rows each | 29.5-31.7 | 20.8-22.1 |
| Summaries of one such site, in a later set of runs | 8.3-8.6 | 4.8-5.8 |
| Snapshot of 12 million rows, in row groups of 65,536 | 11.9-12.4 | 7.3-8.0 |
| Its checks alone | 5.8-6.1 | 2.5-2.9 |
| Snapshot of 6.3 million rows, in row groups of 100,000 | 8.1-8.6 | 5.7-6.2 |
| The same rows as pandas writes them | 5.9-6.9 | 4.8-5.4 |
| Snapshot of 4 million rows with `patient_id` | 11.1-12.1 | 4.3-4.8 |

All rows but the second precede the last change of the marginal pass. The later set had that change, and also the read-ahead and a `np.empty` buffer that were then dropped.
Its first and third rows were worse: 30.7-32.6 s became 20.1-23.6, and 12.7-13.5 s became 8.0-9.4.

**On Zen 3 both targets are missed.** A machine's 62 million rows need about 22 s, and by extrapolation a snapshot of 58 million needs 30 s.
On Zen 5 the summaries take 1.3 µs of CPU time a row and the snapshot 2.2, which would be 11 and 17 s on 8 cores. Those two were not run at full size.

## The summaries

A pass decoded a block to 32 MB, coded it to 35 MB, and read that back up to four times. But only 49 of a record's 265 values differ from their variable's most frequent code.

- `ingest/packed.py` hands kernels the stored chunks. Tables that change some columns decode only those. Rows are selected before decoding, which also serves populations and the families' sample.
- The encoder codes a chunk's distinct values, and the histograms count its indices.
- `queries/sparse_codes.py` lists the other codes once. The norms, the pair counts, the runs and the profiles read that list. A panel starts from the frequent codes' features.

| CPU ns a row on a busy Zen 5; single runs, which differ by 15% | Before | Stored form and lists | And flags as bitmaps, and whole blocks in the histograms | AVX2: before | AVX2: after the first two |
|---|---|---|---|---|---|
| Three marginal passes | 450 | 235 | 205 | 510 | 330 |
| Norm pass | 290 | 165 | 135 | In the next row | 190 |
| Gram pass | 1,620 | 1,005 | 945 | 2,240 | 1,415 |
| Profiles, with two owners forced | 565 with AVX2 | 480 | 390-450 | 565 | 440-470 |

The two changes of the second column landed together. Reading whole blocks took the first marginal pass of 12 million rows on 8 cores from 0.9-1.2 s to 0.4-0.5 s, and from 21,000 context switches to under 2,000.
`consortium` and `registry` have few frequent codes. Their summaries gain 10% to 20%, and their profiles alone lose up to 20%.

An unusual record now exceeds the average one by more, so the [delay](answer-timing.md) adds 50 µs to the time for one record, for the moments and for the profiles. That is about 35 ms for a cohort.

### Wide cohorts

A deployed site with 17 million rows and about 900 variables took 90 µs a row on Zen 3. A record with a feature beyond 2,047 went to the dense kernel, and among 868 variables 80% of the records have one.
The plan now writes such a feature as a sum of smaller terms, each with its own column, and adds their products at the end. Only scaled records remain dense.
One block of such a site, with AVX2 on Zen 5, went from 64 to 11 µs a row in single runs. The deployed site was not run again.

### What stands in the way

The Gram pass is 70% of the rest, and its additions of panel rows are the largest part: 520 loads of 64 bytes for each record, and 150 more for padding. `runs.add_block` in ns a row, as medians of interleaved calls:

| Variant | Zen 5, against its own baseline | Zen 3, baseline 1,328 |
|---|---|---|
| 32-bit offsets instead of row numbers, which saves one of three instructions | +2% | 1,352 |
| Prefetching the runs' row numbers | +2% | 1,373 |
| Chunks of 8,192 rows, or of 32,768 | +10%, +26% | 1,560, not run |
| Variables with few codes on quarters of the panel, which fit the second-level cache | +1% to +8% | 1,315-1,339 |

I expected first the instructions and then the cache to be the limit, and neither change showed it. These were not built:

| Option | Estimated gain |
|---|---|
| Keeping each value's count from the first marginal pass | 8%, and none for unrounded data. A table that overflows would let one record add a pass |
| One pass for the norms and the Gram matrix, with a correction for the scaled records | 6% at full size, and a loss in small cohorts |
| Joint codes for variables with few levels | 5% |

## The snapshot

| Change | Gain by itself, on Zen 3 unless stated |
|---|---|
| Samples select rows before decoding, with one draw for each block size | The check of the patient count: 1.1 to 0.3 s. That of missing codes: 0.7 to 0.4 s |
| Repeated records have a hash of the stored form, and a lookup replaces the sort | With the sample, 2.8 to 1.2-1.5 s. Only equality of these hashes matters |
| Totals decode one column at a time, on all cores | 0.65 to 0.36 s |
| A block's arrays come from Arrow's pool | Freezing: 1.2 million page faults to 90,000, 6.1 system seconds to 1.8, and 5.9 s to 4.8 |
| Identifiers are hashed on all cores by a kernel, and no other column is decoded if no row was empty | 6.6-7.4 to 0.8-1.0 s for 4 million |
| Five pending blocks on 4 cores instead of three | Not timed alone. It takes about 0.2 GB more |

What failed:

- One large `np.empty` for a block's chunks. It exceeded glibc's largest heap allocation, and zeroing its huge pages took 7% of the time.
- A hash table of 64-bit slots for the distinct values. It no longer fits the first-level cache, and was no faster.
- Threads over the columns in the fixed checks, which take 0.9 s on Zen 5. They caused 13,000 context switches and gained nothing.
- Decoding the next batch of a large row group on a further thread, and joining a block's pieces in one kernel. Neither gained beyond the spread. With row groups of 100,000, freezing still uses only 5 of 8 cores, and the cause was not found.

Arrow's decoding is now half of the CPU time, about 1 µs a row on Zen 5, which alone is 7 s for 58 million rows. Creating a zstd context for each page is a sixth of that.
The content digest takes 0.14 µs with AVX-512 and 0.33 with AVX2, which has no 64-bit multiplication. Going further needs our own Parquet decoder, or other cohort ids.

A deployed snapshot of 58 million rows in one file took 65 s on Zen 3, against 76 s before, with an empty kernel cache and 46% of the cores busy. Warm snapshots of 1 million rows took 5 to 7 s there.
Both are well above these benchmarks, and neither was profiled.

CSV is bound by its one parsing thread, as [before](reading-exports.md#known-limits): 400,000 rows took 4.8 s before and 4.9 s after, in single runs on two cores. A file of 50,000 rows takes 1.4 s, mostly for the fixed checks.
