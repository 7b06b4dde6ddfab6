# What a graph may claim: marks, and the gap between `adjacent` and `separated`

Figures are on tuning seeds with default privacy.

## Wrong marks

On 384 random linear, latent and mixed networks (10 or 20 variables, weights 0.3 to 0.9, many triangles), 416 of 6,197 published marks were wrong. Release 0.1.0 had 5% on a subset.
Every case that we traced came from paths that nearly cancel. Support cannot see that, because all replicates share the cancellation.

| The mark's weakest fact | Wrong |
|---|---|
| Its separation's estimate is under 0.4 of the margin; over | 4.8%; 16% |
| The order did not propose the separated pair as an edge; it did | 5.7%; 22% |
| The mark agrees with the order; it does not | 5.1%; 40% |
| Lower bound over upper bound, the former strength, under 2; over 10 | 9.8%; 4.3% |

So a fact's strength is now a Bayes factor. Under a real separation the estimate has the density of its error. Under a cancellation it is spread over about the dependent test's effect.
A fact that contradicts the order has a twentieth of the prior odds. The rows below use 288 of the networks.

| Rule | Marks | Wrong |
|---|---|---|
| Density exp(-z²/2), odds over 2, or 40 against the order | 3,427 | 1.9% |
| The same for the original run only; replicates have no threshold | 4,117 | 3.3% |
| exp(-z²/4), odds over 4, or 40 | 3,658 | 2.4% |
| **exp(-z²/4), odds over 2, or 40** | 4,014 | 3.1% |
| exp(-z²/4), odds over 4, or 20 | 3,831 | 3.3% |

The first rule is the most accurate, but it lost the marks of a plain chain under tiers and of a strong collider: a replicate adds its own draw to an estimate that already has one.
The marks that the chosen rule adds are 90% right on this generator. `registry` has 1 wrong mark of 1,584 (was 11 of 1,279), and dense graphs lose none.

The price: a hidden confounder needs an extra edge in the order, so its second arrowhead is a fact against the order. At 25,000 rows it is now a circle. One exact cancellation explains such
data as well as one hidden variable does. For the same reason `random_linear_8_2`, whose direct effect cancels to 0.001, keeps its two wrong marks.

Gating facts only in the final orientation, and not in the drafts, changed nothing.

## Reversed claims (P9)

If `adjacent` needs an estimate g standard deviations above what `separated` allows, reversals fall like the normal loss function at g/√2. The two 80% rules gave g = 1.7.
An edge within 3 deviations of the noise from the threshold is now `unresolved`, which gives 3.8, for 2% of `registry`'s `adjacent` edges.

**Wrong guess: that threshold explains the reversals.** It explained one of four. The others had effects of 0.03 to 0.2 and a support of 1:

| Cause | Change |
|---|---|
| A set with a child of one end shrank a true edge into the bias bound | A proposed edge stays if the estimate exceeds 2 standard errors, 0.02, and a tenth of the unconditional effect. On `registry`, 14 of the 18 such separations were true edges |
| Leaving out a site is a discrete decision, which flips between draws at 3 or 4 sites | Such a test cannot remove an edge that the sites share given another set. It makes the pair `unresolved` |
| A later doubt overwrote a tighter one, and a regression then settled the later one | The tightest doubt stays. An edge that a regression confirmed is audited too |
| The order search ended in different local optima, and replicates start from the original's | Four starts. On random networks 5% more marks, at the same error rate; twelve starts add 1% |
| A test halved the effect, but was significant, so it raised no doubt | Halving is enough. This also removed the false edges of several nonlinear forks |

Withholding a separation when any replicate shows a dependence listed 1.3% of the pairs among independent variables. It now takes a fifth of the replicates, or one whose dependence is beyond the noise.
That rule first cost `sign_reversal` 14 false pairs on one seed (F1 0.941): a replicate with a poor order never tried the original's separator. It now repeats a separator that is
precise enough to remove a proposed edge (0.987; release 0.2.0 has 0.996). The same three reversals remain, and four linear studies miss 161 edges instead of 155.

On the checker's studies in one process, 8 of 1,120 pairs of draws had a reversal before the last four changes. With three of them, 4 of 1,600 new pairs had one, and doubting an edge whose
row-level test leaves out a site removed one of those. **So P9 still fails in about 1 pair of draws in 500.** Of the three, one is the decision to leave out a site in a pair's first test, and one a chance cancellation in a regression.
A record with the margin of that decision would let replicates vary it. Withholding every separation whose collider fails its odds would cover the second, but it would list the extra edge of every hidden confounder.

## Unresolved edges that are true

Of the unresolved edges that 80% of the replicates found dependent, 99.6% were true. Two causes made nearly all of them.

- The audit tried sets without known parents, or with known children. Keeping to the supported marks cut the unresolved edges of four linear studies from 400 to 186, with no false `adjacent` edge.
  Excluding children alone gave 364. **Wrong guess: that supported marks are safe for this.** On one sempler graph a wrong order had full support, and its marks shielded 5 false edges of 0.03 to 0.09.
  Over 19 graphs, marks for every edge give 6 false `adjacent` edges and 487 unresolved; no marks 0 and 883; **marks above an effect of 0.12** 0 and 817. Two dense graphs have 129, 321 and 221 unresolved.
- No site holds the pair with all of its possible parents: a quarter of `registry`'s unresolved edges. Bounding a spouse's effect by the associations along its path changed nothing there, because hubs
  make all associations large; on NHANES without noise it cut them from 101 to 71. A prediction from the pooled correlations would be sharper, but needs a subset search that is sound for never-observed pairs. Not built.

## Support is not calibrated

A replicate that decides nothing counts against a claim. On `registry` at 0.2.0, half of the edges and four fifths of the leanings with a support under 0.3 were true.
By hand from that table, (k + 1/2) / (n + 1) over the n replicates that decide would be within about 0.02. It would no longer be a share of the replicates, which every interface and stored graph says it is. Not built.
