# Review of the checks that were loosened after a failing run

By a model that wrote none of them. The ids are those of the list of open bugs of 0.10.0.

| Id | Check | Outcome |
|---|---|---|
| K72 | P10 exempts a cohort whose sum of squares is under 10 noise deviations | **Stands.** The method omits such a cohort from a moment test by design, so the earlier rule was wrong. Its loss is still detected: the graph's stated count must match the roster's files, and due records must be in the roster |
| K73 | A concealed graph could reveal any pair | **Restored.** A pair may be unconcealed only if each unconfirmed site that holds it began an offer before the read ended. `reveal_bounds_of_unconfirmed_sites` plants the violation |
| K74 | Spending of 85% to 100% of the price | **Restored** in 0.11.0, to a tolerance of 1e-6 |
| K75 | Other sites' effects are exempt while evidence is withheld | **Stands.** The manual promises those effects, and the pattern exempts only rows that name another site. `tests/system/test_concealed_fields.py` now checks every route with no exemption |
| K76 | The label and the message fields of release 0.6.0 | **Stands.** Both exemptions end when that node is upgraded, and no fix can change that release. The canary check still reads its messages |
| K77 | Silence includes the next request's duration | **Stands.** The record is the site's, so a request may have reached the leader at any time between its start and its end. No tighter bound is sound. The official quorum for a new plan is the documented rule |
| K81 | Deleted expected failures, and the limit of the support's calibration | **Restored** in 0.11.0: `tests/ingest/test_open_bugs.py`. The calibration test now applies both limits, 0.3 and 0.6 |
| K82 | No comparison of decided tests across a SIGKILL | **Restored** in 0.11.0: `test_search_survives_the_loss_of_its_leader` reads over 2,000 tests before the kill |

The serving check also exempted the audit entries of the last second before a crash. That exemption is removed. Seed 3101 then had no violation in 6,878 served reads with 3 crashes.
