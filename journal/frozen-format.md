# The format of a frozen cohort

## Problem

A site reads its records many times: once for marginals, once for the Gram matrix (about 60 million values a
second on a core, or 17 ns a value), and a few columns at a time for row-level queries. Decoding should cost
well under a third of the Gram pass. The largest site, 50 million rows by 300 variables, must keep its export
and its frozen copy on a 28 GB disk. A damaged block must raise, since a wrong sum would be released and charged.

All timings are from a 32-vCPU AMD EPYC Zen 5 virtual machine with a load average of 20 to 75 from other jobs.

## Formats

`python experiments/frozen_formats.py`: one block of 65,536 rows of the `consortium` scenario, 150 continuous and
150 discrete columns. CPU ns a value, best and worst of three passes, from the page cache.

| Format | Bytes a row | At 50M rows | Encode | Read |
|---|---|---|---|---|
| Raw float32 and uint8 | 750 | 37.5 GB | 0.22-0.24 | 0.28-0.36 |
| Raw + LZ4 | 407 | 20.4 GB | 10.2-10.3 | 2.3-2.4 |
| Raw + zstd | 245 | 12.3 GB | 19.4-19.6 | 6.5-6.7 |
| Parquet, dictionary | 185 | 9.3 GB | 22-23 | 3.9 |
| Parquet, dictionary + zstd | 152 | 7.6 GB | 29-30 | 6.2-6.5 |
| **Value table with 8- or 16-bit indices; bit-packed codes** | 183 | 9.2 GB | 1.3-1.4 | 0.66-0.72, checksum included |

Raw arrays do not fit the disk. Parquet fits but costs 23% to 38% of the Gram pass, and would dominate a
row-level pass. Laboratory values have a few hundred distinct values in a block, so a table lookup gives Parquet's
size at a sixth of its cost. Unrounded columns (over 16,384 distinct values in a block) stay 4 bytes a value;
300 of those at 50 million rows would be 60 GB in any of these formats.

Memory mapping was not tried: mapped pages count as resident memory, and a truncated file is a SIGBUS instead of
an error message.

## Wrong guess: per-chunk calls scale over threads

The first version (commit b7bc78e) made three calls for each chunk: `os.pread`, XXH3 and a compiled gather. Alone,
XXH3 cost 0.04 ns a value, CRC-32 0.17 and SHA-256 0.50; the compiled gather decoded in 0.35 ns against 0.65 for
NumPy's `take`. The calls release the interpreter lock, and I expected that to scale. It did the opposite: reading
18,600 chunks on 8 threads took 67,000 voluntary context switches, against 8,800 now. Handing the
lock over costs tens of microseconds in this virtual machine, more than decoding a chunk.

Wall ns a value, reading 2 million rows twice:

| Columns a call | Three calls a chunk, 1 thread | 8 threads | One call a block, 1 thread | 8 threads |
|---|---|---|---|---|
| 1 | 0.55 | 1.93 | 0.50 | 1.63 |
| 8 | 0.42 | 1.74 | 0.31-0.50 | 0.33-0.35 |
| 300 | 0.42 | 2.08 | 0.68 | 0.11 |

Now one kernel calls `pread`, verifies and decodes all requested chunks (commit 5acfec8). That needed a checksum
that runs inside the kernel: the sum of SplitMix64 of each word plus its position. It detects accidents, not an
attacker who can also rewrite the manifest; such an attacker owns the site's keys too. Callers should ask for at
least eight columns a call.

The same fusion in the encoder and in the Arrow conversion took a freeze from 10.4 to 9.0 CPU ns a value on one
thread, and from 110,000 to 75,000 context switches on eight. Freezing still gains little beyond four threads: the
remaining handovers are inside pyarrow's per-column calls. It runs once a snapshot, so I left it.

## Parquet in place

The pooled reference reads Parquet without a copy when no row group exceeds a block. Opening a `ParquetFile` for
each read cost 27 ns a value on one-column reads of a 300-column file. Keeping the last file open on each thread
brought that to 7.5 (eight columns: 12.9 to 8.1). Larger row groups and text have no random access, so they go to
an anonymous temporary file in the frozen format.

## Memory

Peak resident memory of a freeze: 0.46 GB at 50 million rows by 40 variables, 0.94 GB at 8 million by 300. One row
group of 2 million rows by 300 variables peaked at 2.06 GB with six blocks in flight, so the bound is now four
blocks at that width. 50 million by 300 was not run, for lack of disk.

## The content digest

A digest of bytes would change with the file format or the row order, and the site would pay again for the same
records. Sorting 50 million rows to hash them needs external memory. Instead each row is hashed in two 64-bit
lanes, chained over the columns in name order, and the lanes are summed: 0.9 ns a value. A sum, unlike XOR, does not
cancel a row that appears twice. Negative zero and NaN payloads are normalized, because a round trip through text
changes them.
