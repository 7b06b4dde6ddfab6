# Wrong answers from terms that a family lacks

Release 0.8.0 had four classes of wrong answers from what its families do not model. [Contingency tables](contingency-tables.md) covers a fifth.
The small cases are those of `tests/accuracy/`.

## An interaction at a treatment and its outcome

The first guess was that only the marks were at fault, because their facts read moment tests. But the treatment's own family also lacked the product: a noisy family has three products, chosen by the
factors' main effects. It showed an effect of 0.16 with a lack of fit of 0.003, where a family with the product shows 0.06. With no effect of the treatment at all, 16 of 40 draws had a false edge, which no test had covered.

| Change | What it removed by itself |
|---|---|
| A product that any family has measured widens the family tests that lack it, as it did the moment tests. Such a test is then repeated in the second round | The false edge between the treatment and the outcome |
| An edge whose moment test that product could explain is in no triple | The wrong arrowhead |
| A challenge adds the product's factors together with the variable that shares it, and keeps them although they have no effect of their own | The false edge between the outcome and another cause of the treatment, in seed 503 |

The first two were made together, so their rows follow from the mechanism and not from an ablation.

| Studies of 160,000 records, with slopes of -0.125, 0 and 0.125 | With a wrong mark | With a false edge | Marks in a study |
|---|---|---|---|
| Release 0.8.0, seeds 1 to 40 | 23 of 120 | 16 of 120 | 6.3 |
| Now, the same seeds | 0 | 0 | 6.0 |
| Now, unused seeds 301 to 360 | 0 of 180 | 0 of 180 | 5.9 |

The weak edge of the treatment is now often `unresolved`. Its second family starts with a coefficient of 0 for the product, and one logistic step from there has a large lack of fit.

## An exclusive or

If y follows the exclusive or of a and b with the correlation g, the main effect of a is g |1 - 2p| / (2 √(p (1 - p))), for the prevalence p of b. So the ordinary tests already bound g, unless an input is nearly balanced.
`product_screen.py` ranks the triples by that bound, and adds up to 120 products with a bound above 0.2 to the first round's families. That needs no new release.
It finds the triple among 10 balanced variables, and among 43 of which three are balanced. The three pairs are `unresolved`, because each variable of a noisy exclusive or is the exclusive or of the other two.

**The rest is a limit.** Among 24 balanced variables, the screen misses the triple. A release of all third moments was calculated, and not built:

| 300 variables | Cost |
|---|---|
| Sums | 4.5 million, or 18 MB for each cohort |
| Time | 4.5 million multiply-adds for each record, against 57,000 for all families |
| Noise, at the profiles' rho of 0.005 | A sensitivity of about 3,900 and a deviation of 39,000 at each site. With 40 sites and 10 million records, only a correlation above 0.15 would show |

A random sketch saves the bytes and the time, but has the same ratio of signal to noise, and the main effects of skewed variables enter every sum of it.
Such a release would also need a share of an export's price, which would change the noise of every stored answer. Products of continuous variables without main effects are left to the check of squares.

## Seasons over many years

A profile has 128 bins, so a season of over 46 years is attenuated, and beyond 64 years it is aliased. A date's period is known, so such a date now gets two annual harmonics in its families.
It precedes the variables that do not correlate with it, because no answer before the plan shows its effects.

| Option | Result, with an amplitude of 0.3 and 300,000 records |
|---|---|
| Harmonics beside all learned shapes | 3 false edges in 14 studies of 47 to 128 years. A learned alias took the date's share of the noise floor, and the harmonics were dropped as noise |
| Harmonics, shapes from the first 24 frequencies only, and no moment challenge of a learned shape | No false edge and no false separation in 40 studies of 47 to 200 years. 19 had an `unresolved` pair |

A variable that is not declared a `date` has no known period. Learning from all 80 released frequencies, where 16 were spared, extends its range from 30 to 39 periods: at 33, 36 and 39 periods, false edges fell from 15 of 15 studies to 0.
At 42 and 60 periods, all 10 studies keep the false edge. **That is a limit.** Any release has finitely many frequencies, and a faster cycle is nearly orthogonal to them. The answers are then those of a hidden
common cause, for which the edge is right. More frequencies only move the bound, and would change the stored answers.

## A change of equipment within a group of additions

The guess was that this is the same limit as [a change within a full export](bugs/equipment-change-within-a-cohort.md). It is not, because the site's full export contradicts the group.
With additions of an eighth of the records, and shifts of 0.6 or 2 deviations, 9 of 10 studies had a false edge. A site's cohorts were averaged before any check for heterogeneity.

A dependence is now inconclusive if the full exports alone show none, and Hausman's test finds the two estimates different. The 8 studies that were repeated are all `unresolved`.
The pair is not `separated`, because a new practice can also create a real dependence. Without Hausman's test, additions could never confirm an edge that is too weak for the exports.

## Cost to clinical studies

Means of tuning seeds of the development generator, without tiers, for these changes together except the 16 further frequencies.

| | Clear edges `adjacent` | `separated` | False `adjacent` | False `unresolved` | Wrong marks |
|---|---|---|---|---|---|
| 120 variables, 3 seeds | 87.5% to 87.2% | 1.0 to 1.3 | 0.7 to 0.7 | 59.7 to 56.3 | 1 to 1 |
| 40 variables, 8 seeds | 71.2% to 71.2% | 1.4 to 1.5 | 0 to 0 | 18.8 to 19.2 | 0 to 0 |

## Open: pairs that a step, many levels or a strong product leaves unresolved

The noise on the information of a high polynomial or a rare contrast there is about as large as the site's record count. The site's noise floor sets it, so the plan can only ask for other terms. Two attempts failed.

| Option | Result |
|---|---|
| In the second round, a parent whose family halves its moment effect becomes a candidate, with a coefficient of 0 | The error beside a strong product fell from 0.027 to 0.016, but the lack of fit stayed at 0.07. No case was resolved, and at 40 variables the separated clear edges rose from 0.9 to 1.4 |
| The second round also omits the high degrees of a variable without a significant polynomial | No change in the three cases that were run. At 120 variables, false `unresolved` pairs fell from 51.3 to 48.7, which is within the spread of the draws |

Beside a step, the family's effect of 0.057 is a real bias of its eight polynomials. That case needs a feature at the step, whose position no first-round answer shows.
