# Finding a decided test by key

## Problem

Recovery is replay, and P1 says that a re-read returns the stored record. So every test of a search is first looked up
among up to 10 million decided ones, at more than 500,000 a second, and an analyst's read must take milliseconds.

## Options

These were reasoned about; only the chosen one was built. `benchmarks/decided_tests.py` measures it.

| Option | Why not |
|---|---|
| Replay by position: the n-th batch is the n-th segment | Another threshold or an ad-hoc test asks other batches, so nothing would be reused, and a key could be decided twice |
| One SQLite row or one Python dictionary entry for each test | A Python object for each test costs about a microsecond and 200 bytes before any work is done |
| Pack the key exactly into 128 bits | 11 bits a variable leaves room for 9 conditioners and no restriction |
| **Columnar segments, and an open-addressing table of 128-bit key hashes** | A collision would return another test's record; the probability is 10^-21 at 10^9 keys |

The table holds positions only, and records stay in the segments' own buffers, so a replica can map the files. The index
is rebuilt from the segments and never stored, so it needs no format version. Where a key appears twice the earliest
segment wins, which makes two searches on one roster agree without coordination.

The table was later rebuilt for speed ([search throughput](search-throughput.md)). A slot now holds 96 bits of the hash and
the position, so a probe reads one cache line, and a collision among 10^8 keys has probability 10^-13. The hash is a sum of
random terms that each process draws for itself, so nobody can choose keys that collide. Keys take their positions before
their records exist; a read treats those positions as absent, and a failure removes them.

A moment batch is cut into segments of 250,000 tests, which bounds the work that a failover repeats. A row-level batch is
never cut, because each part would cost a round trip to every site.
