# Years of nightly searches

## Problem

Everything that a published graph rests on stayed on disk, uncompressed, in many small files, and nothing limited what
one site could store. The worst case is a cohort added at every site every night, because each search then has a new roster.

## Measured growth

`python -m benchmarks.coordinator_growth`: 40 sites, 300 variables, about 720,000 tests, cohorts of 5,000 rows, three nights.

| MB a night on each replica | Before | Now | By |
|---|---|---|---|
| Tests | 37.5 | 19.8 | Packing, a day after the search |
| Answers | 11.0 | 11.0 | Noise does not compress: 8% with zstd |
| Graph | 4.3 | 0.8 | Compression when written |
| Roster, with 46 cohorts a site (the mean of a quarter; extrapolated) | 5.2 | 0.3 | Compression when written |
| Ledgers | 0.05 | 0.05 | |
| A year, GB | 21 | 12 | |

With `--nights 45 46 90 91`, nights 46 and 91 added the same 32 MB, and their searches took 6 and 8 s.

Files matter more than bytes, since a boot lists them and the state names each one. `python -m benchmarks.coordinator_state`,
after five years, one run each on a busy machine:

| | Before | With packing |
|---|---|---|
| Segments | 570,000 | 83,000 |
| Snapshot | 57 MB | 27 MB |
| Restore it | 537 ms | 505 ms |
| Encode it | 92 ms | 60 ms |
| List live segments | 243 ms | 42 ms |
| Hourly expiry | 304 ms | 151 ms |

Restoring hardly gained: it is bound by the 73,000 cohorts, not by their digests.

## Why tests are not dropped and recomputed

A test is a pure function of stored answers, so keeping only its key and a digest would take a year from 12 GB to about 5.
It would not bound the disk, because the answers remain. And the function is that of one release: after an upgrade that
changes the test code, the dropped tests could never be read again. An upgrade would have to recompute years of tests first,
and an operator who forgot would lose confirmed data. 7 GB a year is cheaper than that.

| Codec, on 26 MB of test segments | Size | Compress | Decompress |
|---|---|---|---|
| zlib, level 1; level 6 | 54%; 52% | 0.6; 0.9 s | 0.15; 0.12 s |
| zstd, level 9 | 50% | 1.0 s | 0.07 s |
| zstd after transposing each array's bytes | 41% | 0.5 s | 0.03 s |
| LZMA, preset 1 | 47% | 8.5 s | 1.1 s |

The low three bytes of most statistics are random. zlib needs no import in the replica and no knowledge of the record's
layout, which is worth the last 1.5 GB a year. Tests are packed late, not when written, to keep compression off the search's path.

A pack holds the original segments byte for byte, so listings and bundles do not change. A graph rests on a prefix of its
roster's segments, so a pack never spans the end of such a prefix.

## The quota

| Option | Verdict |
|---|---|
| A fixed size that the admin sets | Any default is too small for 1,000 variables or too large for a small disk |
| A share of the free space | One replica's full disk would exclude sites and change the roster, instead of costing a failover |
| **A tenth of the volume** | Needs no setting, and does not depend on other faults |

Counting only what the state keeps leaves a hole: a replaced offer or a ledger entry that loses its compare-and-swap is
written, and stays until garbage collection. So all of the last hour's writes count too. A separate limit on cohorts and
segments bounds the state's memory, which tiny answers would fill long before the disk. A withdrawal is never refused.

## Fuzzing what a site may send

The decoders had been fuzzed, but not what follows them. Searching 1,500 sets of mutated answers that pass the checks
found two exceptions, from a variable with no observed values and from a negative count. With either, one site made every
search fail. Both are fixed, and `tests/coordinator/test_fuzzing.py` keeps a subset.
