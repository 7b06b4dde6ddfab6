# What each check and constant of the verdicts earns

## Ablations

Each row changes one thing, on the stored answers of 61 tuning studies of 40 to 120 variables from the development generator and `clinical_registry.py`, mostly at the price of a run.
They have 8,288 clear edges, of which 5,941 are `adjacent` and 108 `separated`, with 7 false `adjacent` edges and 1,732 false `unresolved` pairs. The plans were not derived again.

| Without | Clear `adjacent` | False `adjacent` | Clear `separated` | False `unresolved` |
|---|---|---|---|---|
| `check_precision` | 0 | 0 | +167 | -404 |
| `check_derived_variables` | +7 | 0 | +13 | -43 |
| `check_substitutes` | 0 | 0 | +9 | -125 |
| `check_derived_effects` | +12 | +6 | +5 | -34 |
| `check_block_rivals` | 0 | 0 | +4 | -74 |
| `check_selectors` | +11 | +4 | +1 | -57 |
| `check_support` | +69 | 0 | 0 | 0 |
| The noise margin of a dependence | +53 | +1 | -5 | +34 |
| The excuse of a small effect by its lack of fit | -13 | 0 | 0 | +277 |
| The separation of a small effect by another set | 0 | 0 | 0 | +48 |
| Omitting weak parents that cost sites | -70 | -1 | +9 | +9 |
| The lack of fit for an optional conditioner | +29 | +3 | 0 | +12 |
| The paths through missing values in a moment test | +151 | -1 | -1 | -40 |
| Half of the factor 3 on a moment test's bias bound | +30 | 0 | -2 | +6 |
| The ratios of the polynomials and products, of the last polynomials, and of all conditioners | +4, +6, +29 | 0 | 0, 0, +1 | +13, -3, +1 |

Nothing was deleted. `check_support` and the noise margin are there for stability between noise draws, and the last three rows for the [hard cases](hard-cases.md), neither of which this table measures.
`check_derived_effects` was deleted once for lack of any effect, and restored for its six false edges at 49 variables.

Loosening a constant only moves along the [trade-off](false-separations.md#the-fourth-feature). The three constants that excuse small effects each remove 5 to 30 false `unresolved` pairs for one more false separation.

A later ablation had 70 development studies of 40 variables, 2 of 300, 12 of `clinical_registry.py` and the discrete networks. Without `check_derived_effects` there were 6 more false edges. Without `check_substitutes`, the clear edges that are
`separated` at 40 variables rose from 1.07% to 1.22%, and without `check_block_rivals` to 1.11%. `check_sampled_graphs` removed one false edge of andes. The checks for determined ends, dominant conditioners and higher products changed
at most one pair, but those studies lack their cases. Requiring an edge probability of 0.005 for `check_substitutes` saved about one point of false pairs, but separated a cause from its effect given a near copy. No check was deleted.

## A lower threshold for few variables

A z-score of 4.5 instead of 5 changed 3 of 5,941 clear edges. Where the noise is over a third of the variance, a dependence needs more than 5 anyway, to stay 2.5 deviations of the noise above independence.
So the weak effect of `test_weak_effect_that_no_site_sees_alone_is_found`, with a z-score of 4.3, cannot be `dependent` unless another draw may reverse claims more often.

## Real surveys

NHANES has 5,700 records at each site. Most of its `unresolved` pairs have tests without power. Sex and height stay `unresolved` because grip strength and lung volume correlate with both, and no site has them together.
Weight and waist do because the body mass index can replace weight. In BRFSS, most have a significant effect within three times the bias bound of the moments, and families that are too noisy to replace it.

| Option | Result | Kept |
|---|---|---|
| A challenge does not count if it keeps half of the effect at 3 standard errors | 2 more points of the clear edges, and 9 more edges in NHANES. But 2 of 60 draws with a rarely recorded mediator had a false edge | No |
| The same, if its interval is above 0.3 of the effect | No false edge, but 0.4 points and nothing in NHANES | No |
| A curved ordinal is not irregular if its cubic and quartic are small | BRFSS had 49 `adjacent` edges instead of 38. With 30 irregular levels, 13 of 24 draws had a false edge instead of none | No |
| The damping of an irregular ordinal's first three degrees is no lack of fit | 43 or 44 edges. With 60 levels, 13 of 24 draws had a false edge instead of 5; with 13 or 30 levels there was no change | Only if every level has a contrast |
