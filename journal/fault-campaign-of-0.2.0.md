# The fault campaign before release 0.2.0

[The promise checker](promise-checker.md) describes the checker's design and the causes of these failures.

## What counted as a violation

| | A violation is |
|---|---|
| P1 | Two different reads of a test; a lost test or confirmed write; a write confirmed on full disks; a replica that votes without every segment |
| P2 | A cited test that its roster did not decide; two graphs under one id, also across a restore; an unlabelled older graph; a replaced snapshot or withdrawn site in a new graph; a bundle that fails `verify` |
| P3 | A canary or a field outside the protocol in any request; anything about a cohort, variable, level or pair of fewer than 10 records |
| P4 | A second charge; a release before its charge; a ledger that forks or loses an entry; a patient charged above the budget |
| P5 | A graph below its quorum; an exclusion without a cause; a search unfinished 120 s after the faults; a crash; a failed read of the latest graph; a stopped schedule |
| P6 | Any difference from the reference in `graph.json` |
| P7 | A false edge with an effect credibly above 0.02 |
| P8 | Two bodies for one query; a table without noise; two tables with the same noise |
| P9 | A claim with support below 0.8, or about a pair without records; in 4 graphs of each run, a mark or separation that other noise reverses |
| P10 | A count of used or waiting records that the exports contradict; an overdue addition; a test that weighs other records than the roster has |

## Results

200 runs of commit 992d1b5, with seeds from 10000 and 3 runs at a time on virtual machines of 8 cores.
**P1 to P4, P6, P8 and P10 held in all. P5 failed in 1 run, P7 in 2 and P9 in 23.** The method has changed since that commit.

| Profile | Runs | Faults | Graphs | Runs that violate P5, P7, P9 |
|---|---|---|---|---|
| `impaired` | 60 | 3,928 | 405 | 1, 1, 5 |
| `slow_parts` | 40 | 320 | 1,467 | 0, 1, 6 |
| `clock_jumps` | 20 | 461 | 826 | 0, 0, 3 |
| `disk_wipes` | 20 | 200 | 635 | 0, 0, 3 |
| `restore` | 20 | 160 | 484 | 0, 0, 3 |
| `upgrade`, from 5bd2c7f | 20 | 260 | 482 | 0, 0, 0 |
| `nightly` | 20 | 846 | 649 | 0, 0, 3 |

| | Result |
|---|---|
| P5 | 6 of 236,665 reads of the latest graph failed. A replica with a slow disk was killed 2.5 s after the first graph, restarted without a quorum, and lacked it for 5 s |
| P7 | One false edge, with an effect credibly above 0.03, in one of the 60 studies |
| P9 | Other noise reversed a claim in 11 of the 60 studies, and a mark in 1 run. Replayed with over 80% support required of a separation, 9 of the 23 runs keep a reversal |
| Slow parts | In 160 trials, the longest gap between writes had a median of 0.5 s, and was at worst 3.0 s. Each slow replica and stopped worker was named |

**Separate machines**, at commit 429dc52: 5 replicas on 2 cores each, 40 sites on 20 machines, 1.2 million records and 80 ms round trips.
Disks were capped at 10 operations a second and links at 1 Mbit/s. Power was cut at single replicas, all replicas and all sites.
P1 to P10 held for 149 graphs. No capped replica stopped writes for over 1.9 s, but `cluster status` did not name 3 of the 5 capped links.

## Replication benchmarks of the same release

`python -m benchmarks.replication_processes latency throughput failover [--round-trip-ms 80]`: three processes on 3 cores
and one disk of a busy AMD EPYC virtual machine.

| Measurement | Loopback | 80 ms round trips |
|---|---|---|
| Append with a 4 KiB segment, median | 6-9 ms | 89 ms |
| Appends, 256 in flight | 18,000-37,000 /s | 2,800 /s |
| 8 MiB segments, 4 in flight | 56-157 MB/s | 79 MB/s |
| Rebuilding a wiped replica, which does not vote meanwhile | 46-105 MB/s | 80 MB/s |
| Next write after the leader is killed, worst of 10 | 0.18 s | 0.60 s |
| Next write after the leader is paused, worst of 10 | 1.14 s | 1.55 s |

On one loaded 32-vCPU machine, with 80 ms round trips:

| `python -m benchmarks.` | Result |
|---|---|
| `coordinator_failover` | After 54 leader faults, all 40 sites delivered again in a median of 2.1 to 2.8 s, and at worst 6.8 s |
| `slow_uploads` | 11.5 MB take 97 s at 1 Mbit/s. 40 sites that share 2 Mbit/s deliver 20 MB in 88 s |

The model check also found no violation with `--replicas 5 --ballots 2 --entries 2 --reboots 1 --absence --campaigns 1`.
