# `site withdraw` said that concealed evidence remained

**Found by** an independent test of recoveries, by a model.

**Symptom.** After a loss of `site.json`, `enrol` and `withdraw` concealed the site's evidence in every published graph, and the command said that it remained.

**Cause.** A site without an approval allows no evidence, and the message was fixed.

**Fix.** The message states which applies. `approve` and a second `withdraw` restore the evidence, without a new snapshot if `cohorts/` is intact. The default stays: the lost approval may have had `--no-evidence`.

**Test.** `test_withdrawal_after_a_loss_of_the_approval_states_what_happens_to_the_evidence`.
