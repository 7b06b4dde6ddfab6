# The family method on whole studies

## Problem

The [prototype](family-method.md) met its goal on one size of clinical study. It did not finish on `registry` with 300 variables, had F1 0.44 with overlapping variables,
and gave false edges where slopes differ by site or discrete causes interact. [False separations](false-separations.md) has the work on separations and their bounds.

All figures are from tuning seeds with privacy noise. "Clinical" is `clinical_registry.py`. Unless a row says otherwise, those two generators have 120 variables, 12 sites and 3 million rows, with four
development and three clinical studies. The queries and the statistic changed during this work, so only the figures within a row are comparable.

## The size of the plan

A site's time is proportional to the terms of all its families, at about 0.5 ns for each term and row. `round_plan.py` gives each regression a value, which is about the number of statuses that it could change.
`term_budget.py` takes the best for each term, up to 8,000 terms and then 5,000. The repair round omits the dependences that a family with the same parents has shown by a wide margin.

| Study | Families before | Families and terms after | Effect |
|---|---|---|---|
| Development, 120 variables | 169 + 288 | 169 + 192; 8,600 | 83.8% `adjacent` before and 84.6% after |
| `registry`, 100 variables | 222 + 1,017; 45,000 terms | 167 + 114; 12,000 | The same 231 `adjacent` edges, and a quarter of the sites' time |
| Development, 300 variables | 476 + 804 on other seeds; 31,000 terms | 262 + 180; 12,400 | Not compared on one seed |
| `registry`, 300 variables, 40 sites | No complete run | 145 + 91; 12,900 | It finishes |

By the measured rate, 13,000 terms cost a site of 50 million rows and 8 cores about 41 s. That is extrapolated. Dropping the curves of parents that no test needs was not built; `registry` would gain most, since its families have 55 terms.

**The coordinator is now the slower part.** It builds the evidence three times, for two rounds and the search. At 120 variables half of its time is 4,300 family tests of 2.2 ms each,
because stepwise selection repeats all of a child's tests after each step. Batching those in a kernel is the next step.

## The rounds' shares

| Moments; families; follow-up, as rho and floor | Development: `adjacent`, `separated` | Clinical | Development, 40 variables, 12 studies |
|---|---|---|---|
| **0.45, 0.35; 0.28, 0.35; 0.13, 0.17** | 80.3%, 1.4% | 83.2%, 0.7% | 71.2%, 3.2% |
| 0.62, 0.58; 0.15, 0.19; 0.10, 0.11 | 78.7%, 1.2% | 83.3%, 0.8% | 69.6%, 3.3% |
| 0.66, 0.63; 0.15, 0.19; 0.10, 0.11, from the marginals | 80.0%, 1.1% | 83.8%, 1.0% | 70.1%, 3.7% |
| 0.72, 0.70; 0.10, 0.11; 0.06, 0.07 | 78.7%, 1.4% | 82.6%, 0.5% | 69.7%, 3.0% |

The differences are those of a noise draw, so the first table stayed. On one study of 300 variables, 0.62 and 0.5 for the moments gave 75.2% and 1.6%, against 74.4% and 1.9%.
That suggests more for the moments in wide studies, but three edges do not establish it.

## Linear against logistic families

| | Development: `adjacent`, false | Clinical |
|---|---|---|
| **Logistic for a binary child** | 85.2%, 1 in four studies | 88.5%, none |
| Linear for all | 84.3%, 2 | 87.6%, none |

At 3 million rows the measured lack of fit covers the linear model's bias. That bias grows with the rows ([family queries](family-queries.md#bias)), so the logistic link stays.

## Which sets challenge an edge

