# When a dependence is specific to one site

## Problem

The promise checker found a false edge of effect 0.02 to 0.07 in 4 of 197 studies with strong shifts between sites, a
violation of P7. In each, a true edge was missing, so the set that separates the false pair was never tried.

The first guess was that the shifts had created the false dependence. They had not: the tests were right, and the fault
was in the missing edge. In three of the four studies it had been removed by the leave-one-site-out rule, with only three
sites holding the pair. Seed 55 had effects of 0.248, -0.011 and 0.075 by site. The rule left out the first, and pooled
the other two; the second is far more precise, so the pool showed nothing, although the third site is dependent by itself.

## Options

| Option | Result |
|---|---|
| Leave a site out only among four or more | Not built. With three sites, an equipment artefact would always be an edge |
| Call such a test inconclusive | Not built. It needs a new field in the record, and two sites do show the dependence |
| **Leave no site out if a second one credibly shows a tenth of its effect** | Below |

"Credibly" is z above 3 net of the misfit, rising to 4.5 with 40 strata, so that chance rarely passes it. The tenth keeps
a trace of misfit at a huge site from turning another site's artefact into an edge.

| | Before | After |
|---|---|---|
| 104 checker studies, each with 2 rosters and 3 values of `min_effect`: true edges separated | 245 | 100 |
| The same: false `adjacent` edges | 18 | 8 |
| The same: searches with a false edge credibly above 0.02 | 16 of 624 | 6 of 624 |
| `equipment_artefact`, seeds 1 to 3: F1 | 0.999 | 0.997 (one more false edge) |
| `mismeasured_confounder`, seeds 1 to 3: F1 | 0.999 | 0.999 |

The 104 are seeds 0 to 99 and the four that failed, so three of those count twice. The change moved the failures as well
as reducing them: seeds 55 and 63 pass, and 12, 24 and 47 now fail in one or two settings. In those, either a true edge
is nearly cancelled by another path, or the search does not reach the parents that separate the pair.

## What remained

The repeated check found a violation in 2 of 200 studies (`promise-checker.md`). Both were cancelled true edges, not this
rule. [hidden-separators.md](hidden-separators.md) has the causes and the fixes.
