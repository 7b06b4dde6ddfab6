# False edges, wrong marks and churn

## Problem

Release 0.8.0 had about 2 false in 1,000 `adjacent` edges on clinical studies, and up to 7 wrong in 1,000 marks on tuning seeds. A new plan changed about a tenth of the marks.

The figures are from tuning seeds of the development generator (1 to 14) and of `clinical_registry.py` (1 to 8), with 120 variables, 12 sites and 3 million rows.
A study has under one error, so each error was traced by hand: its order, its challenges, and the test given the true causes.

## Age was forced after its effects

The guess was that the sampler prefers a chance cancellation. It does not: moving age first cost it at most one edge. The order was *forced* by the rule for two causes that interact.
Age has about 45 strong neighbours, so some pair of them is uncorrelated by chance. The rule took that pair for two independent causes, and age and sex for their effects.
It proposed 29 such groups in the 22 studies, and 21 of them had a cause among their "effects". That gave 16 of the 22 wrong marks, and a group that came or went changed many marks.

A variable with more than five other neighbours, and more than twice as many as the group has effects, is now no such effect. With five alone, a treatment of one sex beside a subgroup got false edges.

| Development, seeds 5, 7, 12 and 14 | Before | After |
|---|---|---|
| Wrong marks | 17 | 0 |
| False `unresolved` pairs | 437 | 304 |
| Clear edges `adjacent` | 1,183 | 1,201 |

One chain of one study ended with 863 edges, against 643 for the others. It capped the odds of most facts at 7. Such a chain now continues from the best one. The table includes that change.

## The remaining false edges

After that change, 34 graphs (22 studies, 12 of them also after a refresh) had 12 false in 11,500 `adjacent` edges.

| Cause | Edges | Change |
|---|---|---|
| The set held a derived variable, which is a common effect of its inputs. The challenge that replaced it by its inputs lost them as refuted rivals, or was not proposed for a main input | 3 | Those inputs are no longer refuted, and every input gets the challenge |
| An effect of a body mass index came before weight, and the challenge lacked the effect's own causes | 2 | The challenge has them |
| All four challenges of the pair shrank to near duplicates once their refuted rivals left | 1 | The rivals leave before the four are chosen |
| Two treatments of one sex, with only a moment test, at 3.3 and 3.6 times its bound | 2 | None |
| An effect under 0.025 with an end that is recorded for under two fifths of the records | 3 | None |
| A mediator that is recorded selectively, and leaves 28% of the effect in a family | 1 | None |

Withdrawing every edge below a notable effect would remove 6 of the last 9 false edges, and 1,200 true ones. A z-score of 7 instead of 5 would remove 3, and 550 true ones. Neither was kept.
Five dense graphs of degree 20 had no false edge among 4,858.

## Further studies, and `registry`

Development seeds 15 to 26 and clinical seeds 9 to 14 then had 3 false in 6,549 `adjacent` edges, and 4 wrong in 6,580 marks. Two more dense graphs had 2 false edges, and `registry` with 300 variables 3 of 915.
Under 1% of the true `adjacent` edges were missing from many sampled graphs, but five of those eight false ones were.

| Change | Result | Kept |
|---|---|---|
| An edge of under 70% of the sampled graphs needs 8 standard errors (`check_sampled_graphs`) | It removed 4 of the 8 false edges, and 10 of 9,500 true ones | Yes |
| Any edge of under 10% of them needs a dependent moment test | It lost a long season's edges, and one between two rare effects of shared causes | No |
| Any edge of under 10% of them whose pooled partial correlation exceeds 0.2 | On munin1, 8 false edges instead of 18, but 3 of 300 graphs with exact tests lost an edge | No |
| A parent of most sampled graphs joins the challenges if the pair's set lacks it | The last false edge of `registry`, and the one of six overlapping studies | Yes |

**Marks beside unresolved edges.** With 15% latent variables and overlapping sites, 18 of 1,270 marks were wrong. Most came from a non-collider with an unresolved edge that was really a path.
A cell has the marks of a study, and the wrong ones in all studies.

| A triple with an unresolved edge | Development, 12 studies | Overlapping, 6 | `registry`, 100 variables, 4 |
|---|---|---|---|
| Counts like any other | 369, 4 | 212, 18 | 610, 6 |
| Is not classified | 322, 3 | 155, 0 | 278, 0 |
| Needs four times the strength | 362, 4 | 205, 10 | 546, 4 |
| Can only be a collider | 347, 3 | 196, 4 | 451, 0 |
| Is a non-collider only above a z-score of 15 | 349, 3 | 205, 5 | 490, 2 |

