# The accuracy of release 0.12.0

**Problem.** [Accuracy](../docs/accuracy.md) mixed figures from ten commits of three releases, and the method had changed after all of them.
So most of its tables were measured again on commit d863c604, which has the final method. Nothing was tuned afterwards. That page has the new figures; this one compares them, and keeps the older ones.

## Differences between sites

The seeds 801 to 820 and 9301 to 9303 were chosen before the run. The seeds 821 to 840, 9304 and 9305 were added after their results, to match the earlier numbers of studies. No study was left out.
The acceptance limits for these two generators are 0.3% false edges, with a goal of 0.1%, and 87% and 80% of the clear edges `adjacent`.

| Generator, seeds and commit | False `adjacent` | Clear `adjacent` | Clear `separated` | Wrong marks | False `unresolved` |
|---|---|---|---|---|---|
| First, 701-740, c9c44a41 | 2 of 3,088 | 93% | 0 of 3,261 | 0 of 4,263 | About 60% |
| First, 801-820 | 2 of 1,487 | 91.4% | 2 of 1,599 | 3 of 1,939 | 61% |
| First, 821-840 | 1 of 1,496 | 92.1% | 0 of 1,590 | 1 of 1,971 | 65% |
| Second, 9201-9205, c9c44a41 | 0 of 1,143 | 92.8% | 0 of 1,175 | 0 of 1,664 | 607 pairs |
| Second, 9301-9303 | 1 of 604 | 84.5% | 0 of 686 | 0 of 842 | 455 pairs, 63% |
| Second, 9304 and 9305 | 0 of 478 | 94.9% | 0 of 489 | 0 of 767 | 217 pairs, 43% |

Seed 9301 has only 74.0% of its clear edges `adjacent`. We suspected the last changes of the method, but commit f386ed8c, before them, has 75.3% on the same study.

## Clinical registries

The seeds 2001 to 2003 had been measured on earlier commits, so these rows compare the same studies. The limit is 2 points under release 0.10.0. Each cell has the development figure first.

| At the price of a run | 120 variables | 300 variables |
|---|---|---|
| Clear edges `adjacent`: release 0.10.0 | 87.8%, 92.4% | 82.0%, 90.3% |
| Commit ec12f4db | 86.5%, 92.0% | 80.2%, 89.4% |
| Commit 4324d57d | The same | 79.8% for development, which missed the limit |
| This release | 86.5%, 92.1% | 81.0%, 89.6% |
| Clear edges `separated`: release 0.10.0 | 0.6%, 0.8% | 1.8%, 0.6% |
| This release | 0.3%, 0.3% | 0.2%, 0.1% |
| False `adjacent` edges: commit ec12f4db | 0, 1 | 0, 0 |
| This release | 0, 0 | 0, 0 |

With 40 variables, eight studies of each generator had no false edge and no wrong mark at either price. That is too few claims for a rate of 1 in 1,000, so 32 more were added.
About 75 development studies from seed 1881, with the answers of release 0.11.0, once had 0.02% false edges and 0.22% wrong marks at the price of a run. At the quarterly price they had 0.13% false edges, and no wrong mark.
On commit ec12f4db, 4 of 263 separated true edges exceeded their bound, in 69 searches. Now 12 of 473 do, in 180 searches that are mostly of small studies.

[The run at full size](full-size-of-0.12.0.md) has one study of this release with 500 million rows. Those of release 0.11.0 were:

| Generator, seed and commit | Development, 1413, a8022e58 | Held-out, 601, 36bea988 |
|---|---|---|
| Clear edges `adjacent`; with an arrowhead; the same given tiers | 88.8%; 59%; 78% | 95.7%; 67%; 83% |
| False `adjacent` edges | 0 | 1 (0.11%) |
| Wrong marks | 1 of 1,129 | 3 of 1,051 |
| Clear edges `separated`; false `unresolved` pairs | 0%; 6% | 0.1%; 7% |

