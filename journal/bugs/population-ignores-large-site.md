# A population's first search published without a site that had 71% of the records

**Found by** an independent test, by a model (`tests/cases/core/population_ignores_large_site.py`).

**Symptom.** The largest of five sites was down. A search of all records paused, but one in a population of half of them published, and fixed that population's plan.

**Cause.** An offer has no count for a population, so the missing site counted with the mean of the others.

**Fix.** A missing site that offers the population counts with its offered records, times the population's share at the available sites. The ratio of the quorum then follows from the public totals alone, so a pause reveals no withheld count.

**Cost.** The search also waits for a large site that has few patients in the population, until that site has answered once.

**Test.** `tests/coordinator/test_population_quorum.py`.
