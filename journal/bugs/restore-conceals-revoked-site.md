# A restore concealed a departed site for ever, or served evidence that it had withheld

Found by three independent tests, of clients' records, of the steward's tools and of the first fix, each by a model.

**Symptom.** After a restore, every graph with a site that had withdrawn or was revoked had concealed statistics, so `verify` exited with 7 and `cluster archive` with 2.

**Cause.** A restore distrusts each site's consent until its next offer, which a departed site never sends.

**Failed attempt.** The consent of a site that was revoked in the backup stayed confirmed. If the lost cluster had readmitted it, and its steward had
then withheld the evidence, the restored cluster served those answers. A site that had only withdrawn stayed concealed.

**Fix.** A backup cannot show a later `--no-evidence`, so a restore conceals every site. For one that has withdrawn or is revoked, the operator
asks the steward and runs `cluster confirm-consent`. The backup's offer then decides, so the command cannot reveal evidence that the backup withholds.
It also repairs a cluster that 0.4.0 restored. It is not part of `cluster reinstate`, which operators run for all sites, and which speaks only of tokens.

**Cost.** One more step after each restore, for departed sites.

**Test.** `tests/coordinator/test_restored_consent.py`.
