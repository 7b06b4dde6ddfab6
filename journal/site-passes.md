# The snapshot and the passes of a large site

## Problem

A site of 50 million rows on 8 cores has about 40 s for its snapshot, and 25 s for the passes of a search. Its summaries are computed on approval, so only the two family rounds follow a submission.
No released byte of an existing query may change. Unless stated, the figures of the next two sections are single runs on 5 busy Zen 5 vCPUs, on about a million rows, and each change kept the digests of the frozen file and of the summaries.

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
- **The dense kernel stays.** By a count of operations it is faster for few features with many codes, so `plan_runs` chooses.
  It now shares `numerics/products.py` with the families, which removed the third engine. The runs cannot use it: they add rows of features, and it multiplies columns.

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

## The family pass

At full size the two rounds took 47 and 29 s on 8 cores of a Zen 3, which has AVX2 only. The plan of a clinical site with 265 variables has 260 and 168 families, with 7,761 and 4,858 terms.
They need 262,000 multiply-adds a row, but only 142,000 of these are for complete records. An earlier estimate of 74% was for another plan.

The kernel now copies each family's complete records to the start of its columns, with one permutation instruction for 8 or 32 values. It does so unless over seven eighths of a tile are complete.
One lookup loads 8 features of a variable, and shuffles transpose them. Tiles have 1,024 rows, and AVX-512 multiplies blocks of 4 by 4 columns. Every integer is unchanged.

| CPU ns a row, both rounds; three alternating runs on one core | Before | After |
|---|---|---|
| Zen 3, without the two changes of the next table that were kept | 9,700-10,400 | 7,000-8,600 |
| Emerald Rapids, AVX-512, busy | 8,000-10,500 | 5,000-6,200 |
| The same CPU, compiled for AVX2 | 13,100-13,800 | 8,500-9,300 |

These changes landed together, and were not timed one by one. With AVX2 the products' inner loop runs at the CPU's limit of about 40 GMAC/s, and takes 35% of the pass.
The predictors and norms take 15%, the copies 10%, the links 9%, the scores and weighting 8%, the lookups 6%, and reading and coding 12%. So **no exact pass can be three times as fast.**

| Option | Outcome |
|---|---|
| **Skipping the predictor's zero coefficients,** which are 77% of the first round's | 4,080-4,630 against 4,380-4,890 ns for the first round on Zen 3 |
| **Prefetching each term's column** | 4,210-4,520 against the same. Both gains are within the spread |
| Prefetching the next family's columns, or copying only under three quarters | No gain |
| Tiles of 512 or 2,048 rows | No difference beyond the runs' spread on Zen 3. Its third-level cache keeps up, against my guess that 512 kB of second-level cache were the limit |
| Sparse products of rare flags | Not built. A logistic family rounds `sqrt(w h) x` for each record, so a centered flag is a dense column of many values |
| One Gram matrix for the linear families | Not built. Half of their products are distinct, but they are 32% of the complete products, and their complete cases and clipped records differ |
| Sorting a block by its pattern of missing values | Not built. It could also skip the zeros of optional variables, a third of the remaining products. But the site has 19 independent patterns, and 64 tiles separate only 6 |
| AMX | Not built. An int16 product needs four int8 ones, and the slow machines lack it |

Deriving the noise of a round takes 0.5 to 1.2 s on one core before any record is read. That time is spread over dozens of NumPy calls in the floor, and was left alone.

Skipping makes a complete record slower than an average one, by up to about ten times for a query that few records complete. The [delay](answer-timing.md) assumed equal records,
so it now adds 0.1 ns for each sum of the query to the time for one record. That is about 30 ms for a round of 260 families.

## The sample

A cohort above 12 million records sums the plan's families over a sample. The limit is 3.6 billion values in a dictionary of under 300 variables, whose passes are cheap.

### Accuracy

`experiments/family_sample_replay.py` thins the stored family answers of the clinical study of 500 million rows, with seed 7 and 900 clear edges. It adds the sample's sampling error and restores the privacy noise.
The plan and the summaries stay. A quarterly export has twice the noise, which is emulated for the families only. Each pair of figures is two draws.

| Limit | Rows used | Clear edges `adjacent` | With twice the noise | False `unresolved` pairs |
|---|---|---|---|---|
| None | 100% | 93.3% | 93.4%, 93.0% | 52-55 |
| 20 million | 70% | 93.4%, 93.9% | 93.1%, 93.3% | 54-56 |
| **12 million** | 52% | 93.3%, 93.4% | 93.1%, 93.1% | 53-62 |
| 10 million | 45% | 93.4%, 93.3% | 92.8%, 92.9% | 54-64 |
| 5 million | 29% | 92.8% | 92.6% | 66-67 |

Every run has the same 2 false `adjacent` edges, 2 wrong marks and 1 separated clear edge. At this size the tests are limited by their misfit, not by the rows.
A deployed search with the real sample, at an epoch's price and without three sites, then gave 93.1%.

