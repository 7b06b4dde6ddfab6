# Independent tests before release 0.11.0

Models that wrote none of the code tested the running system. `clients`, `core` and `operator` are of release 0.10.0, and the other files of this release's fixes. Each lists its finds, what held, and untried leads.

The scripts that they name each had a harness of their own, so they are only in the history: `git log -- tests/cases`. Each find has a test on `tests/support/`, and a file in [bugs](../bugs/).

**One earlier lead is no bug.** The data check names "another unit" in simulated studies without a planted unit error. The simulator gives each site a calibration of its own, and the rows have the medians that the notes state: 10.0 against 3.95 for `lab_024` of `consortium` seed 811, with 12 sites and 120 variables.
