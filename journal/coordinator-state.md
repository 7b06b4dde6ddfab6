# Keeping the replicated state small

## Problem

Every snapshot encodes the whole state on the event loop, and every boot decodes it. Years of nightly searches must
slow neither, and must not fill the disk.

## What is a segment

The state holds digests. Dictionaries, offers, rosters, ledger entries, answers, tests and graphs are segments.

- One submission's answers for one cohort are one segment, with the query ids in front. The index from query to segment
  is a cache, not state.
- A ledger entry is its own segment, because its compare-and-swap must be one log entry. The leader merges 64 small ones
  in the background. Charges are looked up from the newest segment backwards, which nearly always ends at the first.
- A roster first listed its cohort ids, so that retention could tell which answers it needs. With a cohort added every
  night that is, by estimate, 42 MB a year, and 40 sites with 400 cohorts would pass the 1 MiB limit of an entry. It now
  holds the first and last cohort number for each site. A range may keep an unused cohort, but never drops a used one.

`python -m benchmarks.coordinator_state` simulates the worst case, a new roster every night (one run, load average 55):

| Years | Snapshot | Restore | Encode | List live segments |
|---|---|---|---|---|
| 1 | 11 MB | 64 ms | 19 ms | 45 ms |
| 2 | 23 MB | 224 ms | 50 ms | 93 ms |
| 5 | 57 MB | 547 ms | 103 ms | 231 ms |

Growth is linear. After five years the last two columns are pauses that readers would notice.

## Retention

A search under a new roster stores its tests again; a first search over 40 sites and 300 variables took 86 MB.

| Option | Verdict |
|---|---|
| Drop old tests and recompute them on demand | A later release has other test code, so old tests could no longer be re-read identically |
| Expire old graphs by age | Loses published results under default settings |
| Keep all that a published graph rests on; expire the rest after 30 days; move old searches out as evidence bundles on command | Chosen. Nothing is lost silently, and a bundle can be verified without the cluster |

So the disk is not bounded automatically. [storage-growth.md](storage-growth.md) has the measured growth, and the packing
that later reduced both it and the table above.

The state's clock was first the maximum of all entry times. One leader with its clock set years ahead would have frozen
it, so it is now simply the last entry's time.
