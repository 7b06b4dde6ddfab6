# The admission underestimated a search's memory

Found by a review of the journal, by a model: the estimate's constants had never been fitted.

**Symptom.** The estimate was meant to be high, but a worker took up to 2.8 times as much. Searches that were admitted together could then exceed the machine's memory.

**Cause.** The formula had no term for the family answers and marginals, which grow with the cohorts' variables, and too little for each pair.

**Fix.** The constants are fitted to the peak resident memory of a worker that derived the plan and searched. All figures are in MiB.

| Sites | Variables | Study | Measured | Old estimate | New estimate |
|---|---|---|---|---|---|
| 12 | 200 | `consortium` | 405 | About 680 | About 890 |
| 40 | 300 | `benchmarks.many_sites` | 1,488 | 952 | 1,543 |
| 500 | 100 | `benchmarks.many_sites` | 1,875 | 676 | 1,957 |
| 200 | 1,000 | [The development generator](../derivation-speed.md) | 7,820 | 11,000 | 15,000 |

A first fit without the second row gave 976 for it, so three sizes do not make the formula exact. No further size was held out. A worker's forked children are not counted.

**Cost.** Fewer searches of 1,000 variables run at once.

**Test.** `test_estimate_covers_the_measured_memory_of_a_worker`.
