# Plans that no longer fit

[The pinned plan](pinned-plan.md) explains why a cohort answers one plan in its life. This file is about the years after that.

## Problem

Independent tests, by models, ran clusters through ordinary histories and compared them with the true graph and with a new run on the same records. Nine histories gave false edges with
full support, or took sites out of all family tests ([the list](bugs/plan-that-no-longer-fits.md)). `reference` follows the cluster's plan, so no check of ours could see it.
In each, the search used a regression only if it fitted exactly, and a moment test decided in its place. Moments lack the products of conditioners, so they joined the effects of one product.

## Design

| Rule | Where |
|---|---|
| A search has the regressions of every answered round. Hidden and later members are removed from the fit | `family/answered_rounds.py`, `skeleton/search.py` |
| Cohorts of other plans join a test through their own regression of the same child | `family/substitutes.py` |
| The order is that of the plan with most records. If it no longer fits, new samples serve, with a consensus that follows it wherever that needs no further edge | `order/pinning.py`, `order/anchoring.py` |
| A test of at most half of the pair's sites, or 40% of its records, only casts doubt | `family/coverage.py`, `skeleton/evidence.py` |
| Without a family test, the moments confirm no edge that a product of two common causes could give, and none that needs a reversed family | `checks/missing_families.py` |
| A plan is renewed when half of the sites or records are not its sources, or a source was retracted | `searches/steps.py` |

Coverage counts the cohorts that *answered*, not those that released a term. So no test of a first search is partial, whatever its noise.
An offer shows a retraction without a new field: a refresh leaves a previous export in it, and a full export's retraction leaves none. A retracted addition is absent from an export that is still offered.

## Options

These were compared by reasoning, unless they have numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a plan renewed? | At half of the sites or records | At 80%, counting exports that answered without being sources: with four of six stewards early, those four would still spend a year on the old plan. At each quarter's first refresh: a steward who refreshes alone would be the only one on each plan. By age in days: a date in the plan would change the roster version of `run --seed` |
| Does a derivation read other plans' answers? | No | As before: each plan then keeps its predecessor in every roster and bundle. That was rare at 80%, and would be the rule at 50%. The price is a follow-up that is designed from fewer answers |
| Is a new plan's order anchored to the last? | Only for an extension, which has its base anyway | Always: the same chain of plans |
| When does a missing family matter? | If a plan tested the pair, or had spare terms for it | Whenever the roster differs from the plan's sources: in a large study the size limit leaves clear edges to the moments, and one addition would unresolve them all |
| How do added tiers change the order? | New samples, and an anchored consensus | The old order as a constraint of the sampler: all samples would agree, and overstate the marks |

## What failed

- **Using every regression was not enough.** With the effects of a product in another order, the moments propose the other effects as parents. The paid families lack those, so none fitted:
  in a study of 8 variables, 6 pairs were `unresolved`, 2 of them true edges. The search now first asks each family whether it separates such a parent given its own members, and applies the rounds again. That left none.
- **A first test of the missing reversal passed without its check,** because the moments' bound on censoring already covered two competing events. The test now uses an event with a continuous effect.

## Sources that were replaced

A site can [replace a wrong export without retracting it](bugs/replaced-export-leaves-false-edges.md). Its name stays in the roster, so its plan counted as intact. No offer tells a correction from a refresh, so the records must.
The first round's start coefficients are the slopes of its sources, and the roster's moments give the present ones. No answer of a replaced cohort is read.

The wrong exports below have 30% or 45% of the records, with two columns swapped or a binary variable reversed. The cost is on ordinary staggered refreshes of clinical studies with 60 or 120 variables.

| Option | Wrong exports | Cost in confirmed edges |
|---|---|---|
| Count cohorts instead of names, at a fifth of the records | Not run | Up to 20% (144 of 181) |
| Compare the slopes of each family's members | Misses a parent that the wrong export hid: 3 false edges | None in 4 nights |
| Add the search's parents that the family lacks, and keep the plan's order | A stale order put the common cause after both effects: 1 false edge | None in 2 nights |
| Resample the order, with parents from one fitted graph | No false edge | Up to 8%, since a fitted graph has parents that no derivation would choose |
| The same with the search's final parents | No false edge | Up to 4%, since family answers add parents that the first round could not know |
| **The same with the parents that the moments propose under the plan's order,** as in its derivation | No false edge in 8 of 8 on unused seeds; 21 to 27 of 27 true edges stay `adjacent` | Equal counts in 10 of 10 nights |

