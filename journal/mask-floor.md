# The noise floor for masks

**Status:** released as answer version 5, which the tables call the patch. A model wrote it, and another one reviewed it.

## The problem

If the variables of a set A are missing together, and so are those of B, each of the |A| |B| products of their masks is the count of the records that lack both. With noise σ on each, their mean has the deviation σ / √(|A| |B|).
Answer version 4 looks for equal masks in the noisy Gram matrix, and adds noise only if it finds them. It finds none under about 6 σ records, so more noise gives less protection. That direction of the test is the fault:
**a bound must assume that masks are equal until released values exclude it.**

## The bound

Let L = σ √s / m, with the moments' floor share s. It is the squared jump that the noise hides: a cell of two variables keeps its share if each has a squared jump of at most L.

1. **Groups.** Two masks are equal, or complements, only if their rarer cases have equal counts. Each released count gives an interval of 6 deviations of a level's count on both sides, and its upper end is multiplied by 1.25 for near copies.
   A count that failed the gate gives the interval from 0 to beyond the gate's threshold. A group is the masks whose intervals share a point, or all masks under one declared selector, nested subgroups included. So a set of equal masks lies within one group.
2. **Weights.** A mask gets the weight w = min(1, load / size of its largest group). Fresh noise multiplies a product's precision by w for each mask in it. Any set within a group then has a total weight of at most that load.
   The products of two features, which are the covariances, keep their noise. The step reads no record, so it costs no rho.
3. **Selectors.** A variable whose level decides the masks repeats them, so the two share L. The load is L less the selector's squared jump, and at least 0.75 L. A selector that needs more is scaled down.
   A variable counts as a selector if the dictionary says so, or if the count of one of its levels matches. An undeclared one with two levels is excluded only by a product that is clearly too small.
4. **Cells.** Each side of a cell of two is now a variable, or a group with its selector, with a load of at most L. So the cell's information is at most L² / σ² = s / m². For the count of one group, `bound_missing_count_load` adds
   the products with the intercept and with the other masks, and the squares of discrete features. If that exceeds L², all noise rises.

The answer states each 1 / √w in `mask_noise_ratios`. The coordinator uses it for the least usable pair count, the noise of pair counts and the test of shifted means.

Family queries need no change. A missing indicator has `max_mean` 1, so all indicators already share the cell of their other variable. With 4 to 24 equal indicators aimed at one cell, the information was at most 0.85 of the share.
I first built a bound for them too, and removed it when its test passed without it.

## The floor with the patch

The deviation of the count of those who lack both of two panels of 150 binary items, in 40,000 records, at the price of `fedcausal run`. It follows from each answer's stated noise. The moments' share requires 17.8.

| Records that lack each panel | Version 4 | Patch |
|---|---|---|
| 400 | 6.6 | 35.6 |
| 2,500 | 4.7 | 35.6 |
| 2,500, as declared subgroups | 4.8 | 47.5 |
| 12,000 | 17.9 | 35.6 |
| 2,500, and each item lacks up to 5% more at random | 4.8 | 35.5 |
| The same with up to 20% | 5.2 | **14.6** |

The last row's masks fall into several groups. Its estimate needs a model of the further missing values, and the figure omits their sampling error.

`joint_missing_values_break_noise_floor.py` exits with 0 in all three modes. The root mean square errors of its six estimates were 19.5, 60.1 with `--subgroups` and 24.5 with `--control`. The finder had 5.2 and 6.5 for the first two.
The script's printed deviation stays at 6 to 7, because it does not read `mask_noise_ratios`.

## Accuracy

`experiments/floor_accuracy.py` ran each search on 4 sites at the yearly price. Seeds 11 to 14 served for the design. The figures in this section are means over seeds 21 to 26, which did not.

**Panels:** 160,000 records of 100 variables, of which 80 are in four panels that about 5% to 75% of the records lack.

