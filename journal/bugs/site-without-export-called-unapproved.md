# An approved site without an export was `not_approved` to replicas of 0.7.0 or earlier

**Found by** a reading of the code after the [fault campaign](../fault-campaign-of-0.10.0.md), by a model.

**Symptom.** A site that was upgraded before such replicas, and whose export was retracted or waited, was excluded because "the steward has not approved the study".

**Cause.** Those replicas lack the status `no_export`. The site sent them `approved` only while it had an export in service.

**Fix.** It sends `approved` without cohorts whenever its steward has approved. They exclude it as `other_release`, which is true, and an upgraded leader asks for a new offer. No cost.

**Test.** `test_approved_site_without_an_export_is_approved_to_replicas_without_epochs`.
