# The fault campaigns before release 0.3.0

[The promise checker](promise-checker.md#fourth-listing-of-the-promises) has the new faults and rules. The method changed after the first campaign, so
everything was repeated on new seeds. It changed once more afterwards (c67e1e6), and the study gained a fourth linked variable; neither was in a campaign.
Each run has a study of its own. Three ran at a time on virtual machines of 8 cores, whose speeds can differ by a factor of 2.

| Profile | Runs | 166f29f, seeds from 30000: faults, graphs | e186a71, seeds from 31000: faults, graphs |
|---|---|---|---|
| `slow_parts` | 30 | 270; 1,216 | 270; 1,203 |
| `combined` | 50 | 3,532; 871 | 3,508; 934 |
| `impaired` | 40 | 2,852; 242 | 2,581; 213 |
| `clock_jumps` | 15 | 347; 640 | 341; 597 |
| `disk_wipes` | 15 | 213; 498 | 213; 486 |
| `restore` | 15 | 120; 363 | 120; 324 |
| `nightly` | 15 | 618; 556 | 615; 555 |
| `upgrade`, 12 from 0.2.0 and 8 from 0.1.0 | 20 | 268; 441 | 262; 402 |

| | 166f29f | e186a71 |
|---|---|---|
| Runs that violate P1 to P8, or P10 | 0, after the correction below | 0 |
| Runs that violate P9 | 1: seed 30083 | 2: seeds 31004 and 31179 |
| False `adjacent` edges, of all listed pairs | 0 of 115,342 | 0 of 112,552 |
| Reads of the latest graph served; failed | 237,323; 0 | 237,181; 0 |
| Stored-only graphs; graphs with a baseline; pools; merges | 305; 63; 128; 10 | 334; 74; 129; 14 |
| Partitions; requests with a revoked token | 215; 6,821 | 204; 6,861 |
| Longest gap between writes in 150 trials with one slow part: median, worst | 0.6 s, 4.1 s | 0.5 s, 2.8 s |
| An outside harness's 10 promise-checking invocations | All pass | All pass |

Each P9 violation is one pair that is `adjacent` under one draw and separated under the other. Each slow replica and stopped worker was named.

## Separate machines

5 replicas on 2 cores each, 40 sites on 20 machines, 1.2 million records and 80 ms round trips. Each replica in turn had its link capped at 1 Mbit/s for 18 s, then
its disk at 10 operations a second. Power was cut at all sites just after 30 had added cohorts, at two single replicas, and at all replicas while one disk was capped.
Two replicas were also cut off for 10 s.

| | 166f29f | e186a71 |
|---|---|---|
| Violations of P1 to P10; graphs | 0; 175 | 0; 195 |
| Capped links and disks that `cluster status` named | 10 of 10 | 10 of 10 |
| Longest gap between writes under a cap | 2.2 s | 2.0 s |

A single report can still miss a capped link. In the first run, one of 15 said only "healthy"; it was the last of its fault, and may have measured after the cap ended.
Two named the replica only as unreachable from the operator's machine.

## Findings on the way

| Finding | Outcome |
|---|---|
| An edge that was withheld for a skipped test cited that test, which is not decided (P1, P2) | Fixed before the campaigns |
| A baseline kept marks with support down to 0.5 (P9) | The check kept its 0.8, and the baseline now only raises thresholds |
| After an upgrade from 0.2.0, 8 of 8 runs differed from the reference (P6) | Answers had changed, and their version was not raised yet. It shows that the profile detects a forgotten version |
| Rehearsals: P9 in 3 of 78 runs at b7dfe84, and a reversed mark in 1 of 12 at fcb98e9 (seed 20106) | Not traced |
| The new rule for reserves flagged charges by sites of 0.1.0, which had no such limit | The checker's error. Those charges count, but are not judged |
| The new rule for pauses flagged 3 `upgrade` runs at 166f29f | The checker's error: the tiny site had refused for its release before it could report too few records, so it rightly counted, and 6 of 8 sites were no quorum. The same histories pass the corrected rule |
