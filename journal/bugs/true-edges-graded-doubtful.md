# True edges were graded `doubtful`

Known. On twelve registries at 0.4.0, 33 of the 37 `doubtful` pairs of a study were true edges.

**Cause.** A replicate without a verdict counted against the edge.

**Fix.** `doubtful` needs 80% of the replicates to separate the pair. `support` is unchanged, and is still no probability.

**Test.** `test_true_edge_is_not_graded_doubtful`.

**Later.** In 12 random networks, 7 pairs with a support under 0.3 were true edges, where their supports add up to 0.75. [A replicate without a verdict now counts half](../marks-from-sampled-orders.md#support-of-an-edge).
For an unresolved pair, its weight is now [calibrated](../false-separations.md#support-of-an-unresolved-pair).
