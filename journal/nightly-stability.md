# A graph that changes only with the evidence

Releases 0.3.0 and 0.4.0 had this design. `bugs/history-changes-graph.md` says why it was removed.

## Problem

Under a constant model, at most 1% of edges and of stated marks should change from one night to the next. With all sites releasing
every 14 nights, each release changed 5-14% of edges and 15-24% of marks.

All figures are from the `registry` scenario with 40 sites and seed 301, one run each: 300 variables and 20 million rows, or
100 variables and 10 million, which 100 nights double. They come from the sites, accounting and search of
`benchmarks.continual_release`, with the answers cached on disk. The method changed meanwhile, so only figures in one table compare.

## Cause

New pools at 3 of 40 sites, about 1% more records, changed as much as new pools at all 40: 3-8% of edges and 13-27% of marks at 100
variables. So the cause was not evidence that crosses thresholds. The search is chaotic:

- The order search drifts among orders of equal cost. Another order gives other separating sets, and a collider's strength depends
  on its set. Replicates start from the original's sets, so support does not see this: 37% of the changed marks had a support under
  0.4 in the other graph.
- 98% of the changed pairs were `unresolved`. A pair went between `adjacent` and `separated` 0.4 times a night.
- Each new draft selected other row-level queries. Ten nights cost rho 0.043, so the official quota ended within a month.

The replicates' random numbers were already keyed by the test and not by the roster. There was nothing to gain there.

## Options

A **baseline** is the previous official graph's order, parents, separating sets, row-level queries and claims. The search tests the
sets again, corrects the parents, and goes on as usual. At 100 variables:

| Design | Releases | Edges changed | Marks changed |
|---|---|---|---|
| New search | Together | 4.5-8.2% | 15-23% |
| New search | Staggered | 3.4-8.5% | 13-27% |
| Baseline; the order search continues from its order | Together | 0.6-1.1% | 0.5-2.4% |
| Baseline; its order is kept | Together | 0.4-1.3% | 0.2-2.0% |
| Baseline; the order search continues | Staggered | 0-0.9% | 0-2.2% |
| Baseline; its order is kept, but a pair that the correlations join loses its stored set | Staggered | 0-0.4% | 0-2.9% |
| **Baseline; its order is kept** | **Staggered** | 0-0.5% | 0-1.1% |

All baseline rows have the first thresholds of the table below. The order is chosen again when the
records have quadrupled or a variable is new.

**Cascades.** At 300 variables the marks still changed by up to 8% on some nights. Nearly all had a support of 1.0. A mark was credited to the first
rule that gave it, and was withheld with that rule's premises, although other derivations existed: one arrowhead took 22 marks with it.
Published marks are now derived again from supported marks alone (`restrict_orientation`). By itself that took the first continued night's change from
4.0% to 0.9%, and a first search from 1,745 to 1,878 marks, 99.5% of the arrowheads right in both.

**Hysteresis.** Nights 1 to 68 at 100 variables, of which 60 had a new roster:

| A stated mark needs | A new mark needs | Edges: mean, most | Marks: mean, most | Nights above 1% | Marks at night 68, from 537 |
|---|---|---|---|---|---|
| 0.5 | 0.9 | 0.10%, 0.7% | 0.16%, 1.7% | 1 | 546 |
| **0.8** | **0.95** | 0.15%, 0.7% | 0.31%, 2.2% | 3 | 517 |

The first row, with the same band around each separation's threshold, was landed first. It is steadier, but the promise checker
reported its retained marks under P9, and rightly: it published what a first search would withhold, and `verify` cannot tell where a
baseline came from. Now a baseline only raises thresholds. The price is 3-5% of the marks, which show as leanings.

**Row-level queries** are only ever added, within one allowance, and only for a pair that is newly dependent. Dropping obsolete ones would
free the allowance, but a cohort that had paid for them could then run out. Over 68 nights the most charged patient went from rho 0.094 to 0.104.

## Results at 300 variables

| Nights | Edges changed | Marks changed |
|---|---|---|
| 1 to 17, of which 11 had a new roster | 0.9% on the first, then 0-0.3% | 2.2% on the first, then 0.1-0.6% |
| 61 to 73, after a new search on night 59 | 2.5%, 0.7%, 1.1%, then 0.1-0.6% | 1.8%, 1.4%, 0.9%, then 0.1-1.0% |
| 85 to 96, when sites merge; first row's thresholds | 0.2-3.0% | 0.3-4.3% |

**The goal is missed on the first nights after a new search, and on most nights with a merge.** The first continued search repeats
only the tests that the graph rests on, so doubts from discarded drafts end. A [merge](continual-release.md#merging) quadruples a site's
precision, and stated marks rise by 11% in 12 nights; spreading that over more nights would be withholding evidence. At 100 variables, an earlier version changed 14% of the marks on one such night.

Not counted above: about 1% of pairs a night move between `adjacent` and `unresolved`. Once, a newly usable variable at one site made 125 of 316
`adjacent` edges unresolved overnight, because no site held it with them.

## Every night, at 40 variables

These seeds were not tuned on. A graph has about 215 edges and 100 to 140 marks, so two marks exceed 1%.

- `python -m benchmarks.continual_release --variables 40 --seeds 2002 --new-edge`, shortly before the search was final: F1 is 0.886 on night 100, against 0.876 and 0.878 for one snapshot.
  The new edge is `unresolved` from night 57 and `adjacent` from night 85. Without a merge, edges change by a mean of 0.26% and marks by 0.71%; with one, by 1.6% and 5.9%.
- `--variables 40 --seeds 2001`, a constant model, with the search of 0.3.0 and stopped during the merges. On nights 1 to 83, edges changed by a mean of 0.18% and on 3 nights by over 1%; marks by 0.99% and on 24.

## Inputs and replay

A baseline is in `graph.json`, not in the roster, because it changes no test record. The coordinator chooses it in the log entry that
commits the roster. A graph with the same roster and settings passes on its own baseline, so a repeated search gives the same
bytes. A consortium that never adds a cohort has no baseline, and its graph depends on the roster and the settings alone.

## Wrong guesses

- **Staggering alone would help.** It only made the same change happen every night.
- **The baseline could be chosen by comparing times.** Those are leaders' wall clocks, so a failover could choose another.
- **Keeping the sets would cost no accuracy.** On night 100 the continued graph has 148 false pairs against 100-113 for a new snapshot, and
  the excess is pairs that a test separates and replicates dispute. A new search on the same roster was not run, so how much of that is the baseline's is not known.