The last but one loses a mark that exact tests give. The threshold is 30, since at 15 an unrelated variable changed a mark in one test. The share of the clear edges with an arrowhead fell by half a point.

## Omitted causes that no test refutes

Release 0.9.0 had 19 false in 14,751 `adjacent` edges, in about 140 stored tuning studies of 40 to 300 variables, half of them at the quarterly price. In 18 of them, adding one neighbour of an end to the set removed the dependence.
That neighbour was mostly a true cause that is rare or sparsely recorded. Its own test with the other end was independent, but too imprecise to exclude the effect that would explain the edge. Its entry in the pooled matrix was
as imprecise, so no separation was predicted, and no challenge was asked.

`omitted_causes.py` now computes the effect that such a neighbour would need, and challenges the edge if the neighbour's test allows it. The table has the false edges that each rule withdraws, and the clear edges that it loses.

| The neighbour is added | False edges, of 19 | Loss at 40, 120 and 300 variables | Kept |
|---|---|---|---|
| Always | 18 | 20%, 21%, 19% | No |
| If the needed effect is within 2.5 deviations of its test, a tenth of the orders have it early, and a site can test the set | 6 | 0.4%, 0.7%, 0.5% | No |
| **Within 3.5 deviations** | 9 | 0.6%, 0.9%, 1.1% | Yes |
| Within 4.5 deviations | 11 | 1.0%, 1.8%, 1.8% | No |

In the search, with more studies and the plans left as they were, the false edges fell from 23 to 10. The clear edges that are `adjacent` fell by 1.0, 1.5 and 1.9 points at those sizes.
One study of 500 million rows lost both of its false edges, and went from 93.3% to 92.1%. Admitting only neighbours with a large standard error kept the 93.3%, and both false edges.

Five of the remaining false edges join weight or eGFR to an effect of the other variables of its derivation. A challenge with the derived variable and the causes of its other inputs removed three of them,
and 3 to 4 points of the clear edges at 120 and 300 variables, so it was not kept. Two were edges of eGFR whose input was excluded at 5% to 7% of the effect. The limit of that exclusion fell from 8% to 5%, for 0.2 points of the clear edges at 120 variables.
At 4%, a count of conditions lost its edge. One more was a selector whose subgroup has another mean among the records of a panel. The margin of `check_selectors` now includes that shift.

On development seeds from 401, with 76 studies of 40 variables, 10 of 120 and 3 of 300, there were 10 false in 12,422 edges at the price of a run, and 8 in 9,386 at the quarterly price. The errors cluster: one study had three.
On seeds 401 to 440, the challenges of omitted causes removed only 4 of 19 false edges, so the tuning seeds overstated their gain. Seven of the other 15 were at a derived variable or an input, and the tighter exclusion removed none of them.
Two sets of errors remain open: an input that stands in for its derived variable together with a third variable, and an order that puts a common effect first.

## Wrong marks among 15 variables

In 199 random networks, 17 of 2,494 marks were wrong, and 13 of the 783 in networks with hidden causes. Nearly all came from an edge that paths cancel within its error, so that the wrong graph is the sparser one, and most sampled orders agree with it.

| Required strength for each triple | With hidden causes | Without | Kept |
|---|---|---|---|
| 2 | 13 of 783 | 4 of 1,711 | Yes |
| 4 | 11 of 702 | 1 of 1,600 | No: an addition changes more marks of one network than the tests of stability allow |
| 6 | 10 of 681 | 1 of 1,575 | No: it also loses the arrowheads of a hidden confounder |
| 12, and at most 300 instead of 160 | 9 of 608 | 1 of 1,471 | No |

No strength brings the networks with hidden causes near 3 in 1,000, because their wrong colliders have strengths of up to 5,400, like the right ones. That needs more than 75,000 records, or tiers.

## Each check alone

A cell counts the pairs for which the check has the only finding, as pairs without an edge / true edges. The first column has the 18 clinical studies, and the second the four of `registry`.

| Check | Without it the pair would be | Clinical | `registry` | Kept |
|---|---|---|---|---|
| `check_precision` | `separated` | 56 / 45 | 367 / 61 | Yes |
| `check_substitutes` | `separated` | 27 / 4 | 85 / 14 | Yes |
| `check_common_factors` | `separated` | 0 / 0 | 11 / 2 | Yes |
| `check_block_rivals` | `separated` | 53 / 1 | 4 / 0 | Yes, for the [hard cases](hard-cases.md) of derived variables |
| `check_derived_variables` | `separated`; `adjacent` | 20 / 4; 1 / 10 | 8 / 0; 0 / 0 | Yes |
| `check_derived_effects` | `separated`; `adjacent` | 24 / 0; 0 / 16 | None | Yes. It was deleted, and restored when studies of 49 variables got 6 false edges without it, against 1 |
| `check_selectors` | `separated`; `adjacent` | 45 / 70; 3 / 40 | 2 / 0; 0 / 0 | Yes |
| `check_unobserved_variables` | `adjacent` | 0 / 9 | 0 / 249 | Yes: 35 / 110 with overlapping sites |
| `check_remote_sets` | `adjacent` | 0 / 1 | None | Yes, for exact tests |
| `check_support` | `adjacent` | 0 / 31 | 0 / 4 | Yes, since it keeps the promise of a support of 0.8 |

