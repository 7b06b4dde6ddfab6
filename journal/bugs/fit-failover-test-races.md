# A failover test of fits could miss its fault

**Found by** an independent test, by a model.

**Symptom.** `test_failures_of_the_leader_and_of_sites_cause_no_second_charge` failed in about 1 of 6 runs, with no round killed.

**Cause.** The test killed the leader when a poll saw round 2 or 3, and the fit could finish between two polls.

**Fix.** Two groups of sites are paused in turn. Each is over a fifth of the sites, so the fit cannot leave round 2 or 3 before the leader is killed in it. The test now requires both kills, where it required one. `test_leader_failover.py` had the same race with a search; the leader's workers now run only between its polls. The other tests that poll for a phase hold it with a paused or scripted site.

**Cost.** About 10 s more in the first test.

**Test.** The two tests themselves.
