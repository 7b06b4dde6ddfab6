# A large report exceeded the client's timeout

Found by an independent test of the method, by a model.

**Symptom.** With 40 sites and 300 variables, a report took 280 s. Once, on loaded cores, `run` wrote nothing for 16 minutes after the publication.

**Cause.** The client gave each replica 300 s, and the next replica rendered the report from the start.

**Fix.** A report and `graph stability` get an hour. The client still probes the replica every 2 s, and fails over if it is frozen or slow.

**Cost.** A request that hangs at a healthy replica fails later. The report is no faster: 0.4.0 took 160 s on that study. The large study was not run again.

**Test.** `test_report_and_stability_outlast_the_timeout_of_one_pair` in `tests/client/test_online.py`.