A later search of the held-out study's answers, with the rules of commit fe11687f, had no false edge and no `separated` clear edge.
With 10 million rows and the noise of 200 million, development seed 1801 had 91.4% of its clear edges `adjacent`, and 91.9% with release 0.10.0.
With release 0.10.0 and seed 601, the price of a quarterly export cost up to 2 points, and a `tier` column gave an arrowhead to 84% of the clear edges.

## Every false edge

None was traced to its cause. The held-out generator and the second one stay unexamined.

| Study | Pair | Note |
|---|---|---|
| First generator, 803 | `anticoagulant`, `creatinine` | Effect 0.14 at 3 sites. Few sites use the first or record the second, and the date separates them |
| First generator, 820 | `female`, `sodium` | Effect 0.01, flagged `borderline`. Both members of its separating set have a measurement error, and the edge from `female` to one of them is `separated` |
| First generator, 828 | `copd`, `glucose` | Effect 0.17 at 6 sites. Its set lacks `creatinine`, which has a measurement error |
| Second generator, 9302 | `lab_13`, `lab_23` | Two sites hold the pair, and one of them a separating set |
| Development, 40 variables, 2026 | `creatinine`, `follow_up_002` | At the price of a run |
| Held-out, 40 variables, 2029 | `drug_0`, `sex` | At the quarterly price |
| Held-out, 120 variables, 2001 | `creatinine`, `panel_2_test_5` | At the quarterly price |
| Development, 300 variables, 2001 | `dx_031`, `dx_076` | At the quarterly price |
| `registry`, 602 | `condition_082`, `condition_165` | |

## What got worse since release 0.10.0

The older figures are from commit 1ec419fe, on the same seeds.

| Study | Release 0.10.0 | This release |
|---|---|---|
| Dense graphs of degree 6, 10 and 20: `unresolved` pairs | 5, 11, 51 | 12, 39, 771 |
| NHANES with tiers: `adjacent` edges | 38 to 48 | 24 to 32 |
| BRFSS with tiers: `adjacent` edges | 46 to 53 | 27 to 46 |
| Marks that change when a site refreshes or leaves, under the same plan | 2.6%, 3.4% | 3.8%, 5.7% |
| Marks that change with new noise and a new plan | 15.9% | 17.0% |
| `consortium`, seed 601: F1 | 0.991 | 0.9896 |
| `registry`, seed 601: `adjacent` and missed edges | 1,025 and 32 | 1,000 and 41 |

**The dense graphs' loss dates from release 0.11.0,** whose manual still had the older figures. At degree 20 and seed 601 it has 408 `unresolved` pairs, and this release 410.
Of those, 384 have the reason that a measurement error could explain the dependence, although these sites have none. F1 hides the loss, since it counts an `unresolved` pair as an edge. No fix was tried.
Release 0.11.0 has 28 to 36 `adjacent` edges on NHANES, and 32 to 38 on BRFSS.

The false edges of andes and of `registry` seed 601, one each, are gone, and so is the reversed claim after a site's departure.
Other seeds once gave an F1 of 0.989 on `consortium`, and on `registry` 0.74 with 3 false of 899 edges. Its seed 1801 gave 0.72 and 1 false of 837 on commit ec12f4db.
An earlier study of 200 variables at 200 sites had 9% of its clear edges `adjacent`, 0.5% `separated`, and 92% false `unresolved` pairs.

## Not measured again

- The two studies of 1,000 variables have a plan of commit b117a665. The one with 6 million rows was searched with commit 409dd0de.
- The five years of nightly graphs ran on commit 07656b68.
- The clinical studies with a `tier` column are from commit 1ec419fe, and the networks of 15 variables from shortly before it.
- The held-out generator did not run with 500 million rows, and release 0.10.0 did not run on this release's study of that size. So the limit of 2 points is unchecked there.
