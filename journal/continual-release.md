# Releasing nightly additions

[Epochs](epochs.md) have replaced this design. Its scripts, `benchmarks.continual_release` and `experiments.release_designs`, are in release 0.7.0.

## Problem

Each addition was its own cohort and stratum. Privacy noise has a fixed size for each release, so a night's patients were mostly
noise: four sites added 400 cohorts, all were charged, and all were then ignored as too small. Cohorts that did count made a search
8 times slower by night 100, and changed 40 to 150 of 500 edges each night.

## Designs

Every design gives a patient at most one `search_rho` of planned releases for each snapshot.

| Design | Releases | Added strata at night 90 |
|---|---|---|
| Nightly | Each addition once, as soon as enough records wait | Up to 90 |
| Disjoint pools | Each 14 nights' additions once | 6 |
| Binary tree | Leaves of 7 nights; equal blocks merge; 4 levels, each with a quarter of the rho | Up to 4 |
| **Growing pool** | All additions so far, every 14 nights; 7 times, each with a seventh of the rho | 1 |

The growing pool looks wasteful, and is not: one release at rho/7 has the noise variance of the sum of 7 releases at rho. It is
worse only early in a quarter, when fewer than 7 have been needed.

## Results at 40 variables

This section is of 0.2.0, when all sites released on the same nights and none merged.

`python -m experiments.release_designs --new-edge --variables 40`: the `registry` scenario with 40 sites, scaled down to 40 variables
and 4 million rows, which 100 nights double. Seed 301, one run each, two threads on a loaded machine. One snapshot of the same records
has F1 0.915 and 0.922 under two draws of the noise.

| | Growing pool | Disjoint pools |
|---|---|---|
| F1 at night 100 | 0.911 | 0.927 |
| First night with the new edge, which then stays | 56 | 56 |
| Mean delay of a record, in nights | 7.3 | 7.2 |
| Most rho of any patient | 0.175 | 0.171 |
| Strata at night 90, from 40 | 79 | 271 |
| Answers at night 90, from 2.5 MB | 4.5 MB | 9.9 MB |
| Search at night 90; the same first search took 18 to 29 s | 22 s | 28 s |
| Passes over each added record | 3.8 | 1.0 |
| Edges that change in a night: mean, most | 0.7%, 14% | 0.7%, 14% |
| Stated marks that change: mean, most | 3.2%, 83% | 2.2%, 50% |

The binary tree was stopped at night 23, with 103 strata and F1 0.885 and a new roster on 14 of those nights. The nightly design is
in the experiment, and was not run.

We chose the growing pool for its cost, which stays at two strata for each site whatever the night. Disjoint pools scored 0.016 higher.
One graph cannot tell that from chance, since either design moves by up to 0.025 between releases, but it is what more noise would do. If more
seeds confirm it, `Policy.release_count = 3` is the compromise to try.

**Stability is a miss.** Under a constant model (`python -m benchmarks.continual_release --variables 40 --seeds 302`), 93 of 100 nights
change nothing. The 7 release nights change 7.5% to 20% of edges and 9.5% to 43% of stated marks, for means of 0.85% and 1.8%. The goal was 1%
on every night. Two draws of the noise on identical records differ in 25% of edges and 66% of marks, so no schedule can reach it at
this size; the search has to become steadier. F1 ended at 0.837, beside 0.832 and 0.848 for one snapshot.

**Cost**, with real processes (`python -m benchmarks.nightly_cluster --nights 91 --refreshes 0 --absence 0 --exploratory 0 --variables 40
--rows 2000000 --growth 0.9 --threads 1 --only-reported --report 0 1 90 91`; one run):

| Night | Strata | Coordinator | All 40 sites, in one process | Worker's memory | Bundle |
|---|---|---|---|---|---|
| 0, every test new | 40 | 17.1 s | 10.7 s | 233 MB | 2.3 MB |
| 1 | 40 | 7.8 s | 0 | 269 MB | 2.3 MB |
| 90, a release | 78 | 16.6 s | 44.1 s | 369 MB | 4.0 MB |
| 91 | 78 | 3.7 s | 0 | 369 MB | 4.0 MB |

