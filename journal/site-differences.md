# Describing variables, and finding a site that differs

LDL in mg/dL at one of five sites raised no flag, and moved an odds ratio from 2.2 to 1.9. Sites already release marginals, so
`describe` and its check need no new query. `benchmarks/site_differences.py` gives every figure. Limits were chosen on seeds 1-20; docs/analysts.md reports seeds 301-399.

## The check

A significance test was not tried: with 10,000 records every population difference is significant. The rules use sizes that populations rarely reach, and a
cohort is named only if it differs from most of the seven largest other sites. That bounds the cost by cohorts times seven, and needs no special case for two sites.
Cohorts, not sites, are compared, because an addition in a new unit would vanish in its site's mixture.

| Step, on seeds 1-20 | False findings of 2,100, at shift 0.25 and 0.5 | Heaps found of 20: 999, zeros, 45% imputed | No smoker |
|---|---|---|---|
| Tails compared below a rank noise of 0.004; an absent level must be 20 times rarer | 0, 8 | 3, 3, 2 | 6 |
| Rank noise 0.02; 5 times rarer; a permutation may leave 35% unexplained, not 25%; no disjoint rule with ties | 0, 30 | 20, 7, 17 | 19 |

The first noise limit was a wrong guess: it excluded most cohorts under 50,000 records, and a heap is far larger than that noise.
Zeros among hemoglobin values were still missed, since the histograms' outer cells are too wide to show a tie there. Comparing the tail's length with the
central 40% finds them (99 of 99 on the unused seeds).

A heap at the median with under about 35% of the values covers one stored quantile, and is invisible (0 of 99 at 20%). Levels with similar shares can be exchanged unseen.
The signs of a variable's covariances could show the latter; that was not tried.

## Notes and withheld evidence

The findings are in graph.json, so `verify` replays them, and they use no library function whose bits vary. A finding about one site quotes another, and its
absence says something about every site. So any withheld site removes all such notes, and `describe` repeats the check on the other sites.

## The stated noise

With the privacy noise alone, 33% of the overall quartiles and 59% of the groups' means were within twice their noise (seeds 1-10). The histograms' cells and
the interpolation dominate at these sizes. A floor of 0.005 on the error of a rank gave 78% and 87%. What remains is mostly rounded values, whose true quartile jumps by a step.

## Unit notes in simulated studies

The data check names "another unit" in simulated studies without a planted unit error. That is no bug. The simulator gives each site a calibration of its own, and the rows have the medians that the notes state: 10.0 against 3.95 for `lab_024` of `consortium` seed 811, with 12 sites and 120 variables.
