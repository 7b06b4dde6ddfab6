# Timings of the whole run, by release

The goal is a `run` that is 3 times as fast as release 0.6.0. [The manual](../docs/performance.md#one-machine) has the current comparison.
Release 0.9.0 reached 1.6 times on `consortium`, and all of that gain is after the publication, from about 50 s to 10 s. The graph itself appears no sooner than in 0.6.0.
Each stage's own gain is in [coordinator-speed](coordinator-speed.md), [published-explanations](published-explanations.md), [site-passes](site-passes.md) and [cold-start](cold-start.md).

Of the remaining 66 s, the sites take about 40: freezing, summaries and family rounds. The first plan takes 10 s and uses few cores, while the sites are idle.
Neither overlapping these stages nor a keyed sample of the records has been tried.

The sections below are earlier measurements. Unless stated, they used 6 vCPUs of a busy AMD EPYC Zen 5 host, at commit `48f8edd`. `7dbabd9` is nearly release 0.8.0.

## Separate machines

**Release 0.1.0**, one run each: 40 machines of 2 to 8 vCPUs, 500 million rows, 300 variables, 40 ms round trips, 100 Mbit/s
(`python benchmarks/deployed_search.py CREDENTIAL STUDY/truth.json`).

| Study | Faults | Seconds |
|---|---|---|
| `consortium` | Four sites killed or paused | 338; a repeat takes 7 |
| Missing panels and rare conditions | None | 403 |
| The same | Two sites and two replicas fail | 538 |

## One machine

`python benchmarks/local_run.py STUDY`: `consortium` with 40 sites, 300 variables and 20 million rows.
The machine has 32 cores of an AMD EPYC, and the seed is 212. The two commits ran alternately, three times each.
Two of the three runs of `7dbabd9` were stopped at 200 s, including `verify`, so its column is the fastest run.

| Seconds | `7dbabd9` | 0.6.0 |
|---|---|---|
| Start 43 processes, freeze the files | 11 | 10-13 |
| Site summaries | 6 | 9-10 |
| Deriving the plan | 27 | |
| Further answers of the sites | 9 | 2 |
| Search | 20 | 14-15 |
| Report, bundle, shutdown | 82 | 44-50 |
| Whole `run` | 155 | 79-86 |
| `verify` | 45 | 15 |

Memory peaks at 31 GB over all processes, and 2.2 GB in one. The bundle has 78 MB.

With 40 million rows and seed 301, one later run on a host with 512 kB of second-level cache for each core published after 67 s. Starting and freezing took 21 s, the summaries 9 s more, and the first plan 12 s.
Both family rounds and the second plan took 20 s, and the search 4 s.

## Hard shapes

One `run` each, on 2.4 million rows and 300 variables at 6 sites.

| Shape | Seconds |
|---|---|
| Five 200-level variables among 100, 3 sites | 20 |
| 12 correlated laboratory blocks | 29 |
| Two hubs | 34 |
| A hidden factor behind 100 variables | 58 |
| Behind 150 | 80 |
| Degree 8, hubs, blocks and a factor behind 50 | 77 |

## Peers

Release 0.2.0, one vCPU. On 300 Gaussian variables and 100,000 rows, a pooled search with support takes 4.7-6.7 s, and tetrad-port 0.3.1's
PC 5.3-6.7 s (`benchmarks/peers/compare_pooled_search.py`).