| Variant | True edges found | False edges | Separated true edges | Unresolved |
|---|---|---|---|---|
| Version 4 | 136.7 | 0 | 1.2 | 30.5 |
| **The patch** | 128.7 | 0 | 1.7 | 30.2 |
| `one_group`: all masks may be equal, whatever their counts | 118.8 | 0 | 1.0 | 34.8 |
| `all_selectors`: no product excludes a selector | 119.7 | 0 | 2.0 | 58.0 |
| `uniform_noise`: the same groups, but all entries get the noise | 111.3 | 0.8 | 5.2 | 180.8 |

The cost is uneven. Four seeds lost at most one edge, and the others 14 of 126 and 35 of 110. No variant had a wrong mark.
In a run of the first design that I inspected, a pair's noisy count was too uncertain for the pair to count as held. Panels with similar counts form one group, which raises that noise.

**The clinical generator:** 1,000,000 records of 120 variables, with 354.5 clear edges.

| Variant | Clear edges found | With arrowhead | Clear edges separated | False edges | False unresolved |
|---|---|---|---|---|---|
| Version 4 | 276.7 | 145.3 | 2.3 | 0.5 | 70.2 |
| **The patch** | 274.7 | 148.3 | 1.8 | 0.3 | 69.5 |
| `one_group` | 276.7 | 146.3 | 2.2 | 0.5 | 71.8 |

No mask got more noise there with the patch, and no mark was wrong. The differences are like those between two draws of the noise: the patch's range from -8 to +3 edges by seed, and those of the stricter `one_group` from -5 to +12.

### What failed

The first design used no marginals: all masks together had the weight 0.75 L, which holds for every pattern and cannot fail. I expected masks to matter only in second order. But the coordinator drops a pair whose count is under 4.5 deviations.
These are true edges found on seeds 11 to 14, with fixed shares of missing panels. Version 4 had 142.8.

| One total weight | Edges |
|---|---|
| 0.75 L, in inverse proportion to the observed counts | 94.0 |
| 0.5 L, likewise | 66.3 |
| 0.75 L, equal weights | 71.5 |
| All entries get the noise | 52.0 |

That design also raised the clinical generator's noise by 9%. With groups, and random shares on the same seeds, version 4 had 132.0 edges and 29.5 unresolved pairs:

| Step | Edges | Unresolved |
|---|---|---|
| Groups with the fixed load 0.75 L, and every matching count is a selector | 114.8 | 89.8 |
| Products exclude selectors, at 3 deviations | 116.5 | 72.0 |
| At 2 deviations, and a group without a selector gets all of L (the patch) | 125.5 | 45.3 |
| For comparison, without any protection of selectors | 126.8 | 36.0 |

Two gains are untried. The coordinator could clip each pair count to the range that the marginals permit. And a lone group's products with each other have a factor of √2 to spare.

## Profiles

The same rule covers the owners of profiles. The count unit now allows a move between any two bins, in every owner that the moments do not show to differ. Version 4 gave a cell 1.3 times the share with one owner and 8.4 times with eight; the patch keeps both under 1.
The study `seasons` has 400,000 records, four owners and 20 weakly seasonal diagnoses.

| Variant | Seasonal edges found | False edges | Separated true edges | Unresolved |
|---|---|---|---|---|
| Version 4 | 5.2 | 0 | 4.0 | 15.2 |
| **The patch** | 5.5 | 0 | 3.3 | 16.0 |
| `all_owners`: all owners may be equal | 5.2 | 0.3 | 4.8 | 19.3 |

## What it does not cover

- **The marginals** repeat a missing count once for each variable. By the finder's calculation, two nested subgroups of 30 variables give the level between them to about 11 records from that round alone. No noisy count precedes it, so only the dictionary could bound it.
- **An undeclared selector of several levels at once.** Its cell with another variable can have twice the moments' share, however many masks there are. So can an undeclared selector that noise excludes, in part: each mask is dropped with a probability under 2.3%.
- **Known rules between masks with different counts,** such as undeclared nesting, and the last row of the table above.

## The review

The weights, the groups and the bound on a selector held on reading. One fault was found: the passes now read packed blocks, which bypassed the patch's removal of a follow-up time outside its subgroup.

On real processes, the root mean square errors of the finder's six estimates were 38.9, 36.6 with `--subgroups` and 24.6 with `--control`. [The other changes of version 5](answer-versions.md) have their own entry.