The comparison takes about 0.5 s of a search of 3 to 5 s at 120 variables, and none while the roster has all sources. Of a variable that is not categorical, it compares only the first feature.

The first version skipped categorical members too, whose contrasts differ between summaries. An independent test, by a model, swapped two levels at a site with 44% of the records, and got 6 false edges in 4 of 4 seeds.

| Option | False edges after the correction |
|---|---|
| Compare the slopes within the contrasts that both summaries have | 1 in 2 seeds: the family had the right product, of the wrong contrast |
| Also require that a product's contrast is the roster's | None with 3 levels, and 2 or 3 with 6 reversed levels, whose change lay outside the shared contrasts |
| **Express the plan's slopes in the roster's contrasts, with that requirement** | None with 3, 6 or 25 levels. Ordinary refreshes of five clinical studies confirmed as many edges as before |

Categorical effects had 2 to 5 false edges in 6 of 6 studies while their families were skipped. Comparing them left the two studies with swapped columns, whose weak main effect changed by under 0.04 deviations.
So the limit is 0.02. In 18 refreshes of six clinical studies, that changed no count of confirmed edges. Those populations do not drift, so the cost under a real drift of 0.02 to 0.04 is not measured.
A later test did lose edges, so a slope must also [change by 40%](bugs/valid-refresh-loses-edges.md).

## The oracle

`python -m checker.plan_histories` draws two years of staggered refreshes, a joiner with a variable of its own, a departure and return, outages, a corrected export, tiers, a removed variable and additions.
Each study has 40 clinical variables and 11 with a product and a season, at 8 sites with 800,000 rows. Three nights of each history are compared with the true graph, and with a new plan on the same records.
It runs the coordinator's steps and real answers in one process. It has no populations, replicas or price table, so every export has the one-off price.

With `--generator held_out`, on seeds that were not used before. Each cell has the histories' total, and then that of the new plans.

| Code | Seeds | True `adjacent` edges | False `adjacent` edges | Clear edges `separated` | Wrong marks | `unresolved` pairs | Verdict |
|---|---|---|---|---|---|---|---|
| 0.10.0 | 101 to 108 | 2,607; 2,686 | **23**; 3 | 7; 3 | 0; 2 | 743; 634 | Fails: 22 more wrong claims, with an error of 8.8 |
| This design | 101 to 108 | 2,620; 2,642 | 4; 3 | 7; 2 | 0; 0 | 718; 672 | |
| This design | 101 to 120 | 6,531; 6,616 | 6; 4 | 16; 8 | 4; 4 | 1,706; 1,551 | Passes: 10 more, with an error of 6.0 |

The limit is two errors, so the pass is narrow, and a small excess of separations is not excluded. Seven of the ten come from two histories. There, each such pair is `unresolved` under the new plan,
by a challenge, an undefined test or a bound, and one pair counts in three nights. The last two rows also have the other changes to the method of that time, on both sides.

## Not solved

- A population's offer has no previous export, so its search cannot wait for the other stewards. The first refreshes of a year answer the old plan while they are under half.
- A plan is not renewed by additions alone, or while under half of the sites and records ever refresh. Outdated shapes then widen the tests, and pairs become `unresolved`.
- Two plans' learned shapes are different features, so a shape's test has only the cohorts of one plan.
- A retraction is not recognized while the site offers no export. Other sites that refresh meanwhile answer the plan that it shaped.

## Review of the oracle

An independent review, by a model, found `checker/plan_histories.py` too lax. `find_violations` pools the kinds of wrong claim, so it passes 12 false edges against 0, and two of 20 histories without a confirmed edge.
It samples no night between a retraction and its correction, and no site with a wrong export withdraws. It needs a limit for each kind and a floor for each history. With those, the recorded run's 16 separated clear edges against 8 may fail.

The oracle now limits each kind and their sum, with the error of independent histories. Each history needs 80% of the confirmed edges, and may have one more false edge for each sampled night at most.
Even seeds start with a wrong export at the largest site, which is replaced, retracted or withdrawn, and sample the next night. The floor of 80% was set before the run. Seeds 201 to 220 of `held_out` pass:

| | True `adjacent` edges | False `adjacent` edges | Clear edges `separated` | Wrong marks | `unresolved` pairs |
|---|---|---|---|---|---|
| Histories | 7,349 | 1 | 28 | 1 | 2,877 |
| New plans | 7,779 | 2 | 23 | 2 | 2,256 |

The lowest history has 83% of the confirmed edges, after the retraction of a wrong export. The stricter oracle was not run on earlier releases.