Against a target of 1.5 times night 1, memory is 1.4 times and the bundle 1.7 times. Time meets it only between releases.

Not built: summing the blocks of one feature map at the coordinator. It would give one stratum for each site, but needs a new
answer version, and a bundle would still hold every block. Releasing the whole site again also gives one stratum, but five
snapshots leave budget for that only once a quarter.

## Merging

At full size the pools did nothing. On `registry` with 300 variables and 20 million rows (seed 301, one run each), F1 was 0.890 on night 0, 0.888
on night 98, and 0.925 for one snapshot of the same records. Stated marks even fell, from 1,745 to 1,519. There the privacy noise is the
limit, and precision is rho times the squared record count. Doubling a cohort gives 4 times the precision; a pool of the same size gives
1.14 times, and so do seven disjoint ones. No schedule that leaves the first cohort alone can do better than 2.

| Option | Verdict |
|---|---|
| Refresh automatically | Takes a refresh that the steward has planned |
| Reserve a second `search_rho` in each snapshot | 0.2 does not hold two searches and an exploratory quota |
| Merge as soon as a site has grown by half | Only one merge is affordable, and by that formula it ends at half of the snapshot's precision |
| **Merge after 84 nights, with what the snapshot has left** | Chosen, if it gains a factor of 1.5 |

The official row-level queries use little of their quota, so a merge usually gets 14 or 15 sixteenths of `search_rho`, and about half if
exploratory searches have used theirs. Sixteenths, because the rho is in the cohort id, which a site must find again in its ledger. The
replaced cohorts stop answering, as after a refresh; otherwise their quotas and the merge's would overlap.

| Method | Night 83 | Night 100 | One snapshot, two draws of the noise |
|---|---|---|---|
| 0.2.0 with a [baseline](nightly-stability.md); constant model | 0.891 | 0.926 on night 97 | 0.925, 0.926 |
| With searches of tables; a new edge; searched on nights 0, 42, 90 and 100 | | 0.928 | 0.938, 0.937 |
| The same with the first thresholds of the baseline, searched on 9 nights | 0.910 | 0.924 | 0.938, 0.937 |

In the last row the new edge was absent on night 28, `unresolved` on nights 35 and 42, and `adjacent` from night 49. In the second it was still
absent on night 42.

**Cost**, with real processes on 8 cores of a virtual machine (`python -m benchmarks.nightly_cluster --nights 91 --refreshes 0 --absence 0
--exploratory 0 --variables 300 --rows 8000000 --growth 0.91 --threads 6 --site-processes 8 --only-reported --report 0 1 14 89 90`; one run):

| Night | Strata | Search | Of which sites | Worker's memory | Bundle |
|---|---|---|---|---|---|
| 0, with compilation | 40 | 97 s | 15 s | 1,568 MB | 177 MB |
| 1, the same roster | 40 | 37 s | 0 | 1,662 MB | 177 MB |
| 14 | 51 | 77 s | 3 s | 1,636 MB | 183 MB |
| 90 | 62 | 95 s | 5 s | 1,666 MB | 189 MB |

Memory and bundle meet the target of 1.5 times night 1. Time is 2.6 times night 1, which only replays decided tests, and 1.2 times night 14.
Staggering makes most nights a full search, where 13 of 14 had been a replay.

## Wrong guesses

- **Staggered releases would keep each night's change small.** The first schedule released a site's pool as soon as it was large
  enough. The search is not continuous in its input: on an early version of it, nights with one more small pool changed up to 4% of
  edges and 13% of marks, and the roster changed on 15 of the first 45 nights. So in 0.2.0 all sites released on the same days. That only hid the fault on 13 nights of 14. With a
  [baseline](nightly-stability.md) each site has its own days again, and the merges spread over two weeks.
