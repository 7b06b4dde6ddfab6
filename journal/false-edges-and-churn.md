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

## A hidden factor

One noise draw separated two effects of a hidden cause given five other effects, and another draw called them `adjacent`. `check_common_factors` now asks whether the ends and two members fit one factor.
In 120 graphs of 15 variables with hidden causes it withdrew 11 false separations and 2 true ones, with a tolerance of a tenth on the tetrads. That tolerance also withdrew 7 true separations in two dense graphs,
and failed with exact tests, so the check now allows only the errors.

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
