# Fits lacked a quorum, a retry limit and a failed state

Found by independent tests, by models (`fit_finishes_without_most_sites.py`, `fit_finishes_without_recovering_site.py`), and by a design review.

**Symptom.** A fit finished with 2 of 5 sites after three withdrawals, or without a site that needed recovery. A crashing worker or a `site_error` was retried forever. A fit without a result was `finished`, and `effect --fit` printed another source and exited with 0. Archiving the last graph of a running fit hid its result.

**Cause.** Only silent sites counted toward the fifth, and the supervisor had none of the search's failure handling.

**Fix.** Every absence counts. The fit waits if the sites may return, and otherwise becomes `failed`, which the command reports with exit code 2. Searches and fits share `RetryPolicy`. A fit that fails for another reason than its answers keeps its round, and the same request resumes it. `check_deletable` keeps the only graph of an unfinished fit.
Waiting for a withdrawn site was rejected: no command cancels a fit, so its price would stay reserved for good.

**Cost.** `FitStatus.state` has a new final value.

**Test.** `tests/coordinator/test_fit_life_cycle.py`.