Smaller studies do lose, so the limit is absolute and not a share. `experiments/family_sample.py` derives whole plans from samples at 40 sites:

| Variables, million rows, seed | Price | Rows used | Clear edges `adjacent`, without and with the sample |
|---|---|---|---|
| 120, 40, 1 | One-off | 49% | 97.3%, 96.1% |
| 120, 40, 1 | Quarterly | 49% | 95.8%, 93.1% |
| 120, 40, 1 | Quarterly, with the relative noise of 500 million rows | 55% | 97.9%, 97.0% |
| 300, 25, 601 | The same | 62% | 87.9%, 87.3% |

### Which records

| Option | Verdict |
|---|---|
| By position or by block, with a key | It reads least. But a cohort's id, and so its noise, ignores the order of rows. A shuffled export would give another sample with the same noise, and the difference would have none |
| By a hash of the values | It ignores the order. But equal records then enter or leave together, and a healthy patient without measurements can have thousands of equals |
| **By a hash of the values and of the record's number among its equals** | Chosen. An added record takes the next number, so no other record moves. It needs no key, because no bound relies on secrecy |
| All events and a share of the other records, for each family | Not built. It helps only rare binary responses, and changes the fitted values that the floor bounds. The plain sample loses too little to justify that |
| Only the information matrices from a sample | Not built. They are 35% of the pass, and a reweighted record would raise the sensitivity |

The sums are not scaled up, so the coordinator sees a smaller cohort and no test changes. `queries/family/sample.py` has the sensitivity argument.
The query has the field only if a cohort exceeds the limit and every connected site offers `can_sample`. A site of release 0.9.0 that joins such a plan later refuses it until its upgrade.

A model that did not write the sample reviewed its privacy, and approved it. The threshold is a function of the released count. Two rounds with nearly equal limits differ by few records, but each has the floor's noise.
The review asked whether the time of numbering equal records is within the delay. A record takes one insertion into a half-empty table, or one cached lookup if it has equals. By count of operations that is a small part of the time for reading and hashing it,
which is the same for all records and which the delay covers. The table's size was a power of 2, so one record could double it; it is now proportional to the records. The review preceded the cache below.

### Time

The first version drew the sample in each round, and the rounds took 18.0 and 14.8 s at the largest site. The kernel was only 39% of that.

| Change | Gain by itself |
|---|---|
| The hash packs 8 codes or 2 measurements into a word | From 23% to 6% of a sampled round with AVX2 |
| The site draws the sample once, when it is idle after the summaries, and keeps its row numbers | One of the two passes over all records in each round |
| Keeping the sampled records themselves | Not built. It would save another 10%, for 2 GB of patient records outside the frozen cohort |

The row numbers are valid for one order of the records, so the cache's key has a digest of the frozen file's layout.

## The interpreter lock

On 8 cores the marginal and the norm passes used only 35% to 45% of the CPU, with 50,000 context switches a second. Each kernel call releases the lock, and a block took about 150 calls.
The encoder now reads 64 columns in a call instead of 16, and the kernels for subgroups, which take microseconds, keep the lock. The summaries of 6 million rows now cause 8,000 switches instead of 56,000.

Bitmaps from vector comparisons now select the rows of a run, count binary levels and missing pairs, and let the norms skip a variable's frequent code. Packed levels are decoded 8 at a time.
Two attempts to make LLVM decode them in byte lanes failed, and adding the norms of four variables at a time gained nothing.

| Rows in a chunk of runs | 4,096 | 6,144 | 8,192 | 16,384 |
|---|---|---|---|---|
| Clinical moments on Zen 3, CPU ns a row | 3,490 | 3,220 | 3,180 | 2,750 |

I expected a smaller chunk to suit its cache. But the clinical runs have 0.83 padding rows for each record, and those of `consortium` 0.10, which was 17% slower with the largest chunk. So the plan chooses by the padding.

| CPU ns a row on a busy Emerald Rapids; three alternating runs | Marginals, before | After | Moments, before | After |
|---|---|---|---|---|
| AVX-512 | 1,160-1,630 | 1,260-1,380 | 2,850-3,350 | 2,670-3,030 |
| AVX2 | 1,250-1,680 | 1,260-1,470 | 3,610-4,360 | 2,420-3,340 |

## The snapshot's checks

Each check gives the same intermediate values as before, or compares other hashes for equality only.

| Change | Gain by itself |
|---|---|
| The check for repeated records uses the sample's packed hash | Not timed alone. The earlier hash was a tenth of a snapshot |
| It ranks levels by counting, and derives the reverse ranks | 2.4 to 0.7 s for each snapshot, on one core |
| The check for repeated visits sorts 16-bit keys | 2.3 to 1.0 s for each snapshot of `consortium`, on one core |

The content digest takes another tenth. Cohort ids depend on it, so it cannot change.