Bounding an unobserved path by 1.2 instead of 2 times its correlation confirmed 6% more edges with exact tests and overlap, and no false one. It was not kept: the graph then decides an edge of a chain from the sizes of two correlations alone.

## Why F1 stays low with overlap and on `registry`

F1 counts an `unresolved` pair as an edge. A study with 15% latent variables and overlapping sites has about 95 such pairs without an edge, and an F1 of 0.93 allows about 20.

- For about 40, no site holds the pair with any set of its ancestors that separates it. Only a test that joins correlations from different sites could decide them, and that assumes equal slopes at all sites.
- For about 17, a challenge separates the pair, but a hidden confounder and a cancellation explain that equally. Accepting every subset of the parents that halves the effect would separate 80 such pairs and 5 true edges in six studies, but also 65 clear edges in the 18 clinical studies.
- Searching two steps from the ends for a set that one site holds raised F1 from 0.757 to 0.765, and was kept. Doing so for pairs that the sampled graphs join gave 0.785, and six more missed edges.

On `registry` with 300 variables, half of the 1,050 false `unresolved` pairs have an inconclusive test, nearly all by moments, because the budget of terms gives them no family. Smaller sets for every imprecise test
raised F1 by 0.01 with 100 variables, and doubled the clear edges that four development studies separate. They were not kept.

## A hidden factor

One noise draw separated two effects of a hidden cause given five other effects, and another draw called them `adjacent`. `check_common_factors` now asks whether the ends and two members fit one factor.
In 120 graphs of 15 variables with hidden causes it withdrew 11 false separations and 2 true ones, with a tolerance of a tenth on the tetrads. That tolerance also withdrew 7 true separations in two dense graphs,
and failed with exact tests, so the check now allows only the errors.

In about 400 later studies the check alone found no clear edge, and it made a quarter of the false `unresolved` pairs of `consortium`. It was deleted, and restored: among 16 or 24 effects of one hidden cause, six studies then
separated 54 pairs instead of 1. Those pairs have edge probabilities from 0.0001, so the probability cannot replace the check.

## Churn

The change is a refresh at the median site. Each row derives both plans independently, unless it says otherwise. The first columns have four development and two clinical studies, and differ by about 2 points between samplers' seeds.

| Option | Development | Clinical | Kept |
|---|---|---|---|
| Release 0.8.0 | 9.1% | 11.9% | |
| No mark on a pair without a significant test | 8.5% | 10.6% | Yes |
| And 32 chains | 6.0% | 10.4% | No |
| And 64 chains of 10 samples | 7.3% | 15.7% | No |
| And the best 16 of 24 chains | 8.4% | 19.0% | No |
| And log odds of 1.5 or 4 for an edge | 7.7%, 6.8% | 15.1%, 11.8% | No |
| And a required strength of 60 instead of 160 | 6.4% | 10.3% | No: over twice the wrong marks |
| And a deviance of 9, or a support of 0.5 | 7.7%, 6.4% | 10.5%, 13.3% | No |
| On twelve pairs of graphs: triples from significant tests, whatever their lack of fit | 11.7% to 10.9% | 10.8% to 9.5% | Yes |
| On those: separators from the sampled graphs | 11.6% | 10.3% | No |

**The guess that more chains would do it was wrong.** The refresh moves each pooled correlation by about 0.3 standard errors. A variable has about 100 pairs, so the log odds of its position move by more than 1.
With 64 chains, the share of the orders in which height follows age and sex still fell from 0.83 to 0.16. Holding the skeleton and the orders fixed left a third of the churn.
And a new plan is a new query, so *every* site draws new noise for its families, which have two fifths of the budget. A fact near any threshold then crosses it, and takes up to 13 derived marks with it.

Only memory helps. With the orders of the previous plan and new families, five studies changed 3.9% of their marks instead of 10.4%. A cluster already has more memory than that: a refresh, an addition or a departure
keeps the whole plan, until 80% of the sites have new noise anyway. Two independent plans are compared only between two local runs, which share no state. Inheriting the orders across exports was rejected,
because a plan would then depend on exports that are gone and on sites that have withdrawn, and `reference` could not derive it.
