# An approval could empty the offer of a running service

**Found by** a full run of the tests.

**Symptom.** After an approval of a changed definition, the site was `not_approved` until the service's next offer, in 26 of 200 runs on a busy machine.

**Cause.** The command looked for missing cohorts under a site.json that it had read earlier. The service had meanwhile started the new export and deleted the old cohort, so the command concluded that it could not serve.

**Fix.** Cohorts count as missing only if site.json is unchanged after the check. 200 of 200 runs pass.

**Test.** `test_changed_definition_needs_approval`, which failed now and then without the fix.