- **40 variables would stand for 300.** Sampling error dominates there, so a pool looked as good as a snapshot.
- **Pools could close at an exact size.** The night on which a pool appears would then depend on one patient. The schedule reads
  the keyed noisy count of each addition, and the site charges those counts before its offer leaves. That 1% of `search_rho`
  is all that waiting records pay, and it also gives the graph its count of them.
- **The schedule could be a function of the clock.** A clock that jumped forward and back undid a release and later made
  another, an eighth for those patients. The schedule now continues from the pools that the ledger has charged.
- **Negligible cohorts should be left out of tests.** They had been charged by then. Every released cohort is now a stratum.

## Accounting

Neighbouring inputs differ by one record in one frozen cohort of each snapshot. Fix that record. A release whose members exclude its
cohort has the same distribution under both inputs, and costs it nothing. Any other costs it the release's rho. Which releases
happen, and with which rho, depends only on public times and on earlier noisy outputs: counts, and the coordinator's queries. So
the record faces a fully adaptive composition, whose rhos the ledger sums for each frozen cohort (`member_ids`), and the site stops
before any sum passes the budget. Within a snapshot that sum is exact for every patient. Across snapshots the ledger adds the largest
sums, because it keeps no identifiers of earlier snapshots; that is exact for a patient who was in the most charged cohort each time.

A second reading, by a model that had not written this argument, derived it again and compared it with OpenDP's proofs of its
composition (`CompositionMeasure_for_ZeroConcentratedDivergence.tex`, and its approximate twin). They credit fully adaptive zCDP to Feldman and
Zrnic's remark 4.4, and approximate zCDP to Whitehouse et al.'s theorem 1, in sequence only. That suffices, because no answer is interactive. The papers'
own proofs were not available. The same reader then added merges, so that part has had no second reader.

- **Rho.** Fix a Rényi order a, and let L be the likelihood ratio of the transcript under the two inputs. Each release's rho is known before its noise is drawn, so
  L^a exp(-a (a - 1) times the record's summed rho) is a supermartingale. The sum never passes the budget B, so the divergence is at most a B.
  A merge's rho depends on the ledger, which is part of the transcript, so it is such a release.
- **Delta.** Coupling each gate with one that ignores the exact count would cost (1 + e^epsilon) times delta, 14,000 times what the ledger
  states. But only a gate whose exact outcome differs between the inputs matters. Its count is at most `min_record_count` under both, so it passes the noisy threshold with
  at most its delta, and otherwise both transcripts are the same function of the noisy sums. The stated delta holds, and the filter on rho
  bounds it, since it is proportional to rho.
- **Two limits were unstated.** The bound is the largest budget that the steward would ever approve, not the rho spent so far. And the existence of
  an addition is public, so it shows that at least one patient was new.

The first check used abstracts and opening pages:

| Source | What it supports |
|---|---|
| Feldman and Zrnic, "Individual Privacy Accounting via a Rényi Filter", arXiv 2008.11193 | Tracking each individual's loss, with adaptively chosen parameters, under a fixed budget |
| Whitehouse, Ramdas, Rogers and Wu, "Fully-Adaptive Composition in Differential Privacy", ICML 2023 | A filter for approximate zCDP, which the count gates' delta needs |
| Rogers et al., "Privacy Odometers and Filters", arXiv 1605.08294 | A warning: a running total is not a filter. The guarantee is the lifetime budget; the epsilon shown for the rho spent so far is no proven bound on its own |
| TensorFlow Privacy, `compute_zcdp_single_tree` | A tree is accounted by counting the nodes that hold a sample, as `member_ids` does |
| Cummings, Krehbiel, Lai and Tantipongpipat, "Differential Privacy for Growing Databases", NeurIPS 2018 | Rerunning a static mechanism at points of growth, as the growing pool does |

`tests/privacy/test_accounting.py` compares the accountant with a sum for each patient, `tests/site/test_release_plan.py` does so across a merge, and the promise checker recomputes it from
the signed entries.
