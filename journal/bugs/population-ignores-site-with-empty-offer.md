# A population's first search published without a large site whose offer was empty

**Found by** an independent test, by a model (`tests/cases/core/population_ignores_large_site.py --variant restriction`).

**Symptom.** A steward with 71% of the records withheld the evidence while the service was down. A search of all records paused, but a population's first search published, and fixed that population's plan.

**Cause.** [The estimate for a missing site](population-ignores-large-site.md) read its size from its offer. A restriction without the service, a retraction and a recovery all empty that, so the site counted with the mean of the others.

**Fix.** Such a site counts with the population's share of its records in its last roster of all records.

**Cost.** An empty offer does not show whether the population is approved, so the search also waits for a large site that will not take part, until that site serves again.

**Test.** `tests/coordinator/test_population_quorum.py`.
