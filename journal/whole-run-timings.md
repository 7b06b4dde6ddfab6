# Timings of the whole run, by release

The goal is a `run` that is 3 times as fast as release 0.6.0. [The manual](../docs/performance.md#one-machine) has the current comparison.
Release 0.9.0 reached 1.6 times on `consortium`, and all of that gain is after the publication, from about 50 s to 10 s. The graph itself appears no sooner than in 0.6.0.
Each stage's own gain is in [coordinator-speed](coordinator-speed.md), [published-explanations](published-explanations.md), [site-passes](site-passes.md) and [cold-start](cold-start.md).

Of the remaining 66 s, the sites take about 40: freezing, summaries and family rounds. The first plan takes 10 s and uses few cores, while the sites are idle.
Neither overlapping these stages nor a keyed sample of the records has been tried.

## Release 0.10.0

It reaches 1.8 times on `consortium`: 52 to 63 s against 93 to 97 s. The target would be 31 s, and the sites' CPU time alone fills 32 cores for 28 s. So no scheduling can reach it, unless the passes become about twice as cheap.
The coordinator and the results leave most cores idle for another 18 s.

A timeline of the busy cores, by the role of each process, showed no polling delay that matters. The sites saturate the machine, except for about 1 s at the end of each round and 3 to 4 s at the end of the summaries.

| Change | Gain by itself |
|---|---|
| The check for totals keeps 256 sums and maxima, so its loop vectorizes | 0.82 to 0.27 CPU seconds for a site of 810,000 rows |
| The check for missing codes counts distinct values without their inverse indices, and reads its sample in order | 0.86 to 0.40 CPU seconds for that site, and 0.55 to 0.17 for one of 114,000 rows |
| The sites' fork server starts before the command's own imports | Not measured alone; the two imports take about 1 s each |
| The sites are killed and their directories removed during the download | Not measured alone; the shutdown took about 1 s |

Higher glibc thresholds for `mmap` changed neither the page faults nor the time of freezing. A higher priority for the large sites was not tried.
Timings on the virtual machine vary with its host: the pair of runs that includes the slowest waited about eight times longer for the host's processors than the others.

## Earlier measurements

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
