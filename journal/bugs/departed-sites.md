# A departed site had a false time, and later graphs did not name a revoked one

**Found by** an independent test of the web app, by a model.

**Symptom.** Sites showed "revoked, since" the time at which the site came online. A graph after the revocation left the site out without a reason.

**Cause.** The time is that of the last change of the connection. Enrolment skipped a site that was revoked before the submission.

**Fix.** The page shows the time only for `online` and `offline`. Enrolment assesses every site, so a revoked one is in `excluded_sites`, like a withdrawn one.

**Cost.** Every later graph lists every revoked site. The time of a withdrawal or revocation is not shown.

**Test.** `tests/web/test_departures.py`.
