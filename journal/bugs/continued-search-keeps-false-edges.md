# Nightly graphs kept false edges that a new search separates

Found by independent tests of a consortium's life cycle and of the core, by a model, and known in part.

**Symptoms.** After a site withheld a variable, returned from an outage, or grew, a false edge stayed `adjacent` with support 1.0.

**Cause.** A pair that the baseline listed could never get another row-level query, even if its table was unanswerable or too small.

**Fix.** Such a pair may get a query within 85% of the allowance. Queries that no site can answer are dropped. A search starts anew when a site withholds a variable.

**Cost.** Nights use the allowance sooner, and starting anew costs another.

**Later.** Baselines were removed, with this fix and its tests: see `history-changes-graph.md`.
