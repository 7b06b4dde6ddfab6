# A temporary offset at three of eight sites gave a false edge

**Found by** an independent test, by a model.

**Symptom.** Three of eight sites have a longer history, and an offset of 0.37 deviations in y during 250 days. The date and y were `adjacent` for 2 of 12 seeds, with an effect of about 0.04. A continuous variable in place of the date had the same fault.

**Cause.** A site keeps a polynomial only if it shows an effect, so only those three sites have the cells that decide the moment test. The [replication check](../site-replication.md) compares only cells that most sites have.
There the offset leaves an effect of 0.016 with an error of 0.005 at each site, which no single site can exclude, so the odds stayed under 1. They were read as support for an edge.
The families were inconclusive and wider, so the moment test decided.

**Fix.** The odds are at least 1 if most of the leading site's chi-square lies in unshared cells, at most half of the sites show a dependence, and the others together show none.
Such a pair is `adjacent` only if a family replicates the effect, since a family has the same features at all sites.

The offsets and ramps below have a random size, date and width, at 2 to 6 of 5 to 12 sites. The date edges are from 83 to 176 studies of `check_site_differences.py --traits all`.

| Rule | False edges, of 300 offsets | True edges `adjacent`, of 150 | Date edges lost |
|---|---|---|---|
| Before | 9 | 137 | |
| The greatest odds, given any set | 5 | 134 | 20 of about 360 |
| No change of the odds; such an effect needs odds under 0.01 | 1 | 137 | 14 of about 340 |
| Odds of 1, given the deciding set, unless a family replicates it (chosen) | 1 | 137 | 3 of about 720 |

On 300 unused seeds one false edge remained too. Both offsets lie outside the other sites' dates, at half of the sites. That has the distribution of the [effect of a period that they lack](absent-period.md).

**Test.** `test_temporary_offset_at_three_sites_gives_no_edge` in `tests/accuracy/test_site_ranges.py`.