| Change | Result | Kept |
|---|---|---|
| A pair whose test has no power gets small sets that one site holds (`smaller_sets.py`) | With 15% latent variables and 10 sites that hold 50% to 75% of 60 variables, F1 rose from 0.44 to 0.75; 0.7.0 has 0.54. On win95pts, from 0.48 to 0.78 | Yes |
| A rival is refuted by its own test (`rivals.py`) | 79.8% to 87.5% `adjacent` on development, and 84.0% to 90.2% on clinical, with 2 false edges against 3. Most lost edges had been those of age beside a risk score | Yes |
| Subsets of the neighbours are tested by moments, not predicted (`measured_sets.py`) | 90 small studies with strong site shifts had 8 false edges, and then 0 to 2, by the noise draw | Yes |
| Skipping the measured sets that the pooled matrix also predicts | A dense graph of 83 edges had 3 unresolved instead of 5, but a shifted study got a false edge | No |
| Every set of up to three neighbours, as in PC | It caught 15 of 30 false edges on andes, but doubted 49 of 318 true edges on development | No |
| Ignoring a set that two separations contradict, even about one member | 87.2% instead of 85.5%, but 6 false edges instead of 2. One cancellation misplaces a variable, and all its parents then agree | No |
| Ignoring a set that omits two certain causes, or adds a variable with two witnesses against each end | The dense graph fell from 18 unresolved edges to 3, and one of degree 20 from 230 pairs to 48. An edge whose marginal correlation confounding cancels is `adjacent` | Yes, where the pooled matrix predicts the pair's test |
| Doubting a family's dependence that the moments exclude | 4 of the 60 `adjacent` edges that only a family showed were false, against 13 of 8,700 others | Yes |
| Doubting small effects beside discrete causes with strong products | It caught 32 of 41 false edges in discrete networks, and doubted 120 of 715 true ones | Yes |

The wrong guess was that a better search for sets would remove the false edges of discrete networks. No moment test separates most of them: they come from products of three causes, which no family has.
A term with three factors, or a table, is the remedy, and needs a new answer version. Until then, random probability tables have F1 0.88 to 0.99, where 0.7.0 had 0.97 on the first of those studies.

## The order

| Change | Result | Kept |
|---|---|---|
| Two causes precede their shared effects if they correlate under 0.2 of the path | It forced true edges backwards in 6 of 10 studies. A dense graph fell from F1 0.990 to 0.934, and `consortium` from 0.95 to 0.88 | Only under 0.02, and with a precise test |
| One more chain from the consensus | The consensus had cost 80 to 130 edges more than a single chain on `consortium` and `registry`. This removes half or more of that | If it removes 5 edges |
| The consensus of the four best chains | As good on `consortium`, and no gain on `registry` | No |
| A least effect of 0.01 or 0.02 instead of 0.004 | Fewer false sampled edges, but 0.02 reversed 55 edges of a development study instead of 38 | No |
| A bias share of 0.28 instead of 0.15 | The same reversals, and a third to a half fewer false sampled edges. `consortium` rose from 0.947 to 0.982, but the dense graph fell to 0.969 | Fitted to the study: it rises if it removes over 6% of the pilot's edges |

## What remains on `registry`

With 300 variables, 40 sites and 20 million rows, F1 was 0.79 after the first two changes and 0.72 at the end, with 4 false of 896 `adjacent` edges. The stricter separations cost the difference.
Of its 1,245 false `unresolved` pairs, 540 have an inconclusive test, 330 an open challenge, 200 an imprecise separation and 160 a close correlate.
The order reverses 140 of 1,586 edges. Laboratory blocks correlate at 0.98 and are recorded for under a fifth of the rows, so their pooled correlations contradict each other, and a moment test given one member has a bias bound above the effect.
Treating such a block as one variable, in the order and in the sets, is the next attempt.

## Churn

`python -m benchmarks.clinical.churn` measures it, and [Accuracy](../docs/accuracy.md#stability) has the figures of unused seeds. On one development and one clinical study, an addition changed 0.3% and 1.4% of the marks,
and a refresh under the same plan 2.0% and 2.8%. With a new plan, a refresh changed 7% and 24%, and new noise at all sites 10% and 29%.
So the newly sampled orders and families cause most of the churn. Starting an epoch's chains from the previous plan's orders should remove much of it, but makes a plan depend on its predecessor. It was not built.
